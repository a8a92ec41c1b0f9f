# After an update, Python went on running the old code
Area: Commands and control

- **Showed.** `PRICE = 10` became `PRICE = 20`, with the same size and time, as in any reproducible build. Clients still got 10.
- **Found by** an independent check of the operator's tools.
- **Cause.** The program's `.pyc` outlasts an update, and Python checks it by its source's size and time alone.
- **Fix.** A new version whose time is the old one's, to the second, gets the time of the update, and always a later one than the file had (`kernel/src/fs/import.rs`).
- **Test.** `life::updates::each_version_of_a_file_*`.
- **Later.** Another such check had a Java server that would not start after an update, or its undo: with `-Xshare:on`, its class-data archive named the jar's old time. A `.jar` now keeps its time if the update brings a `.jsa`.
  At first it always did, and an independent check of that had Java run old code from an archive that it had made itself.
  And Python still ran old code if a failed update had come between two such builds. A changed `.py` now always gets the time of the update. Test: `life::updates::a_jar_keeps_its_time_*`.
- **Cost.** A cache that the new image brings for such a file, and that goes by time, is not used.
- **Limit.** A file that one update dropped and a later one brought back had its image's time, and `cp` kept a file's own. [Both are mended](old-code-after-a-copy.md). A jar whose contents are the same keeps its old time.
- **Then open.** A name can't tell which jars an archive is for. A third check brought an unrelated `.jsa`, and Java ran old code again; one named `app.cds` kept it from starting. `a_jar_gets_a_new_time_*` was expected to fail.
- **Closed.** An archive is told by its first bytes, and only the jars that it names keep their times (`sandbox/src/base/class_data.rs`). A jar with the same bytes and a new time, whose new archive Java had refused, now gets that time, as other unchanged files do. The test of this now brings a file with an archive's first bytes, and no longer an empty `.jsa`.
  If a new jar has the old one's size and time, and both a brought archive and one that the program made name it, no time suits both.
- **The other way round.** A jar that was only touched then got its new time too, which an archive that stayed would refuse. It now keeps its time unless the update brings an archive that names it.
- **Twice more.** An independent check had Java run old code again. An archive for `tool/app.jar` also dated `server/app.jar`, and a jar whose times went 1000, 2000, 1000 matched the archive of its first version.
  A path in an archive now means one jar: the one whose path ends most like it, followed through links. An undated jar's time never falls. Wars, ears and zips count as jars. Tests: `an_archive_dates_only_one_*` and the end of `a_jar_keeps_its_time_*`.
