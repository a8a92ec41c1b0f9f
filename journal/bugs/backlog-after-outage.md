# After a power cut, a busy service needs over 3 s for what has piled up
Area: TCP and gateways

- **Showed.** Two services in `disk` mode at the reference load each, with the whole cluster on eight busy cores: requests waited up to 3.5 s after the machines' return. Campaigns at 200 MB have seen 3.3 to 11.6 s.
- **Cause.** The images are loaded and old leases run out before anything is answered. The program then has every request of the outage before it, beside the new ones.
- **Mended in part.** A replica's first hellos went out before it had any link, and the next came 250 ms later. It now says hello as soon as a link is made.
  With 1 GB, the time from the last load to the promotion fell from 0.93, 1.14, 1.02 and 1.33 s to 0.84, 0.93, 0.70 and 1.07 s, in pairs of runs side by side on four cores each.
  Test: `replica`'s `after_a_power_cut_the_group_forms_as_soon_as_it_has_links`.
- **Open.** Nothing else has helped much since [loading was made faster](restart-and-copy-stalls.md#loading).
  In a trace of three services after 15 s without power, on eight free cores, the window was never full. Nine replicas loaded from one disk in 1.4 to 1.6 s, and were promoted by 2.2 s.
  The threaded server then needed 1.1 s more, Redis 2.1 s and the forking server 4 s, each busy at nearly every cut. The second test below answers about 55,000 requests a second there, and waits 5.8 s.
- **Test.** `shipped::the_release_build_survives_a_crash_a_drain_and_a_power_cut::full_size`. It excuses a wait of up to 20 s after its power cut, and nothing else. Its twin `small` excuses nothing.
  `open_bugs::the_backlog_of_a_power_cut_is_served_in_time` has 200 MB, and the requests of a minute's outage, which it sends in 6 s. It excuses 60 s more, and sees 5 to 12.
- **After one crash.** The check of the promises saw the same on cores that were 96 to 100% busy. Beside three heavy writers a threaded server was promoted in 0.37 s, and then answered at half the offered rate: 5.8 s. Redis once took 10.6 s.
  No fix has been tried. `open_bugs::a_busy_service_catches_up_*` fills its cores for 6 s around a crash, excuses 60 s, and sees about 6. Its clients share those cores, so not all of that is the service's.
- **Later,** with [quicker crowds](../decisions/many-processes.md) among other changes, in one run of the promise check each on eight cores. After two machines' power cut Redis, the forking server and the threaded one waited 2.8, 2.5 and 2.0 s, where it had been 3.6, 2.6 and 2.0.
  After all three's it was 4.0, 4.0 and 2.9 s, against 3.7, 4.9 and 2.7. In a trace, loading took 1.2 to 1.6 s and applying the logs half a second more. That leaves one second for 60,000 requests and 300 new children.
  The test on full cores saw 0.6 s in one run, and that of a minute's backlog 8.3.
- **Cost.** Time only: no connection or answer is lost.
- **Tried in vain.** Until 79a46fd a new primary gave the program its backlog in slices, oldest first. That was put back, and switched on and off in one build, on four cores.
  With its outage, the second test waited 21.4 and 15.0 s with it, and 17.2 and 15.9 s without. Four plain failovers at the reference load took 0.37 to 0.55 s with it, and 0.40 to 0.85 s without. So it stays out.
  Holding the window at its largest took the second test from 6.8 to 6.2 s, in one run each. In a trace the program was promoted after 1.1 s, and wherever we looked it then had room and was busy: 240,000 requests take it over 5 s.
  A profile, on a crowded machine, had no function above 2%. So what is left is the ordinary cost of a request, and to keep 3 s that would have to fall to a third.

Three more changes were built and left out. These are the longest waits in seconds, of development builds that ran side by side on eight free cores each, with disks in memory.
Each row adds to the one above.

| | Forking server, 200 MB, 15 s without power | Redis, the same | Threads, 1 GB, 3 s |
|---|---|---|---|
| Before | 2.57, 2.91, 2.68 | 2.43 | 2.78 |
| The hello; and the next in line for a lock is the last to lose its host process | 2.55, 2.61, 2.82 | 2.41 | 2.63 |
| A new primary is [behind](forking-flood.md) while 256 kB are unread, for up to 10 s | 2.27, 2.55, 2.72 | 2.17 | 2.64 |
| Committed entries are applied while the rest of the log is read | 2.44, 2.55, 2.77 | 2.31 | 2.61 |

The rule for locks gained nothing that could be told from noise. Being behind gained 0.1 to 0.2 s, but after any handover one unread upload would cost every other client up to 120 ms for each answer.
Applying early gained nothing, and changes the image before the log has been checked. On cores that builds shared, the unchanged build's forking server waited anything from 3.2 to 21 s.
- **Drains of a full machine** waited 3.1 to 4.3 s in three runs of three, where 803c1e8 took 0.4 to 2.4 s. That follows from [what the fixes cost](../runs/cost-of-the-fixes.md), and is open too.

## Two small gains, and the profile

The promise check's power cut of 15 s. Each figure is one run's longest wait in seconds, on eight cores that compilers filled whenever they were idle. In the second run before, the host was short of memory too.

| | Redis | Forking server | Threads |
|---|---|---|---|
| Before | 3.58, 4.13 | 3.07, 3.77 | 2.32, 2.78 |
| [Long work leaves the supervisor's core](close-behind-a-child.md#the-child-on-its-supervisors-core) | 3.08 | 3.25 | 2.17 |
| **And one of the threads that add pages writes them through the file** | 3.23, 2.81 | 3.17, 2.25 | 2.32, 2.04 |

So it held in one run of two. The second change took the CPU for adding pages from 3.1 to 2.1 s, but the profile before it is the one that was short of memory, and promotions came no sooner.
With both, two machines' power cut cost 2.2 s, and that of 1 GB 1.9 s.

- **Until 1.3 s** nine replicas read and apply their logs, with the cores full. Well over half of that is the host's finding memory, for the image and for the logs' buffers. The election then takes 30 ms.
  A replica answers no ping while it applies, so the log shows suspicions, which delay nothing.
- **Redis** answers nothing for 0.5 s, and then 40,000 to 50,000 a second, beside a child that saves. It runs for 45% of the time, and nearly half of that is page faults. Cuts stop it for 22%.
- **The forking server** starts and ends 250 children on one core, beside its requests. Its profile is flat.
