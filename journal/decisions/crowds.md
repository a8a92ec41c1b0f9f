# Crowds of threads and processes
Area: Running a program

- **Problem.** A thousand connections that closed at once stalled a forking server, or Python's threads, for up to 27 s. And a busy Tomcat starved its own compiler.
- **Choice.** Keep more host processes, let threads that only timed out go last, give every other turn to whoever slept most briefly, and give computing threads half of the time.
- **Result.** Another client waits 0.1 s at most beside 1,000 children that end, and 0.6 s beside 1,000 threads. Tomcat has 44% of its native rate.

Figures are from four cores of an Intel Xeon (Emerald Rapids). The servers are the campaign's `forking.py`, and its protocol with a thread for each connection.
1,000 connections open and then close together, while one more asks every 10 ms. Single steps were measured once or twice, in the development build.

## A thread for each connection

| In the sandbox alone: seconds until all are closed | 1,000 | 1,500 |
|---|---|---|
| Linux | 0.15 | |
| Before | 2.9 | 6.8 |
| Threads that timed out have their own line, and the two lines alternate | 2.2, 2.4 | over 60 |
| One in nine turns goes to that line, and only a thread that was woken in vain counts as contending | 2.3, 2.4 | 4.2 |
| **And freeing memory doesn't measure the process again** | 0.25, 0.41 | 1.2 |

There were two causes, and we saw only the first until a profile showed the second. Each thread that waits for Python's lock wakes every 5 ms, and a thousand of
those fill a CPU. The thread with the lock waited behind them all, also after each cut; it now keeps its place over a cut. Alternating was worse than nothing, we think because
threads joined the waiters of the mutex inside that lock as fast as they left. And each thread that ends frees its stack, before which we noted the peak of the process's memory, by
counting its pages. A process that has only shrunk is no longer counted again. The last step was not measured without the others.

## A process for each connection

A fault log took 68 kB of locked memory, so the usual limit of 8 MB allowed about 150 host processes. A quarter of the limit now goes to such logs, and the others take 8 kB, which allows
930 on four cores. A small log overruns sooner, which costs a scan. In the sandbox alone, all were closed after 1.9 s and not 7.9.

Protected, each child still takes 2 to 3 ms to end, with a flat profile, so the order matters:

| The other client's longest wait, s | |
|---|---|
| In the order of waking | 1.4, 3.1, 3.1 |
| Every other CPU to the space that slept most briefly, and one such chance among computing threads | 1.1, 2.3 |
| **The same, but the lead only shrinks as the thread computes** | 0.04, 0.06, 0.05 |

We take it that a brief request looks like computing when it waits for the kernel's lock, and so needs more than one turn. Deadlines in proportion to the last sleep were not built: they need a cap, and that would be the stall.

In the release build, protected, three runs: all children had ended after 2.3 to 2.9 s, and the other client waited 0.05 to 0.10 s; one run before gave 7.2 and 4.6 s. For threads it is 0.6 to 0.8 s and 0.4 to 0.6 s,
against 1.6 and 1.6. The campaign's 27 s were not reproduced on these cores.

## A compiler beside requests

A computing thread that had waited for a slice joined the back of the woken ones. Behind 200 of them it had 5% of a CPU. Now the time that woken threads take from it is a debt, which is paid
once it reaches a slice (`runtime/src/share.rs`). `usleep(100)` beside 16 spinners took 0.73 ms, and 0.87 before.

Under `bench stock`, Tomcat in the sandbox answers 18,100 to 19,700 requests a second, against 13,900 to 18,800 before, and 41,000 to 44,300 natively. So starving explained the slow start, and not the rest:
in a profile from before the change, a warm Tomcat left the cores idle for a third of the time, and our kernel took three times what Java did.
