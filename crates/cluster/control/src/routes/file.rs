//! A gateway's table on its disk.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use files::Mirrored;
use records::{Record, Table};

use crate::compat::v1;
use crate::kept_file::JsonFile;

const FILE: &str = "records.json";

/// There is none on a new disk.
pub fn load(data: &Path) -> Result<Option<Table<Record>>> {
    file(data).load()?.map_or_else(|| v1::routes::load(data), |table| Ok(Some(table)))
}

pub fn save(data: &Path, table: &Table<Record>) -> Result<()> {
    file(data).save(table).with_context(|| format!("can't write {}", data.join(FILE).display()))?;
    let earlier =
        Vec::from_iter(v1::routes::FILES.map(|name| data.join(name)).into_iter().filter(|it| it.exists()));
    if !earlier.is_empty() && load(data)?.as_ref() == Some(table) {
        earlier.into_iter().try_for_each(fs::remove_file)?;
    }
    Ok(())
}

fn file(data: &Path) -> Mirrored {
    Mirrored::at(data.join(FILE)).once_bare_json()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::net::Ipv4Addr;

    use records::RecordState::{Live, Removed};
    use wire::ServiceId;

    use super::*;
    use crate::compat::v1::nameless;

    #[test]
    fn the_files_of_release_0_1_open_whole_and_stay_until_the_table_is_saved() {
        let data = tempfile::tempdir().unwrap();
        let (data, stored) =
            (data.path(), concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/fixtures/gateway-1"));
        for file in fs::read_dir(stored).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), data.join(file.file_name())).unwrap();
        }
        let table = load(data).unwrap().unwrap();
        let found = table.iter().map(|it| {
            (it.name.as_str(), (it.generation(), it.state(), it.placement.standing.connect_to.len()))
        });
        let removed = ["a1", "a2", "a3"].map(|name| (name, (2, Removed, 0)));
        let expected = removed.into_iter().chain([("app", (5, Live, 0)), ("db", (4, Live, 1))]);
        assert_eq!(BTreeMap::from_iter(found), expected.collect());
        assert_eq!(load(data).unwrap().as_ref(), Some(&table));
        save(data, &table).unwrap();
        assert_eq!((fs::read_dir(data).unwrap().count(), load(data).unwrap()), (2, Some(table)));
    }

    #[test]
    fn a_table_with_no_checksum_opens_and_once_saved_outlasts_a_flipped_bit() {
        let data = tempfile::tempdir().unwrap();
        let (data, address) = (data.path(), Ipv4Addr::new(10, 200, 0, 1));
        let table = Table::from_iter([Record::without_nodes(nameless(ServiceId(7), address))]);
        fs::write(data.join(FILE), serde_json::to_vec(&table).unwrap()).unwrap();
        save(data, &load(data).unwrap().unwrap()).unwrap();
        let text = fs::read_to_string(data.join(FILE)).unwrap();
        assert!(text.contains("10.200.0.1"));
        fs::write(data.join(FILE), text.replace("10.200.0.1", "10.200.0.3")).unwrap();
        assert_eq!(load(data).unwrap(), Some(table));
    }
}
