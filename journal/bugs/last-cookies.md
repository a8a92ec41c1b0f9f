# Clients that connected as SYN cookies ended were never answered
Area: TCP and gateways

- **Showed.** The backups paused for 2 s near the end of a listener's 10 s of cookies. About 46 clients connected, sent a request, and heard nothing.
- **Found by** an independent check of the network's paths, by a model.
- **Cause.** A SYN got a cookie, and its repeat a half-open connection with another number. The client took the cookie, and that connection ignored its segments.
- **Fix.** A first segment that acknowledges another SYN-ACK is treated as if there were no connection (`tcp/src/network.rs`). A good cookie replaces the half-open one. While no cookies are about, it draws a reset.
- **Test.** `floods::the_last_cookie_is_good_*` and `patience::a_client_whose_connection_a_late_copy_of_its_syn_has_replaced_is_told_so`, in `tcp`.
- **Cost.** None that is known.
- **Tried in vain.** To reset any such segment, and not just a first one. Replays of an earlier connection then drew resets. So a client that has got further, and whose reset was lost, learns of it only when the half-open connection ends.
