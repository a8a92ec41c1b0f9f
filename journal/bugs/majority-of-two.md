# Five replicas were paced as if two were a majority
Area: Replication

- **Found by** reading. No run has shown a stall for it.
- **Cause.** A copy yielded cores and disk whenever the service had two current copies, though with two of five its clients wait for that copy. It also ranked no higher in a node's budget than a third copy of three.
  And the window was sized for the second quickest disk, where a commit of five waits for the third.
- **Fix.** Both go by the group's majority (`Replica::majority`).
- **Test.** `a_commit_of_five_waits_*`, in `replica-process`, for the disks. The count of copies has none.
- **Cost.** None for three replicas.
