# A replica that started while its clock was over a day ahead stayed shut out
Area: Replication

Found by an independent check of the clients' record, by a model.

- **Showed.** A node booted two days ahead, and its clock was set right 5 s later. Its service stayed `degraded`, and held at the next fault.
- **Cause.** A node signs a certificate for each replica, which was valid from a day before the node's present time. Peers refused it for as long as the process lived.
- **Fix.** It is valid from 1970. The node's own certificate, which is checked with it, still bounds the chain.
- **Test.** `delegation::tests::a_replicas_certificate_does_not_depend_on_its_machines_clock`, in `wire`.
- **Cost.** None.
