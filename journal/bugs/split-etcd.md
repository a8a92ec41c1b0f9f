# Two empty members of etcd and an old one keep different records
Area: Commands and control

- **Showed.** After a power cut two members had empty disks, and were up 10 s before the third. All three then seemed sound, but what `status` showed depended on which was asked, and `reclaim` did not end that. No client was harmed.
- **Found by** an independent check of the operator's tools.
- **Cause.** The two found a new etcd, whose ids follow from the addresses and so are the old ones. The third takes their log for a continuation of its own.
- **Fix.** A new etcd gets new ids. Before etcd starts, empty members ask each other through their fronts. The first of an empty majority draws a token, and the others take it (`control/src/front/founding.rs`).
  The third is then a stranger to them, gets no majority, and answers nothing. Beside a member that is up with an older log, empty ones found nothing.
  A member that rejoins saves the token too. An independent check of the control plane, by a model, showed that it otherwise gave the fixed one to the next empty member, which began a stranger's log and ignored `--rejoin`
  (`local_cluster::an_etcd_member_rejoins_after_another_has`).
- **Test.** `local_cluster::two_empty_etcd_members_*`, and that file's own.
- **Cost.** An empty member starts only once it has met a majority. The stranger must be emptied, and rejoin. So must the first member of a new cluster, if it was stopped before any other had taken its token, and they have begun without it.
- **Weighed, and not built.** Empty members could wait until all three answer. Then a lost etcd could not be started anew beside a dead machine. etcd's own check of its members is experimental in Debian's version.
