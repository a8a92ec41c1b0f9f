# A stray write to our kernel can be committed
Area: The kernel and memory

- **Showed.** A program changes one byte of a pipe's buffer in the kernel's heap. The next epoch has it, and after a failover the pipe gives the wrong byte.
- **Cause.** The kernel [lives in the program's address space](../decisions/kernel-in-place.md), and its heap is writable while the program runs.
- **Fix.** For the bytes that clients would see, which are most of a busy heap. Each 2 KB of a pipe's, socket's or terminal's queue has a sum, checked before they are read, sent or saved (`state/src/queues.rs`).
  A difference ends the sandbox, which goes on from its last commit. Each page in the cache of files has one too, and is fetched again if it differs.
- **Fix.** For the whole heap, on machines with protection keys (`platform/src/keys.rs`). It bears a key to which a program starts with no right, and the kernel takes that right at each entry (`runtime/src/entry.s`).
  A wild access is then the program's own `SIGSEGV`. A null call took 431 to 459 ns, and 421 to 457 without, on a busy Xeon. It has not run on an AMD processor with keys.
  The programs that attack the heap in tests now take the key first, so they reach it as before.
- **Fix.** A machine without keys saves no rights, and the processor takes absent rights for all rights. So a thread that had ever run on one stayed unguarded for life. Absent rights now load as a new program's,
  and a machine with keys always saves them as present, so rights that a thread has set to zero stay so (`platform/src/fpu.rs`). Keys are also a feature that placement keeps, `ospke`.
  Neither costs a call anything. Tests: `a_thread_from_a_machine_without_protection_keys_*` in `platform`, and `a_service_that_began_with_protection_keys_*` in `control`. The machine at hand had no keys, so `strays::*` also ran in an emulator that has them, on Linux 6.12, and passed.
  I considered asking keys of a newcomer whenever all present members have them, which needs no record and covers older services. In a mixed fleet that would pin services by chance, and could leave one with two copies.
- **Fix.** The same key is on the kernel's statics, its thread-local variables and its three buffers of mail, at no cost to a call. `strays::a_stray_write_to_the_kernels_statics_or_mail_faults_where_there_are_protection_keys` counts the pages there that a program can write.
  In an emulator with keys, on Linux 6.1, its program found some before and none after.
- **Open.** On machines without keys, and for a thread that has set its own rights: all other records, such as names and sequence numbers, and bytes that another thread hits in the instant between a check and a copy.
  Everywhere: carriers' stacks and records, and the status page, which the host or the entry code must reach before the right is taken. What guards them is distance: a few megabytes in use, at a random place in 128 TB, to which the program has no pointer. The test's program has to work the address out.
  A write that makes the kernel fail is never committed, and the scrub reports one to a record that the kernel has not changed since.
- **Test.** `open_bugs::a_stray_write_to_the_kernel_is_not_committed`, which hits the target of a symbolic link, and must pass where there are keys. For what is mended, `strays::*`, in `sandbox`.
- **Cost.** On a noisy machine, about 0.2 µs for a small read or write, and 1 to 2 µs for 32 KB through a pipe or socket. A program that makes the same stray write at each try now [holds its service](fatal-input.md).
- **Tried in vain.** To the host, the program's store and the kernel's are the same thread's store to the same page. So the two can be told apart only at each entry and exit, where a call now takes 0.33 µs.
  The figures are processor time on a busy machine, for a heap of 1 and of 4 MB.

  | | |
  |---|---|
  | Close the heap with `mprotect` while the program runs | 37 and 145 µs for each call. And it stays open to the program's other threads while one is in the kernel, so it closes nothing for a threaded server. |
  | Sum the heap at each exit, and compare at each entry | 11 and 50 µs for each sum. It misses the same writes of other threads. |
  | A checksum on each record, checked at the cut | It misses a write to a record that the kernel then changes, and whatever was already read from it. Not built. |
  | The kernel in a process of its own | That was the first design, at 11 to 14 µs for each call. |

- **Why no fix is left.** This is an argument, and nothing more was built. A stray store must be either stopped or noticed.
  - Only the page tables and protection keys stop a store in 64-bit code. All threads of a process share its page tables, so the heap is open to all while one is in the kernel. A host process for each thread would end that, at the 37 µs or more of the table's first row.
  - To notice it, each record would need a sum at every change and a check at every use, since the test's store falls between two calls of one epoch. Another thread's store between a check and its use would still pass, and so would any to a stack or to the maps' own nodes. That makes the bug rarer, and doesn't end it.
  - With keys, what is open is what the host and the entry code write while the thread still has the program's rights. And a thread's own `wrpkru` can't be trapped.

  Many virtual machines have no keys.

The stacks [have the key too](../decisions/guarded-stacks.md) now, and what is left is in the fault model.
