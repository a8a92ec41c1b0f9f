# A program stayed behind for good
Area: The kernel and memory

- **Showed.** Beside one process that computes, a client that waits for each answer got 17 a second, and not 1,500, for as long as the server ran.
  It took 50 connections on a listener that nobody accepts from, or one closed connection that a sleeping child had inherited. Any client can bring about the first at a server whose workers are all taken.
- **Cause.** Either makes the program [behind](forking-flood.md), so that its packets gather for 60 ms. Nothing asked whether that helped.
- **Fix.** Each of the two causes counts for 10 s, and then not until it has been gone for a second (`runtime/src/arrears.rs`).
- **Test.** The sandbox's `turns::a_program_is_not_behind_for_good`, and `arrears::tests` in `runtime`.
- **Cost.** A flood or a save that takes over 10 s is not hurried after that, nor is a later one while the first cause remains. A new primary counts afresh.
