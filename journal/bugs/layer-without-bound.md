# An image's layer could unpack without bound
Area: Security

- **Showed.** By the code: a small compressed layer could fill the operator's disk.
- **Cause.** Only sparse members were bounded.
- **Fix.** An image's layers together unpack to at most 20 times their size, and 2 GiB more.
- **Test.** `a_compressed_layer_is_not_blown_up_without_limit`.
- **Cost.** An image that compresses better than that must be stored uncompressed.
- **Tried against it.** Three ways led round it. Each of any number of tiny layers had its own 64 MB of holes. A layer that was named again earned its room again, though it is stored once. And members and names cost nothing, though each takes a block, and links copy a name of any length.
  Holes now count against the image's room, as do 8 kB for each member; a layer earns once; and a path has at most 4,095 bytes. Tests: `a_sparse_file_is_not_*`, `a_layer_that_is_named_again_*`, `links_do_not_multiply_*`.
  A layer that was named again still paid for itself, so an uncompressed one could be repeated for nothing, each time under a link that led somewhere new. It now earns nothing, and pays in full.
