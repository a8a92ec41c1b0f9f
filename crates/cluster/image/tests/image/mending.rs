//! The mending of a folder, after a crash or a full disk has cut it short.

use std::fs;
use std::path::Path;

const FILES: [&str; 3] = ["assignment", "store/checkpoint", "store.damaged/checkpoint"];

fn write(folder: &Path, file: &str, contents: &str) {
    fs::create_dir_all(folder.join(file).parent().unwrap()).unwrap();
    fs::write(folder.join(file), contents).unwrap();
}

#[test]
fn mending_is_finished_however_far_it_had_come() {
    for moved in 0..=FILES.len() {
        let replicas = tempfile::tempdir().unwrap();
        let [folder, old, other] = ["7", "7.damaged-1f", "77.damaged-2"].map(|it| replicas.path().join(it));
        write(&other, "import", "another's");
        fs::create_dir(&old).unwrap();
        for (number, file) in FILES.into_iter().enumerate() {
            write(if number < moved { &folder } else { &old }, file, file);
        }
        image::mend_folder(&folder).unwrap();
        assert_eq!(FILES.map(|file| fs::read_to_string(folder.join(file)).unwrap()), FILES);
        assert!(!old.exists() && other.join("import").exists());
    }
}

#[test]
fn a_folder_that_was_left_behind_replaces_no_later_one_and_is_kept_beside_it() {
    let replicas = tempfile::tempdir().unwrap();
    let [folder, old] = ["7", "7.damaged-1f"].map(|it| replicas.path().join(it));
    for file in &FILES[..2] {
        write(&old, file, "earlier");
        write(&folder, file, "later");
    }
    image::mend_folder(&folder).unwrap();
    let beside = image::damaged_beside(&folder.join("store")).unwrap();
    let found = [folder.join(FILES[0]), folder.join(FILES[1]), beside[0].join("checkpoint")];
    assert_eq!(found.map(|file| fs::read_to_string(file).unwrap()), ["later", "later", "earlier"]);
}
