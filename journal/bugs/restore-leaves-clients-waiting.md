# `restore --accept-loss` reset no client that only waited
Area: Commands and control

- **Showed.** A worker in `BLPOP` got no reset, no end and no job.
- **Found by** an independent check of backups, by a model.
- **Cause.** The successor resets only what it is sent. It tells the connections in its backup nothing, and has never heard of later ones.
- **Fix.** When another service goes live at an address, each gateway sends a keep-alive on every connection that the former one had left open there, five times in a minute (`gateway/src/orphans.rs`).
  The client answers, and the successor resets it. That also covers connections that are newer than the copy from which a recovery goes on.
- **Weighed.** Resets from the backup have stale numbers, which a client ignores, and could reach the original's clients from a second cluster. A gateway's own resets would end sound connections if its table were wrong.
- **Test.** `life::restores::a_restore_in_place_resets_*`.
- **Cost.** One pass over a gateway's connections for each replaced service, and five small packets for each.
- **Later.** A gateway that had restarted knew no connection that had been silent since, and a restore often follows a power cut. It now saves its open connections, and reads them when it starts (`control/src/routes/flows.rs`).
  Test: `life::restores::a_restore_in_place_resets_such_a_client_*`. That costs a pass over them every 2 s, or 1 s for each thousand, and a write of about 150 bytes for each if any has changed. A forwarding thread saves 65,536 at most.
  To have primaries probe their idle clients after a gateway's restart was weighed. But a service that is restored may have had no primary since, and an idle one never hears of the restart.
- **Left.** A gateway that is gone for good tells nobody, and one that restarts lacks the connections since its last save. Such a client learns when it next sends.

## Connections that clients have reset

- **Showed.** An independent check of the gateways, by a model, found that those stayed in the saved list. With 40,000 of them saves were 20 s apart, and a restart and a restore left waiting clients untold.
- **Fix.** A connection is left out after a client's reset whose number fits, until the service next sends on it (`gateway/src/clients.rs`).
- **Test.** `a_connection_that_its_client_has_reset_*`, in `gateway`.
- **Cost.** A forged reset within 8 MiB of the right number can keep an idle connection from being saved.
