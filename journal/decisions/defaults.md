# Switches that are off by default
Area: Operating and security

- **Problem.** Most switches are weighed in the entry on their feature. These have none, and no gain of theirs was measured.
- **Choice.** The default is whatever loses no memory, connection or copy, and needs nothing that only the operator knows.

| Switch | Gains | Is off because |
|---|---|---|
| `run --restart` | a program that has ended comes back by itself | the new run has lost the memory and the connections, which should not pass unnoticed |
| `rm --force` | no wait for [the grace](service-life.md) | the program can't close its connections in order |
| `revoke --force` | [a stolen key](rights.md) is shut out with no wait for a drain | its services lose a copy |
| `--keep-owners`, of `cp` and `--copy` | a tree keeps its several owners | a number may mean another account on the other side, [as `mysql`'s did](../runs/packaged.md#what-was-mended) |
| a gateway's `clients` | output for other networks is [left to other gateways](one-address.md) | only the operator knows the routes |
| `announce --password-file` | others on the link can't forge a BGP session | the routers need the same password |
| `etcd --rejoin` | a member that has lost its disk is taken in anew | a new cluster's disks are empty too, and it would wait for a majority that has yet to form |
| `sandbox --tun`, `--trace` | clients reach the program; each call is shown | one takes privileges, and the other a line for each call |
| the lab's `impatient` | a test skips waits of 8 and 30 s | a short reboot then costs whole copies |
| the simulator's `garble` | finds panics that a peer could cause | no promise can be checked meanwhile |
| its `tries_markers` | shows that [the marker](keeping-the-vote.md) is needed | no other fault is played |
| `UNDERSTUDY_UPDATE_DOCS` | tests rewrite the lists of calls and of commands | they would pass a stale list |
