//! What operators ask of a running program, on its way to the replica.

use anyhow::{Result, bail, ensure};
use hosting::channel::{Answer, Order, Question};
use model::{Details, ServiceId, ServiceSpec};
use operations::{Operation, OperationId, Outcome};
use state::ContentHash;

use super::Node;

impl Node {
    /// After an error, the operation may or may not have been carried out.
    pub fn operate(&self, service: ServiceId, id: OperationId, operation: Operation) -> Result<Outcome> {
        match self.0.hosted(service)?.ask(Question::Operate(id, operation), None)? {
            Answer::Outcome(outcome) => Ok(outcome),
            _ => bail!("the replica answered another question"),
        }
    }

    pub fn details(&self, service: ServiceId) -> Result<(ServiceSpec, Details)> {
        let hosted = self.0.hosted(service)?;
        match hosted.ask(Question::Details, None)? {
            Answer::Details(details) => Ok((hosted.assignment().spec, details)),
            _ => bail!("the replica answered another question"),
        }
    }

    /// Gives a replica blobs that have been uploaded, on disk, so that the epoch that needs them waits for nothing.
    pub fn stock(&self, service: ServiceId, blobs: &[ContentHash]) -> Result<()> {
        let (hosted, portion) = (self.0.hosted(service)?, self.0.blobs.portion(service)?);
        for &blob in blobs {
            ensure!(portion.grant(blob), "base file {blob} is missing or damaged");
            portion.store().make_durable(blob)?;
        }
        hosted.tell(&Order::Reload);
        Ok(())
    }
}
