# Where a primary would get more, and when a difference is chance

- **Problem.** [Moves by waits](moving-by-waits.md) judged a backup's machine by its idle time, so [a starved primary stayed](bug-starved-primary-stays.md) beside busy machines.
  And they took three readings for proof: where a host withheld 30% from all machines in random bursts, six services changed primary 34 times in a minute.
- **Choice.** A short trial on both machines shows what a thread gets. A difference must exceed what the readings' own scatter explains. Each machine tells of its own pauses.
