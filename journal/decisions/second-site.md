# A second site: who may answer
Area: Operating and security

**The problem.** After a restore at another site, the first one came back and both answered: a trial booked one truck twice. The two are separate clusters, with no etcd and no authority in common, and no third site decides between them. Call the service's own site east, and its standby west.

**Choice.** West's archive keeps a mark for each name that it has taken over. East's nodes keep a *clearance* for each replica, in memory only, and suspend a replica that has none. So whatever made the operator's word true, that east is off, has also wiped east's right to answer.

| Clearance | Comes from | Ends |
|---|---|---|
| unknown | a node's start | |
| granted | west's answer to a question with a new nonce; a peer that has it; running with no standby; `resume --site-is-off` | with the node's daemon |
| taken | west; a peer | by west's later word, also through a peer. It is saved with the assignment |

West's archive calls each of east's nodes twice a second, at addresses that it has saved. So none of this needs etcd at either site. East's control plane only follows: it stages the record, so that gateways withdraw the route, and refuses commands. If it is restored or wiped, the nodes still hold.

## What each step deletes, ends or starts

No step deletes anything.

| Step | It ends or starts | On what saved evidence | If it is interrupted |
|---|---|---|---|
| `--standby west` | a *bond*: from now on a node that starts asks west | the spec, in each assignment and in the image. West gets no point before the primary and a backup have it | no point, so no takeover |
| An answer of "not taken" | a replica may serve | no mark in west's file, read after the question came. That file lies beside west's only credentials for east | the node asks again |
| The mark | ends those answers, for every id of that name | the operator's word; a point that east has not released | it is repeated, or undone. Meanwhile neither site may serve |
| The fence | east's output | each node heard in the last 3 s says that its replica's leases have run out. All others are off, by the operator's word | the command is repeated |
| West goes live | the service, at west | the mark and the fence | as `import` |
| East stages the record | its route | west's mark, or a node's report | the controller does it again |
| `--standby none` | nothing yet: the bond stays | | `status` says that west has yet to hear |
| The release | west's right to take over the points so far, and then the bond | it is in west's file, which had no mark | it is asked again |
| `site rm`, at east | the bonds of services with no standby | the site's revocation, which is the operator's word | the controller goes on |
| `resume --site-is-off` | a hold, until the next restart | the operator's word. It is refused if a takeover is known | it is repeated |
| `takeover --undo` | the mark, so east's copy goes on | the operator's word; west has no service of that name | it is repeated |

## Options

- **A lease from west** would fence a site that stays up and cut off. But then west's outage stops east, so a second site would lower availability.
- **East's control plane asks, and then lets its services go.** A service comes back from a power cut without etcd, and a restored etcd would have to be distrusted in turn.
- **Ask only before a rally.** That is the case of a power cut, but not of three processes that restart as voters, nor of a successor. A clearance has one rule for all.
- **Marks in west's etcd, with several archives as relays.** That was the first sketch. With one archive for each site, a mark has one place, and an archive that loses its disk loses its voice with it. East then holds, which is the safe side.
- **East dials west.** It needs west's addresses on each node, and a listener at west for a foreign authority. The archive dials the nodes for points anyway.
- **Marks by id.** A recovery that west never hears of makes a new id. A mark by name also hits a later, unrelated service of that name, so east refuses `--standby west` for it until `takeover --undo`.
- **Refuse `--standby none` until west answers.** If the command then ends between west's release and east's write, the service has a standby that will never take it. A bond that outlasts the spec is never wrong by ending late.
- **"Taken" always beats "granted" among peers.** That was built first. But a node that was away while a takeover was undone would then suspend a healthy service on its return. So each word has the generation of west's marks, and the later wins.
- **The state `suspended`** belongs to recoveries, whose controller lifts it when no command waits, and gateways still announce it. `staged` already withdraws a route.

## The model

`authority/sites.rs` has three nodes that go off and on at will, with the product's `Clearance`, answers that are delayed across restarts, and peers. Eleven rules each have a planted bug that it finds. It also finds the stated limits.
Writing it changed one rule. The fence did not wait for the last of a service's nodes, since no replica serves alone. But that one could still have its grant, and pass it to two others that restart before saving the takeover. Now only its process may be stuck: its daemon must know.

## What was measured

Two Redis services on the same three nodes, one with a standby 40 ms away and one with none, on four cores with the optimized test build. The nodes lost power for 4 to 8 s, twelve times, with etcd down. From their return to the next answer on an open connection, both took 1.28 to 1.33 s, and were never over 0.01 s apart. So west's answer comes within the wait for old leases. A node that is off for minutes was not tried, nor a fleet.

Six rules were taken out of the product in turn, and `sites::returns` failed each time: the hold after a start, the bond after `--standby none`, the saved takeover, the generations, the peers' word and the fence.
The fence's test passed without it at first, since an import takes longer than west's next call. It now also checks that east's nodes have confirmed.

## The way to a planned switch

It would be a mark that east asks for itself, after a last point, with the same fence and withdrawal. It was not built: to stall for under 3 s, west must first load ahead into running replicas.
