//! Verdicts on known stalls, for [`known_bug`]. A stall that the bug doesn't explain fails the test.

use std::ops::Range;
use std::time::{Duration, Instant, SystemTime};

use lab::load::{Load, Report};

use crate::harness::{PROMISED_STALL, assert_rightly_answered};

/// What a known bug explains.
pub struct Excuse {
    /// While its cause lasted. Clients must fall behind in this time.
    pub fault: Range<Instant>,
    /// How soon after that they must have caught up.
    pub aftermath: Duration,
    /// The longest that one of them may wait.
    pub longest: Duration,
    pub sign: Sign,
}

/// What tells the bug from other stalls.
pub enum Sign {
    /// Requests wait behind others. So from this moment on the service keeps answering somebody.
    BacklogFrom(Instant),
    /// Whether the test has seen the cause itself.
    Seen(bool),
}

impl Excuse {
    /// For what has piled up in a fault that ends now. The service may take the promised time to begin on it.
    pub fn for_backlog_since(began: Instant, longest: Duration) -> Self {
        let ended = Instant::now();
        Self {
            fault: began..ended,
            aftermath: longest,
            longest,
            sign: Sign::BacklogFrom(ended + PROMISED_STALL),
        }
    }

    /// Ends the load.
    #[track_caller]
    pub fn verdict_on(self, load: Load) -> Result<(), String> {
        let report = assert_rightly_answered(load);
        if report.ok {
            return Ok(());
        }
        let longest = Duration::from_secs_f64(report.total.longest_wait_ms / 1000.0);
        assert!(
            longest <= self.longest,
            "a client waited {longest:.1?}, which is not the known bug's doing\n{report}"
        );
        for spell in &report.spells {
            assert!(
                self.covers(spell),
                "clients waited in {spell:?}, for a fault in {:?}\n{report}",
                self.fault
            );
        }
        assert!(self.sign.is_in(&report), "there is no sign of the known bug\n{report}");
        Err(format!("a client waited {longest:.1?}"))
    }

    /// A request may have been under way when the fault came, but not yet late.
    fn covers(&self, spell: &Range<Instant>) -> bool {
        let begins_in_it = self.fault.start <= spell.start + PROMISED_STALL && spell.start <= self.fault.end;
        begins_in_it && spell.end <= self.fault.end + self.aftermath
    }
}

impl Sign {
    fn is_in(&self, report: &Report) -> bool {
        let from = match *self {
            Self::Seen(is_seen) => return is_seen,
            Self::BacklogFrom(from) => (SystemTime::UNIX_EPOCH.elapsed().unwrap() - from.elapsed()).as_secs(),
        };
        report.services.iter().flat_map(|service| service.timeline.windows(2)).all(|pair| {
            let silent_seconds = pair[1].unix_second.saturating_sub(pair[0].unix_second.max(from) + 1);
            silent_seconds <= PROMISED_STALL.as_secs()
        })
    }
}

/// For one step, which the bug may stretch to `longest`.
#[track_caller]
pub fn in_time(what: &str, waited: Duration, longest: Duration) -> Result<(), String> {
    assert!(waited <= longest, "{what} took {waited:.1?}, which is not the known bug's doing");
    if waited <= PROMISED_STALL { Ok(()) } else { Err(format!("{what} took {waited:.1?}")) }
}

#[test]
fn a_stall_is_excused_only_if_it_begins_in_the_fault_and_ends_soon_after() {
    let (zero, seconds) = (Instant::now(), Duration::from_secs);
    let span = |from, until| zero + seconds(from)..zero + seconds(until);
    let excuse =
        Excuse { fault: span(10, 20), aftermath: seconds(5), longest: seconds(9), sign: Sign::Seen(true) };
    assert!([span(9, 14), span(19, 25)].iter().all(|spell| excuse.covers(spell)));
    assert!(![span(1, 6), span(6, 12), span(21, 25), span(19, 26)].iter().any(|spell| excuse.covers(spell)));
}
