# One slow member keeps a new service from starting

- **Showed.** One member fetched 10 MB at 300 kB/s, and a fourth node was free. The first answer came after 34.5 s. Before 5461d2be it came after 1.6 s, from a degraded service.
- **Found by** an independent check of commands, by a model.
- **Cause.** A service goes live once each member has its files, and `FirstFiles::Coming` counts as progress for as long as it lasts.
- **Open.** The commit stays, since a founder's death left a service `starting` for good. To try: go live when a majority has the files without the founder, or replace a member that is far slower than the others.
