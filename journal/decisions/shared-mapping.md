# The program maps the image, and faults tell us what it writes
Area: Epochs

- **Problem.** The supervisor must reach the program's memory, and learn which pages it writes.
- **Choice.** Map the image shared and write-protected, and trap each first write.
- **Result.** A restore takes 2-5 ms whatever the size, but a fault costs 10 µs. Private memory later moved to another way.

Private memory has since moved to [drafts](drafts.md). This is still how shared memory works.

The first design had the program map the image privately, and scanned for dirty pages. But a scan costs by
address range (0.36 ms for 2 GB), a system call could reach the program's memory only through the host, and
after `fork` a change to the image shows through the child's private view. We built only the other way: the
program maps the image's memfd shared and write-protected, and its first write to a page is a trap.

A host process then holds no state at all. Its mappings, its threads and the process itself are made when
first needed, and any can be thrown away, so a restore makes none of them.

Measured with `cargo bench -p sandbox` on a shared virtual machine that was busy, and on the bare platform when it was idle:

| | |
|---|---|
| a write fault and its unprotection, idle machine | 10 µs, of which the trap is 6 |
| first writes in order, up to 64 pages a fault, cuts included | 4.7-16 µs a page (2.0-2.5 natively) |
| an idle epoch, with 1 thread and 1 connection / 500 and 10,000 | 0.80 µs / 0.81 µs, 44 bytes each |
| a restore, with 1 MiB / 2 GiB | 2.2-4.6 ms / 2.2 ms, and then a fault for each 2 MiB that is used |
| a restore with 500 threads and 20,000 sockets | 75-354 ms |
| `fork`, `exit` and `wait` | 1.9-5.3 ms (0.2-3.4 natively); 68 hand-overs |

The fault is more than twice the 3-4.7 µs of a handler in the same process, since the twin is the supervisor's
and the program can't be trusted with it. `fork` misses the aim of 1 ms: the child faults in each mapping and
copies each page that it reads. Reusing dead host processes, and mapping ahead, are the next things to try.

Vector registers are 2.6 KiB a thread, which at 1,000 epochs a second would be most of a service's traffic.
They are saved in parts of 64 bytes, only for threads that ran, and only the parts that changed.
