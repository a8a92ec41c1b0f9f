# After a power cut, a service with many base files waited for each in turn
Area: Disks and files

- **Showed.** A service with 20,000 small copied files answered 12.1 and 13.7 s after its machines' return. The three nodes shared four cores and one busy disk.
- **Cause.** After a reboot every base file is hashed before the replica starts, and they were read one at a time.
- **Fix.** The daemon and the replica check up to 32 at once (`image/src/blobs/together.rs`). The same service then answered after 3.1 and 3.4 s.
- **Test.** `blobs::after_a_reboot_one_slow_blob_does_not_keep_the_others_from_being_checked`, in `image`.
- **Cost.** None known. The files are still all read first, which is part of [the wait after a power cut](backlog-after-outage.md).
