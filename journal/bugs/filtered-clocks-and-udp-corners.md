# A seccomp filter saw readings of clocks, and UDP's control messages differed in corners
Area: The kernel and memory

- **Found by** [an independent check](../runs/checks-of-cold-copies-and-the-machine.md#the-machine), by a model.

| Showed | Cause | Fix |
|---|---|---|
| A filter that lists what a program calls on Linux ended it at `clock_getres`, and a 32-bit one at `clock_gettime` | Linux's vDSO answers those. Ours has no `clock_getres`, and the 32-bit one only makes the call. The 64-bit one does the same for `CLOCK_TAI` | They are not screened, for the seven clocks of Linux's vDSO |
| A queued error came without `IP_PKTINFO`, `IP_TTL` or a timestamp | The ICMP message's arrival was not kept | It is saved with the error |
| `MSG_TRUNC` gave a queued error's whole length | It was treated as a datagram | It gives what was copied |
| A corked datagram ignored its control messages | Its record, which release 0.3 reads, has no room for them | A new kind of record has the first part's. Until the upgrade they are ignored, as in 0.3 |
| `IPV6_HOPLIMIT` held for IPv4, and a TTL of 0 or an unknown interface passed | One header served both families | Each family has its fields, and both are refused |

**Not chosen: adding the functions to our vDSOs.** The 64-bit one is mapped by the host that a program is on. A C library keeps the addresses of its symbols and of its hash table, so a program that moved to or from release 0.3 would follow them into other bytes.

**What is left.** `clock_gettime` is exempt only if it comes from the vDSO, so a filter still sees a direct call. A C library's `clock_getres` can't be told from a direct one, so neither is seen. That gives a program nothing which Linux's vDSO would not.

**Tests:** `a_filter_sees_no_reading_of_a_clock_*` in `tests/syscalls/seccomp.c`, and `a_queued_error_comes_*`, `a_queued_error_that_is_cut_*`, `a_corked_datagram_follows_*` and `a_control_message_is_checked_*` in `datagram_errors.c`. Each passes on Linux, and failed here in both sizes. None reads `CLOCK_TAI`, for which Linux itself makes the call on some clock sources.
