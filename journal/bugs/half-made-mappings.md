# Other threads saw a private mapping of a file half made
Area: The kernel and memory

- **Showed.** A thread that read memory got `SIGSEGV` while another mapped the same file over it, and zeros during `MADV_DONTNEED`.
- **Cause.** A large writable mapping has no rights until it has been copied, in turns. `MADV_DONTNEED` zeroes and then copies, and the window stayed open.
- **Fix.** While such a mapping replaces one that could be used, a thread of that space which faults or makes a call is held back, and does it again
  afterwards (`kernel/src/memory/replacing.rs`). `MADV_DONTNEED` closes the window first.
- **Test.** `syscalls::mapped_files::a_mapping_is_replaced_in_one_step_for_a_reader`, `..._for_a_writer`, `dropped_pages_show_their_file_at_once`.
- **Cost.** The process's other threads wait for that copy, however large. Other processes, and cuts, don't. A new kind of record, 51.
