//! The gateways that carry the service's connections, and so may have a last request that nobody else has.
//!
//! A replay waits longer for those than for the others. They are saved, since an idle one has no lease to show for it.

use std::collections::{BTreeMap, BTreeSet};

use state::{RecordKey, RecordSink, RecordSource};
use wire::GatewayId;

pub(crate) const RECORD: RecordKey = RecordKey { id: 6, ..crate::horizon::RECORD };

/// Why one is no longer waited for.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Absence {
    has_missed_replay: bool,
    is_given_up: bool,
}

pub(crate) struct Carriers {
    all: BTreeMap<GatewayId, Absence>,
    saved: BTreeSet<GatewayId>,
}

impl Carriers {
    pub fn load(records: &dyn RecordSource) -> Self {
        let record = records.records(RECORD.kind).find(|(key, _)| *key == RECORD);
        let saved: BTreeSet<_> = record.and_then(|it| postcard::from_bytes(it.1).ok()).unwrap_or_default();
        Self { all: saved.iter().map(|it| (*it, Absence::default())).collect(), saved }
    }

    pub fn save(&mut self, records: &mut dyn RecordSink) {
        let present = || self.all.iter().filter(|it| *it.1 == Absence::default()).map(|it| it.0);
        if !present().eq(&self.saved) {
            self.saved = present().copied().collect();
            records.put(RECORD, &postcard::to_stdvec(&self.saved).expect("plain data serializes"));
        }
    }

    pub fn contains(&self, gateway: GatewayId) -> bool {
        self.all.get(&gateway) == Some(&Absence::default())
    }

    pub fn note_segment(&mut self, gateway: GatewayId) {
        self.all.entry(gateway).or_default();
    }

    pub fn note_silence(&mut self, gateway: GatewayId, is_silent: bool) {
        self.all.entry(gateway).and_modify(|it| it.has_missed_replay = is_silent);
    }

    pub fn note_given_up(&mut self, is_given_up: impl Fn(GatewayId) -> bool) {
        self.all.iter_mut().for_each(|(gateway, it)| it.is_given_up = is_given_up(*gateway));
    }

    pub fn retain(&mut self, gateways: &BTreeSet<GatewayId>) {
        self.all.retain(|it, _| gateways.contains(it));
    }
}
