# A truncation undid a store to a private mapping
Area: The kernel and memory

- **Showed.** A program stored `a` over `a` in a private mapping of a file, and the file was truncated within that page. The byte then read as 0. Linux keeps it.
- **Found by** an independent check of memory, by a model.
- **Cause.** A writable private mapping is copied when it is made, so no fault tells which pages the program writes. [An earlier fix](corners-of-memory.md) guessed: a page that still equalled its file's was taken for unwritten, and showed the file again.
- **Fix.** The guess is gone (`kernel/src/memory/copies.rs`: 16 lines fewer, and no time constant before or after). A copy is dropped only where Linux drops one: by `MADV_DONTNEED`, by unmapping, and in pages that lie wholly past the file's new end.
- **Cost.** A page that was never written keeps its old bytes after a truncation within it, where Linux shows zeros and later appends. mmap(2) leaves that unspecified, as it does later writes to the file, which copies already missed.

| Option | Why, or why not |
|---|---|
| Compare the page with the file's | It loses a store, which is specified, to get a case right that is not. |
| A fault at each page's first store | Both cases are right. But it costs about 140 µs a page, against 10, for every program's data segment. |
| **Keep the copy** | No store can be lost. |

## The rest of its kind

Only three places mark a page as showing its file again, or zero its copy: a new copy, `MADV_DONTNEED`, and a truncation, for pages past the end. Reading them found no other guess.
`no_store_to_a_private_mapping_is_lost_*` mixes 400 stores, of new bytes and the same, by the program and by calls, with truncations, appends, punched holes, `mprotect`, `mremap` and `fork`. It passes on Linux, in the sandbox, and with a restore at each call.

State version 2 doesn't save which pages still show their file. After a failover those miss what was appended, which is unspecified too. Stores are in the image in every version.

- **Tests.** That one and `a_page_that_was_given_its_own_bytes_*`, in `tests/syscalls/memory.c`; both fail before the fix. The second replaces `an_unwritten_page_follows_*`, which demanded the guess.
  `restoring::a_private_mapping_keeps_its_stores_*` covers the state versions.
