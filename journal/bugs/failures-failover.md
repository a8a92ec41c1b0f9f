# Failures found by the failover tests
Area: Replication

- **Problem.** The failover tests showed stalls of over 3 s.
- **Choice.** Copy large system files on another thread, before the call that opens them returns.
- **Result.** That stall fell from 4 s to 36 ms. Others, on crowded machines, stayed open.

**The first `open` of a large system file stalled every client.** A program under load opened a 2 GB file in the machine's
system folders, and its connections stalled for 4.0 s with no machine at fault. The file was hashed and copied inside the call, on the
replica's only thread, and the backups then had to fetch and sync it before they could acknowledge that epoch. Now a file of 8 MB or more is
copied on another thread and stocked on the backups first, while only the thread that opens it waits: the longest stall was 36 ms.
Test: `the_first_open_of_a_huge_system_file_holds_up_nothing_else`.

**One stall of 4.9 s after a kill, not explained.** `bench failover` showed it once, for `dispatch` at 200 MB, on a machine with over a hundred
runnable threads on 32 cores; its logs were not kept. Twenty repeats on that build gave one of 2.5 s, in which the backup was
promoted after 0.25 s and the rest passed under the new primary. That build also stalled for up to 1 s with no fault, so the suspect is a busy
program starved by incoming packets. After the change that gives it its share of the supervisor, 15 kills stalled for 0.33-0.49 s;
five on the old build, run beside them, for 0.35-0.63 s. That does not prove the cause.

**Open: `dispatch` falls seconds behind when the machine's cores are contended.** After that change, with five clusters at once and tasks waiting
for a core 85% of the time, the gateway test stalled for 4.5 s and the 200 MB failover test for 3.05 s. Only `dispatch` passed 3 s, with no
reset and no wrong answer, and each promotion came within 50 ms of the suspicion. With 25 ms epochs and a like load they had stalled for 1.4 and 0.5 s.
