//! Tests whose load needs four cores. Each has a small twin, which checks the same on any machine.
//!
//! Rust's test runner can't skip a test that has begun. So on a smaller machine `make test` turns on the
//! feature `few-cores`, by which they are listed as ignored. Without that they fail there at once.

use lab::load::{Load, Plan};
use runner::Needs;

use crate::harness::reference_load;
use crate::turns::{CORES_FOR_A_CLUSTER, cores, insist_on};

#[derive(Clone, Copy, PartialEq)]
pub enum Size {
    Full,
    Small,
}

impl Size {
    #[track_caller]
    pub fn full() -> Self {
        let advice = "skip it with `--features understudy/few-cores`, as `make test` does";
        assert!(cores() >= CORES_FOR_A_CLUSTER, "this test needs four cores, and has {}: {advice}", cores());
        insist_on(Needs::CLUSTER);
        Self::Full
    }

    /// With connections in every state.
    pub fn load(self) -> Plan {
        match self {
            Self::Full => reference_load(),
            Self::Small => Plan { rate: 500, opening: 1, half_closed: 1, transfers: 0, ..reference_load() },
        }
    }

    /// Waits for as many answers as its load gets in this many seconds.
    #[track_caller]
    pub fn await_flow(self, load: &Load, seconds: u64) {
        load.wait_for_answers(seconds * u64::from(self.load().rate)).unwrap();
    }
}

/// Makes the tests `NAME::full_size` and `NAME::small` of a function `NAME` that takes a [`Size`].
macro_rules! at_both_sizes {
    ($name:ident) => {
        mod $name {
            #[test]
            #[cfg_attr(feature = "few-cores", ignore = "needs four cores")]
            fn full_size() {
                super::$name($crate::sizes::Size::full());
            }

            #[test]
            fn small() {
                super::$name($crate::sizes::Size::Small);
            }
        }
    };
}
pub(crate) use at_both_sizes;
