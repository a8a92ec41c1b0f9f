# What the kernel itself costs
Area: Running a program

- **Problem.** Once a trap is cheap, the kernel's own work counts, and a profile showed that most of it was descending B-trees.
- **Choice.** Hash the tables that need no order, and keep descriptors in blocks of 32 that a `fork` shares.
- **Result.** A call costs about a third less, and `fork`, `exit` and `wait` with 4,000 descriptors take 7 µs where they took 1.3 ms.

`cargo bench -p kernel` makes calls on a host that runs nothing, beside 2,000 idle connections and 100 sleeping threads. Two runs of each
build in turn, on a machine so busy that the first of each was often nearly twice as slow. In nanoseconds:

| | before | after |
|---|---|---|
| `getpid` | 104, 56 | 61, 36 |
| `recv` that would block | 304, 208 | 191, 133 |
| a futex handed from one thread to another | 922, 508 | 421, 252 |
| a request over the loopback: five calls, both ends | 8,026, 4,748 | 5,277, 3,178 |
| a connection: eight calls, both ends | 12,389, 11,886 | 7,568, 6,332 |
| `poll` of 64 that sleeps | 18,091, 17,410 | 10,056, 9,745 |
| `select` of 64 | 4,305, 4,125 | 3,864, 3,737 |
| `stat` of three names | 909, 512 | 763, 448 |
| `open` and `close` | 2,603, 1,693 | 1,654, 891 |
| a low descriptor closed and two made | 6,744, 6,380 | 918, 922 |
| saving after four requests (11 records, 576 bytes) | 2,116, 1,952 | 1,653, 1,531 |
| `fork`, `exit`, `wait`: 20 descriptors | 4,253, 4,056 | 2,129, 2,097 |
| the same with 4,000 | 1,670,898, 1,300,916 | 7,594, 7,282 |

The guess was that allocations mattered. They were a few percent.

A hashed table has the same methods as an ordered one, and a declaration chooses. Giving every table a hash index beside its tree was the other way,
not built: it would make each insertion pay twice, and each scan look every row up.

A `fork` used to add a record for each descriptor and change that of each open file, and the child's exit undid both. Now a block holds the
references, and is copied when either side changes it.

What is left is flat. `poll` still costs 60 ns for each descriptor, in about six look-ups of which each needs the one before.

## With a thousand threads

`cargo bench -p sandbox --bench requests` serves batches of eight requests in a real sandbox, and cuts after each. It found two costs that grew
with the threads. `times` added up every thread's run time; each process now has a sum. And the search for free addresses remembered only its last
length, while a new thread asks for several in turn, so it passed every mapping: 14% of the time while 1,000 threads started.

A request now costs the same beside 936 idle connections as without them: 15 µs inside the sandbox for Redis, and 30 to 40 for the threaded server, on a busy
machine. When all 1,000 are in use it costs up to twice that, since each one's pages are cold. The scheduler read the clock at every call while any thread
waited; doing so at every 16th saved about 6%, which is near the noise.

Of the threaded server's 1,450 bytes a request, 490 are changed bytes of records: 314 of send queues, 80 of vector registers, 38 of connections, and 20 each of
registers and waits. The first two are the answer itself and what a call must preserve, so nothing was cut there.
