# New files stopped a standby's points for a round trip each
Area: Commands and control

- **Showed.** A `cp` of 1,000 tiny files stopped them for 45 s over a link of 40 ms, and a takeover lost 35 s.
- **Found by** an independent check of the archive and the second site, by a model.
- **Cause.** Base files were fetched and synced one by one.
- **Fix.** One request gets up to 8,192 in a stream, and 32 wait for the disk together. The same run now loses 4 s. A node of 0.4 is still asked for one at a time.
- **Test.** `sites::points::a_copy_has_the_tables_*`, and `base_files_of_any_size_*` in `hosting`.
