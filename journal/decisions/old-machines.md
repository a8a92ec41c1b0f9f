# Standing in for an old machine
Area: Running a program

**In short.** Keep its name, MAC address and sysctls in the spec, and multicast within the service.

**The problem.** A server that can't be rebuilt expects the machine that it was set up on. An independent check by a model found that a host name, a MAC address and sysctls could not be set,
that `ip addr show eth0` and `setarch --uname-2.6` failed, and that a server which joins a multicast group did not start.

**Identity.** The name, the MAC address and the sysctls are part of the program's spec, and are given to the kernel at each start. What the program then changes is in saved records, so it outlasts a move, and not a restart.
Changing them restarts the program, since most read them once. Gateways forward IP packets, so the MAC address is on no wire, and two services may have the same.
An independent check by a model found that an update left only the old name in `/etc/hosts`, so the new one could not be looked up. It now goes first on the service's line.

**Sysctls** ([since changed](whole-machine.md#settings)). One table in `model` has each name, default and range, for the command and the kernel alike. Only those that take effect are there: accepting the rest would tell an operator that something was tuned.
For the same reason a value that can't be had is refused, and not cut down. Semaphore sets, queues and segments had shared one limit of 4,096, and now have one each.

**Multicast and broadcast** are delivered to the service's own sockets, and no packet is made. Carrying groups through gateways would need membership there, and was not built.

**Shared handlers.** Processes made with `CLONE_SIGHAND` each keep a copy of the actions, and a change goes round their ring. A shared table would have changed the records of every process, for a rare case.

**Slow clocks with glibc 2.12.** Its `gettimeofday` took 3.8 to 4.6 µs, against 0.03 natively. It looks in the vDSO for the name without `__vdso_`, which ours lacked, and fell back on the trapped vsyscall page. It now takes 0.33 to 0.42 µs.
The larger table of symbols would have moved the code after it, to which every saved program holds pointers. So the table went behind the code, and a test pins the four addresses.
Its `time` always calls the vsyscall page, and still takes 3.7 to 4.9 µs.

**Left out.** `setarch -L` is only remembered. `bind` to the old machine's address needs `IP_FREEBIND`. `ss` gets TCP and UDP sockets by netlink, whose filters are ignored since it applies them again itself. For unix sockets it reads `/proc`.

**Tests.** `identity::*` in the sandbox's and the cluster's tests, and `old_habits.c` and `socket_options.c` in `tests/syscalls`.

An independent check by a model found the name, MAC address and a sysctl kept through a failover. After `update --hostname`, the new name did not resolve.
Its five cases of CPU time and sixteen of terminals gave what they give on Linux, with and without restores.
