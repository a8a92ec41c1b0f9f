# An image's layer could unpack without bound

- **Showed.** By the code: a small compressed layer could fill the operator's disk.
- **Cause.** Only sparse members were bounded.
- **Fix.** An image's layers together unpack to at most 20 times their size, and 2 GiB more.
- **Test.** `a_compressed_layer_is_not_blown_up_without_limit`.
- **Cost.** An image that compresses better than that must be stored uncompressed.
