//! Rosters and lists from before there were claims.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use records::{Claim, Digest, RecordState};
use serde::de::{DeserializeOwned, Error, IgnoredAny};
use serde::{Deserialize, Deserializer};
use wire::ServiceId;

/// A claim as etcd or a disk has it. Release 0.1 kept only addresses.
pub enum Stored<Earlier> {
    Claim(Claim),
    Earlier(Earlier),
}

/// An untagged enum can't read a map whose keys are numbers.
impl<'de, Earlier: DeserializeOwned> Deserialize<'de> for Stored<Earlier> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let value = serde_json::Value::deserialize(input)?;
        let earlier = |_| Earlier::deserialize(&value).map(Self::Earlier);
        Claim::deserialize(&value).map(Self::Claim).or_else(earlier).map_err(D::Error::custom)
    }
}

/// An entry of release 0.1's lists: an id, an address, a generation, and perhaps a placement.
#[derive(Deserialize)]
pub struct Unlisted(ServiceId, Ipv4Addr, u64, #[serde(default)] IgnoredAny);

impl From<Stored<Unlisted>> for Claim {
    fn from(stored: Stored<Unlisted>) -> Self {
        match stored {
            Stored::Claim(claim) => claim,
            Stored::Earlier(Unlisted(id, address, generation, _)) => {
                Self { generation, ..nameless(id, address) }
            }
        }
    }
}

/// For a service of which only the address was kept. It is named after its id, and any record of it is later.
pub fn nameless(id: ServiceId, address: Ipv4Addr) -> Claim {
    let (name, state) = (id.to_string().parse().expect("digits and letters make a name"), RecordState::Live);
    Claim {
        id,
        generation: 0,
        name,
        address,
        state,
        replaces: BTreeMap::new(),
        copied_from: None,
        digest: Digest::default(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_of_addresses_are_read_as_claims() {
        let list = r#"[[1,"10.200.0.1",0],[2,"10.200.0.2",4,{"name":"kv"}]]"#;
        let read = |list: &str| {
            Vec::from_iter(
                serde_json::from_str::<Vec<Stored<Unlisted>>>(list).unwrap().into_iter().map(Claim::from),
            )
        };
        let mut claims = read(list);
        claims[1].replaces.insert(ServiceId(1), 2);
        assert!(
            claims
                .iter()
                .map(|it| (it.id.0, it.address.octets()[3], it.generation))
                .eq([(1, 1, 0), (2, 2, 4)])
        );
        assert_eq!(read(&serde_json::to_string(&claims).unwrap()), claims);
    }
}
