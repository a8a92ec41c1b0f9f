# Every replica of a Node.js server grew without end
Area: The kernel and memory

- **Found by** an independent check of memory and files, by a model.
- **Showed.** V8 maps blocks of 256 kB at ever new addresses, and frees them. Each cost every replica 20 to 30 kB for good: 150 MB a minute for a server of 30 MB.
  A faster server in C had all three replicas killed within 2 s of each other, and in `memory` mode its service then held in three runs of six.
- **Cause.** The image dropped a granule only if one call covered all of its 2 MB. One that smaller calls had emptied kept its table, its home, and a page of page tables. The primary kept its live granule too.
- **Fix.**
  - A granule goes with its last page, in the image itself, so backups, undo and imports do the same.
  - A process may still map the rest of its home, and would see the next owner's pages there. So each mapping holds a lease, which keeps the slot from being used again.
  - Live granules that were emptied are evicted once 64 others have been since. So a program that reuses a buffer pays nothing.
  - The policy forgets its counts of copies for granules that are gone. Free slots beyond 512 give their page tables back, on Linux 6.14 and later.
- **Tests.** `costs::a_granule_goes_with_its_last_page` and `the_rest_of_a_mapping_stays_zeros_when_its_granule_has_gone`, in `image`; the sandbox's `multiplying::nothing_is_left_of_many::*`.
  `a_granule_can_be_written_however_many_others_have_been` used the leak to fill all slots, and now fills them with leases.
- **Runs.** The Node.js server's replicas grew by nothing in a minute, and the C server's by 1 MB.
- **Cost.** An allocation and two locks for each granule that is mapped.
- **Not chosen.** Unmapping the whole granule first. The process may have unsaved writes there, and saving them makes the granule anew, perhaps in the slot that is still mapped.
- **Not mended.** Live granules under a wide mapping stay, since it would bring them back. So several processes that punch holes along one growing `memfd` keep page tables for up to 128,000 of them.
