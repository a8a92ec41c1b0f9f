# After a rally had come to nothing, the next was two seconds late
Area: Replication

- **Showed.** In a group of five with two machines lost, a third rebooted, and a client waited over 3 s. Nothing was lost.
- **Found by** the simulator, in 1 of 4,000 fresh seeds of five (810003535, at e60a4401).
- **Cause.** Two replicas each took themselves for the best, rallied in the same term, and both gave up, as they should. The third had pledged, and so waited 1.2 s for its candidate, and then began its 700 ms of hope for silent machines anew.
  With the two lost ones, which it suspected, it had a majority to hope for. So it told all that it could be elected, and nobody rallied for 1.9 s.
- **A second cause** showed in the first script, which was meant for that one and missed it. If a replica restarted before it had pledged, the rally waited all of its 2.4 s for the old process, though the new one was heard.
- **Fix.** Hope for a machine that is suspected ends 700 ms after the last real primary, and no candidate renews it. A rally ends when one that it awaits has been replaced. Both change only when a rally starts, and not what it needs to succeed.

  | A reboot spoils a rally: the longest time until the first release, in 8 simulated runs | s |
  |---|---|
  | Only the first fix | 2.46 |
  | Only the second | 2.11 |
  | Both | 1.23 |

  What is left was not traced. It is about the 1.2 s that a pledge gives its candidate.
- **Not tried.** Never hoping for a machine that is suspected would be simpler. But it would also change the first 700 ms of every failover, in which a suspicion is most often false.
- **Test.** `a_rally_that_a_restart_spoils_is_soon_followed_by_another`, in `simulator`.
