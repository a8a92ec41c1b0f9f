# Fixes that were begun, and leads

None of these is in the product: each still lacks its proof. The leads come from independent checks by models, and were seen once or only read.

## Tests that failed once

- **`drains::so_is_every_node_of_a_full_cluster_of_six`** waited 4.07 s, with p99 at 1.96 s, while the host withheld 710 s of 16 cores in 143 s. The suspect is `Shedding` in `detector`: a machine that is only full of its own primaries lets them go as fast as one that is robbed of its cores, and overloads their heirs. The draft tells the two apart by each primary's usual share of CPU, and lets a full machine shed one in sixteen at a step.

## Drafts

- **[A queue that no primary has noticed](bug-overtaken-request.md).** The primary times a round trip to each gateway, and gives input a second, earlier date if 0.25 s of that is unexplained. Such a gateway's clients then lose bytes before a reset. Its cluster test, a gateway that restarts behind a queue of 0.6 s, also passed without it.

## Leads

- With five replicas on full cores, a server with files waited 23 s when two machines failed at a time, and 6.6 to 9.5 s around resizes. Its 245,666 answers and Redis's were right. 890 ACKs were flagged as early in a power cut during a resize. The first was the check's own mistake, and the rest were not examined.
- After an upgrade from e60a440, `status` still called `kernel.modify_ldt=1` unsupported, for services that an old node had started with it.
- A handover beside a late gateway lost 13 datagrams, on full cores.
- A restarted backup writes no `served` notes until its next epoch.
