# A waiter for a semaphore's zero missed it
Area: The kernel and memory

- **Showed.** One process waited for zero in order to add one, and a later one only for zero. The second slept through the zero, 10 times in 10.
- **Found by** an independent check of clients and real servers.
- **Cause.** Waiters tried again in the order in which they came. Linux first serves those that change nothing.
- **Fix.** Those go to the head of the line at every change (`kernel/src/system_v/semaphores.rs`).
- **Test.** `syscalls::system_v::a_waiter_for_zero_sees_it_though_an_earlier_waiter_ends_it`.
- **Cost.** One more look through a set's waiters at each change.
