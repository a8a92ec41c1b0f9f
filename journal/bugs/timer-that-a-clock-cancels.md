# `timerfd_settime` refused `TFD_TIMER_CANCEL_ON_SET`
Area: The kernel and memory

Found by an independent check of the clients' record, by a model.

- **Showed.** The call gave `EINVAL`, so a program that went on waited for good.
- **Cause.** Its flags were checked against `TFD_SETTIME_FLAGS`, which in our bindings lacks that one. No other such mask of theirs is stale among those that the kernel uses.
- **Fix.** Both flags are named. The timer still never cancels, as the list of calls says.
- **Test.** `a_timerfd_that_a_change_of_the_clock_would_cancel_expires`, in `tests/syscalls/event_files.c`.
- **Cost.** None.
