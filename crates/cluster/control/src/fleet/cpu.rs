//! The processor features that a node has, or that a program is shown.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// How the name of a layout begins. It sorts after all other features.
pub const ZMM_LAYOUT: &str = "zmm16_at_";

/// The feature of a node that guards its sandboxes' kernels against stray writes. No program sees it.
pub const PROTECTION_KEYS: &str = "ospke";

/// What a host offers without any program seeing it in `cpuid`. So any node can hide these.
pub const HOST_FEATURES: [&str; 2] = [PROTECTION_KEYS, model::ProgramSpec::I386_FEATURE];

pub(super) fn is_avx512(feature: &str) -> bool {
    feature.starts_with("avx512")
}

/// Names of processor features, sorted and joined by spaces: like machines compare equal in one step.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CpuFeatures(pub(super) String);

impl CpuFeatures {
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.split_whitespace()
    }

    /// The instructions, and the layout of the AVX-512 registers.
    pub fn parts(&self) -> (&str, Option<&str>) {
        match self.0.rsplit_once(' ') {
            Some((instructions, last)) if last.starts_with(ZMM_LAYOUT) => (instructions, Some(last)),
            _ => (&self.0, None),
        }
    }

    /// Whether a program sees the same instructions in both.
    pub(crate) fn looks_like(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|it| it.parts().0);
        let is_seen = |name: &&str| !HOST_FEATURES.contains(name);
        own == others || own.split_whitespace().filter(is_seen).eq(others.split_whitespace().filter(is_seen))
    }

    pub(crate) fn lacks_layout(&self) -> bool {
        self.parts().1.is_none() && self.names().any(is_avx512)
    }

    pub(super) fn includes(&self, needed: &str) -> bool {
        let mut own = self.names();
        self.0 == needed || needed.split_whitespace().all(|name| own.any(|it| it == name))
    }

    pub fn has(&self, name: &str) -> bool {
        self.names().any(|own| own == name)
    }
}

impl<'a> FromIterator<&'a str> for CpuFeatures {
    fn from_iter<I: IntoIterator<Item = &'a str>>(names: I) -> Self {
        Self(Vec::from_iter(BTreeSet::from_iter(names)).join(" "))
    }
}
