# The package, under systemd
Area: Tests and upkeep

- **Problem.** The jail had never run under systemd or cgroups of version 2, and the guide had not been followed since it got tokens and a service's life.
- **Choice.** Install the package on two sets of four machines, and run the guide's commands as they are written.
- **Result.** The units and the jail needed no change. Seven other things are mended.

| machines | what ran |
|---|---|
| Emulated, with Debian 12's own systemd, Linux 6.12 and version 2. They are very slow, so nothing was timed | setting up, Redis's part of a service's life, and the trials below |
| Virtual, with the same Debian under systemd in a namespace, and version 1. Clients were behind a route | setting up, but for the kernel; all of a service's life; a new package over the old; [exports](../decisions/service-life.md#export) |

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
cores busy. Services went on, and failed over. They now [wait longer for a slow etcd](../bugs/slow-etcd-handshakes.md).

## The page

Chromium drew the overview of 300 nodes and 2,400 services, with a rack down, in 85 ms from 1.6 MB of JSON. That was a small cluster's answer, multiplied.

## Again, before the second release

**The guide,** with the packages of e60a440 and of 28dbb62. Five fresh, minimal Debian 12 systems ran under their own systemd, in namespaces of one machine, with disks in memory: three servers, a gateway, and a client behind `understudy route`.
They went through setting up, all of a service's life, `maintain`, `cordon`, `spec`, `restore --accept-loss`, `dump` and `renew`. The primary's machine was then killed amid 400 increments on one connection, and all were right.
The steps for the kernel and its perf events were left out, and so were BGP, Prometheus and the page.

Nothing needed mending. In the first run `doctor` could make no jail, since the trial had put its shell outside that system's control groups; in the second it could.
In the second, MariaDB was not yet listening when `run` returned, as the guide warns.

**The upgrade from 7ba0775,** under 400 requests a second (`operating::last_release`), passed in `make test` at 1f2ad3c, and with the release build of 28dbb62.
There the steps took 14.8 s, and the longest wait was 17.3 s. Of 14,184 answers none was wrong, and no connection was reset.

**The demo,** on four cores, had no reset, wrong answer or unanswered request in any run. Its times say little: the machine was full of other checks, and its host withheld CPU.
The last four runs took turns, to see whether the later code was slower. They vary too much to tell, and e60a440's build had no profile.

| Commit | p50, ms | Longest stall, ms | CPU withheld |
|---|---|---|---|
| e60a440 | 6 | 110 | not noted |
| 1f2ad3c, by `make demo` in a fresh clone | 37 | 938 | not noted |
| 28dbb62 | 26 | 958 | 21% |
| e60a440, in turn | 16, 141 | 330, 1,697 | 13, 22% |
| 28dbb62, in turn | 57, 66 | 540, 919 | 14, 22% |
