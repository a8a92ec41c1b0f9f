# Who else has a name or an address
Area: Operating and security

**The problem.** Nodes hold a service that its standby may have taken. But a *new* service has no bond, so any command that made one could fork a history: a drill, a restore of an older point, `rm` and `run`. Each had some of the checks.

**Choice.** The control daemon asks one question wherever a service begins to answer: in an admission, which every such command makes, and in `start` of a staged service (`daemon/elsewhere.rs`). It has four sources.

| Source | Written by | Ends | After etcd is lost |
|---|---|---|---|
| the standby's marks | its report | an undo, or `site rm` | comes with its next report |
| its *claims*: the addresses of those, and of copies that its duties lack | its report | the copy's end | the same |
| a *parting*: a removed service that had a bond | the removal's transaction | the standby's release, or `site rm` | a claim takes its place |
| an origin's addresses | this cluster's archive, which saves them beside the marks | that service's end, or its takeover | comes with its next report |

A restore also brings the sites that its state names, which covers a cluster that has lost etcd and can't reach the standby.

## Options

- **Commands ask the archives.** An archive that is down would stop `run`, or be skipped, and so would an older command.
- **A new service inherits the bond.** It would hold, and its command hang, while the standby is out of reach. A refusal can name the next step.
- **A flag on each command.** `site rm --site-is-off` is already the word that a site answers for nothing.
- **A takeover is held to other origins' addresses too.** Two origins may both count from 10.200.0.1, and the only way on would be to delete one's copies.
- **A random address for each of a standby's services.** Routers would need four times the routes. It jumps only when it comes near the other site's.

## What is left

A site that has lost all trace of a service, and is cut off, lets `run` have its address. And an origin doesn't know the addresses of its standby's own services.
