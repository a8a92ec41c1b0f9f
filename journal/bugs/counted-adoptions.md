# A test of a restore counted faults that came from later cuts
Area: The kernel and memory

- **Showed.** `restoring::restored_threads_do_not_each_wait_for_their_stacks` once had 303 page-ins, where 250 were allowed. Other runs had 38 to 118.
- **Cause.** The test counted until the program's end, and cut an epoch every 10 ms meanwhile. Cuts adopt granules that are written much (`memory/adopting.rs`). That closes the windows of the seven stacks in each, which fault once more.
  The slower the machine, the more cuts. With 150 and 400 cuts forced into the run, 30 and 49 adoptions closed 205 and 317 windows, and there were 226 and 339 page-ins.
- **Ruled out.** `may_copy_much` is always true with one space.
- **Fix.** The test counts until all 300 threads have ended, with no cut before that. There are then 17 or 18 page-ins, so it allows 100. Without `open_all` it has 376.
