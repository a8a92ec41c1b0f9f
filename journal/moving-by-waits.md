# Moving by what clients feel

- **Problem.** A machine that lost about half of its CPU kept its primaries while clients fell 5 to 9 s behind, since a [trial](slow-machines.md) had to find it three times as slow as a backup's.
  Meanwhile the same trials deposed sound primaries: 109 times in 150 s beside twenty heavy writers, where all nodes had the same cores.
- **Choice.** The primary reports how long its clients wait. Only then do the machines measure their room, and a backup that has some welcomes the primary, which hands over. The trials are gone.
