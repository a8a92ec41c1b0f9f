# `reclaim` forgot a removal that was under way
Area: Commands and control

- **Showed.** In an independent check of the operator's tools, by a model. `rm` waited for a gateway, and etcd was wiped. After `reclaim` the service stayed, and could be started again.
- **Cause.** `reclaim` took the nodes' intent, which names the removal, and not the mark in the record by which the controller finishes it.
- **Fix.** It sets that mark from the intent. As before, an intent needs the word of two nodes, or of a trusted one.
- **Test.** `lost_etcd::a_removal_that_was_under_way_goes_on_after_reclaim`
- **Cost.** None.
