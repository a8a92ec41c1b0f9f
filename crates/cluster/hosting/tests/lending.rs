//! A replica's folder, as it is lent to the replica's user. This needs root.

use std::fs;
use std::os::unix::fs::MetadataExt;

use hosting::folder::{Folder, save};
use wire::ServiceId;

/// A replica that owned its assignment could write its own placement there.
#[test]
fn an_assignment_that_is_saved_while_its_folder_is_lent_stays_the_daemons() {
    let scratch = tempfile::tempdir().unwrap();
    let (folder, service) = (Folder(scratch.path().into()), ServiceId(7));
    let (file, user) = (folder.assignment(service), jail::Users::new().unwrap().take().unwrap());
    save(&file, &0).unwrap();
    std::thread::scope(|scope| {
        let saver = scope.spawn(|| {
            for round in 0..100 {
                save(&file, &round).unwrap();
                assert_eq!(fs::metadata(&file).unwrap().uid(), 0);
            }
        });
        while !saver.is_finished() {
            user.lend(&folder.replica(service), &file).unwrap();
        }
    });
}
