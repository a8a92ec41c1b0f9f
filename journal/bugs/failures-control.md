# Failures found in the control plane
Area: Commands and control

- **Problem.** Services that never started, false reports of holding, and a gateway that could not restart.
- **Choice.** Found a group only after its placement is known, look twice before reporting, and wait for ports.
- **Result.** All three are mended. The first has no small test.

**Two of 2,400 services never started** (`apply` on 300 nodes). Their founders logged "a group needs this node and
at least one other". The wish to found a group came with a replica process's first order, and the placement two
orders later; a process that was quick enough tried to found before it had read the placement. Founding is now an
order of its own, sent after the placement. No small test provokes the race: the check was the same run again.

**`status` showed 26 services as `holding` while nothing was down,** for one look, as primaries were handed over for
balance. The old primary had reported stepping down, and the new one had not reported yet. A service that looks short
of copies while all its nodes are alive is now looked at again for up to 0.4 s. Test:
`status_never_shows_fewer_than_three_copies_during_drains`.

## A gateway restarted at once could not listen

**Symptom.** On two cores, in 2 of 10 runs of `a_gateway_on_the_clients_own_machine_…`, the new gateway exited with "Address already in use".
**Cause.** The kernel had not yet closed the sockets of the one that was killed. **Fix.** A gateway waits up to 2 s for its ports.
My first version also waited for the TUN device to go, which is persistent, so every restart took 2 s more, and the same test failed on its stall.
