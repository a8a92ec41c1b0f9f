# On Linux 6.1 a sandbox failed when two neighbouring mappings were written
Area: The kernel and memory

- **Found** while the system calls' tests ran in an emulator with Debian's Linux 6.1, for its protection keys.
- **Showed.** 8 of 30 cases ended with "the host refused to track writes: No such file or directory".
- **Cause.** A cut protects each run of written pages with one request. That kernel refuses a range that is not within one of its mappings.
- **Fix.** A range that is refused so is halved until it is taken (`platform/src/userfault.rs`). A single page that is refused is still an error.
- **Test.** `pages_in_two_mappings_are_protected_*`, in `platform`, against a model of that kernel. No test of the suite runs on the kernel itself.
  In the emulator, 29 of the 30 then passed. The other expects a fault at a segment's limit, and got none; the emulator is the likely cause.
- **Cost.** None where the first request succeeds.
