# An etcd that was full once stopped all repairs for good
Area: Commands and control

- **Showed.** After etcd had passed its quota and been compacted, a lost copy was never replaced, and `status` gave no cause.
- **Cause.** etcd keeps its alarm until someone lifts it. The probes ignored alarms.
- **Fix.** `status` and the page show any alarm. For a full etcd, control daemons compact it, defragment each member in turn, and lift the alarm. That needs no lease, so one that has just started does it too.
- **Test.** `oversize::an_etcd_that_was_full_takes_writes_again`
- **Cost.** None while there is no alarm. A member answers nothing while it is defragmented.
