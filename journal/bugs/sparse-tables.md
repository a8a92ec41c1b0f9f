# Sparse pages cost replicas ten times what `--memory` counted
Area: The kernel and memory

- **Found by** an independent check of memory and files, by a model.
- **Showed.** A server with `--memory 400M` wrote one page in each 2 MB. At 351 MB each replica had 3.2 GB and was killed, again after each load, and the service held.
  150 forked workers that each wrote one word in every 2 MB of a heap added 120 MB to the program, and 1,100 MB more to each replica.
- **Cause.** A granule's table had 64 bytes for every page up to the highest, so up to 32 kB for one page. A child's first write copied all of it. Nothing counted tables.
- **Fix.**
  - A table is made of pieces of 16 pages, which are shared copy-on-write. A lone page takes 1.5 kB, and so does a child's first write in a granule.
  - An export sends a shared table or piece as one item, and an import shares it. By frames alone, a copy had a whole table for each worker whose parent had rewritten some pages. The format is the same.
  - The image counts its tables exactly. The limit counts the larger of pages and tables, so forks fail near it as other objects do. One that takes the tables past it has its process killed.
  - The bound on host mappings in all follows from the limit, since each may take a page of page tables. It was 512,000 for any limit, which is over 2 GB.
  - The page tables that processes fill in wide mappings had no bound: 2 MB for each GB in each. They are counted from the fault logs, and past the limit and 256 MB the fullest process loses its mappings.
- **Tests.** `costs::the_tables_of_sparse_pages_*` and `costs::workers_have_small_tables_*`, in `image`; the sandbox's `multiplying::forks_end_*` and `multiplying::the_page_tables_*`.
- **Runs.** With 80,000 lone pages, or 312 MB, a backup has 469 MB of heap and page tables beside them. The server fills its 400 MB, with a longest wait of 0.3 s.
  300 workers on a heap of 400 MB added 243 MB to the program, 618 MB to each backup, and 876 MB to the primary with its host processes.
- **Cost.** A patched page touches one more line of the cache, which is fetched ahead. In three alternating runs of the example `costs` on a loaded machine, shipping a page took 1.6 µs, against 1.5 to 1.6 before. Cutting and applying did not differ.
- **Not chosen.** Adding the tables to the pages. The same server would then have been killed at 73% of its limit, and every forking server would have had less room than before.
  Giving sparse granules no home would save their page tables, but a heap's first pages would then lie apart from the rest, and each mapping would have to copy them.
