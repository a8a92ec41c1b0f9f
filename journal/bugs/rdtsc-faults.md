# `rdtsc` could raise `SIGSEGV`
Area: The kernel and memory

- **Showed.** A thread died at a valid `rdtsc` while another called `mprotect` on that code.
- **Cause.** The instruction traps, and was read only through the host's mapping. If that had been closed meanwhile, it read as zeros. So could a trapped `cpuid`.
- **Fix.** It is read as any call reads memory, by the memory map if need be (`runtime/src/traps.rs`).
  `sidt` and its kin died in the same way, since the host reads those itself. They are run again if their window may have been closed (`runtime/src/host_stores.rs`).
- **Test.** `syscalls::processor::rdtsc_works_while_the_rights_to_its_page_change`, and `sidt_and_its_kin_work_while_the_rights_to_their_page_change`,
  which can fail only on a host with UMIP.
- **Cost.** None.
