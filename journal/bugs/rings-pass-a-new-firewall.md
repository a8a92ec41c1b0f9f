# AF_XDP went round a new firewall
Area: TCP and gateways

- **Showed.** By reading: packets kept passing the rings until the thread that follows the machine had looked again, which could take 0.1 s.
- **Found by** the design's own list of limits.
- **Cause.** Only that thread heard of the change, and it may be busy.
- **Fix.** Each forwarding thread looks for news of nftables and IPsec at each turn. From then until the verdict it sends through Linux, and drops what comes through the rings (`xdp/src/barrier.rs`).
- **Test.** `a_new_firewall_bars_the_rings_*`, in `xdp`.
- **Cost.** One system call for each turn of a thread that uses the rings, which was not measured. A harmless change of the firewall loses a few segments, which TCP repeats.
- **Left as it is.** Linux gives no news of `iptables-legacy`, so its first table is noticed within a second.
