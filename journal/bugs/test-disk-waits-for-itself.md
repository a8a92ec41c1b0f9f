# A test's disk in memory waited for itself
Area: Testing

- **Showed.** In one run of the suite, beside builds that left 7 GB free, `failover::redis_with_2_gb_*` and `drains::draining_each_node_of_a_full_cluster_of_six_harms_no_client` hung for 900 s. So did `ps` and `sync`.
  And `gateways::either_gateway_*::small` stalled for 79 s: a gateway could not set up AF_XDP until the second in which those disks were aborted.
- **Cause.** Both disks' servers had the same kernel stack: a fault on a huge page, direct compaction, and `__buffer_migrate_folio`. That waits for a buffer that is being written, here to that very disk.
  The server asks for `PR_SET_IO_FLUSHER` against such waits, which takes a capability that this machine doesn't give.
- **Fix.** It takes no huge pages, and so never compacts memory.
- **Test.** `the_disk_takes_no_huge_page_which_could_make_it_wait_for_itself`, in `memory-disk`, checks the mapping. The hang itself was not reproduced.
- **Cost.** The server takes a little more of the test's processor time. That was not measured.
