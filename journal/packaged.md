# The package, under systemd

- **Problem.** The jail had never run under systemd or cgroups of version 2, and the guide had not been followed since it got tokens and a service's life.
- **Choice.** Install the package on two sets of four machines, and run the guide's commands as they are written.
- **Result.** The units and the jail needed no change. Seven other things are mended.

| machines | what ran |
|---|---|
| Emulated, with Debian 12's own systemd, Linux 6.12 and version 2. They are very slow, so nothing was timed | setting up, Redis's part of a service's life, and the trials below |
| Virtual, with the same Debian under systemd in a namespace, and version 1. Clients were behind a route | setting up, but for the kernel; all of a service's life; a new package over the old; [exports](service-life.md#export) |

**Under version 2** the daemon moves itself beneath its unit's group, and each jail gets `memory.max`, `memory.swap.max` and `cpu.max`. They outlast
`daemon-reload`. The unit comes back after `restart` and after `SIGKILL`, and leaves no group behind. A replica whose limit was lowered to 1 MB was killed alone,
and was restarted with the right reason in the log. The test with a hostile replica, and a limit set by `--cpus`, have run under version 1 only.
Under version 2 that test's local cluster started its nodes, and then never became ready, for the reason [below](#not-mended).

**Under load,** with 2 GB in Redis and 4,000 bursty requests a second: losing the primary's machine stalled clients for 1.05 s, and `systemctl restart` of the
next primary's node for 0.55 s. No answer was wrong, and no connection was reset. A stopped gateway showed in `status` after 2.3 s.

## What was mended

- The guide did not say that Debian 12's default kernel, and its setting for perf events, make a node slow.
- Its gateway had clients on other machines, and forwarding off.
- MariaDB could not write to its copied folder, since `mysql` had another number on the operator's machine than on the nodes. The guide uses `--user`.
- `doctor` restored its program every 10 ms, and on a slow machine never ended. It now restores at every call.
- `doctor` gave a warning as the cause of a failure, and panicked when its reader went away.
- A node that joined was announced as down, and then as up.
- zsh completed nothing at the first Tab.

## Not mended

On the emulated machines etcd could fall behind and stay so. Each daemon gave up its TLS handshake after 1.5 s and began another, and those handshakes kept etcd's
cores busy. Services went on, and failed over. They now [wait longer for a slow etcd](bug-slow-etcd-handshakes.md).

## The page

Chromium drew the overview of 300 nodes and 2,400 services, with a rack down, in 85 ms from 1.6 MB of JSON. That was a small cluster's answer, multiplied.
