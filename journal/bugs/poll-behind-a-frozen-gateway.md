# A server with `poll` reorders a frozen gateway's backlog
Area: TCP and gateways

- **Showed.** One gateway was frozen for 1.2 s, and no node failed. Each aborted write in that time undid the confirmed one that followed it: 10 of 20, twice. Servers with epoll or threads undid none. So it was before the replay had steps.
- **Found by** an independent check of the order of input, by a model.
- **Cause, by reading.** A frozen gateway dates all of its backlog alike, so `steps::Backlog::note` sees no request catch up with another. `Steps` ignores `Journey::doubt`.
- **Open.** No fix has been tried. To try: end a step before any request that follows an aborted one's reset, if either is in doubt.
- **Ended** in that way, with [the one queue](../decisions/horizon.md). Test: `steps::in_a_frozen_gateways_backlog_*`, in `ingress`.
