# Most of ten processes starved for one `flock`
Area: The kernel and memory

- **Showed.** Two or three got all the turns, and others one in 6 s. The same happened to a token in a pipe.
- **Cause.** When over eight were woken, the first eight were queued, and the ninth made its call on the spot. So it won, and the eight went back to sleep ahead of later ones.
- **Fix.** All of a herd make their calls on the spot, in order, or none does (`runtime/src/world.rs`).
- **Test.** `turns::none_of_a_crowd_starves_for_a_file_lock`, `turns::none_of_a_crowd_starves_for_a_token_in_a_pipe`.
- **Cost.** A herd's winner always gets its result by the slower way into another process's memory. Not measured.
