//! What operators ask about the other sites whose services this cluster keeps copies of, and about taking those over.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use model::SiteName;
use serde::{Deserialize, Serialize};
use wire::{ServiceId, ServiceName};

use crate::home::ClusterId;
use crate::time::Time;

/// A site's token has a file of this name if that site has reported before. Only the archive that did may use it: any
/// other would deny the takeovers of that one.
pub const RENEWAL_FILE: &str = "renewal";

/// Names, each with an address at which it answers at some site, or may come to.
pub type Titles = BTreeSet<(ServiceName, Ipv4Addr)>;

/// What an archive tells its own cluster of a site whose copies it keeps.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Kept {
    /// That site's services, but for those that have gone live here.
    pub titles: Titles,
    /// Those of them that are marked as taken, each with the time of its last point.
    pub being_taken: BTreeSet<(ServiceName, Ipv4Addr, Time)>,
}

/// A service that was removed while its standby could take it over. It stays until that has promised not to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parting {
    pub site: SiteName,
    pub name: ServiceName,
    pub address: Ipv4Addr,
    /// The standby's last point may be of one of these.
    pub replaced: BTreeSet<ServiceId>,
}

/// The audit log would show a bare text.
#[derive(Serialize, Deserialize)]
pub struct Invited {
    pub token: String,
}

/// A site that an archive takes points from.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Followed {
    pub cluster: Option<ClusterId>,
    /// Of the archive's certificate there.
    pub expires: Option<Time>,
    /// When one of its control daemons last answered, if any has since the archive's start.
    pub heard: Option<Time>,
    pub trouble: Option<String>,
    /// How many copies could be taken over.
    pub copies: usize,
    pub taken: BTreeSet<ServiceName>,
    /// Of those marks.
    pub generation: u64,
    /// Where that site's services would answer if those were taken back.
    #[serde(default)]
    pub titles: Titles,
}

/// The latest point of one of another site's services.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StandbyCopy {
    pub name: ServiceName,
    /// Unless the point can't be read.
    pub address: Option<Ipv4Addr>,
    pub time: Time,
    /// It has all that clients were told until this many milliseconds ago.
    pub age_ms: u64,
    pub state: CopyState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CopyState {
    Ready,
    /// It is marked as taken, and no command has seen it go live here.
    BeingTaken,
    Taken,
    /// Its site has removed it, or given this standby up. Or it was taken, and has been given back.
    Ended,
}

impl CopyState {
    pub fn may_be_taken(self) -> bool {
        matches!(self, Self::Ready | Self::BeingTaken)
    }
}

/// What a service was using at its own site, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Size {
    pub memory: u64,
    pub files: u64,
}

/// What a service that goes on from another site's copy is admitted with.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Takeover {
    pub site: SiteName,
    /// The time of the copy's last point, even if an earlier one is taken.
    pub latest: Time,
    /// [`Ledger::undos`], as it was before the copy was marked as taken.
    pub undos: u64,
    pub size: Size,
    /// Whether an earlier command has marked the copy, and so may have started it.
    #[serde(default)]
    pub is_repeat: bool,
}

/// Comes before the marks of some names are taken back, and again after that.
#[derive(Serialize, Deserialize)]
pub struct Undo {
    pub site: SiteName,
    pub names: Vec<ServiceName>,
    /// As in [`Followed`].
    #[serde(default)]
    pub titles: Titles,
    pub is_undoing: bool,
    /// As in an [`Admission`](crate::api::Admission).
    pub is_first: bool,
}

/// What etcd remembers of the takeovers of one name from one site. It outlasts the services.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    /// The [`Takeover::latest`] of the last that has gone live. It is written in the same transaction.
    pub used: Option<Time>,
    /// It rises before a mark is taken back and after, so no takeover is admitted that has relied on that mark.
    pub undos: u64,
    /// While the mark is being taken back: the address at which the other site is about to answer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub returning: Option<Ipv4Addr>,
}

impl Ledger {
    pub fn key(site: SiteName, name: ServiceName) -> String {
        format!("{site}.{name}")
    }

    pub fn subject(key: &str) -> Option<(SiteName, ServiceName)> {
        let (site, name) = key.split_once('.')?;
        site.parse().ok().zip(name.parse().ok())
    }

    pub fn name_in(key: &str, site: SiteName) -> Option<ServiceName> {
        key.strip_prefix(site.as_str())?.strip_prefix('.')?.parse().ok()
    }

    pub fn is_undoing(&self) -> bool {
        self.undos % 2 == 1
    }

    pub fn has_used(&self, latest: Time) -> bool {
        self.used >= Some(latest)
    }

    pub fn admit(&self, name: ServiceName, takeover: Takeover) -> Result<(), String> {
        if self.has_used(takeover.latest) {
            Err(format!("{name} has been taken over from that copy already, and has answered since"))
        } else if self.is_undoing() {
            Err(format!(
                "the takeover of {name} is being undone: finish that with `understudy takeover --undo`"
            ))
        } else if self.undos != takeover.undos {
            Err(format!("{name} has just been given back by another command"))
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_copy_is_admitted_twice_or_across_an_undo() {
        let (name, site) = ("kv".parse().unwrap(), "east".parse().unwrap());
        let admits = |used: Option<u64>, undos, seen| {
            let takeover =
                Takeover { site, latest: Time(7), undos: seen, size: Size::default(), is_repeat: false };
            Ledger { used: used.map(Time), undos, returning: None }.admit(name, takeover).is_ok()
        };
        assert!(admits(None, 0, 0) && admits(Some(6), 2, 2));
        assert!(!admits(Some(7), 0, 0) && !admits(Some(8), 0, 0));
        assert!(!admits(None, 1, 0) && !admits(None, 1, 1) && !admits(None, 2, 0) && !admits(None, 2, 1));
    }
}
