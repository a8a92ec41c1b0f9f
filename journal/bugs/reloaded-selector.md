# A 32-bit program that saved gs and loaded it again got the wrong segment
Area: The kernel and memory

- **Showed.** A program that swapped fs and gs, copied one to the other, or put gs aside while it used another segment, then read the wrong memory.
- **Found by** an independent check by a model.
- **Cause.** Segments were emulated: the register held a flat stand-in, and the kernel set its base. Loading that stand-in again does not fault, and clears the base.
- **A first fix** used three stand-ins, and set the base again when an access near address 0 faulted. An offset over 64 KiB could still find mapped memory first, and so could a copy of the selector in ds or es.
- **Fix.** The host has the real segments. Before a carrier runs a thread, it calls `set_thread_area` for each of the three entries that differs from the last thread's.
  ds, es and ss are saved like fs and gs, and limits and rights now hold. A segment of `modify_ldt` is copied to a free entry of the thread when that first loads it.
- **Cost.** The call exists only behind `int 0x80`, and takes 4.7 µs in a virtual machine on an AMD EPYC, as any call by that instruction does there. Its descriptor must lie below 4 GiB, so each 32-bit process has a page for that.
  Both filters allow the call. They can't see the descriptor, but Linux refuses all but present 32-bit data.

| Other ways, none of them built | Why not |
|---|---|
| A stand-in with limit 0, so that any use after a reload faults | `wrfsbase` changes only the base, so every use before a reload would fault too. |
| A selector whose descriptor is removed once it is loaded | Linux loads the selector again at each switch of threads. |
| A null selector, with each access emulated | Each use of a thread-local variable would be a signal. |
| An entry of the host's local table for each thread | A change of thread would cost nothing. But a global selector must mean each thread's own segment, and this one would mean the reader's in all of them. |
| A local table that is filled before the filters close | Bases are not known then, and `execve` empties the table. |

- **Second fix.** A selector of `modify_ldt` that is read from fs or gs names the reader's copy. A process now remembers which segment each entry first stood for, gives it that entry in every thread, and copies it for a thread that loads the entry.
  That is exact until the process has loaded more segments than it has free entries, which are two beside glibc's. It costs a new kind of record, so it holds across a failover only from state version 3 on.
- **Open.** Further segments share those entries, and `status` then says so. A selector of such an entry may name another segment in another thread.
  No emulation can mend that: neither reading a selector nor loading one that the thread has faults, so two segments that read as one selector can't be told apart.
  Three entries can't give a name to each of a process's segments, and refusing a fourth would refuse LinuxThreads. Only the host's local table would end it.
  For that the replica's jail would have to allow `modify_ldt` with any descriptor, code and 16-bit stacks too, which have been behind escalations of privilege in Linux. We know of no program that does this, so the wall stays.
- **So the call is refused by default,** with `ENOSYS`, and `status` names `--sysctl kernel.modify_ldt=1`. At first it was on, with a note in `status`, but a note doesn't stop a wrong read.
  The price is that a program with LinuxThreads of glibc 2.2 fails at its start until that is set. We considered refusing the segment that must share an entry.
  But such a server would then start well and die at its fourth thread, perhaps days later.
- **Not tried** on an Intel processor. Nothing depends on what the two makers' processors do differently, which is the base after a null selector.
- **Ended** by [the host's local table](../decisions/local-table.md).
