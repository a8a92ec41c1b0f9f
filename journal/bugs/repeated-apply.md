# Each repeat of a failed `apply` took down one more service
Area: Commands and control

- **Showed.** Three lines had the same mistake. `apply` stopped at the first. Run again, it began with the second, and the fourth run succeeded, with all three exited.
- **Found by** an independent check of the operator's tools.
- **Cause.** The service that had failed counted as unchanged.
- **Fix.** `apply` refuses an update, from one spec to another, after which every service that has had it has failed.
- **Test.** `life::updates::an_apply_that_has_failed_*`.
- **Later.** An independent check of this fix showed the same with `--restart on-failure`. A program that has been restarted now counts as failed too. Test: `life::updates::an_apply_*_takes_down_no_more_*`.
- **Later still.** An `apply` that was repeated at once could take down one more. The first had heard of the failure from the nodes, and the second asked etcd, which had not yet. It now asks the nodes too.
  Test: `life::out_of_touch::apply_does_not_repeat_*`, and the two above no longer wait for etcd before they repeat the same update.
  A third check ended an `apply` during its first service's grace. The next waited for that update, did not look at the program, and went on. It now looks: `life::updates::an_apply_that_was_cut_short_in_its_first_services_grace_takes_down_no_more_when_it_is_run_again`.
- **Cost.** One more look at a service's nodes for each update that another has had already. If all that have had an update have failed for other reasons, or been restarted by `--restart always`, one must be restarted or stopped first.
- **Then open.** Lines that differ from one another are different updates, so each is still tried. So are the same lines once their files have new times. That end of the first test was expected to fail. To stop at any failed service would let one that has crashed hold up a whole fleet's updates.
- **Closed.** Any service that lies failed after an update to its line [holds up the restarts](../decisions/safe-updates.md#apply), whatever the other lines are.
