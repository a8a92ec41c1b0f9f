# A rack of five at peak

- **The question.** No run has lost several machines at once at the full 4,000 requests a second. The survivors then get a seventh more primaries, the repairs, and clients that give up and connect again. Does that set off a cascade?
- **The smallest cluster for that.** A rack must be several machines and an eighth of the fleet: 40 servers of 8 cores. A clients' machine carries ten services, so there are 20 of those.
