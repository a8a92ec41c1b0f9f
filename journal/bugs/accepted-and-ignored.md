# Terminals and sockets accepted requests, and ignored them
Area: The kernel and memory

- **Showed.** Debian's telnetd lost the first byte of each piece of output: a client got `0=` for `=0=`. It turns packet mode on, takes no notice of the refusal, and strips a status byte from each read.
  `TCP_INFO` gave an idle time of zero after any wait. `status` named neither, and the documents listed `ioctl` as complete.
- **Found by** an independent check by a model. Reading every ioctl, termios flag and socket option for the same fault gave the rest:

| | was | is |
|---|---|---|
| `TIOCPKT`, `TIOCSIG`, `TIOCEXCL`, `TIOCSETD`, `TIOCSTI`, `TIOCGPTPEER`, `TCGETS2` | refused in silence | as on Linux |
| `tcflow`, `IXON`, `IXANY`, `EXTPROC`, `TOSTOP`, jobs in the background | accepted and ignored | as on Linux |
| ^V, ^R, erasing tabs and UTF-8, `XTABS`, `ONOCR`, `OLCUC`, `IUCLC`, `PARMRK` | accepted and ignored | as on Linux |
| `statfs` of `/dev/pts` | ext4, so glibc 2.12 and 2.17 opened no terminal | devpts |
| `TCP_INFO` | zero for idle times, timeout, windows and a listener's queue | filled, up to the bytes received |
| `SO_TIMESTAMP`, `IP_PKTINFO`, `IP_RECVTTL`, `IP_RECVTOS` | the time of the read, and guesses | those of the datagram |
| `SO_BINDTODEVICE` | took any name; a listener on `lo` was open to the outside | checked, and kept to |
| `IP_FREEBIND`, `TCP_CONGESTION` | ignored | works; refuses a name that Linux lacks |
| `/proc/locks` | missing | lists all three kinds |
| the rate of `rdtsc` | 2,000 MHz in `/proc/cpuinfo`, so a second measured 0.5 s | 1,000, there and in a trapped `cpuid` |

- **So that the next gap shows,** `status` names each unknown ioctl and socket option, and each option that is only remembered though a program could miss its effect.
  A terminal's or socket's request on another kind of file is not named, since that is how `isatty` works. Nor is the `FICLONE` that every `cp` tries.
- **Idle times must outlast a failover,** or a server that closes idle clients would spare or close the wrong ones. Three more times in each connection's record would go out with every request.
  They have a record of their own instead, only while one of them is over 100 ms older than the connection's last activity, or something was sent again. Without one they are taken to be that activity, which also serves for older state.
- **A datagram's arrival** is queued beside it only for sockets that have asked, so others pay one look-up.
- **Tests.** `terminal.c`, `socket_options.c` and `file_locks.c` in `tests/syscalls`: all 16 new cases failed before. `charges::rdtsc_*`, `command::an_unknown_ioctl_*`, and `reports::*` in `tcp`.
  The real telnetd gave 200 right answers of 200 with a restore every 50 ms, and none before.
  Of 4,000 random sequences of keys under random settings, 3,994 gave the same input and echo as Linux. In the rest, ^W met bytes above 127 without `IUTF8`, which Linux reads as Latin-1.
- **A mistake of the first fix.** One write of 4,000 ^R after a long line queued 16 MB of echo. The line is now left out once 64 kB wait (`reports::*` in `kernel`).
- **A wrong test.** One case hung on Linux itself, about once in three runs on a busy machine. Linux announces a packet's status with a wake-up for `POLLIN`, so a wait for `POLLPRI` alone never ends.
- **Left.** Where `cpuid` is not trapped, which is wherever no feature is hidden, it shows the host's name and rate. Trapping it everywhere costs microseconds at each context switch, and many processors can't.
  Counting at the first machine's rate would be right until a move to another model; that was not built.
  Packets to the outside keep their own hop limit and class. `ECHOPRT` and the delays of output are ignored. There is no error queue.
