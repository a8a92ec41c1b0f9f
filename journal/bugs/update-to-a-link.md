# `update --image` deleted `/bin/sh` when `/bin` became a link, and `--undo` hid data
Area: Commands and control

- **Showed.** A service with a `--copy` in `/bin` went to an image whose `/bin` is a link to `usr/bin`. The old files were deleted and the link was not made.
  Other updates deleted `/dev/stdout` and `/var/run`, or left out what the image had in `/var/run`.
  Where the link was made, `--undo` put the old folder back, which hid what the program had written through it.
- **Found by** an independent check who compared updated services with new ones.
- **Cause.** A folder can make way only if it is empty. Copies kept their old paths, and folders with no entries of their own were never removed. A link was judged by its text alone, whatever lay behind it. The standard links count as the image's or the program's.
- **Tried, and undone.** Copies followed the new image's links, a folder that held a file of the program's stayed whole, and the standard links were put back. That mended all of the above.
  But an independent check of the fix had a program write through such a link. `update --undo` then put the old folder in the link's place, which hid confirmed data behind a stale seed. A file that the program had deleted also came back.
  That fix made the link in more cases, and so hid more.
- **Fix.** Before an update changes any file, `fs/detours.rs` looks at each link that would make way for a folder or a file, and at each folder that would make way. If the program has made, written or deleted anything behind that link or in that folder, the update is refused, and says what to do.
  A folder from which nothing would go stays instead. With that guard, copies follow a link that replaces a folder of the old image, and folders with no entries of their own make way too.
- **Narrowed.** At first a new target for a link was refused too. One log behind `current` then took the service down at every release. Such a link now leads where the new files say, as it would on Linux.
  A link that was dropped stayed, too, if it led to the program's files. An independent check of the fix found that it then never followed a later update, and that 200 such links took 27 s, or failed over again and again.
  So it goes now, and a folder is looked through only once. That took 8.5 s for 145,000 names that the program had listed, on a crowded machine.
- **Not tried.** A link that stays in the place of the old folder would lead to the other image's files, and a folder that stays would mix two images' libraries. To move the program's files would need to know by which path it looks for them.
- **Tests.** In `life::updates`: `a_folder_with_a_copy_in_it_*`, `copies_of_any_depth_*`, `an_undo_that_would_hide_*`, `an_update_that_can_make_no_way_*` and `a_link_to_the_programs_files_*`. `links_and_folders_that_hide_nothing_*` holds updates that must not be refused.
- **Cost.** Availability. The refusal comes after the program has stopped, so the service is `exited` until the operator's next command. Nothing tells by which path a file was written, or whether it matters: one new file in `/usr/lib`, outside a `__pycache__`, refuses the undo of `/lib`.
  Without an image, so does a file of the machine's behind such a link, if the machine has another version by now.
  If the undo of a program that fails is refused, the way back takes several commands, since `exec` needs a running program.
  A copy that has moved stays there if a later `--image` has the folder again, as with a service that was run from the image with the link. `--undo` moves it back.
- **Then open.** An update still drops a standard link that only the old image had, unless it leads to the program's files: `life::updates::an_update_keeps_the_links_*` was expected to fail.
  A standard link counts as the program's, so what a later image has in its place is left out, with a line in the log. Neither loses a file of the program's.
- **Then open, and it hides data.** A second check had a dropped link's path come back with a seed, through a new link above it or by the next update. The program read the seed, and its own file was still at the old target.
  To keep such links mended the first case, and was taken out, as above. To refuse only where a folder above becomes a link was not tried, and the second case needs a record of dropped links. `a_seed_does_not_take_the_place_*` was expected to fail.
- **Closed.** [One rule](../decisions/safe-updates.md) now refuses any change to a link that leads to the program's files, before the program is stopped. A standard link counts as the base's, and is put back when an image drops it.
