# Private pages over the image
Area: Epochs

- **Problem.** With [live pages](live-pages.md), a promoted backup and a forked child had to copy every page that they read. A failover at 2 GB stalled for 2.1 s, and a full machine for 17 s.
- **Choice.** A process maps the image privately. The host copies a page when it is written, and that draft is kept, and compared with the image at each cut that follows a write.
- **Result.** A crash at 2 GB stalls for 0.4 s, and a full machine for 1.1 to 2.1. A child reads its parent's heap with no copy. Steady work costs about what it did.

The design that lost was whole at "Fill a hole with a read that a release build can't drop". It remains for memory that processes share, where nothing else will do.

## Options

| | after a promotion | a forked child | memory |
|---|---|---|---|
| Live pages, brought in bulk | 0.7 s of copying for 2 GB, and packets rationed for 6 s | copies all that it reads | primary 2, and 1 for each such child |
| Live pages, kept warm on backups (not built) | nothing | the same | backups 2, against a limit of 1.1 |
| The image becomes the live memory, and a twin is made at each first write (not built) | a round trip for each page written | the same | a sandbox could write the committed image |
| **Private pages** | one mapping for each 2 MB that is touched | the same | primary 1, and what it has written |

On an AMD Zen 5 virtual machine, with compilers on other cores; single runs:

| | live pages | private pages |
|---|---|---|
| `dispatch`, 2 GB, longest stall of a kill, a pause and an isolation (test build) | 2.1 s, on another machine | 0.98 s |
| Redis, the same | under 3 s | 0.85 s |
| A full machine, killed: longest wait | no result, three times; 17.6 s once | 2.3 s on this machine, and 0.88 and 1.02 s on a quiet Zen 3 |
| A full machine, cores a service | 0.88-0.90 (Zen 3) | 0.85-0.87 |
| The threaded server alone at 2 GB, killed | | 627 ms, and 401 without reading ahead |

The runs with no result were a bug of their own: a read that only filled a hole had been optimized away, so the program faulted for ever.

Reading a draft takes `process_vm_readv`, about 0.5 µs a page more than a shared mapping does. That is a tenth of a primary's time at the reference load.

## Keeping a child's view right

The image changes in place, and a private mapping shows that wherever the process has no copy. For the owner that is harmless: it has a draft of every page
that changes. A child sees its parent's pages, so it **pins** their slot, and until it lets go, a page that the parent changes moves elsewhere. It moves
back when it is next written, so the heap doesn't scatter over many saves. Giving the parent a new slot at each `fork` was simpler, but after a few saves a child would have had to copy most of the heap.

## What went wrong

- **Holes can't be covered with the zero page.** Punching any hole in the file unmaps it again, and the process would then see whatever came there next. So holes
  stay holes, nothing enters a pinned slot, and sparse ranges are copied into fresh memory. Reading a hole fills it, which an independent review used to make a
  replica of 64 MB hold 1.3 GB. Filled holes are now freed when they pass 256 MB.
- **Huge pages lost writes,** on hosts that give them unasked. After `MADV_DONTNEED`, one logged fault could bring 512 pages. The same review found that; host processes now refuse them.
- **Reading ahead everywhere** was a wrong guess. Mapping a window's pages beforehand spares a saving child half a million faults, but took 134 of the 222 ms that a
  promotion spent on mappings. Only a child that has many windows gets it.

## Large epochs

[Programs that write many pages](many-pages.md) has overtaken this.

Comparing is shared among up to four threads from 512 pages on, and the image is updated after the program has gone on. While requests keep coming, an epoch is full at 4 MB of
written pages. Before, a program ran for three times its last pause, so a collector made each epoch larger than the last. With Java at 1 GB and 50 MB/s of garbage, p50 fell from 23 ms
to 11. p99 stayed at 130-320 ms: a collection writes a few bytes to each of tens of thousands of pages, and each costs about 10 µs where it costs the collector nothing natively.

Leaving more pages unwatched (1,024, if written twice in four epochs) raised the comparisons from 5.4% of the machine to 7.0, and saved less. A page now opens when four of the last eight epochs wrote it.
