# Placements' signatures expired with a certificate that had been renewed
Area: Security

- **Showed.** The control daemons were renewed in time, their old certificates expired, and then etcd was lost. `reclaim` refused every service that had not moved since, and advised revoking a sound node.
  Gateways with new disks got no route.
- **Found by** an independent check of the operator's tools.
- **Cause.** A signature counts only while its signer's certificate does. The controller signed again only what had no signature, and a node took a new one only in place of none.
- **Fix.** The controller signs again whatever has a signer that has expired, or expires over a day before its own certificate (`control/src/daemon/controller.rs`). A node takes the same placement from another signer.
  `reclaim` treats a signature that doesn't hold as none, which needs the word of two nodes. A liar could always leave it out.
- **Test.** `security::placements::placements_are_signed_anew_*` and `a_service_whose_signer_has_expired_is_reclaimed`.
- **Cost.** Each record and each assignment is written once after a renewal, and an assignment also when another control daemon writes its record.
- **Weighed.** To accept expired signers would make every discarded key good for ever.
