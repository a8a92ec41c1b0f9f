//! The few of etcd's calls that nodes and gateways make, with only the fields that they set.
//!
//! A message that holds anything more is refused, and etcd gets one that was written here, so the two can't
//! read it differently. Field numbers are those of etcd's `rpc.proto`.

use anyhow::{Context, Result, ensure};
use prost::Message;

use super::rights::Rights;
use crate::store::{LARGEST_REPORTS, LEASE_SECONDS};

/// Room for a few keys.
const LARGEST_QUESTION: usize = 1 << 10;
/// The value of `Compare.target` for when a key was last written.
const MOD_REVISION: i32 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Call {
    Range,
    Put,
    Txn,
    Watch,
    LeaseGrant,
    LeaseKeepAlive,
}

impl Call {
    const ALL: [Self; 6] =
        [Self::Range, Self::Put, Self::Txn, Self::Watch, Self::LeaseGrant, Self::LeaseKeepAlive];

    pub fn at(path: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|call| call.path() == path)
    }

    pub fn path(self) -> &'static str {
        match self {
            Self::Range => "/etcdserverpb.KV/Range",
            Self::Put => "/etcdserverpb.KV/Put",
            Self::Txn => "/etcdserverpb.KV/Txn",
            Self::Watch => "/etcdserverpb.Watch/Watch",
            Self::LeaseGrant => "/etcdserverpb.Lease/LeaseGrant",
            Self::LeaseKeepAlive => "/etcdserverpb.Lease/LeaseKeepAlive",
        }
    }

    /// Whether it goes into etcd's log.
    pub fn writes(self) -> bool {
        matches!(self, Self::Put | Self::Txn | Self::LeaseGrant)
    }

    /// Whether more messages may follow the first.
    pub fn repeats(self) -> bool {
        self == Self::LeaseKeepAlive
    }

    /// Whether this message, which has been vetted, asks for a whole folder.
    pub fn lists(self, message: &[u8]) -> bool {
        self == Self::Range && Range::decode(message).is_ok_and(|range| !range.end.is_empty())
    }

    pub fn largest_message(self) -> usize {
        LARGEST_QUESTION + if self.writes() { LARGEST_REPORTS } else { 0 }
    }

    /// The message for etcd, if the holder of `rights` may send this one.
    pub fn vet(self, rights: &Rights, message: &[u8]) -> Result<Vec<u8>> {
        match self {
            Self::Range => rewrite(message, |range: &mut Range| may_read(rights, &range.key, &range.end)),
            Self::Put => rewrite(message, |put: &mut Put| put.check(rights)),
            Self::Txn => rewrite(message, |transaction: &mut Txn| transaction.check(rights)),
            Self::Watch => rewrite(message, |watch: &mut Watch| {
                let create = watch.create.as_ref().context("it begins no watch")?;
                may_read(rights, &create.key, &create.end)
            }),
            Self::LeaseGrant => rewrite(message, |grant: &mut LeaseGrant| {
                ensure!(grant.id == 0 && grant.seconds == LEASE_SECONDS, "it asks for an unusual lease");
                grant.id = rights.new_lease();
                Ok(())
            }),
            Self::LeaseKeepAlive => rewrite(message, |renewal: &mut LeaseKeepAlive| {
                ensure!(rights.holds_lease(renewal.id), "the lease is another's");
                Ok(())
            }),
        }
    }
}

fn rewrite<M: Message + Default>(bytes: &[u8], check: impl FnOnce(&mut M) -> Result<()>) -> Result<Vec<u8>> {
    let mut message = M::decode(bytes)?;
    ensure!(message.encoded_len() == bytes.len(), "it holds something that is not offered");
    check(&mut message)?;
    Ok(message.encode_to_vec())
}

fn may_read(rights: &Rights, key: &[u8], end: &[u8]) -> Result<()> {
    ensure!(rights.may_read(key, end), "it may not read {}", shown(key));
    Ok(())
}

fn shown(key: &[u8]) -> String {
    key[..key.len().min(100)].escape_ascii().to_string()
}

#[derive(Message)]
struct Range {
    #[prost(bytes = "vec", tag = "1")]
    key: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    end: Vec<u8>,
}

#[derive(Message)]
struct Put {
    #[prost(bytes = "vec", tag = "1")]
    key: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    value: Vec<u8>,
    #[prost(int64, tag = "3")]
    lease: i64,
}

impl Put {
    fn check(&self, rights: &Rights) -> Result<()> {
        let key = shown(&self.key);
        let largest = rights.largest_value(&self.key).with_context(|| format!("it may not write {key}"))?;
        ensure!(self.value.len() <= largest, "{} bytes are too many for {key}", self.value.len());
        ensure!(self.lease == 0 || rights.holds_lease(self.lease), "the lease is another's");
        Ok(())
    }
}

/// One write, if one key is unchanged.
#[derive(Message)]
struct Txn {
    #[prost(message, optional, tag = "1")]
    guard: Option<Compare>,
    #[prost(message, optional, tag = "2")]
    then: Option<Operation>,
}

impl Txn {
    fn check(&self, rights: &Rights) -> Result<()> {
        let is_own = |guard: &Compare| guard.target == MOD_REVISION && rights.owns(&guard.key);
        ensure!(self.guard.as_ref().is_none_or(is_own), "it compares what is not its own");
        self.then.as_ref().and_then(|it| it.put.as_ref()).context("it writes nothing")?.check(rights)
    }
}

#[derive(Message)]
struct Compare {
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(bytes = "vec", tag = "3")]
    key: Vec<u8>,
    #[prost(int64, optional, tag = "6")]
    mod_revision: Option<i64>,
}

#[derive(Message)]
struct Operation {
    #[prost(message, optional, tag = "2")]
    put: Option<Put>,
}

#[derive(Message)]
struct Watch {
    #[prost(message, optional, tag = "1")]
    create: Option<WatchCreate>,
}

#[derive(Message)]
struct WatchCreate {
    #[prost(bytes = "vec", tag = "1")]
    key: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    end: Vec<u8>,
    #[prost(int64, tag = "3")]
    start_revision: i64,
}

#[derive(Message)]
struct LeaseGrant {
    #[prost(int64, tag = "1")]
    seconds: i64,
    #[prost(int64, tag = "2")]
    id: i64,
}

#[derive(Message)]
struct LeaseKeepAlive {
    #[prost(int64, tag = "1")]
    id: i64,
}

#[cfg(test)]
mod tests {
    use wire::{Identity, Role};

    use super::*;

    fn rights(role: Role, name: &str) -> Rights {
        Rights::of(Identity::new(role, name).unwrap())
    }

    fn write(key: &str, bytes: usize, lease: i64) -> Txn {
        let put = Put { key: format!("understudy/fleet/{key}").into(), value: vec![b'x'; bytes], lease };
        Txn { guard: None, then: Some(Operation { put: Some(put) }) }
    }

    #[test]
    fn a_range_can_not_reach_past_its_folder() {
        let node = rights(Role::Node, "n1");
        let reads = |key: &str, end: &[u8]| {
            let range = Range { key: format!("understudy/{key}").into(), end: end.into() };
            Call::Range.vet(&node, &range.encode_to_vec()).is_ok()
        };
        assert!(reads("assignments/n1/", b"understudy/assignments/n10") && reads("fleet/reports/n1", b""));
        assert!(!reads("assignments/n1/", b"\0") && !reads("assignments/n1/", b"understudy/assignments/n20"));
        assert!(
            !reads("assignments/n10/", b"understudy/assignments/n100") && !reads("fleet/reports/n10", b"")
        );
        assert!(
            !reads("fleet/reports/n1", b"understudy/fleet/reports/n3")
                && !reads("fleet/", b"understudy/fleet0")
        );
    }

    #[test]
    fn a_write_is_of_ones_own_key_under_ones_own_lease_and_bounded() {
        let (node, other) = (rights(Role::Node, "n1"), rights(Role::Gateway, "n1"));
        let passes = |transaction: Txn| Call::Txn.vet(&node, &transaction.encode_to_vec()).is_ok();
        assert!(
            passes(write("reports/n1", LARGEST_REPORTS, node.new_lease()))
                && passes(write("nodes/n1", 900, 0))
        );
        assert!(
            !passes(write("reports/n1", LARGEST_REPORTS + 1, 0)) && !passes(write("nodes/n1", 1 << 20, 0))
        );
        assert!(!passes(write("reports/n1", 2, other.new_lease())) && !passes(write("gateways/n1", 2, 0)));
        let guard = Compare { target: MOD_REVISION, key: "understudy/specs/0".into(), mod_revision: Some(0) };
        assert!(!passes(Txn { guard: Some(guard), ..write("nodes/n1", 2, 0) }));
    }

    #[test]
    fn whatever_is_added_to_a_rightful_message_has_it_refused() {
        let (node, rightful) = (rights(Role::Node, "n1"), write("nodes/n1", 2, 0).encode_to_vec());
        assert_eq!(Call::Txn.vet(&node, &rightful).unwrap(), rightful);
        let second_write = write("plan", 2, 0).encode_to_vec();
        let (nested, otherwise, unheard_of) = (vec![0x12, 2, 0x22, 0], vec![0x1a, 0], vec![0x78, 1]);
        for more in [second_write, nested, otherwise, unheard_of] {
            for parts in [[&rightful[..], &more], [&more, &rightful]] {
                assert!(Call::Txn.vet(&node, &parts.concat()).is_err(), "{more:?}");
            }
        }
    }
}
