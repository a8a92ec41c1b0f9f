//! How many replicas a service has.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// An even number would survive no more failures than one fewer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Replicas {
    #[default]
    Three = 3,
    Five = 5,
}

impl Replicas {
    pub fn is_usual(&self) -> bool {
        *self == Self::default()
    }

    pub fn in_words(self) -> &'static str {
        match self {
            Self::Three => "three",
            Self::Five => "five",
        }
    }
}

impl FromStr for Replicas {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "3" => Ok(Self::Three),
            "5" => Ok(Self::Five),
            _ => Err("give 3, to survive the loss of any one machine, or 5, for any two"),
        }
    }
}
