# Two empty members of etcd and an old one keep different records

- **Showed.** After a power cut two members had empty disks, and were up 10 s before the third. All three then seemed sound, but what `status` showed depended on which was asked, and `reclaim` did not end that. No client was harmed.
- **Found by** an independent check of the operator's tools.
- **Cause.** The two found a new etcd, whose ids follow from the addresses and so are the old ones. The third takes their log for a continuation of its own.
- **Open.** `local_cluster::two_empty_etcd_members_*` is expected to fail. It shows the founding, and not what follows from it.
- **Weighed, and not built.** Empty members could wait until all three answer. Then a lost etcd could not be started anew beside a dead machine, and no drain or repair would happen meanwhile.
  A new etcd could take new ids, but its founders have nothing to agree on. etcd's own check of its members is experimental in Debian's version.
