# A power cut holds a service whose one old disk has caught up beyond the others

- **Showed.** One disk was rolled back, and its replica caught up, with no seat yet. The other two disks were full, so it got five entries further than they. Then all three lost power, and the service held.
- **Found by** a tester, with the simulator: seed 771000096 of the usual mix.
- **Cause.** That disk doesn't count, and has entries that an operator might have seen, beyond the best log that does. All three might have stored those, and the other two be old, so the gateways' word is not enough.
- **Open.** Nothing is lost, and `recover --trust-disks` goes on with all connections. `seeds::a_power_cut_does_not_hold_*` is expected to fail.
- **Not tried.** The longer log could lead, since it has all that the others have. That changes the rally's proof, and needs its model changed first.
