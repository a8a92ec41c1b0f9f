# Any allocation was granted
Area: The kernel and memory

- **Showed.** `malloc` of 4 TiB succeeded. A server that trusts a bad length gets a refusal on Linux, and goes on. Here it filled the block, was killed, and lost its memory. An independent check of programs, by a model, found it.
- **Fix.** Linux's heuristic, in `memory/overcommit.rs`: one request for more than the machine has is refused, with Linux's exceptions. `MAP_NORESERVE` is remembered as a mark on the pages, for `mprotect` and `mremap`. It has about 50 lines, and no time constant.
- **The bound** is `--memory` plus 64 GiB.

  | Other bounds | Why not |
  |---|---|
  | `--memory`, which is what `MemTotal` shows | The limit is a container's. A ballast, a sparse table or a heap that is mapped larger than it is used runs in a small container, and has always run here. |
  | The host's memory | The answer would change at a failover. |
  | The same bound, shown as swap | `MemTotal` and `SwapTotal` would add up to it as on Linux, but programs size their caches by swap, or warn of it. `CommitLimit` shows it instead. |

- **A bad length of 32 bits is still granted,** as it is in a container on a large machine.
- **`fork` is never refused.** Linux refuses it if one area has grown past the bound. That only stops programs that would have run.
- **A running program of release 0.3 keeps mode 1** until it starts again. It has read that from `/proc`, and its image has no marks, so a sanitizer's `mprotect` could be refused wrongly.
- **Sanitizers had never run,** as the check that they still did showed. Libraries lay at `0x6000_0000_0000`, where AddressSanitizer maps its heap over them, and which ThreadSanitizer refuses. They now lie just above the program.
- **Tests.** `tests/syscalls/overcommit.c`, and the sandbox's `compatibility::programs_that_were_built_with_sanitizers_run`.
