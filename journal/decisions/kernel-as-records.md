# The kernel as records
Area: Running a program

- **Problem.** Each epoch must carry the kernel's changes, at a cost that doesn't grow with what exists, and miss none.
- **Choice.** Keep state in tables that note each mutable borrow, and make a blocked call again from its start.
- **Result.** The borrow checker does the dirty tracking. The price is that rows must be small.

An epoch has to carry the kernel's state up to two thousand times a second, and must cost
the same with 10,000 idle connections as with one. A field that is left out is a lost update that shows
only after a failover.

**Options.** These were weighed on paper; only the last was built.

- *Serialize the whole kernel, and diff the bytes.* Nothing can be forgotten, but the cost follows what
  exists.
- *Keep the kernel in pages that the dirty tracking covers.* No serializing, but pointers and Rust's
  layout become the format, so no two builds could share a service, and upgrades by drain are out.
- *Tables that note each mutable borrow* (`state::Table`), one record for each row.

**Choice.** Tables. The borrow checker does the dirty tracking: the only way to a `&mut` row marks it.
`saved!` declares a struct and its save and load together, so a new field is saved without anyone
remembering to. Indexes (who waits on what, which timer is next) are declared `derived` and rebuilt at
load, which keeps them out of epochs.

It follows that rows must be small. A descriptor, a directory entry, an epoll interest and 2 KiB of a
socket's queue are each a row. A thread is three rows, since its registers change at every call and its
credentials almost never.

**A blocked call is made again from the start.** It keeps only a `Progress`: a deadline, a count of bytes
and one spare word. A signal or a timeout merely wakes it, so there is one path for restarts, `EINTR`,
stops and restores. The futex wait is the exception that needed a flag (`woken`), since "someone woke me"
can't be worked out again from memory.

**Memory.** A process's private memory is one sparse object whose offsets are its addresses, so `fork` is
one operation whatever the map looks like. The price is that `mremap` moves pages; a mapping that moves is
placed with room to double, and at the same offset within 2 MiB so that the image can move whole granules.
Stacks are mapped whole instead of growing, which lets copies to the program borrow the map immutably.

**Fuzzing.** The first 1,500 seeds of 2,000 steps, with a restore every 199, found no panic. That looked
too good, so the test now also asserts that four in five supported calls have succeeded at least once
(222 have).
