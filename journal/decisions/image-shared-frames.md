# The image: one copy-on-write mechanism for fork, undo and copying
Area: Epochs

- **Problem.** Forks, undo, copies and checkpoints all need a page's old bytes after the program has moved on.
- **Choice.** Use one mechanism for all four: pages with reference counts, in tables that are shared too.
- **Result.** Freezing a view of 2 GB takes 0.3 ms, and a fork's copy 1.8 ms.

Four things need a page's old bytes after the program has moved on: a forked child, a demoted
primary that must take back uncommitted epochs, a new replica being copied, and a disk checkpoint.

**First plan, dropped on paper.** A mechanism for each: the parent pushes an old page down to every child,
undo copies freed ranges, and a copy reads live pages in rounds until it converges. Working it through showed:

- A parent with 300 children would copy each page that it writes 300 times.
- A `munmap` of 2 GB would copy 2 GB for undo, on the event loop.
- A copy from a primary would hold bytes of uncommitted epochs. If those were rolled back, the receiver had
  pages that no later "since X" would repair. Nor can the copy wait for them to commit: the receiver may be
  the only other replica alive.
- A program that dirties memory faster than the link never lets the rounds converge.

**Chosen.** Pages are reference-counted *frames*, in per-granule tables that are shared too. A fork, an undo
record and an export are each just a share in tables. The program needs its page at a fixed place in the memfd,
so on a write it is the *shared frame* that moves out: once, however many hold it. An export is such a share
with the undo log run backwards over it. So it is of one committed instant, ends whatever the program does, and
can be drained by another thread. An importer keeps a share of itself, so a broken import leaves no trace.

**Measured** (`cargo run --release -p image --example costs`, 2 GB heap, one run on a busy shared machine):

| | |
|---|---|
| take an export | 0.3 ms |
| clone | 1.8 ms |
| zero everything, cut and settle (a thread frees the memory) | 6 ms |
| `mremap` of everything, by a granule / by a page | 17 / 38 ms |
| open a page, p50: ordinarily / the first time under an export | 1.8 / 12 µs |
| a backup's metadata | 33 MB (1.6%) |
| export and import, one thread | 4.3-5.9 s over two runs; 1 GB took 1.0-1.3 s |

**The price.** While an export runs, each page written before the export has passed it exists twice: at worst
a second image. And a granule that is freed whole leaves its place in the memfd, so the sandbox must unmap it.

**Two traps, seen before they bit.** Filling a hole through a mapping shows another thread of the program a page
of zeros for a moment, so inherited pages are filled with `pwrite`. And pages that are only read are not charged
but do take memory, so a program could fill the host by reading: the oldest such copies become holes again beyond
256 MB or the size of the image (half of it at first: see `epochs.md`).

## Hot pages

A page that faults again within 32 cuts of being closed stays open until 32 cuts find it unchanged; any other
closes at the first cut. Reopening is the signal, not changing: stacks and locks are written all the time and
often look the same at the cut. The 32 is reckoned, not tuned: a comparison costs a few tenths of a microsecond,
and a fault with its re-protection some tens of times that. It has since become 8: see `epochs.md`.

With 56 hot and 4 cold pages changed in each epoch:

| | bytes an epoch | cut and settle, p50 / p99 | apply, p50 |
|---|---|---|---|
| whole pages | 246,332 | 44 / 72 µs | 28 µs |
| runs of changed words | 2,885 | 27 / 48 µs | 8 µs |
