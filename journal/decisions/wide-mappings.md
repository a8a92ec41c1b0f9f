# One mapping for a heap, protected where it is touched
Area: Epochs

**In short.** A thousand processes are back within a second, and a witness shows the pages that the host has reclaimed.

**Problem.** A server of many processes came back from a crash or a drain more slowly than impatient clients reconnect. A forking server with 700 connections and
1 GB of shared heap stayed at about 500 answers a second for the 90 s that were watched, with its cores half idle. 100 workers that read their parent's table of
1 GB waited 5 s with no fault at all. Each process mapped and protected the heap 2 to 32 MB at a time, through one supervisor, and each child unmapped it again.

Figures are from four cores of a virtual machine that builds shared, with the whole cluster and its clients on those cores. Each is one run unless it says otherwise.
"The load" is 4,000 requests a second on 1,000 connections, each with a process, which are reset after 1 s without an answer. The shared heap has 1 GB.

## What each change gained

| Added, in this order | After a crash under the load: resets, and when the rate was back | By the supervisor's own timers |
|---|---|---|
| Before (700 connections, in an earlier study) | for good | |
| Wide mappings, also cached for the next child | 2,900; 9 s | a process's first turn: 1.3 ms in all |
| Spare processes are kept for 3 s, and not only eight | 680; 5 s | reconnecting children no longer make a process each, at 3.3 ms |
| The warm sandbox makes wide mappings | 1,040; 6 s, on a busier machine | one fault less, of 125 µs, but 80 µs more in taking the mapping over |
| A stretch remembers which granules were checked. Carriers' stacks and more of the kernel's heap are filled beforehand | **none; 2 s. Longest wait 0.86 and 0.81 s** | taking over: 120 µs from 200; no whole scan at the first cut; 0.8 ms in all |
| A relay's new carrier is pinned before it is woken | none; 2 s. Longest wait 0.73 s | 0.67 ms in all |

Of those 0.73 s, about 0.1 are detection and promotion, and 0.29 go to bringing the heap. The first turns then take 0.7 s, but the last processes' requests came late.

| Longest wait, s | Before, in the earlier study | After |
|---|---|---|
| 100 workers read their parent's 1 GB | 4.8, 5.7 | 0.3 |
| 200 workers write 2 GB that they share | 4.1, 4.0 | 1.2 |
| 200 workers read 800 MB that they share | 1.3, 1.5 | 0.5 |
| The load on prefork workers, a crash: anonymous memory and a mutex; POSIX memory and `flock`; a memfd and a POSIX semaphore | | 0.86; 0.93; 0.89 |
| System V memory and semaphores: a crash; a drain | | 0.87, and once over 1 before the last change; 0.82 |
| A mapped file and `fcntl`: a crash; a drain | | 0.94, and twice over 1; 0.70, and once over 1 |
| Threads; a pool; Redis | | 0.15; 0.32; 0.13 |

## Not losing a write

A mapping that was protected whole has a mark in every entry, so an empty entry is a page that was written and then reclaimed. In a wide one it is mostly a page that
nobody touched. That matters only for shared pages, and only if the fault is in no log.

| Option | |
|---|---|
| Protect it whole, as before | 2 ms and 2 MB of page tables for each GB and process: 2 s and 2 GB for the load. |
| Believe that a host without swap reclaims no shared page | `MADV_PAGEOUT`, DAMON and a failed demotion all unmap one. A host with swap would need all compared. |
| Compare the whole heap after such a fault | 0.25 s of CPU a GB, at every cut of a crowd's start. |
| `mlock2(MLOCK_ONFAULT)` | The simplest, and exact. But a node often may not lift its limit of 8 MB, as in a container. |
| Trap the first touch of each granule, and protect that | By estimate 40 µs for each, or two thirds of a core for the first half minute. |
| **A witness** | One more host process, which maps all live pages. It needs no privilege. A check takes 3 ms a GB, and only after such a fault. |

The supervisor's own mapping can't be the witness: when it compares one page, the host maps the neighbours too. Bulk fills go through the witness, with `UFFDIO_COPY`,
which also spares them unmapping the granules from every process.

## In vain

- **Bringing the heap while the program runs** ("Bring a shared heap from the image while the program runs" has the code). It should have saved 0.29 s. With three of four cores at
  that, the program got 80 first turns done in 200 ms, not 300, and four runs of four had 360 to 1,150 resets, against none. A first guess was the copy, which was indeed
  slow and is mended, and a second that carriers woke behind the fillers. Neither was all of it. It was not tried on more cores.
- **More cores for first turns.** Not tried: with the mappings made, a first turn was 350 µs with 55 faults, before the stacks and the heap were filled.

## What it costs, and what is left

- A page of a wide shared mapping is compared once when each process first reads it. A process that has a heap to itself gets no wide mapping.
- A process whose log overruns at every cut pays the witness's check each time, for all of its shared heaps. On a host that swaps, that brings their pages back.
- A child in a crowd that reads all of its parent's heap takes a fault for each page, where its page tables used to be filled for it.
- A warm process takes 48 kB more for its stack, and has twice as much of the kernel's heap in its page tables.
- **New host processes still cost 3.3 ms each, in series:** 0.5 to make one, 17 mappings, and about 150 first faults. So a thousand connections that come at once, or a promotion with no
  warm sandbox, take about 3 s. Impatient clients multiply that: after a power cut under the load, prefork workers had their rate back 6 s after their first answers, and the forking server 12 s.
- **A forking server takes 330 to 390 connections of eight requests a second here,** from 170 to 210. Each costs 2.5 ms of one core, with a flat profile: 0.5 for its nine cuts, 1.1 in the
  program and the kernel, 0.3 for changing hands, and 0.1 for its records. No function has over 5%.
- A mapped file is still brought [a few pages at a time](../bugs/cold-mapped-file.md), at 100 µs for each fault.
