# Finding a record without a search
Area: Epochs

- **Problem.** A request of the threaded server changes about ten records, and each of three replicas looked each up in a tree, with cold caches. That was 6.5% of the replicas' time.
- **Choice.** Keep records in one array, with short values in place, and put a table of hints before the tree.
- **Result.** About 3 µs less for a request, of 175.

For each request we counted 2.1 records of vector registers, 1.3 each of registers, waits and run times, 0.9 of alarms, 1.1 of a connection and 1.2 of its outgoing bytes. Nearly all are under 100 bytes.
Each cost a search through three levels, a pointer to its value, and a locked instruction to learn whether an export shared it.

The tree stays, since exports, the scrub and a restore want records in order. A hash map beside it would have doubled the memory for millions of records, and a sandbox chooses the keys, so it would need a keyed hash.
A hint is only a guess at a place, which the key there confirms. Keys that collide cost the search that all used to.

| Four threaded servers at a bursty 4,000/s, on four cores with logs in memory; three runs of 10 s, in turns | primaries, µs a request | backups |
|---|---|---|
| a tree of shared buffers | 78.4, 78.6, 77.8 | 33.3, 33.5, 32.5 |
| an array, with hints | 78.7, 77.2, 76.3 | 32.4, 30.8, 30.8 |

**Tried and dropped:** reserving room for a large epoch and its undo log, and not clearing the buffer for the kernel's requests. They were 6% of a primary's profile in `bench stream`, and its rate did not move:
the time was the first touch of that memory, which something else then paid.
