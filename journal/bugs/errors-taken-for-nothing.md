# Other errors were taken for "there is none"
Area: Disks and files

- **Found by** an independent review of the design, by a model, and then by a search of the cluster's crates. None was seen to happen.
- **Cause and fix.**

  | Place | An error meant | Now |
  |---|---|---|
  | `Folder::services` | a shorter list, and so the loss of the other replicas' base files | an error |
  | a replica's records of its run, state, spec, stop and succession | their defaults, and so a restart or a forgotten stop | no promotion |
  | looking for a snapshot to import, for files set aside, or for a folder to remove | that there is none | an error |
  | looking for the authority's certificate | a new key in the old one's place | an error |

- **Left as it is.** Statistics from `/proc`, caches, and packets that don't parse decide nothing lasting. A node's roster and gateways, and a gateway's table, count as an emptied disk's if they can't be read.
- **Test.** `a_record_that_does_not_decode_is_not_taken_for_none`. The others need a file system that fails one call, and have none.
- **Cost.** Five small records are decoded twice at a promotion.
