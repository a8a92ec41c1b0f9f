# One flipped bit on a gateway's disk stopped a service
Area: Security

- **Showed.** A gateway restarted with `10.200.0.3` for `10.200.0.1` in `records.json`. All of the service's connections through it timed out for good, while `status` said `protected`.
- **Found by** an independent review of the design, by a model.
- **Cause.** Small files were saved in four ways, and only a node's had a checksum. etcd's record of the same generation counted as a conflict, so the damaged one stayed.
  A roster or table that could not be read counted as none, with no word in the log, and credentials were written with no sync of their folder.
- **Fix.** The crate `files` is the one way: a draft, its sync, the rename and the folder's sync, with a checksum for all that only we read. Only a missing file reads as none.
  What a daemon must know when it can ask nobody has a second copy (`Mirrored`): a gateway's table, and a node's roster and gateways. So has what an operator's home has seen.
  With both copies lost, a gateway says so, and routes nothing until it has read them or etcd. A node says so too, and doesn't start if it has a suspended replica, whose fence the roster is part of.
- **Tests.** `damage_to_one_copy_costs_nothing_*`, in `files`; `a_table_with_no_checksum_opens_*`, in `control`; `a_damaged_roster_is_not_taken_for_an_empty_one`, in `node`.
- **Going back.** An independent check of the control plane, by a model, showed that the last release took a `records.json` with a checksum in digits for none, and routed nothing while etcd was away.
  So there, and in a home's `nodes.json` and `placements.json`, the checksum is spelled in spaces and tabs, and the file stays JSON (`a_file_that_was_once_bare_json_*`, in `files`).
  Names that the last release appends to `revoked` count as added, not as damage (`a_revoked_name_that_the_last_release_appends_*`, in `wire`). A node's files have the form that they had.
- **Cost.** Three syncs for a save, where there were two. A table that the last release wrote has no checksum, and is believed once.
- **Weighed and left.** A checksum alone would leave a node that has lost its roster the choice between forgetting a fence and not starting. Checking the records' signatures would miss tombstones, and drop records whose signer has expired.
