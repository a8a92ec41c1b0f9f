//! How far a rollout has come with one service. It is saved with the update itself, so no interruption can lose it.

use model::Labels;
use serde::{Deserialize, Serialize};

use super::{Service, SpecDigest};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Probation {
    /// The one that is tried. After an undo the service has another.
    pub spec: SpecDigest,
    pub verdict: Verdict,
    /// Whether the spec is no job's. Only release 0.3 reads this, and it refuses a record without it.
    pub was_server: bool,
    /// The restarts that its present run had before.
    pub restarts: u32,
    /// Whether its program was unwell before, and has gone on. Only its end then speaks against the update.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_unwell: bool,
    /// Those that it had before, by which the rollout may have picked it.
    pub labels: Labels,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    /// No command has watched it to the end.
    Open,
    Passed,
    Failed,
}

impl Service {
    /// That of its present spec.
    pub fn probation(&self) -> Option<&Probation> {
        self.history.probation.as_ref().filter(|it| it.spec == self.spec)
    }
}
