# A whole machine
Area: Running a program

**In short.** Make `/proc` and `/sys` from tables by subject, accept settings that change nothing and name them, and add handles, filters and polls.

**The problem.** Of 18 ordinary servers that no test named, four failed for want of something that a real machine has. Tarantool waited for its standard input.
Traffic Server died in hwloc, which found no topology. OpenSearch wanted a larger `vm.max_map_count`, and a seccomp filter. NFS-Ganesha exported nothing without file handles.

**The result.** All four run as their packages set them up, in a local cluster of four nodes on four shared cores. Each went through one crash and one drain with every answer right.

| | Answers checked | Longest wait, s |
|---|---|---|
| Traffic Server 9.2, on one connection | 143 | 0.44 |
| NFS-Ganesha 4.3, with a new client for each copy | 44 | 0.33 |
| Tarantool 2.6, on one connection | 90 | 0.32 |
| OpenSearch, as a cluster's node, so with its checks at the start | 101 | 0.36 |
| A counter on polls of `io_submit`, 8 connections: asleep, and spinning on the ring | 19,517; 17,119 | 0.26 |

## Standard input

| Option | |
|---|---|
| A field in each new spec | Daemons of 0.3 would drop it, so no service could be run during an upgrade. And `apply` would find every old service changed, and restart it |
| A new kind of record | It is not loaded until the image is upgraded |
| **The record that says that the console's input has ended** | Every release has it, and keeps it through restarts. Under 0.3 the input is then a pipe that has ended |

So the spec has `--stdin` only if the operator has said. The price: taking the option away doesn't bring the earlier input back, and `spec` doesn't show that an old service has an open one.

## `/proc` and `/sys`

The 119 paths were one list, and saved state named each by its place. Now each subject has a table, whose patterns give about 650 entries, and directories follow from paths.
A new file's id is a digest of its path, so tables can be in any order. Release 0.3 would panic on such an id in an open file, so an image of version 3 sees only the old paths.
The tree is built at the first look after a start or a restore, which takes 1.3 ms in a build with assertions.

- **Caches are made up.** The first host's could have been saved, but a program that sizes its blocks by them is no better off after a move.
- **`cpu.max` is the number of cores,** also with no `--cpus`: no more threads run at once. A fraction is rounded up, since the kernel isn't told of it.
- **Times need no record.** The inode on which `/proc` is mounted has that of the first start.
- **`/proc/PID/fd` shows Linux's mode, 0500, and walks go by 0555.** Linux exempts a process from its own, and a file server changes its file-system user at each request.
- **`loginuid` is left out,** since `pam_loginuid` ignores its absence and fails a login if it can't be written.

## Settings

[The earlier choice](old-machines.md) was to refuse what has no effect, lest an operator believe in it. But a start script with `set -e` dies of the refusal, and the script can't be changed.
So such a setting is kept and reads back, and `status` names it. `kernel.msgmax` and `kernel.sem` still refuse what can't be had, since a program would meet the difference as an error.

`vm.max_map_count` begins at 1,048,576. The guess that the host's own limit would then be reached was wrong: the sandbox already drops host mappings beyond 32,000, and a test has 70,000 areas.

The primary takes a port from 32768 to 60999 for the kernel's choice. So a wider `ip_local_port_range` gives those first.

Missed paths are a list of their own, and no note in the table of services. Every program misses `/sys/fs/selinux`, and hwloc would have crowded out the refused calls.

## File handles

| Generation | |
|---|---|
| None: no inode number is used twice | Wrong after `restore --at`, when a client's handle would name another file |
| A keyed hash of the number | The same |
| A random one in a record for each file | Right, at about 200 bytes of memory a file |
| **A random one for each run of numbers that one kernel hands out** | Right, with one record for each failover |

## seccomp

A filter is decoded once, and checked as Linux does. The count of its users is not saved, or each `fork` would ship its program again.
A program without one pays one test of an empty table for each call. That was not measured.
Interpreting 300 steps took 2.4 µs of each call. So, as on Linux, a call that all filters allow by its number alone is remembered.

| Nanoseconds, in three runs of a build with assertions on a busy machine | Linux | Sandbox |
|---|---|---|
| A null call | 117 | 520 to 690 |
| With a filter of 300 steps, interpreted each time | | 2,950 |
| The same, remembered | 134 to 142 | 540 to 740 |
| Opening by handle, and closing | 1,010 to 1,380 | 3,600 to 4,800 |
| A poll that a write ends, in four calls | 1,120 to 1,370 | 4,500 to 7,800 |
| The same beside 20,000 pending ones | 1,180 to 1,300 | 5,600 to 7,900 |

## Asynchronous I/O

News of a file reaches the kernel where it has no host, and so can't write to a ring. It only marks the poll as due, and the next call's end or deadline completes it.
The tail is stored with an atomic exchange, since a reactor spins on it, and an ordinary copy may be torn.
A result that can't be written to the ring waits in the table that version 3 has, so old contexts need no code of their own.

The test of `fdatasync` through `io_submit` had given it a buffer. Linux refuses that, and now so do we.
