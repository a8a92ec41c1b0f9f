# An independent check of the second site
Area: Independent checks

A model that had written none of it read the code, and then followed [the manual](../../docs/operate/second-site.md) on two local clusters, 40 ms apart, with the optimized test build on four cores of a busy machine.
A client at each site sent `INCR` to the service's address 50 times a second, and recorded each answer with its time. The two records were compared for overlap, and for counts that went back.

## What it found

| Finding | Showed | Cause | Fix |
|---|---|---|---|
| **Both sites answered** | After a takeover, west's nodes and gateway lost power and its etcd was wiped. `takeover --undo` was accepted. West's nodes came back, and for 9 s, until the run's end, east counted from 262 and west from 216 | The undo took "etcd lists no such service" for "there is none" | It needs what giving out an address needs: an etcd that is whole, and no gateway that may route to a lost or removed service |
| **A late undo took back a live service's mark** | By reading, then by a test. One undo stalls, a second finishes, a takeover goes live, and the first goes on | The ledger kept takeovers out during an undo, but the archive obeyed any undo | Each takeover dates the mark anew. An undo names the generation that it saw first, and takes back no later mark |
| **A renewal with a mistyped name ended all copies** | `site add wset` at east, and its token at west. Within 5 s west refused the takeover, and the copies were due to expire | The archive became another standby, and heard that no service had it | The token must be for the present name, unless east has revoked that |
| **Two archives could answer under one name** | By reading, then by a test: a second token from before the first join is no renewal | Each has marks of its own | The marks' file has a random id. East's etcd keeps the first that reports, and tells no other of its nodes |
| `site rm` deleted copies without `--site-is-off` | By reading, then by a test, if the archive could not open that site's marks | "Can't tell" counted as no copies and no marks | It is refused |
| The promise had an unstated limit | `rm` at west and then `--undo` lets east go on without west's answers | Going back needs just that | The promise and the manual say so |

`sites::takeovers::no_undo_takes_back_*` has the first two, and `a_site_reads_only_*` the next three. Each failed with its own guard switched off.

For the two tokens, refusing the second *claim* was tried on paper first. But a claim whose `site add` then fails would spend the name for good, and letting a later token replace it opens the hole again.

## What held

| Tried | Outcome |
|---|---|
| Two takeovers at once, with east in touch | One went live. East's last answer came 1.4 s before west's first |
| `--standby none` racing with a takeover, 11 times | The takeover won three, two of them though the update had succeeded. One site answered each time, also after a power cut of east's nodes |
| Six nodes restarted one by one, a drain, a `restore` and a `restart`, with west cut off | Five replicas, `memory` durability and a service with no standby all went on. No wait reached 1.5 s |
| East lost and taken over, then back while cut off, with `recover`, `restore`, `restart` and `--standby none` | It answered nobody. Its service with no standby came back by itself |
| East paused and taken over, then woken while in touch | It answered nobody in this run. That is not promised |
| `rm` and `run` of one name, then a takeover | West had the new service |
| A renewed secret, an `--image` file that was never opened, a copy of 60 MB; a stopped and a staged service | All were right at west, also after `restart` and a power cut there |
| Going back, twice over | The sites' answers never overlapped |
| East's etcd wiped, and its nodes restarted before `reclaim` | The copy stayed ready, and the service came back with nothing lost |
| West lost after a takeover: `export`, `rm`, `import --standby none`, and a power cut | It went on from east's last answer, and waited for nobody |
| `site rm --site-is-off` at east, and the same archive added under a new name | Points went on |
| `update` by the command of release 0.3; 22 odd or bad inputs | None changed a service |

Not tried anew: nodes of release 0.3, and a site's key on a service that doesn't name it. Existing tests have both refusals.

## What a takeover loses

One run: Redis with 1 GB under `understudy load` at 4,000 requests a second, with disks in memory. Then all of east lost its power.
The oldest copy of 30 looks was 5.5 s old. The takeover lost 0.8 s of answers, and took 18 s.

## What is left

A takeover's command may die between going live and telling the archive. If west's etcd is then lost too, and the command is not repeated first, nothing says that the copy was used. That was found by reading.

`a_service_is_drilled_*` once passed in 120 s, on a machine with a load average over 100. Nine more runs took 31 to 54 s. The cause was not found.
