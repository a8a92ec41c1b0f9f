# A long list of gateways, or one long path, put replicas in a crash loop
Area: Commands and control

- **Showed.** With about 2,000 gateways listed, every replica was killed, again and again. So were a service's three after an `update` to a path of 100 kB, and `--undo` did not help.
- **Cause.** A message between a daemon and its replica has at most 64 KiB, and one that can't be sent ends the process. The list was one message, and a report quoted the path. The tickets for that many gateways would have overfilled the queue too.
- **Fix.** An order of over 8 KiB travels in a memfd, whatever it is. The reason for a failed start is cut in the middle, also one that was saved earlier. `--workdir` refuses more than 4095 bytes.
- **Test.** `oversize::a_long_list_of_gateways_ends_no_replica`, `oversize::a_very_long_path_is_refused_or_fails_the_start_and_can_be_undone`
- **Cost.** Each order is encoded twice. None is on a request's path. Not measured.
