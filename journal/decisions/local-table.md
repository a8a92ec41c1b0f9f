# The segments of `modify_ldt` are the host's own
Area: Running a program

**In short.** The stand-ins and the instruction decoder are gone.

**The problem.** Three entries of the global table [stood in](../bugs/reloaded-selector.md) for all of a process's local segments. With three or more of those, a selector that one thread had read named other memory in another.
`passed_selector.c` read "its own" for "the reader's". No emulation can mend that, since neither reading a selector nor loading a valid one faults.

**The design.** Each host process has its space's table. The supervisor checks each descriptor, and has the control thread call `modify_ldt`. The program still can't make that call.
A table is brought up to date when a process gets another space, and at each change, for which the space's other threads are stopped. A thread's registers now hold selectors of 16 bits.
`task/segments.rs` went from 295 lines to 143, with the decoder of `mov` and `pop`. `compat/v3.rs` has 139, which go with state version 3. There are no time constants.

## The older state

Release 0.3 stores a byte for each selector. The new record has the upper bytes above bit 64 of the same number, so an old record reads unchanged.
While an image is in version 3, each save shows a loaded local segment as 0.3 has it, by an alias in the global table, and puts the real selector back afterwards. A restore turns aliases into selectors.
An alias that a program has read under 0.3 stays valid, and as ambiguous as it was.

| Not built | Why not |
|---|---|
| Leave the alias in the register after a save | The program would read aliases again until the upgrade has ended. |
| Keep the emulation for replicas that lack the call | Every service would go on unasked, but the wrong read would stay, and so would the decoder. |

## The jail

A seccomp filter can't see a descriptor, and can't be widened. The setting can change while a replica runs, and a service of release 0.2 has it without a word in its spec.

| Option | |
|---|---|
| Allow the call for every service that may be 32-bit | Nothing else would be needed. But that is nearly every service, and code segments and 16-bit stacks have been behind escalations of privilege. |
| Let a replica ask for it when its image has such segments | A replica that has been taken over would ask too. |
| Refuse the setting in `update` | That is how an operator first meets it: the program fails, and `status` names the setting. |
| **Go by the spec, and restart a replica whose spec comes to ask** | Built. All of a service's replicas restart together, as in a power cut, so it is done only where the disks have everything. The program restarts for that update anyway. |
| **`node --allow-modify-ldt`** | Built, for a program that has segments and no such spec. Without it that program's sandbox fails on the new replica, with a message that names the option. |

## An operator who overlooks the option

Found by an independent check of the sandbox, by a model, which upgraded four nodes from 0.3 under load. The program's root had set the sysctl.

| The program | What happened | Now |
|---|---|---|
| makes a segment in a child, for each request | The call gave `ENOSYS` after the handover. The server exited, and its memory was lost. | A program that has the setting is never refused. The sandbox fails, so nothing is committed. Root's write of the setting is what a narrow jail refuses. |
| keeps a segment | Three drains passed, and `status` said `protected`. The fourth held the clients, with the cause. Restarts with the option lost nothing, in either mode. | A replica reports that it could not run its image, and control doesn't count it as a copy. The first drain onto such a node waits and says why, while the old primary serves. |

The first kind gets no warning while it has no segment: every service of 0.2 has the setting, so that tells nothing.

**Tests.** `tests/syscalls/i386/segments.c`, the sandbox's `segments::*`, and the cluster's `segments::*`, which also goes to and from a node of 0.3.
