# Trying it as a newcomer
Area: Independent checks

- **Problem.** Nobody had followed the README and the operator's guide on fresh machines.
- **Choice.** Do so, word for word.
- **Result.** Six things tripped us, and are mended. The longest stall in those trials was 317 ms.

The README was followed in a fresh Debian root, as root and as a user with `sudo`, and the operator's guide on four
virtual machines, each running a minimal Debian under systemd. What went wrong:

- `make demo` installed all that the tests need, Chromium and Java included, and Debian would start PostgreSQL, nginx and five more
  servers at every boot. It now installs ten packages, and turns off the servers that it brought.
- Pasted as a block, the README's `redis-cli set` was refused: `run` returned before Redis listened, on a busy machine. It now
  also waits, for up to 3 s, until the program first waits for something.
- `sandbox` without root named a failed call, and no next step.
- A unit whose folder was missing had only a `Condition`, which systemd skips in silence. It is an `Assert` now.
- The guide did not say that every node needs the service's packages, and set a gateway's clients with a flag that the unit can't pass.
- `doctor` blamed a gateway's folder when IP forwarding was off.

With Redis at 1,000 requests a second, `systemctl stop` of the primary's node and then a shutdown of the next primary's machine were
both handovers, and the longest stall was 61 ms. Destroying the primary's machine, with its etcd member, stalled clients for 317 ms.
No connection was reset.

**Two cores.** Each cluster test was run alone on two cores of an AMD virtual machine, which takes about 45 minutes in all. Three miss the
3 s stall there, since their load alone is more than such cores can serve (p50 over 100 ms): `dispatch` at 2 GB, and the two gateway tests
at 8,000 requests a second. The short campaign missed it in one run of two. Tests that need packages which that machine lacked
(other languages' servers, BusyBox, the browser, Prometheus) were not judged there.
