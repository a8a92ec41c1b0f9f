# A `ppoll` with no time left let no signal in
Area: The kernel and memory

- **Showed.** CPython's `test_sendall_interrupted_with_timeout` failed with restores, on a crowded machine. Its alarm comes after 1 s and its `poll` ends after 1.5 s, and the handler ran only once `sendall` had given up.
- **Found by** `make conformance`. It looked like one more case that a busy machine fails, and nearly went on the list of those.
- **Cause.** `poll`, `select` and `epoll_wait` looked for a signal only as they blocked. If the time was up they returned 0, where Linux's `poll` and `select` give `EINTR`. That the failed run had stood still across both moments is inferred.
  Worse, `ppoll` and `pselect` then put the old mask back, so the signal stayed pending. A program that blocks `SIGTERM`, and lets it in by a `pselect` with a timeout of zero, never got it.
- **Fix.** With nothing ready, a signal comes before the timeout. Only an `epoll_wait` whose timeout is zero looks for none, as on Linux. No other call of ours has both a mask and a timeout.
- **Test.** `a_signal_comes_before_a_timeout_that_has_run_out`, in `tests/syscalls/poll.c`. It passes on Linux, and failed at its first `ppoll` before.
- **Cost.** One look at the pending signals, when a call times out.
