# A `run` or `import` whose first node failed never finished
Area: Commands and control

- **Showed.** The first node of an `import` lost power just after the file had arrived. The service stayed `starting`, and `status` blamed three sound disks.
  So did a `run` whose first node rebooted or died within 0.2 s of the order, or whose first replica's process failed once. It said that the service would get its copies when it could.
- **Found by** the check of the promises, and an independent check of the operator's tools.
- **Cause.** The order to found the group is kept only in the memory of one process. The command started over only if its call had failed.
- **Fix.** The command goes on watching. If all three nodes answer that the process with the order has ended, and that none has a log from which it could go on, it removes the service
  and starts over under a new id (`control/src/client/false_starts.rs`). If the command has ended too, `status` says what has happened, and what to do.
  An import's file is now also synced before its node says that it has it. That was found by review, and has no test.
- **Test.** `life::false_starts::*`, `life::exports::an_import_goes_on_*`, `life::exports::status_says_that_an_import_was_cut_short_*`.
- **Cost.** 2 s, and for `import` a second upload. A service that named no address may get another. Reports have two more fields; a node of an earlier release that reboots is waited for as before.
- **Built, and taken out.** It first started over beside a silent founder too, if the other two had stored no epoch. An independent check paused the founder, and then the control daemons, so that the removal arrived after 300 answers.
  Test: `life::false_starts::run_keeps_a_service_whose_first_node_is_silent_*`.
- **Later.** The older removal, after a call that had failed, could be delayed in the same way, while the order was carried out after all. [`apply` and `import` had such removals too](apply-deletes-an-import.md).
  Now an order that may have been sent is first called off at its node, which refuses it from then on, and all three must answer as above. Otherwise the service stays, and the command waits for it.
  No removal that a command makes by itself takes a service that an operator has changed since. Tests: `life::false_starts::run_keeps_a_service_whose_order_*`, `life::false_starts::an_order_that_was_called_off_*`.
  That costs one more call, which a node of an earlier release refuses. A first node that dies during the order is now waited for too.
- **A removal that waited for the control plane** still deleted 50 saves, in two ways that an independent check of founding showed: `recover --accept-loss` started the service meanwhile, or the first node rebooted, forgot the call-off, and took another command's order.
  The last step before the removal is now at that node (`node/src/daemon/false_starts.rs`). Unless it has restarted since the call-off, or been told to recover, it notes on disk that it will do neither. Test: `life::false_starts::nothing_starts_a_service_whose_removal_*`.
  That costs one more call, and a small file in `abandoned/` that stays. If the command ends just then, the service needs `rm`. One whose first node can't write is kept.
- **A vacant seat.** An import founded its group as soon as one other had answered, and never started if that one then lost its disk during the copy. It now gives the third a second to answer. The check of the operator's tools found that too.
  Test: `an_import_can_do_without_the_first_backup_*`, in `replica`. It takes two faults now: a late node, and a lost disk on the other.
- **Open.** A founder that stays off is waited for, and that test expects it. To start over safely, both other nodes must first promise, on disk, to store nothing of the service, and take that back if one of them can't. That has not been built.
  In `memory` mode, a founder that restarts when only one other has the group's first entry leaves the service waiting for `recover`.
- **Weighed.** A stored order could found a second group from a disk that is rolled back. An order that the daemon repeats could start an imported program afresh, if its store was set aside meanwhile.
- **Mended since** by [pending services and successors](../decisions/successors.md).
