# Clients wait for a primary that has no core, or works without end
Area: Replication

- **Showed.** A primary's process that got no core was given up after 10 s, and one that works without answering is after 60 s. Its backups may be idle meanwhile.
- **Found by** a reading of the promises: `slow-is-not-dead` asks for that patience, and `stall` forbids the wait.
- **Cause.** From outside, it looks like a large restore or a crowded moment. Another replica would have the same work, and a failover adds to it.
- **Fix,** for the first: [the machines are compared](../decisions/slow-machines.md). Its test is `a_process_that_gets_no_core_*`, in `detector`.
- **Open,** for the second. A shorter patience would depose a primary in the middle of a large restore, and then its successor.
  Sparing only new primaries would not do either. To keep 3 s the limit must be about 2, and work of 2.5 s that the program's state causes, such as the end of a very large process, would then be done twice. No endless work has been seen in any run.
- **Narrowed** from 60 s to 10, for a primary that has led for a minute. It is deposed and not killed, so it keeps its copy. Its successor is new, and has the old patience: work that follows the service costs 10 s more, once.
  The limit is above the 8 s of work that the simulator demands patience for. A limit that doubles on each machine was weighed: work of 15 s would then be begun four times.
- **Tests.** `a_primary_that_works_without_answering_*`, in `detector`. The one that asks for 3 s is expected to fail.
