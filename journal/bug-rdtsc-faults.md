# `rdtsc` could raise `SIGSEGV`

- **Showed.** A thread died at a valid `rdtsc` while another called `mprotect` on that code.
- **Cause.** The instruction traps, and was read only through the host's mapping. If that had been closed meanwhile, it read as zeros. So could a trapped `cpuid`.
- **Fix.** It is read as any call reads memory, by the memory map if need be (`runtime/src/traps.rs`).
- **Test.** `syscalls::processor::rdtsc_works_while_the_rights_to_its_page_change`.
- **Cost.** None.
