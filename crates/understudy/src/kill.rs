//! `understudy kill`

use anyhow::Result;
use control::home::Home;
use operations::{Operation, OperationId};
use sandbox::Signal;
use wire::ServiceName;

use crate::operator::with_cluster;

/// Send a signal to services' programs
#[derive(clap::Args)]
#[command(after_help = "\
A program that ends by it is restarted only if its --restart says so. `understudy stop` is gentler.

Example:
  understudy kill -s HUP web")]
pub struct Arguments {
    /// A name, such as HUP or SIGUSR1, or a number
    #[arg(long, short, default_value = "KILL")]
    signal: Signal,
    #[arg(required = true, value_name = "NAME")]
    names: Vec<ServiceName>,
}

pub fn main(home: &Home, Arguments { signal, names }: Arguments) -> Result<()> {
    with_cluster(home, async |cluster| {
        for name in names {
            let survey = cluster.survey_to_read(name).await?;
            let mut primary = cluster.primary(&survey.fleet, survey.service(name)?);
            primary.operate(OperationId(rand::random()), &Operation::Signal(signal.number() as u8)).await?;
            say!("{name} was sent {signal:?}");
        }
        Ok(())
    })
}
