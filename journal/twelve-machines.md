# Twelve machines, against release 0.3

- **The question.** Moves now follow what clients wait for, and rounds are set by it too. Both were built on one machine, where no packet is delayed and all nodes share one host's moods.
  Do they hold on uneven hosts with real delays? Release 0.3 deposed ten of forty primaries there in 45 calm seconds.
- **The smallest cluster for that.** Eight servers of 8 cores, each a rack, so that a loss moves an eighth of the work, and four machines with the clients and their gateways. Native, 0.3 and this build take turns on them.
