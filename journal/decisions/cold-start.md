# A promoted program's first requests
Area: Epochs

- **Problem.** After a kill at 2 GB clients heard nothing for 300 ms, but some waited for 600. The new primary barely kept up with the load while its heap was unmapped.
- **Choice.** Map up to 32 MB at once, where granules follow each other in the image as they do in the heap.
- **Result.** The longest wait fell from 561 and 601 ms to 319.

Each first touch of 2 MB was a request to the supervisor, and two or three host calls through the control thread. That is 65 µs of work, but about 300 of waiting, with the kernel's lock held.
Keys are spread over the heap, so nearly each of the first thousand requests paid it.

An image's granules mostly lie in order, since a copy and a growing heap both fill them so. A run costs about 20 µs for each granule, for checking that its pages are in place and for write-protecting them.
A heap that grew downwards or at random gets single windows, as before.

Two more things lengthened a drain. A thread that waited for its pages passed for one that computes, and went to the back of the line: not charging it for that
took the longest wait at 200 MB from 75 and 60 ms to 56 and 48. And each service was handed over twice, a second apart, since the newcomer that should lead had just been slow over its copy.

What is left is flat: about 30 ms of first touches for 68 threads. Keeping to one carrier meanwhile gained nothing (54 and 83 ms, against 72).

Not built: a successor that maps its heap before a handover. It would need the kernel's memory map while it is still a backup, and every epoch that moves a page would have to undo some of it.

## Opening a threaded program's windows in one go

A server with a thread for each connection still took about 160 windows one at a time: a stack for each thread, and the allocator's arenas.
Now the kernel names all private, writable mappings of the space that has the most threads when that first gets a process, and the supervisor opens what has pages, small mappings first.
That is 157 windows in 6 to 8 ms.

| The longest wait in a drain, ms: `dispatch` with workers, 100 MB at 2,000/s; four drains in a row on cores that other work kept full | |
|---|---|
| by faults | 170, 148, 172, 173 |
| in one go | 121, 65, 80, 68 |

It is bounded by 1,280 windows and 16 MB of copies. A bound of 25 ms was what was measured, and was never reached; a count gives the same on a slow machine.
A program with under eight threads is left to its faults, since it has few windows and a quiet one needs fewer. A large heap was not measured.

**Not built then: [a successor that is warm beforehand](warm-sandbox.md).** It would save the 7 to 23 ms of starting a sandbox and these 7 ms, and cost each backup a process.
Nor are patched call sites or hot pages taken over. A site is patched again after 64 traps, and a page is open again after four epochs.
