# `cp` and a link beneath `--keep` put new tables under an old log, and a proposed `--keep` froze code
Area: Commands and control

- **Showed.** With the log in another tree, `cp` replaced tables unasked. So did `--release /app`, if a kept folder had a link to tables there. And whoever gave the `--keep` that a refusal proposed got an update with the old code.
- **Found by** a reading of the journal and the known issues, by a model. It had been left with a warning.
- **Cause.** `cp` looked for written files only in the folders above the one that it replaced. Nothing looked at links beneath a kept path. The proposal was always a written file's whole folder.
- **Fix.** `cp` holds back for a written file anywhere, as an update does. What a kept link leads to changes only once that is named. A folder with code gets a proposal for each of its other parts.
- **Not chosen:** to keep whatever such a link leads to, which would freeze pages and code in silence. Or to exempt `/etc` from the rule for `cp`, which is one more guess.
- **Tests.** `life::own_files::what_a_link_beneath_a_keep_*` and `an_update_leaves_tables_whose_log_*`.
- **Cost.** `cp` of a setting into a program that has written anything needs `--release` once. An update looks through the kept folders for links, unless it brings only files that are named one by one.
- **A fault of the first fix.** An independent check, by a model, put 20,000 links beneath a `--keep`. Clients waited 4 to 6 s for a `cp`, and 60,000 links caused five failovers. The search was quadratic, and had no bound. It now follows 5,000, and beyond those trusts a `--release`, as 0.4 did. Test: `beside_more_kept_links_*`.
