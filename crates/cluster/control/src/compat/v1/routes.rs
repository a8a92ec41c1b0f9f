//! A gateway's table, from when it was kept in four files.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::path::Path;

use anyhow::{Context, Result};
use files::Mirrored;
use records::{Claims, Record, Table};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use wire::{Destination, Placement, ServiceId};

use super::claims::nameless;
use crate::fleet::Service;
use crate::kept_file::JsonFile;

pub const FILES: [&str; 4] = ["routes.json", "shown.json", "provisional.json", "removed.json"];

fn read<T: DeserializeOwned>(data: &Path, name: &str) -> Result<Option<T>> {
    Mirrored::at(data.join(name)).once_bare_json().load().context(name.to_owned())
}

pub fn load(data: &Path) -> Result<Option<Table<Record>>> {
    #[derive(Deserialize)]
    struct Provisional {
        id: ServiceId,
        placement: Placement,
        connect_to: Vec<Destination>,
        instead_of: Option<ServiceId>,
    }
    let [routes, shown, provisional, removed] = FILES;
    let Some(routes) = read::<BTreeMap<ServiceId, Service>>(data, routes)? else { return Ok(None) };
    let shown: BTreeMap<ServiceId, Placement> = read(data, shown)?.unwrap_or_default();
    let provisional: BTreeMap<Ipv4Addr, Provisional> = read(data, provisional)?.unwrap_or_default();
    let removed: Vec<(Service, u64)> = read(data, removed)?.unwrap_or_default();

    let mut table = Table::from_iter(routes.values().map(Service::record));
    for (id, placement) in shown {
        let Some(known) = table.get(id).cloned() else { continue };
        table.merge(Record {
            placement: Placement { standing: known.placement.standing, ..placement },
            ..known
        });
    }
    for (address, Provisional { id, mut placement, connect_to, instead_of }) in provisional {
        if table.get(id).is_none() {
            instead_of.into_iter().for_each(|displaced| table.forget(displaced));
            placement.standing.connect_to = connect_to;
            table.merge(Record { id, name: nameless(id, address).name, address, placement });
        }
    }
    for (service, generation) in removed {
        if table.get(service.id).is_none() {
            table.merge(service.record().removed_at(generation));
        }
    }
    Ok(Some(table))
}
