# What the redesigns had left unused
Area: Tests and upkeep

- **Problem.** `scripts/count` gave 129,686 lines and 490 constants of time at e60a440, against 96,670 and 371 at 7ba0775. The guess was that much of the growth was left over from replaced designs.
- **Choice.** Have the compiler list every use of every public item, and delete what has none.
- **Result.** The guess was wrong. Under 100 lines were dead, and no constant of time. The growth is code in use, and both counts stay far above the release's.

## The search

| Method | Found |
|---|---|
| Names that occur once | One method, and two dependencies of `lab`. Common names such as `port` hide from it. |
| In a scratch copy, `#[deprecated]` on each public function, constant, field and variant, so that `cargo check` reports each use | Four more methods, two counters of TCP's that nothing read, and `Encoding::WholePages`, which only tests still chose. It doesn't see into macros such as `saved!`, or clap's attributes. |
| Runs of lines that stand twice | The names and `--all` of `backup` and `restore`. The others that were looked at are signatures, or tables of constants. |
| Comments that name an older build | Each reads something that 7ba0775 can have left on a disk or in etcd. |

**Kept.** About fifteen small public functions that only tests and the lab call, such as `Sandbox::restore`: the tests of other things need them.
The older benchmarks, since 7ba0775's `make bench` runs them all.

With that encoding went its half of `a_small_change_makes_a_small_epoch`, and its place among the random choices of `image`'s model test.

## Users' files

Each kind was saved again in other ways, with other line ends, encodings, marks and spacing, and read by e60a440.

| File | Variants | Same result | The rest |
|---|---|---|---|
| A fleet file | 12 | 11 | An empty file changes nothing, and says so. |
| `--env-file` | 24 | 19 | Three had other contents. Quotes and a trailing comment count as the value, as in Docker, with a warning. |
| A backup's key | 22 | 11 | All refused, as a wrong or an empty key. One is the same passphrase with its accents decomposed, which stays refused. |
| `machine.toml` | 25 | 20 | All refused: they are not TOML, or lack a value. |

Reading the code showed two more cases. A space at the end of a variable's line was kept in silence, and now draws a warning.
`announce --password-file` refused a byte-order mark with a puzzling message, and now reads its file like the others.
