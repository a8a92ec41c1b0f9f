# A node fetched one shared file twice
Area: Disks and files

- **Showed.** n8 received 69 MB for a file of 32 MB, in two whole runs of the suite.
- **Found by** `scale::a_file_that_many_services_share_*`. An independent check of the design, by a model, found the cause.
- **Cause.** After 300 ms without a piece, a waiting replica began another fetch from byte 0, and neither was ended. That time included the receiver's own standstill. Two services that each had one further file of their own didn't even wait.
- **Fix.** A blob has one carrier (`node/src/daemon/blobs/fetches.rs`). After 300 ms of silence on its socket it goes on, at its offset, from a source that another fetch lends it, and logs that (`transfer.rs`).
  A service is given a private blob only if its own nodes sent all of it, or its spec names it. Else a hostile peer could send nothing of another's secret, and have it completed. A source of protocol 5 overlooks the offset, and the receiver skips.
- **Weighed.** A longer timer only makes it rarer. Ending the slower of two fetches saves little, since they often finish together.
- **Test.** `base_files::a_shared_file_goes_on_at_its_offset_*` pauses the sources half-way. Before the fix its node received 205 MB for a file of 64. The scale test is unchanged.
- **Cost.** The offset is new in protocol 6. A source that is slow, and never silent, is no longer raced.
