# The replica's jail
Area: Operating and security

- **Problem.** The process that parses hostile input ran as root, with the node's key and every service's files in reach.
- **Choice.** It confines itself before it hears anyone: own user, namespaces, control group, seccomp list, key and base files.
- **Result.** An attacker inside a real replica gets none of what it tries, and writes are still tracked without traps.

## Who makes the jail

The daemon starts the process in a new PID namespace, and the process does the rest. Doing it between `fork` and `exec` would mean
forking a daemon with thousands of threads, and would leave the UDP sockets without their large buffers, which take privilege.
The first process of a namespace ignores the signals that it has no handler for: a test that aborts a replica hung until it got handlers.

Under cgroups of version 1 it joins by writing itself to `tasks`, which avoids the lock that moving a whole process takes. Version 2 was
tried by hand, [with the package](../runs/packaged.md), and no test in `make test` sees it unless the machine has it.

## Reaching the sandbox without root

We expected to need the daemon for `pidfd_getfd`, `pagemap` and the fault log. None does.

| It failed because | Now |
|---|---|
| the sandbox made itself undumpable, and then only root in the first user namespace may reach it | it stays dumpable, with the replica's user. Core dumps are off by their limit |
| perf events counted the host kernel's faults too | they don't. The stub writes to a page before it has the host do so |

Debian's `perf_event_paranoid=3` still refuses the log. The node then warns, and tracks writes by traps.

A sandbox used to join an empty network namespace that the daemon kept, because making one takes locks that the whole host shares.
Joining takes privilege, so in a jail it has none, and its filter alone keeps sockets from it.

The jail's filter traps and never kills. A sandbox inherits it, the harsher verdict wins, and a program's calls must reach our kernel.
That is also why the filter is compiled by hand: `seccompiler` kills on a call of another architecture.

## Base files

| Option | Why not |
|---|---|
| a store for each service | 7,200 copies of libc, on disk and in the page cache |
| one store that can't be listed, with the hash as the right | a small secret file can be guessed, and a hash may leak |
| the daemon opens each one on request | a promotion would wait for the daemon once for each library |
| **a read-only folder of hard links for each service** | chosen: only adding a file goes through the daemon |

Links change a file's `ctime`, so "checked since this boot" became a stamp in its `mtime`. The count of links replaced the claims and their lock.

## Keys and specs

A node signs a certificate for each replica process. Nodes are no authorities, so every ordinary verifier refuses it, etcd's included, with
no change. Making nodes into authorities with name constraints would have let one mint a holder for etcd, which goes by the common name.

Nodes ask a control daemon for specs. A right in etcd for each placement would fail everyone's calls at each change, and a copy of the spec
for each node would not fit a transaction.
