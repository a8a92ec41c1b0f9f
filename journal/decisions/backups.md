# Backups
Area: Running a program

**The problem.** A trial as the fleet's operator found that a backup meant 2,400 exports by hand, each whole and in the clear: 2.6 TB a round. An import lost the address and `--reserve`, so `apply` refused the fleet file afterwards.

## The folder

**Choice.** The command reads an ordinary export, and stores it as chunks that are named by their contents, one file each. FastCDC cuts them, and BLAKE3, zstd and ring were in the build already. Nodes need nothing new, and never see the key.

Only this was built. The others were given up by argument.

- **restic or its Rust port, fed with exports.** Each 256 KiB of an export has an envelope with the epoch's number and a chained checksum, so no chunk of a megabyte would ever repeat. We take the envelopes off, and make them again from a list of their lengths. With that done, the rest is a few hundred lines, against a second tool to install or a large build.
- **Increments from the replica,** since the last backup's epoch. That would save the network too. But it makes chains, which a prune must rewrite, which one damaged link ends, and which a recovery or a restore breaks.
- **Packs of chunks.** They make fewer files, and need an index and repacking. A terabyte is now eight million files. This is the first thing to change if a folder on NFS proves slow.
- **Trusting a chunk whose name is there.** A damaged one would then spoil every later backup, unseen until the restore. Each is read and compared instead.
- **A prune that waits for the others.** One stopped command would hold up all backups. It leaves the sweep to the next round.

**What went wrong.** The list of a stream's chunks was at first cut as its bytes are, so a name could straddle two chunks. The sweep read each by itself, and deleted chunks that were in use. The cluster's test showed it in its first run, where the unit test's lists had been too short. Lists now hold whole names.

## Over a living service

The steps are [a recovery's](successors.md), but for two rules: a living majority does not call it off, and no holder's copy is waited for.
A recovery also waits for its source node, so that two successors with different fences have a machine in common. A restore may have no holder left. Its fence is then all the gateways, which refuse any second successor.

- **`rm`, and then an import.** An interruption between the two leaves neither.
- **Upload first, and suspend only then.** Clients would wait less. But a pending record can't change, and must name the suspension that it follows. Their connections are reset anyway, so we kept the order that the model has checked.

**What went wrong.** The command asked only the old service's nodes how things stood, so it never heard that a successor's first node elsewhere was waiting for the upload. On our three nodes there was no elsewhere. An independent check by a model found it on four.

## What clients feel

With `bench machine --test backup` on a machine that was also building, as the worst p99 during a backup over the mean of those before and after it:

| | |
|---|---|
| two services on links of 1 Gbit/s, one run each | 2.4 times |
| **the same, with the export sent in the link's turns** | 1.7 times |
| four services on six cores with no limit on links, two runs each | 1.2 and 0.8 |
| the same, with the command at the lowest priority | 1.4 and 0.9 |
| and one service at a time | 1.1 and 1.1 |

The last two gained nothing, and were left out.

## Removed services

`restore --all` must not bring back what was removed a year ago. But a `backup --every` that meets an empty cluster after a disaster must not take everything for removed. So it notes a removal only if etcd has that very id's tombstone.
