# Replica links that reorder or lose packets
Area: Failover

- **Problem.** Linux takes an overtaken packet for lost, so a little jitter between replicas stalled clients for seconds.
- **Choice.** Also send epochs as datagrams while a link is late and reorders.
- **Result.** Stalls fell from 8.9 s to 0.3-0.8 s. A long path that also loses packets still stalls a busy service.

With 5 ms of jitter on the primary's packets, too little to have it replaced, clients stalled for 3.7 s. With 30 ms and
the other backup cut off it was 8.9 s. Epochs were trickling through, a few in a second.

Linux allows for reordering only a fraction of the shortest round trip that it has seen, which in a rack is nothing. So it takes each
overtaken packet for lost. One connection through a TUN device that delayed or dropped its packets, for 3 s, on a busy machine, in MB/s:

| | BBR | Reno | CUBIC | Reno, put back into slow start every 100 ms |
|---|---|---|---|---|
| 0-5 ms of jitter, 30% sent twice | 4.7 | 0.8 | 0.9 | 0.8 |
| 0-30 ms of jitter, the same | 0.75 | 0.22 | 0.20 | 0.25 |
| 5% loss | 19 | 1.1 | | 1.1 |
| 5% loss, 5 ms of delay | 3.5 | 0.9 | | 1.2 |
| 1% loss, 40 ms of delay | 0.9 | 0.7 | | 1.5 |

- **Reno only on long paths.** A late link used to [switch to Reno](lagging-backups.md) whatever the reason, which made these cases up
  to 17 times worse. Now it switches back as soon as it shows a round trip of under 20 ms. (Waiting instead for a long one to show, with
  no reordering, failed the test of a backup that turns 200 ms late.)
- **Datagrams don't mind their order.** While a link is late and `TCP_INFO` shows reordering, epochs also take the shortcut, whose pieces
  are now put together in any order. The round of 8.9 s then had 1.0 s. A failover would not have helped it, with one backup gone.
- **Wrong turn.** The link carries a twin of each datagram, in case one is lost. At first the shortcut closed when 32 MiB of twins had
  piled up, and the service then waited behind them. Replacing the link at 4 MiB still left a stall of 20 s, we think after a lost
  datagram. Now the receiver also replaces a link that is behind the datagrams when one of those has been missing for 300 ms.
  One run in three still stalled, for 13 s. Two changes followed together: a link counts as behind from the first epoch that a datagram
  brings, and the tunnel accepts a datagram that 8,000 have overtaken, not 2,000. The next 21 runs stalled for 0.3 to 0.8 s.

Test: `lagging::a_primary_whose_packets_overtake_each_other_goes_on_serving_transfers`. A long path that also loses packets still
carries only about 1 MB/s, and a busy service on it stalls.
