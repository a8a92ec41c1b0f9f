# Clients wait for a primary whose large packets are lost

- **Showed.** For 12 s, every packet of over 1,000 bytes from the primary's machine was dropped on arrival. It was replaced, but clients waited 5.2 s, on four cores that were 97% busy. Two earlier runs gave 4.1 and 0.1 s. Nothing was lost or reset.
- **Cause.** Not established. Heartbeats are small, so presumably nobody suspects a primary that can commit nothing. The same loss towards the primary or a backup cost at most 0.2 s, and [at a gateway](routing.md) 1.7 s.
- **Open.** Nothing was tried, and there is no test. The tunnel now has a probe of full size, which nodes could send each other.
