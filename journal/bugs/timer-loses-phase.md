# A periodic timer that was set in the past lost its phase
Area: The kernel and memory

- **Showed.** With `TIMER_ABSTIME`, its periods counted from the call, and it had no overruns.
- **Cause.** A time in the past was turned into "now".
- **Fix.** It expires at once, as late as it is, even if that is before the service's clock began (`kernel/src/signal/timers.rs`).
- **Test.** `syscalls::signal::a_periodic_timer_that_starts_in_the_past_keeps_its_phase`.
- **Cost.** None.
