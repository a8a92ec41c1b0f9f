# Under `sandbox --restore-every 20ms`, Python hardly got anywhere
Area: Disks and files

- **Showed.** An asyncio server answered 3 requests a second, where it had answered 100, and its test ran for minutes. A shell under restores and stops passed its test's deadline.
- **Cause.** Since [base files are checked](damaged-base-file.md), a program maps copies of them. Each restore threw those away, so each life went to making them again.
- **Fix.** A restore in the same process keeps them: they are named by their contents. The server answers 220 a second.
- **Test.** The sandbox's `servers::*` of asyncio with restores, and `confinement::stopping_host_processes_from_outside_only_costs_time`. Both failed by their time, on a slow day.
- **Cost.** None. A real failover still makes the copies, once.
