# A service's life
Area: Operating and security

- **Problem.** A running service could only be removed. Whatever changes one must happen once or not at all, through failovers.
- **Choice.** Actions are plain data that the kernel remembers; changes are an intent in etcd that each primary works towards; files go in as blobs.
- **Result.** `exec`, `cp`, `kill` and a change of limits work under load with a failover in the middle, and no client notices.

None of the options below was built twice, so the choices rest on reasoning. Only exports were measured.

## Actions: who remembers

The operator's command picks a random id, and repeats the request until some primary answers. The kernel keeps the outcomes of the last
4,096 ids as records, so an outcome commits in the same epoch as its effect. Keeping them in the replica would split the two as
soon as the kernel answers later than it is asked. The command asks all three replicas at once, which finds a new primary
sooner than any report.

A session's output stays in its pipe until the operator acknowledges it. Pushing it out with each epoch, as console output
is, would lose whatever was committed and not yet delivered when a primary dies. The price is a round trip for each 28 KiB.

## Changes: an intent, not an order

`stop` and `update` take seconds, and the command may be interrupted. So they only raise a revision in etcd. The image records
the revision and the spec that the program really runs, so a new primary whose node has heard less, or more, goes on from there.

## Files

Writing a copy piece by piece would show half a file, and would put its bytes in clients' epochs. Instead the contents go to all
three nodes as blobs first, and one small operation names them. The price is that an image never lets go of a blob.

A new image is a three-way merge, as for `dpkg`'s configuration files. Laying the new base under the old changes is not enough,
since the kernel has already copied what the program saw. The first version brought deleted files back after
`update --undo` from an image that lacked them; a test found that, and such paths are now remembered.

## Export

Redis with 2.0 GiB resident, at 4,000 bursty requests a second, with three nodes and the client on four cores of a busy machine.
Over half of its pages were zeros, so the file had 851 MiB, and took 2.3 to 2.6 s. Single runs of 11 s:

| the file is written | longest stall during the export |
|---|---|
| to memory | 35 ms, and 36 ms before it |
| to the nodes' own disk, and synced at the end | 398 ms, at that sync |
| the same, synced every 4 MiB, as now | 89 ms, and 125 ms before it |

There all three replicas' logs and the file shared one disk. Its import took 13.5 s.

On four virtual machines of four AMD cores, with a round trip of 2 ms, the data was incompressible and the file had 2.0-2.1 GiB. An export took 11-15 s,
under the same load. The longest wait of any request during each, with no change to the code for it:

| the file is written | first build, ms | with a process's memory mapped privately, ms |
|---|---|---|
| on the operator's machine | 31, 41, 37 | 29, 33, 33, 33 |
| on the disk of the backup that exports | 52, 46 | not run |

A second with no export usually had 23-35 ms, and now and then up to 79. So the aim of 50 ms holds where the file doesn't share a disk with a log.
Two of these files were imported into another cluster, in 34 s. A writer had been marking 5,000 values of 10 kB in turn, and each copy had exactly the
last 5,000 marks before one moment, which lay within the export's first second.

## Import

An export's snapshot becomes the first checkpoint of the first replica, with seats that nobody holds, and the group is founded as by
`recover`. Backups get ordinary copies. Sending it as a first epoch would have made one of 2 GB. The copy must not reset its old
connections: those clients are still talking to the original.

## Join tokens

A token that lets a control daemon sign certificates would put the authority's key on the fleet. So the operator issues the
folder as before, and the control plane only passes it on, sealed. The price is that a token is for one named machine.

## Gateways

A lease takes five seconds to run out, and a gateway that has stopped forwarding may still renew it. Each control daemon asks for
`/health` once a second instead, and three misses mean down.
