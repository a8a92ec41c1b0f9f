//! Examining the program for its primary, which keeps the time and draws the conclusions.

mod absence;
mod deadlock;
mod neglect;
mod probe;

use operations::health::{Examination, Finding};

use crate::{Host, Kernel};

state::saved! {
    #[derive(Default)]
    pub(super) struct Health {
        probes: probe::Probes,
    }
    derived {
        last_look: neglect::LastLook,
        unanswered: absence::UnansweredCalls,
    }
}

impl Kernel {
    pub fn examine(&mut self, host: &mut dyn Host, examination: Examination) -> Option<Finding> {
        match examination {
            Examination::Clients { has_answered } => {
                Some(Finding::Clients(self.find_neglect(host, has_answered)))
            }
            Examination::Begin(check, probe) => {
                self.end_probe(host);
                self.begin_probe(host, check, probe).err().map(|why| Finding::Checked(check, Err(why.into())))
            }
            Examination::Poll { check, is_time_up } => {
                let outcome = self.poll_probe(host, check, is_time_up)?;
                self.end_probe(host);
                Some(Finding::Checked(check, outcome))
            }
            Examination::Peers => Some(Finding::Peers(self.find_absence(host.now()))),
            Examination::Tidy => {
                self.end_probe(host);
                None
            }
        }
    }
}
