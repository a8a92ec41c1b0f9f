# Fixes that were begun, and leads
Area: Tests and upkeep

None of these is in the product: each still lacks its proof. The leads come from independent checks by models, and were seen once or only read.

## Drafts

- **[A queue that no primary has noticed](../bugs/overtaken-request.md).** The primary times a round trip to each gateway, and gives input a second, earlier date if 0.25 s of that is unexplained. Such a gateway's clients then lose bytes before a reset. Its cluster test, a gateway that restarts behind a queue of 0.6 s, also passed without it.

## Leads

- With five replicas on full cores, a server with files waited 23 s when two machines failed at a time, and 6.6 to 9.5 s around resizes. Its 245,666 answers and Redis's were right. 890 ACKs were flagged as early in a power cut during a resize. The first was the check's own mistake, and the rest were not examined.
- After an upgrade from e60a440, `status` still called `kernel.modify_ldt=1` unsupported, for services that an old node had started with it.
- A handover beside a late gateway lost 13 datagrams, on full cores.
- A restarted backup writes no `served` notes until its next epoch.
