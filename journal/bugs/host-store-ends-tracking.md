# A store that the host made for the program ended the tracking of its page
Area: The kernel and memory

- **Showed.** A counter was answered up to 50, the primary was killed, and the next answer was 3. The program had run `sidt` into the counter's page.
- **Cause.** With UMIP the host's kernel carries out `sidt` and its kin. Its store lifts the page's protection, and an unprivileged fault log leaves out
  the host's own faults. The page was then writable and no suspect, so all later stores were missed. The scrub shipped it, and left it so.
- **Fix.** The log now has one record for each minor fault that the host counts, and anyone may read that count (`platform/src/unlogged.rs`).
  If it has grown by more than the logs, a cut or a `fork` scans the whole process, and a window that closes is scanned or compared whole.
  It needs no privilege and no setting. A difference that the scrub finds has every process scanned at the next cut.
- **Test.** `unlogged::no_answer_is_forgotten_after_the_host_has_stored_for_the_program`, `unlogged::a_page_that_the_scrub_has_repaired_is_tracked_again`,
  `syscalls::processor::stores_that_follow_one_of_sidt_are_seen`.
  A program with a model of its memory also made all five stores at random, into six kinds of mapping, from threads and children, between `mremap`, `mprotect`, `fork` and restores.
  It lost nothing, but showed that one [across two pages](store-across-pages.md) never finished.
- **Cost.** One more descriptor for each host process, and a read of it in each cut, `fork` and `mprotect` of written memory. One whole scan after a
  carrier has started, and in each epoch with a major fault, as when code is read from a cold disk. Throughput was not measured.
- **Tried in vain.** Nothing was built for a log that the root daemon opens: it would cost a round trip for each carrier, and leave `understudy sandbox` out.
