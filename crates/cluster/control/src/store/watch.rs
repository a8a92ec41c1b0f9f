//! Following the keys under a prefix: what is there, and then every change, with no gap.

use std::collections::BTreeMap;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use etcd_client::{EventType, GetOptions, KeyValue, WatchOptions, WatchStream};
use model::bounds::Bounded;
use serde::de::DeserializeOwned;

use super::{Revision, Session, decode};
use crate::https;

pub struct Watch {
    at_first: Option<Vec<Change>>,
    stream: WatchStream,
}

impl Session {
    pub async fn watch(&self, prefix: &str) -> Result<Watch> {
        self.watch_with(prefix, GetOptions::new().with_prefix(), WatchOptions::new().with_prefix()).await
    }

    /// The same for one key.
    pub async fn watch_key(&self, key: &str) -> Result<Watch> {
        self.watch_with(key, GetOptions::new(), WatchOptions::new()).await
    }

    async fn watch_with(&self, prefix: &str, first: GetOptions, later: WatchOptions) -> Result<Watch> {
        let mut listing = self.kv().get(prefix, Some(first)).await?;
        let listed_at = listing.header().context("etcd sent no revision")?.revision();
        let options = later.with_start_revision(listed_at + 1);
        let mut watches = self.client.watch_client().max_decoding_message_size(usize::MAX);
        let stream = watches.watch(prefix, Some(options)).await?;
        let at_first = listing.take_kvs().into_iter().map(|entry| Change { entry, deleted: false }).collect();
        Ok(Watch { at_first: Some(at_first), stream })
    }
}

impl Watch {
    /// Everything under the prefix the first time, and after that whole transactions. Safe to cancel.
    pub async fn next(&mut self) -> Result<Vec<Change>> {
        if let Some(everything) = self.at_first.take() {
            return Ok(everything);
        }
        loop {
            let response = self.stream.message().await?.context("etcd ended a watch")?;
            ensure!(!response.canceled(), "etcd cancelled a watch: {}", response.cancel_reason());
            let changes = response.events().iter().filter_map(|event| {
                Some(Change { entry: event.kv()?.clone(), deleted: event.event_type() == EventType::Delete })
            });
            if !response.events().is_empty() {
                return Ok(changes.collect());
            }
        }
    }
}

pub struct Change {
    entry: KeyValue,
    deleted: bool,
}

impl Change {
    pub fn key(&self) -> &str {
        self.entry.key_str().unwrap_or_default()
    }

    pub fn revision(&self) -> Revision {
        self.entry.mod_revision()
    }

    /// The lease that the key is under now, if any.
    pub fn lease(&self) -> Option<i64> {
        Some(self.entry.lease()).filter(|lease| !self.deleted && *lease != 0)
    }

    /// `None` if the key was deleted.
    pub fn value<T: DeserializeOwned>(&self) -> Result<Option<T>> {
        (!self.deleted).then(|| decode(self.key(), self.entry.value())).transpose()
    }

    /// The same, as etcd has it.
    pub fn bytes(&self) -> Option<&[u8]> {
        (!self.deleted).then(|| self.entry.value())
    }

    /// The rest of the key, if it starts with `prefix`.
    pub fn name<K: FromStr>(&self, prefix: &str) -> Option<K> {
        self.key().strip_prefix(prefix)?.parse().ok()
    }

    /// As [`Self::value`], for what a node or gateway wrote. Its nonsense must not stop anyone else.
    pub fn claim<T: DeserializeOwned + Bounded>(&self) -> Option<T> {
        let value = self.value().inspect_err(|error| https::reject(self.key(), error)).ok().flatten();
        value.map(|value| https::cut_to_size(self.key(), value))
    }

    /// As [`Self::apply`], for a [claim](Self::claim).
    pub fn apply_claim<K: FromStr + Ord, V: DeserializeOwned + Bounded>(
        &self,
        prefix: &str,
        map: &mut BTreeMap<K, V>,
    ) {
        let Some(name) = self.name(prefix) else { return };
        match self.claim() {
            Some(value) => map.insert(name, value),
            None => map.remove(&name),
        };
    }

    /// Makes this change in `map`, if the key starts with `prefix`.
    pub fn apply<K, V>(&self, prefix: &str, map: &mut BTreeMap<K, V>) -> Result<()>
    where
        K: FromStr + Ord,
        V: DeserializeOwned,
    {
        if let Some(name) = self.name(prefix) {
            match self.value()? {
                Some(value) => map.insert(name, value),
                None => map.remove(&name),
            };
        }
        Ok(())
    }
}
