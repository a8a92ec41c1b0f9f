# A passing shortage of memory cost a service its state
Area: The kernel and memory

- **Found by** an independent check of unexplained sightings, by a model, which saw gateways and replicas end. The loss was then shown with its script.
- **Showed.** Redis was filled in `memory` mode, while its replicas' memory groups had no room for up to 3 s at a time, with Linux's killer off.
  After seven such shortages it held for good: "most replicas lost their memory".
- **Cause.** In a shortage a page fault waits, but a call fails with `ENOMEM`, `ENOBUFS` or `EFAULT`. Any error outside the sandbox and the disk ended the replica, and any error of a forwarding thread the gateway.
  A new thread could also abort its process in two ways: `std` maps a signal stack for it, and the C library allocates for its destructors.
- **Fix.** One rule, in the crate `shortage`: what a process can't do without waits for memory, as a page fault does. Its peers then see a slow member.
  - That covers the channel to the daemon, polling, the gateway's device, the store's threads, and both allocators. Threads get no signal stack.
  - A node doesn't kill a silent replica while Linux says that its group waits for memory. It is still suspected.
  - The store says "the machine is short of memory". A tool that can't start is called missing only if it is, and an unread firewall is not called iptables-legacy.
  - A sandbox that gets no memory still fails, and its replica goes on as a backup, with its image.
- **Tests.** `shortages::all_replicas_keep_their_memory_*`, which needs memory groups of version 1; `a_process_that_awaits_memory_*`, in `detector`; and those of `shortage`.
- **Runs.** No replica ended in 23 further shortages of the replicas' groups. No replica, node or gateway ended in 21 of the whole cluster's.
- **Cost.** An overflow of our own stack is a plain `SIGSEGV`, with no message. A limit on threads looks like a shortage, and is waited out too.
- **In vain.** The first fix left the C library's allocator alone, and one replica aborted in 23 shortages: "failed to register TLS destructor".
- **Not mended.** If Linux's killer takes two replicas, `memory` mode loses its state, as it does when two machines crash. etcd 3.4 ends when `accept` gets no memory. Its unit starts it again, but `dev` does not, so that last run could start no new service.
  It was also once seen alive and useless after a shortage, and that was not looked into.
