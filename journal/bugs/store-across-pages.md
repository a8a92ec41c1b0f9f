# `sidt` across two pages never finished
Area: The kernel and memory

- **Showed.** A thread spun for ever at a `sidt` whose ten bytes reached into a page that had no window, or that it might not write.
- **Cause.** The host carries out the instruction, and blames a failed store on its first byte. We mapped that page, and tried again.
- **Fix.** After a write fault within ten bytes of a page's end, the instruction is looked at (`runtime/src/host_stores.rs`). If it is one of those five,
  and reaches the next page, that page's fault is served too.
- **Test.** `syscalls::processor::sidt_and_its_kin_can_store_across_two_pages`, which can fail only on a host with UMIP.
- **Cost.** Such faults read 15 bytes of code. Not measured.
