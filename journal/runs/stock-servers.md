# Tomcat, and two servers that nothing was tuned for
Area: Measurements

- **Problem.** Protected servers should reach half of their native rate on one core, and none under a quarter. Tomcat [had 16%](../decisions/rounds.md#a-crowd-that-waits-for-each-answer).
- **Choice.** Profile it, and add memcached and PostgreSQL to `bench stock`. Nothing in the product was changed for them.
- **Result.** With the benchmark's default times Tomcat had 45%, and memcached 40%. **PostgreSQL misses the quarter,** with 23%, and all three miss the half.

These are single runs of builds without link-time optimization, on six cores of an AMD EPYC, with disks in memory. Compilers filled its idle cores, and native rates were lower than on a quiet machine, which flatters the shares.

| Requests a second, from 256 clients | Native | Protected |
|---|---|---|
| Tomcat, 20 s after 10 s of warming up | 18,215 | 8,284 |
| Tomcat, 6 s after the same | 14,651 | 7,115 |
| memcached, 5 s | 62,729 | 24,817 |
| PostgreSQL, `pgbench --select-only`, about 30 s | 7,299 | 1,668 |

Against the quiet machine's native 26,600, Tomcat's first row would be 31%.

## Tomcat

It takes about 15 s of load to warm up, and the 16% were measured within those. Until then it writes 400 to 530 MB of pages a second, of which 90 to 125 change, and answers 5,400 to 6,500.
Afterwards it writes 215, of which 30 change, and answers 8,000 to 10,000.

Warm, it is cut 60 times a second, and stands still for 15% of the time. Its four carriers take one core in all, or 125 µs a request, where all of native takes 55.
Java and its libraries are about a fifth of that, page faults 15%, and carriers that wake each other 10%. Our kernel's largest function has 10%, and the rest is flat.

## PostgreSQL

It has a process for each client. In a run of 18 s, connecting took 30 ms for each, one after another, and their first queries 4 s more. It then answered 1,600 to 1,900 a second, and as many with 32 clients.

The program stood still for half of each second. A query writes about 90 kB of pages, of which 1 or 2 kB change. Each process serves one query in an epoch, so none shares a page with the next, and a cut spends about 270 µs on each.
Of the three event loops' time, a quarter goes to reading drafts out of processes, a fifth to scans and protection, and 4% to counting faults.

A cut takes spaces one at a time, and each is too small to share among threads. Taking several at once is the next step: by arithmetic, four threads would give 1.6 times the rate. It changes write tracking, and was not built.

A first version gave `pgbench` a count and not a time. Each client then made only its first queries, and the result was 451 a second.
