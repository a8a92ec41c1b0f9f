# Dropping the copies of cold pages
Area: Epochs

**Problem.** A primary held every page that it had ever written twice: in the image, and as a private copy or a live page. So three replicas took 4.25 times a heap of 1 GB.
Placement set aside 3.75, and a machine that took over its neighbours' primaries could run out of memory.

**Choice.** A sweep leaves cold granules to the image, after a fill and while the node is short of memory. Placement counts what a sweep can't drop.

## Figures

The threaded server with 1 GB, filled and then asked 4,000 bursty requests a second for 30 s. The whole cluster is on four cores of a machine that builds shared, in the development build.
The runs took turns, and `UNDERSTUDY_MEMORY_WITHOUT=sweeps` gave the first row. The sweep falls within those 30 s.

| | Primary, MB | All three, times the heap | p99, ms | Cores |
|---|---|---|---|---|
| No sweeps | 2,149, 2,150, 2,138 | 4.25, 4.25, 4.24 | 6.8, 6.9, 9.2 | 0.99, 0.94, 0.91 |
| Sweeps | 1,210, 1,208 | 3.33, 3.33 | 8.0, 10.7 | 0.95, 0.88 |
| Sweeps, four runs just before | 1,197 to 1,208 | 3.32 to 3.34 | 7.7, 6.6, 7.9, 7.9 | 0.96 to 1.00 |

So the half minute with the sweep has a p99 that is about 1 ms longer, which is near the noise. With 240 MB on a node that offers 420, the primary fell from 555 MB to 323 in 20 s, at 1,000 requests a second.

**The gain wears off while memory is plentiful.** That load writes a fifth of the heap's pages in a minute, and over half in five. Those copies stay until the node is short.

## Options

| | |
|---|---|
| Sweep all the time | An earlier trial cost 3 to 7% of CPU, since every write then makes a copy. Cores limit a full machine sooner than memory does. |
| Sweep small heaps after their fill too | Not measured. At 200 MB the same load brings back two fifths of the copies in 5 s, by arithmetic. |
| Drop at a cut, while the threads stand still | Simpler, but each step would be in some round's answers. |
| Placement counts all copies | It would refuse replicas for memory that a sweep frees in seconds, and reports would change all the time. |
| Drop shared heaps and mapped files too | They can't be mapped privately, so each page would come back by a fault of 100 µs. They count as needed. |

## Not losing a write

A step closes the granule as an unmapping does, ships what is known to be written, and compares every page that is left. A difference is shipped, and counted as the scrub's.

It runs only while the kernel has asked for nothing since it last parked. The first draft ran at any moment. But the kernel gives up a dead process's writes in one message, and discards its pages
in a later one, and a comparison in between would have reported differences. That was found by reading, and no test showed it.

With drawn plans a granule is dropped every few milliseconds, hot or not, beside running threads, forks and the kernel's own writes. Twenty further seeds of each of the eight cases passed.
`unlogged::a_missed_write_to_*` write a page from outside, and find it on the backup after the sweep.

## A wrong guess

"Two periods after the last growth of an eighth are enough." A fill's last 100 MB could be written in the second, and were hot then. Two runs of three ended at 3.43 and 3.44.
A fill now lasts for as long as each period adds 8 MB.
