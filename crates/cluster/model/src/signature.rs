//! A control daemon's word for a placement. `wire` makes and checks it; here it is only carried.

use std::fmt;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Signature(pub Vec<u8>);

/// JSON would spell out each byte as a number.
impl Serialize for Signature {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() {
            BASE64_STANDARD.encode(&self.0).serialize(out)
        } else {
            self.0.serialize(out)
        }
    }
}

impl<'de> Deserialize<'de> for Signature {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if input.is_human_readable() {
            BASE64_STANDARD.decode(String::deserialize(input)?).map(Self).map_err(D::Error::custom)
        } else {
            Vec::deserialize(input).map(Self)
        }
    }
}

impl fmt::Debug for Signature {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "Signature({} bytes)", self.0.len())
    }
}
