# One slow member keeps a new service from starting
Area: Replication

- **Showed.** One member fetched 10 MB at 300 kB/s, and a fourth node was free. The first answer came after 34.5 s. Before 5461d2be it came after 1.6 s, from a degraded service.
- **Found by** an independent check of commands, by a model.
- **Cause.** A service goes live once each member has its files, and `FirstFiles::Coming` counts as progress for as long as it lasts.
- **Fix.** The rule for a slow copy of system files covers the program's too: the service starts over on a node that is fetching nothing. That costs the upload again, so the member first has 3 s, and as long again as the others needed. `status` names it.
- **Not taken.** Going live on a majority. Without the founder that is all three, and with it a founder's death leaves the service `starting` for good.
- **Test.** `a_new_service_names_and_leaves_a_member_*`, in `control`. With no free node the service still waits.
