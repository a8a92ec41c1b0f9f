# Stand-ins: repairs that begin after two seconds
Area: Operating and security

- **Problem.** [On eight machines](../runs/eight-machines.md) a lost rack's first copy began after 15 s, and three copies were back after 22 to 24 s. The bytes implied 2 or 3.
- **Choice.** Replace a silent replica on its peers' word, keep it until it would have been given up anyway, and give it its seat back if it returns.
- **Result.** On one machine, three copies are back after 3 s, and not 16.

The 15 s were etcd's lease (5), the time for which reports outlive it (2) and the grace (8). Heartbeats know within a second.

## The options

Only the last was built. The others were given up on paper.

| | Three votes after | A pause of 5 s costs | Against it |
|---|---|---|---|
| A shorter lease and grace | 7 s and the copy | a copy, and another to even out | A short lease also ends when etcd stalls. |
| A spare that is fed, and votes only after the grace | 15 s, or the copy's end | a copy | A whole copy sits idle while one more failure stops the service. It needs a new field in signed placements, and in the protocol. |
| An early replacement, undone only while its copy runs | 2 s and the copy | a copy, and another to even out | A small copy ends in a second, so nearly every pause would move replicas for good. |
| **A stand-in** | 2 s and the copy | a copy | Two changes of membership for a pause. |

It took no change to the protocol. A replica that has lost its seat keeps its store until control says otherwise, and a primary treats one that is wanted again
as any newcomer with an old image. In both directions the seat changes hands only when the newcomer is current.

## Its rules

- **Nodes time the silence,** on the detector's clock, which stands still while they are paused. So a new controller acts at its first look.
- **Most of the service's nodes must say so.** One node's lie or bad link moves nothing.
- **Only in a rack without a member.** At 2 s nothing tells whether a silent node's neighbours are alive, and their leases say that they are. To double up in another rack
  would, on a guess, let that rack's loss stop the service. So three racks get no stand-ins.
- **Ever more seldom for a node that keeps returning,** by the same doubling that keeps load from a node that flaps.
- **Not for a node in maintenance, or one that got SIGTERM.** Otherwise a rolling restart would copy the whole fleet three times.

## Measured

Four nodes in four racks, on four cores of a busy AMD machine, with two services of 100 MB and no clients. Release builds without a profile, three runs of each in turn.
Times are those of the events, from the kill of a node.

| | `moving`, s | `protected`, s |
|---|---|---|
| before | 14.9, 15.7, 15.4 | 16.1, 16.7, 16.4 |
| with stand-ins | 2.2, 2.1, 2.1 | 3.2, 3.1, 2.9 |

## What went wrong

- A dead rack that has been stood in for looks empty, and has its leases for five seconds more, so balance would have filled it. At first the planner took such a node for down.
  That would have refused a drain whose only place was a node in the middle of a quick reboot. Now a copy that would go there waits.
- The test of a flapping rack asserted that no member ever changed. It now asserts the same members after each flap, and that only the first brings copies.
  It failed once because two other nodes evened out a replica 30 s after their start, which is as long as the test takes. The old test could have too.

## Not done

If the elected control daemon is in the lost rack, its lease must run out first. With etcd's leader lost too, 300 mock nodes had their new placements after 10.6 s, and not 4.8.
Another daemon could take over on its own probes, since [the election is only an economy](control-plane.md).
