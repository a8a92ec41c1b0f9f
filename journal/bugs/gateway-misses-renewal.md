# A gateway that was renewed in place never reached etcd again
Area: Security

- **Showed.** After an expiry and `renew`, a gateway forwarded and seemed fit, but made no new connection to etcd. So it vouched for nothing, and services held after a reboot beside a dead machine.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** It loaded its credentials twice, and only the tunnel's copy followed [renewals](renewal-is-not-taken.md).
- **Fix.** The whole process uses the one copy.
- **Test.** `security::placements::a_gateway_reaches_etcd_with_credentials_*`.
- **Cost.** None.
