# Running programs as their packages expect
Area: Running a program

- **Problem.** A user will type `nginx`, and expect Debian's own settings to work.
- **Choice.** Show the folders of `/var` and `/run` without their files, and add capabilities and a locked shadow file.
- **Result.** Fourteen of fifteen more Debian servers ran, most from their own init scripts.

The servers already ran in the sandbox with hand-written settings under `/tmp`. A user will type `nginx`. So the cluster
tests start each one with Debian's own settings, which raised three questions.

**`/var` and `/run`.** nginx wants `/var/lib/nginx` and `/var/log/nginx`, and PostgreSQL `/run/postgresql`, each with
the owner that its package gave it. Showing the machine's `/var` would hand a service the machine's logs and other
programs' data. Making any missing directory on demand would break programs that test for one. So the base has the
*directories* of those two trees and none of their files. A private directory such as `/var/lib/redis` is there, since
anyone can see its name, but is empty; so is one that anyone may write to.

**Capabilities.** "Root has all and others none" failed `setpriv`, which keeps its capabilities over `setresuid` in
order to change its groups next. A thread now has Linux's five sets, and every check names the capability that it
needs. Files carry none.

**`su` failed,** because PAM wants the account's line in `/etc/shadow`, which is private. At first we left it so, since `runuser`
does the job. But an old server's start script can't be changed either, and every PAM login has the same need. A service whose
base has no shadow file now gets one in which every account is locked. `/etc/passwd` stays as it is.

## Machines that can't hide CPU features

Placement asked only that a node have all of a service's features. But a node that can't trap `cpuid` shows the program
all of its own, the image then records those as promised, and a backup that lacks one refuses to restore: a refusal at
failover. We found this by reading, not on hardware. Now a node says whether it can hide features, and one that can't
gets only services whose set is exactly its own. A new service gets the set that the most nodes can show. The cost is
that in a mixed fleet the smaller kind may stand idle unless `--cpu-features` names its set.

## Other projects' suites

Cases run in batches of 40, so that one that hangs costs only itself, and as `nobody` both natively and inside: as
root, CPython's `test_time` sets the machine's clock. A suite's result is a set of cases that passed, and only the
difference from the native set counts, because the native one depends on the kernel (this one has no UDP-Lite).

The first whole runs, on a busy machine: of CPython's 4,543 cases that pass natively, 4,535 passed sandboxed and 4,533
with a restore every 50 ms; of libuv's 398, 396 passed both ways. One of CPython's, which asks about process 1, has been
mended since.

Redis's suite first lost 70 cases to a single one, which moves the server to a port that it expects to be taken. That
holds only if the suite and the server share a machine, so that case is skipped.

At first Redis's units ran one after another against one server, and never got to the end: a *native* unit would hang for the
suite's ten minutes, once on `SYNC` and once waiting for a rewrite of its log. We didn't find why, though we did see a child
asleep on a delay that tests configure. Each unit now has a fresh server, several run at once, and the whole takes six minutes.

On an 8-core machine, with drafts, the whole took 16 minutes besides libuv's minute and a half:

| cases that pass natively | sandboxed | with restores or failovers |
|---|---|---|
| CPython, 4,663 (this kernel has UDP-Lite, which is most of the difference) | 4,544 | 4,543 |
| libuv, 398 | 398 | 398 |
| Open POSIX, 1,363 | 1,357 | 1,356 |
| Redis, 1,869 | | 1,868, over 98 failovers |

## Looking for what an old server needs

We went through the partial and refused calls, asking of each whether a server from 2005 might use it. That gave TCP's urgent
data, `F_SETSIG` and `F_NOTIFY`, POSIX message queues, Linux's asynchronous I/O, set-user-ID programs, real-time policies (kept and
reported, as priorities are), `RLIMIT_CPU`, a stack that follows its limit, `termio`, listing and resizing System V's resources,
`membarrier`, `adjtimex`, process 1, and `/dev/log`. Two were plain bugs: glibc's `F_GETOWN` is `F_GETOWN_EX`, which we refused, and
a daemon's log, sent to syslog, went nowhere.

A writable private mapping of a file is still a copy, but is now made 4 MiB to a call's step, and so has no limit. Copying at the
first write would save memory, but the kernel's own stores into a buffer would have to change the memory map, which they only borrow.

Then outside programs. `stress-ng --verify` ran for a second on each of 209 stressors and crashed nothing; 16 failed or gave up, nearly
all for things that we refuse, such as raw sockets and `ptrace`. Fifteen more of Debian's servers ran, most
from their own init scripts, plain and restored every 200 ms; only xinetd failed (`failures-programs.md`). MariaDB's init script needs its
private `debian.cnf` brought with `--copy`. OpenSSH, Apache, HAProxy, etcd and MariaDB each kept one checked connection while
every one of four nodes was killed, and then drained.
