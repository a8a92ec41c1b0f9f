# `reclaim --keep` said "is kept", and then deleted the service
Area: Commands and control

- **Found by** an independent check of the operator's tools, by a model.
- **Showed.** A service's nodes lost power during the grace of `rm`, and came back to a wiped etcd. Within 10 s of `reclaim --keep ID` every copy was gone, and so was a namesake's. No release had this.
- **Cause.** Since [`reclaim` finishes a removal](reclaim-forgets-removal.md), it did so whatever `--keep` said.
- **Fix.** `--keep` calls off the removal with a new revision, whether the nodes or etcd had it (`call_off_removal`). The primary then gives up its farewell.
- **Test.** `lost_etcd::a_service_that_is_kept_outlives_*`
- **Cost.** The service is kept stopped, since its program may have been told to end. `start` starts it.
