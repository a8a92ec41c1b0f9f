# Running programs as their packages expect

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

**`su` still fails,** because PAM wants the account's line in `/etc/shadow`, which is private. We could make up a
shadow file, or rewrite `/etc/passwd` so that none is needed. We did neither: a program should see a machine's file as
it is or not at all, and `runuser` and `setpriv` do the job.

## Machines that can't hide CPU features

Placement asked only that a node have all of a service's features. But a node that can't trap `cpuid` shows the program
all of its own, the image then records those as promised, and a backup that lacks one refuses to restore: a refusal at
failover. We found this by reading, not on hardware. Now a node says whether it can hide features, and one that can't
gets only services whose set is exactly its own. A new service gets the set that the most nodes can show. The cost is
that in a mixed fleet the smaller kind may stand idle unless `--cpu-features` names its set.

## Other people's suites

Cases run in batches of 40, so that one that hangs costs only itself, and as `nobody` both natively and inside: as
root, CPython's `test_time` sets the machine's clock. A suite's result is a set of cases that passed, and only the
difference from the native set counts, because the native one depends on the kernel (this one has no UDP-Lite).

The first whole runs, on a busy machine: of CPython's 4,543 cases that pass natively, 4,535 passed sandboxed and 4,533
with a restore every 50 ms; of libuv's 398, 396 passed both ways. One of CPython's, which asks about process 1, has been
mended since.

Redis's suite first lost 70 cases to a single one, which moves the server to a port that it expects to be taken. That
holds only if the suite and the server share a machine, so that case is skipped.

`stress-ng --verify`, for a second on each of 64 stressors, crashed nothing. It shows what is still missing: `capget` of
process 1, `adjtimex`, the old `termio` requests, and `IPC_INFO`.

Redis's suite has been run only in slices, not yet in one piece. In one slice the *native* server hung in
`unit/type/stream-cgroups`, waiting for a rewrite of its log; we didn't find why, and the unit passed in another slice.
