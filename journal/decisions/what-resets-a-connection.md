# What resets a connection
Area: Failover

**In short.** Every such place, its evidence, and what an outage does to it.

Not having heard, an error and an outage are no evidence that a peer has gone. This is every place that ends a connection or drops what it has sent, found by searching `tcp` for `Ending::` and `abort`.
Paths are in `crates/program/tcp/src`.

## Timeouts

The stack is *cut off* while its primary holds, as without a majority, or while output waits and no gateway answers. Besides, a wait for an answer starts only when its packet is released, which takes a majority.
None of these reads anything from etcd.

| Where | Evidence | With no gateway, or no majority |
|---|---|---|
| A half-open connection (`connection/timers.rs`) | 120 s of SYN-ACKs with no answer | starts afresh afterwards |
| SYN cookies (`cookies.rs`) | 120 s since the last one left | starts afresh |
| Unacknowledged data, or a closed window's probes | 15 minutes of repeats, or `TCP_USER_TIMEOUT` but at least 1 s | starts afresh |
| A window that stays closed, with `TCP_USER_TIMEOUT` | the peer's own word that it has no room | only time between its answers counts, outages aside |
| Keep-alives | the program's count, and at least two | the count starts afresh |
| A closed socket that waits for its peer's FIN | 60 s | starts afresh |
| The memory of an ended connection (`time_wait.rs`) | 60 s. After that a repeated FIN draws a reset | starts afresh |
| An answer before a close with input unread (`connection/last_words.rs`) | its client has taken nothing for 3 s | starts afresh |
| The program's own `connect` | 120 s, or its user timeout | **runs on without gateways:** no peer has that connection yet |
| Bytes before any other abrupt close | 3 s, or 1 s for an aborted request | **runs on without gateways:** the program may have given them up. The primary keeps an answer ahead of its reset |
| Stale bytes (`connection/stale.rs`) | ten probes with no answer | runs on. Only unacknowledged bytes go, and their peer sends them again |

A client whose own gateway is away, while others answer, looks like a dead machine. Its time counts. So does the time in which all gateways answer the primary, but have lost their links to the clients.

## What a peer sends

No outage brings any of these about.

| Where | Evidence |
|---|---|
| A reset with an ACK (`connection/input.rs`) | its exact number |
| A bare reset | that, and [its way](../../docs/internals/delivery.md#two-machines-with-one-address) |
| Data after the program's close | that data, once the answer has arrived |
| A segment for no connection (`network.rs`) | the committed state has none. The reset is held like any output |
| ICMP "unreachable" (`icmp.rs`) | it ends only a `connect`, after other gateways have been tried |

## What the program or an operator does

| Where | Evidence | In an outage |
|---|---|---|
| A close with a linger of zero or input unread, a closed listener, `connect` with `AF_UNSPEC`, an exit (`calls.rs`, `opening.rs`) | the program's own call | The program's own timers run on. The reset waits for a majority and a gateway |
| A close beyond the bound on closed sockets, or an abrupt one while buffers are tight | that bound | A long outage can fill either |
| `stop`, `restart`, `update`, `rm`, or a restart for health (`send_owed_resets`) | the program has ended | An outage of etcd gives no order |
| `recover --accept-loss`, `restore`, `import` (`abort_all`, `move_to`) | the operator's command | - |

## What was run

| Outage | On real daemons | In scripts of segments |
|---|---|---|
| All gateways | Killed for 160 s in a handshake. Frozen, and then killed, for 10 s beside two keep-alives a second apart and a user timeout of 2 s, on an idle connection and one with data. None was reset, where e60a440 reset them | Each row above that starts afresh, for 1,000 s, but not with a closed window |
| The majority | Both backups frozen for 10 s, with those two connections. Neither was reset | Output held for an hour |
| etcd | All members frozen for 10 s, with the same. Neither was reset | - |

A peer that then fell silent was given up within 6 s. The last two tables were only read.
