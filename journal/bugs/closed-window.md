# A client that paused its reading waited 22 s if a gateway died
Area: TCP and gateways

- **Showed.** The client read again just as one of two gateways died, so its window updates were lost.
- **Cause.** Our probes of a closed window backed off to 30 s.
- **Fix.** They have the cap of 2 s that data has, and are then sent on whole seconds, so that many stuck readers share their epochs.
- **Test.** `a_window_that_has_long_been_closed_is_probed_often_and_by_the_clock`, in `tcp`.
- **Cost.** While any reader is stuck, the service cuts an epoch every second or two.
