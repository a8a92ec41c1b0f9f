# `recover` passed over the newest copy for want of a base file
Area: Disks and files

- **Showed.** A disk had damaged both its log and its base files, and the only other copy was an older one. `recover` showed "nothing usable" for the first,
  so `--accept-loss` would go on from the older, though that had every base file that the newer lacked.
- **Cause.** Salvage gave up if any base file was missing on its own node. A running replica fetches those, but no replica knows of the ones that only set-aside files name.
  A log that is set aside because it ends with a lost base file could thus never be salvaged at all.
- **Fix.** The daemon fetches each from the service's other nodes first. If none gives it, and only entries that were not known to be committed name it, the log is salvaged as far as those.
- **Test.** `disks::recover_goes_on_from_the_newest_files_though_only_an_older_copy_has_their_base_files`, and `salvage` in `hosting`.
- **Cost.** `recover` waits for the fetches, and for a node that is down if that is asked first.
- **Left so.** If a committed entry or the checkpoint names a file that no node gives, the copy still counts as nothing usable, and the node's log names the file. Cutting the log there
  could offer a nearly empty service, where an operator who copies the original in gets all of it.
