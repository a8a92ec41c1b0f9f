# The file system
Area: Running a program

- **Problem.** A program's files belong in every epoch, yet it starts from a machine's whole `/usr`.
- **Choice.** Keep one tree, and copy each name into it from the base when it is first used.
- **Result.** Python with `asyncio` needs 660 inodes. A name that was never opened may differ on another machine.

A program's files must be part of every epoch, yet it starts from a machine's whole `/usr`
(125,000 names under `/usr/share` and `/usr/lib` alone), and after a failover that machine is another one.

## One tree, filled in from the base on demand

Three shapes were weighed. Only the last was built, so the first two have counts and no timings.

- *An overlay*, as in overlayfs: a written layer, whiteouts, and a separate record of what was seen. Two layers in every
  lookup, and renaming a base directory needs redirects.
- *Read each base directory whole when it is first searched.* The simplest, but `/usr/bin`, `/etc` and the library folder
  hold about 2,350 names here, which every replica of every service would store.
- *Copy one name at a time into the only tree.* A base directory just remembers its path in the base, and is read whole
  only when it is listed or a name is removed from it; from then on the base is not asked about it. No whiteouts are
  needed, and a base directory renames like any other. `stat -f /` runs with 45 inodes, and Python with `asyncio` loaded with 660.

The price: a name that was looked for and *missing* is not recorded, so it can appear later, as after a package upgrade.
A file that was listed but never opened has the contents of the machine that first opens it. `--image` fixes both.

Opening a base file copies it into the blob store, inside the call. `java -version` took 270 ms against 98 ms natively, with
an empty store each time, on a busy machine (1.2 s the very first time). A file of gigabytes would stall a primary
for seconds, so in a cluster large files are copied beforehand: see `failures-failover.md`.

## Only what any user could read

The supervisor is root, so the host's permission checks protect nothing. Each step is an `openat2` with `O_PATH` from a
directory that was checked; the mode is read from that descriptor, and the file is opened through `/proc/self/fd`, so a race
can't swap it. What others can't read is absent rather than refused: even its name and size stay on the machine.

## Smaller choices

- **`fsync` returns at once** and marks the epoch; the output that follows waits for the disks. No one outside can tell.
- **Newer directory entries list first.** With rising cookies, a loop that renames each file that it reads would never end.
- **No access times,** so reading a file leaves its times alone.
- **Transfers pause every 4 MiB,** so one huge `write` can't hold up epochs. Appends are atomic up to that size.
  `dd` writes 870 MB/s.
- **Files stop 1/32 short of `--memory`.** Otherwise the program that fills the disk would be killed at its next page
  fault, before it could handle `ENOSPC`. Each inode counts as a page against a separate limit, since the kernel's tables are host memory.
- **Every written file is an object,** even a tiny one, because any may be mapped. 20,000 two-byte files cost the
  supervisor 90 MB more than empty ones (4.5 kB each). Keeping small files in their records would save that, at the cost of a second path.
- **The service's host name is appended to `/etc/hosts`,** as container runtimes do, so that a program can resolve itself.

## Checked against

CPython 3.11's tests for os, posix, io, fcntl, mmap, shutil, tempfile, pathlib, glob, fileio, stat, largefile, tarfile, zipfile,
dbm, filecmp, posixpath, genericpath and file: of 2,995 tests, three failed sandboxed on the first run. `openpty` (terminals came later),
`F_NOTIFY` (inotify is there instead), and asking for the scheduler of process 1.
