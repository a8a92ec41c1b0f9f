# A manual in four parts, and tests of it
Area: Operating and security

- **Problem.** The manual had 387 kB. One page of 42 kB held set-up, realms, upgrades and disasters, and no page led from nothing to a first service, or from a symptom to its remedy. The pages on internals were lists of thresholds, and the journal's index had 80 kB, kept by hand.
- **Choice.** Split it by task into start, operate, reference and internals. Generate what can be generated, and test the rest.
- **Result.** No page on operating has over 14 kB. The internals shrank by about a tenth. **The whole did not shrink:** it has about 410 kB, since the pages that were missing took more than the cuts gave.

## Why it is no shorter

We had guessed that much of it was repetition. Little was. Most sentences on operating state a limit or a refusal that a user can meet, and those had to stay. They were hard to read because they were terse and gave no reason, so rewriting them made them longer.
What went was thresholds that no user sees, the tables of past runs, and the changelog's list of every bug of 0.3.

## What is tested

| Test | Found |
|---|---|
| Every relative link and anchor, by a real Markdown parser | two links to headings that this work had taken away |
| The same in the unpacked package | that it lacked the changelog, the journal and the alert rules |
| Each option in an example is in its command's `--help` | nothing yet |
| The README's commands, given to the unpacked package | that `dev up` failed there |

| Option | Why not |
|---|---|
| A page with every option of every command | It would repeat `--help` and the man pages, and go stale with each change of an option. The page has a line for each command. |
| A flat index of the journal | Five hundred bugs by their files' names are of no use. Each entry names its area instead. |
| Rewriting the package's links to point at a web site | There is none. The journal takes about 2 MB. |

## Following the pages

A model followed them on one machine, with the build of 60abcd99 or one that differs from it only in documents and tests. Each ran once.

| Pages | How | Result |
|---|---|---|
| Install, A first service | `cargo install --debug --git` from a local URL, and `dev up` outside the checkout | One connection counted to 150 through a power cut and a drain. |
| Three machines | the unpacked package, in network namespaces, with a static route and the daemons started by hand | The primary's link was cut under 300 requests a second. The longest stall was 109 ms, with no reset or wrong answer. |
| Upgrades | the same cluster made by 0.3, and upgraded with `maintain` under that load, up to `renew` | The state's version became 4. The longest stall was 170 ms, with no reset or wrong answer. |

The earlier steps said to drain each node, which a cluster of three refuses. They also left out the etcd members, and how to tell 0.3 from its version number, which is 0.1.0.
systemd, `apt install` and `scp` were not part of these runs: [an earlier one](../runs/packaged.md) had the units.
