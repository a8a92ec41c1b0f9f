# Logs, lasting events and viewers
Area: Operating and security

**In short.** Every replica writes to its journal, the controller stores events in etcd, and a viewer gets a list of calls.

**The problem.** A model tried the product as a fleet's operator would. Keeping logs took a `logs -f` for each of 2,400 services. After the control daemons were restarted one at a time, `events` went from 1,258 lines to none.
And the help desk needed the certificate that can export or remove everything. The options below were weighed by reasoning: only the chosen ones were built.

## Who writes a service's log to the journal

| Option | Verdict |
|---|---|
| The primary, which notes in the image how far it has come | Each note is an epoch. And journald syncs only every few minutes, so a machine that loses its power loses lines that were noted. |
| The primary, and a new one begins some seconds back | The seconds are a guess. A journal that was stuck for longer, or a disk that never returns, leaves a gap. |
| **Every replica** | Chosen. It needs no agreement, and a line is as safe as the service. It stores each line three times, so it is off unless asked for. |

The daemon writes, since a jailed replica may open no local socket. One thread asks each replica twice a second, and waits while the journal's queue is full. The log's own 8 MiB are the only buffer.
journald counts the entries as the node's unit's, so the unit lifts its rate limit, and the audit log is told from them by its transport.

The tests use a socket of their own. Once, by a script, systemd 252's journald took a log with binary bytes and a line of 70 kB, whole, up to the last words before `rm`. The unit's rate limit has not been tried.

## Where events are kept

| Option | Verdict |
|---|---|
| A starting daemon asks the others | It doesn't outlast a restart of all three. |
| A file of each daemon's | A control daemon has no disk so far, and each would lack what happened while it was down. |
| A key in etcd for each event | A lost rack is about 5,000 writes, just when etcd has most to do. |
| **A batch in etcd each second, from the controller** | Chosen. A quiet fleet still writes nothing, and 3 MiB are kept. |

Every daemon still finds events by itself, so `events -f` works without etcd. Two of them date one event differently. So a daemon takes from etcd only what is older than its own first look,
and a new controller leaves out what its predecessor stored within 2 s of its own time.

## What a viewer gets

Each daemon has a list of calls for viewers, so a new call is an admin's unless someone moves it. The one answer that holds a spec is rebuilt from its numbers, so a new field is hidden too.
The command is hidden with the environment, since old servers take passwords as arguments.
