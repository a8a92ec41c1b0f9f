# `recover` refused the only copy that was left, as not whole
Area: Replication

- **Showed.** In the simulator, a replica asked for a whole image just as its source was rolled back, and took that older image in place of its own. When the others were then lost, `recover --accept-loss` said that this copy was not whole.
- **Cause.** What a copy stood for was judged only after it had replaced the image.
- **Fix.** The source's offer is judged before each chunk, and the image is put back if it is of no use.
- **Test.** `scripts::a_whole_copy_from_a_source_that_has_just_lost_its_disk_spoils_no_image`.
- **Cost.** None.
