# After a drain, an uploader waited 15 s beside a good gateway
Area: TCP and gateways

- **Showed.** An upload had been blocked for 40 s. Its gateway lost its link, the primary was drained, and the program read again. The client went on only at its own next probe.
- **Found by** an independent check of the network's paths, by a model.
- **Cause.** The one ACK that opened the window went to that gateway. Only a repeat is tried through the others, and TCP repeats no ACK.
- **Fix.** Up to four probes follow such an ACK, 0.6 s apart, until the peer is heard (`tcp/src/connection/reminders.rs`).
- **Test.** `reminders::a_window_that_opens_*`, in `tcp`.
- **Cost.** A probe if the peer had filled the window with its last bytes.
