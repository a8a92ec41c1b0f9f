# When a second carrier pays
Area: Running a program

- **Problem.** A batch of requests always seemed long enough for a second carrier. The threaded server then took 83 µs a request, against 54 with `--cpus 1`, and a full machine's p99 was 67 ms against 25.
- **Choice.** Count brief threads for a sixteenth of their time, disbelieve one long burst, and keep to one carrier while half of the entries to the kernel wait for its lock.
- **Result.** 57-61 µs a request with the default of four CPUs.

A thread that makes a call every few µs holds the kernel's one lock most of the time, and finds nothing in another core's cache.

The discount alone changed nothing: 82-85 µs. Bursts are timed by the clock, so a carrier that the host holds up for 300 µs looks like a thread that computes.
With that mended, 1,000 connections still sometimes ended with four carriers, at 0.8 cores and a p99 of 136 ms. Waiting for the lock made bursts longer, which called for more carriers.
So the waits are now counted, since they are what makes another carrier useless.

A limit of a third was too low: MariaDB on two cores fell to 56% of its native rate on one.

Finer locks would let such programs use several cores. On a full machine there are none to spare.
