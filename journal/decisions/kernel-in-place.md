# The kernel in the program's address space
Area: Running a program

- **Problem.** Each system call crossed to another process and back, at 11 to 14 µs, and all calls of a service went
  through one thread. Redis ran at a sixth of its native speed, and Tomcat at a fifteenth.
- **Choice.** Load a second copy of our own executable into each of the program's processes, and run the kernel there, on the
  calling thread. The supervisor is asked only for pages, files and cuts, and believes nothing that it is told.
- **Result.** A null call takes 0.33 µs against 0.2 natively. Unreplicated, Redis gives about 70% of its native rate, and
  MariaDB and Tomcat all of theirs. Changes to the address space are still far dearer than on Linux.

The last commit with the old platform is e1f5386. [The sandbox](../../docs/internals/sandbox.md) describes the design as built.

## How the kernel gets there

| Option | Why, or why not |
|---|---|
| Make the kernel and TCP `no_std`, and link a small executable | Not built. It touches every file of two large crates and their dependencies, for no gain at run time. |
| A second executable with `std` | Not built. It is one more file that must match the first on every node. |
| **A second copy of the running executable, with its imports bound to our own stubs** | No change to the kernel's source, and the two sides can't differ in version. |

The price of the third is that nothing at build time says which imports the kernel reaches. Two were found by running:
`strerror`, behind the formatting of an error, and `cpuid`, which the hash library runs once and which traps there.

TCP stayed in the kernel. In the supervisor, every `read` and `write` of a socket would have been a crossing again.

## What a sandbox may ask of the host

The kernel can no longer be trusted, since the program can write to it. So it may not map memory by itself: a control thread
in each process does that, one approved call at a time. The list of host calls grew only by `futex`. That keeps the walls
where they were, and is why `mmap`, a touch and `munmap` take 180 µs against 9, and `fork`, exit and `wait` 1.9 ms against 0.3.
The aim for the second was three times Linux's, so it is a miss. Letting the kernel unmap by itself is the next thing to try.

Control threads first trapped `rdtsc` like the program's threads. The host then rewrites a control register at each switch
between them and the supervisor, which is dear in a virtual machine: a round trip took 17.2 µs, and takes 5.5 without.

## Cutting

A cut needs all threads out of the kernel, and the kernel's changed records. Waking the sandbox to ask for them costs two
wake-ups, so the kernel saves by itself when it parks with output waiting, and the supervisor usually finds the work done.

## Calls without a trap

A site that traps often becomes a jump. A `syscall` has two bytes and a jump five. Rather than decode and move what follows,
we leave those three bytes as they are, and let them be the top of the jump's distance; the trampoline goes wherever that
points. So a branch into the following instruction stays right, and there is no decoder. Libraries are placed far enough apart
for the place to be free. A site for which it isn't goes on trapping.

## What went wrong

- Calls that had blocked were made again only at their thread's next turn. That broke the rendezvous of a FIFO's two ends,
  and woke whole herds for one event. Such calls are now made again at once.
- Two sites within five bytes: patching the second changed the first's distance, and the program jumped wild. The second now stays a trap.
- Threads that a save had woken were resumed after it. One could end a process, and the cut then had records of an object
  that the image had dropped. Now nothing runs between a save and parking, and any message after a save voids it.
- A hostile kernel could reset the watchdog by parking, or hold the supervisor with one request of millions of messages.
- A fault log counts as locked memory, so an unprivileged sandbox died at about 360 processes. Nodes now lift the limit, and
  where they can't, fewer host processes are kept.

## Still open

- A protection key [guards the heap](../bugs/stray-write.md) only where the machine has them. Elsewhere a program that scribbles on the kernel may go unnoticed,
  and [the threat model](../../docs/reference/threat-model.md#a-hostile-program) says what keeps an accident away.
- A forked child that exits at once costs 98 context switches, which is two thirds of its time: 13 of its mappings fault, and each takes
  six switches. Two of the six approve the control thread's call. A second filter could spare those, for about a seventh of the time and a
  thinner wall, so it was not built. Three times Linux's cost needs a child that inherits its parent's host mappings.
- On a crowded Zen 5, one run gave the stock servers 52 to 61% of their native rates, with a mean of 56%. MariaDB alone fell from 19,000-21,000 queries a second
  to 11,000-18,000 at about the time of "Map a process's own memory privately over the image". The cause is not known.
