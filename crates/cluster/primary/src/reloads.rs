//! Bringing new files to a program that goes on running.
//!
//! The kernel changes the files and sends the signal in one operation, and the revision is recorded in the epoch that has
//! its answer. So nothing of a reload that is under way is saved: a new primary finds it either made, or still to begin.

use anyhow::Result;
use model::Exit;
use operations::{Operation, Outcome, Ticket};
use state::RecordSink;

use crate::ledger::Ledger;
use crate::updates::{Revision, Step, refusal_in};
use crate::{Primary, Sandbox, records};

pub(crate) enum Reload<F> {
    Asked(Ticket, Box<Revision<F>>),
    /// In the epoch that is being cut. The sandbox has yet to be given this.
    Made(F),
}

impl<S: Sandbox> Primary<S> {
    pub(crate) fn begin_reload(&mut self, revision: Revision<S::Setup>) -> Result<()> {
        let listing = self.sandbox.prepare_rebase(&self.ledger.spec, &revision.spec, &revision.setup)?;
        let operation = Operation::Reload { listing, signal: revision.spec.reload };
        let ticket = self.take_step(revision.intent.revision, Step::Reload, operation);
        self.ledger.reload = Some(Reload::Asked(ticket, Box::new(revision)));
        Ok(())
    }

    /// After each cut. Until then the program has seen the old base, which differs only where the kernel no longer asks.
    pub(crate) fn finish_reload(&mut self) {
        if let Some(Reload::Made(setup)) = self.ledger.reload.take_if(|it| matches!(it, Reload::Made(_))) {
            self.sandbox.reconfigure(setup);
            // It may yet end over what it reads, as after a start.
            self.is_warming_up = true;
        }
    }
}

impl<F> Ledger<F> {
    pub(crate) fn awaits_reload(&self, answered: Ticket) -> bool {
        matches!(self.reload, Some(Reload::Asked(ticket, _)) if ticket == answered)
    }

    /// If the files are refused, the program keeps all of its old spec.
    pub(crate) fn note_reload(&mut self, records: &mut dyn RecordSink, outcome: Outcome) {
        let Some(Reload::Asked(_, revision)) = self.reload.take() else { return };
        let Revision { intent, spec, setup } = *revision;
        (self.record.revision, self.refused_files) = (intent.revision, None);
        let Outcome::Kept(paths) = outcome else {
            let mut reason = format!("{}: {}", Exit::NOT_UPDATED, refusal_in(outcome));
            records::shorten(&mut reason);
            self.remark(records, &format!("the program {reason}"));
            self.refused_files = Some(reason);
            return;
        };
        paths.iter().for_each(|path| self.remark(records, &format!("{path:?} is not updated")));
        self.remark(records, "the program has new files");
        self.set_spec(spec);
        self.reload = Some(Reload::Made(setup));
    }
}
