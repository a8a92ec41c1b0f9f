//! Answers the daemon's questions.

use std::os::fd::OwnedFd;

use anyhow::{Context, Result, ensure};
use hosting::channel::{Answer, Extent, MAX_LOG, Notice, Question};
use primary::records;

use super::Service;
use super::exports::has_settled;
use super::files::Purpose;
use crate::timed_replica::TimedReplica;

impl Service {
    /// `None` if the answer comes later.
    pub fn ask(
        &mut self,
        id: u64,
        question: Question,
        file: Option<OwnedFd>,
        replica: &mut TimedReplica,
    ) -> Option<Notice> {
        self.answer(id, question, file, replica).transpose().map(|answer| reply(id, answer))
    }

    fn answer(
        &mut self,
        id: u64,
        question: Question,
        file: Option<OwnedFd>,
        replica: &mut TimedReplica,
    ) -> Result<Option<Answer>> {
        let image = self.loaded_image().context("this replica is loading its image: try again")?;
        Ok(Some(match question {
            Question::Logs { from } => {
                ensure!(!image.is_torn(), "this replica is being copied to: ask another");
                let end = self.primary().map_or(u64::MAX, |primary| primary.committed().log_end);
                Answer::Logs(records::read_log(image, from, end, MAX_LOG))
            }
            Question::Files { extent: Extent::Settled { at_least }, .. }
                if !has_settled(replica, Some(at_least)) =>
            {
                Answer::Behind
            }
            Question::Files { path, extent } => {
                let into = file.context("nowhere to write")?.into();
                self.request_files(id, Purpose::Archive { path, into }, extent);
                return Ok(None);
            }
            Question::Rehearse => {
                let spec = hosting::folder::from_memory(file.context("no spec has come")?.into())?;
                self.request_files(id, Purpose::Rehearsal(spec), Extent::Logged);
                return Ok(None);
            }
            Question::Operate(operation_id, operation) => {
                self.operate(replica.clock.now(), id, operation_id, operation)?;
                return Ok(None);
            }
            Question::Commit => {
                self.request_commit(id, replica)?;
                return Ok(None);
            }
            Question::Export { at_least } => {
                self.export(at_least, file.context("nowhere to write")?.into(), replica)?;
                Answer::Done
            }
            Question::Point(request) => {
                self.send_point(request, file.context("nowhere to write")?.into(), replica)?;
                Answer::Done
            }
            Question::Details => Answer::Details(model::Details {
                ends_in_broken_write: self.broken_after == Some(replica.last()),
                ..self.details(replica.clock.now())?
            }),
            Question::InForce => {
                ensure!(!image.is_torn(), "this replica is being copied to: ask another");
                Answer::InForce(serde_json::to_string(&records::in_force(image, self.assignment.service))?)
            }
            Question::Surviving => Answer::Surviving(self.surviving(replica)),
            Question::Snapshot => {
                self.snapshot(file.context("nowhere to write")?.into(), replica)?;
                Answer::Surviving(self.surviving(replica))
            }
            Question::TrustDisks(trust) => {
                replica.trust_disks(trust)?;
                Answer::Done
            }
        }))
    }
}

pub(crate) fn reply(id: u64, answer: Result<Answer>) -> Notice {
    Notice::Answer { id, answer: answer.map_err(|error| format!("{error:#}")) }
}
