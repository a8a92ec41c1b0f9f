# Clients wait for a primary that has no core, or works without end

- **Showed.** A primary's process that gets no core is given up after 10 s, and one that works without answering after 60 s. Its backups may be idle meanwhile.
- **Found by** a reading of the promises: `slow-is-not-dead` asks for that patience, and `stall` forbids the wait.
- **Cause.** From outside, it looks like a large restore or a crowded moment. Another replica would have the same work, and a failover adds to it.
- **Open.** `a_process_that_gets_no_core_*`, in `detector`, is expected to fail. No fix has been tried: a shorter patience would depose sound primaries on full machines.
