# Long calls
Area: Running a program

- **Problem.** One `sendfile` or write to a terminal could keep the kernel for seconds, so no other thread was served and no epoch was cut.
- **Choice.** A call counts its work, pauses after 256 kB's worth, and is made again from its saved progress, as a blocked call is.
- **Result.** No transfer copies more than a turn at once, and programs see what they would on Linux.

| Option for pausing | |
|---|---|
| Return a short count | An edge-triggered server takes a short read for an empty socket, and waits for ever. |
| Go back to the `syscall` instruction and trap again | Needs no timer, but ties the kernel to how call sites look, and they are to be patched. |
| **Sleep until now, with handlers deferred** | Taken. Every host has to support it anyway, and a pause survives a restore like any wait. |

None of these was timed: they differ in what they break. Work is counted and not timed, because the kernel has no clock of its own.

Files were already moved in steps of 4 MB, so two `O_APPEND` writes above that size could mingle, which Linux never lets them.
That was found by reading, and shorter steps would have made it common.
A paused transfer now has a *claim* on its inode and position, and a call that conflicts with it pauses too.

A `poll` can't simply pause, because it must miss no event between looking at a file and falling asleep. One of over 4,096 entries
therefore joins no channels. It notes whether anything at all was announced during its pass, and sleeps until anything is. Beside a busy
thread it looks again more often than it needs to.

[Compatibility](../../docs/reference/compatibility.md) lists the calls that are still done at once.
