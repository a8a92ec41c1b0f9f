# A System V message for a sleeping receiver could be lost or stolen
Area: The kernel and memory

- **Showed.** A process sent a last message and removed the queue. In 18 to 20 tries of 20, the receiver that slept in `msgrcv` got `EIDRM`. A later `msgrcv` could also take the message first.
- **Found by** an independent check of clients and real servers.
- **Cause.** Linux hands a message straight to a sleeping receiver. Ours was only woken, and looked at its next turn.
- **Fix.** It makes its call again before any other is made, as with semaphores and POSIX queues (`kernel/src/calls/message_queue.rs`).
- **Test.** `syscalls::system_v::a_message_is_its_sleeping_receivers_as_soon_as_it_is_sent`.
- **Cost.** The message is copied from the sender's address space, which may take a round trip. A receiver that fell asleep under an earlier build is woken as before, once.
