# Two frozen gateways lose a last request before a reset
Area: TCP and gateways

- **Showed.** Both gateways were frozen for 0.6 s. An older write lay in one, and a request with its reset in the other. 4 of 4 such requests were lost. None was with one frozen gateway, or before 40c966cf.
- **Found by** an independent check of the order of input, by a model.
- **Cause, by reading.** That commit takes the first gateway's packet to have overtaken all before the end of its freeze, and judges the second's by the start of its own.
- **Open.** The commit stays, since the bug that it mends undid confirmed writes, and these bytes were never acknowledged. No fix has been tried.
  To try: judge a packet in doubt by the earliest date of other input in doubt, as `seen_from` does within one session.
- **Beyond a fix.** That try would undo confirmed writes: the same packets come if the request was given up for the other. [The horizon](../decisions/horizon.md) lets the write win, and ends the undos that two frozen gateways also caused.
