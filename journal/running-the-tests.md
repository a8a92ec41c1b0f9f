# Running the tests

## The problem

`make test` took 29 minutes on 32 cores. It made four builds in a row, ran 54 executables one after another, and emptied the machine before each wide test.
A failure's message was far from the end of the output, which is all that CI keeps, so the causes of two failed runs were lost.

## Options

- **cargo-nextest.** Not tried. It has a process for each test, and weights, but gives a test no cores of its own and counts no memory.
- **Only a better queue inside the cluster tests' process.** It can't order tests that have not begun, nor share the machine with other executables. And one hang ends all.
- **A process for every test of every executable.** Not tried. One core each would take the races out of the sandbox's tests, and a shared pool would put the simulator beside tests that read the clock.
- **A runner of our own** (`crates/testing/runner`). Chosen. A job is one cluster test or one other executable, and has cores, memory and perhaps the real disk to itself.

Wide jobs start first, while the machine is empty, and then the longest. A small job may take cores that a wide one waits for, if it is expected to end in time.

The runner must know a job's needs before it starts, but they are written in the test. So `tests/timetable.txt` has them, and a test that finds itself with too little
exits, and is queued with what it asked for. That is no retry: a test that has failed is never started again. A stale timetable only costs time.
