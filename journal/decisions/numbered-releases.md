# Numbered releases, and one place for old formats
Area: Operating and security

**Problem.** 7ba0775, e60a440 and 2f1c1fe4 all call themselves 0.1.0. With equal dependencies, `apt install` of a new package said that the newest version was there, and succeeded. No test built the package.
And 44 comments spoke of "the last release", which meant 7ba0775 in some and e60a440 in others.

**Choice.** Release 0.N has state version N, so those three are 0.1, 0.2 and 0.3 in documents, and this one is 0.4.0. A number made from the commit's date was rejected: a copy without the history has none, and two builds of one release would differ.

- `tests/package.rs` builds the package, and has apt simulate its installation over each earlier number. Its first version passed for the wrong reason: apt replaces a package of the same number if any other field differs. The installed one now has the package's own fields, and the test also shows that the same number is not replaced.
- Each comment got its number from the commit that wrote it. What converts an old format is in its crate's `compat/`. A field that only has a default stays where it is.
- Protocol 5 is gone, and with it the fetch without an offset, the refusal of hard links for old nodes, and their removal from `cp`'s archive. That last one asked whether an image's format was the newest, which would have come true again for every image of version 3.
- The kernel of 0.3 takes all kinds of record from 192 on for its own, so version 4's kinds are from 136 to 159.
- `tests/fixtures/state-3` was written by a build of 2f1c1fe4. The upgrade tests run all three releases.

**A cost.** The compiler's profile knows a function by its crate's version, so a new number needs `make profile`.

**What went wrong.** A test's hand-made request for a blob had no offset, and failed once nodes asked for one.
