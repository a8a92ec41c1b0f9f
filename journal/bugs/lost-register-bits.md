# A failover cleared a bit of MXCSR, and a tick the ID flag
Area: The kernel and memory

- **Showed.** On AMD, a program set bit 17 of MXCSR and used SSE on unaligned memory. After a failover the bit was gone, and the program died. The ID flag was lost now and then with no fault.
- **Found by** an independent check of memory and registers, by a model.
- **Cause.** `Fpu::to_area` cut MXCSR to 16 bits, so that `xrstor` would not refuse it. A new thread, a fork and a handler's return lost the bit too. Our signal handler cleared all flags, and after a tick it returns by the host's `sigreturn`, which does not put the ID flag back.
- **Fix.** MXCSR is cut by the host's own mask, and the handler keeps the ID flag. A trapped `cpuid` shows `misalignsse` together with `sse4a`, which placement knows. A machine with APX traps `cpuid` if it can, which hides registers that no image has room for.
- **Test.** `tests/syscalls/rare_bits.c`, and `misaligned_sse_is_shown_with_sse4a_and_only_then`. No machine with APX was at hand.
- **Cost.** An `fxsave` whenever a thread's registers are loaded from their record. A machine with APX pays for the trap at each context switch.
- **Rejected.** A name of its own for `misalignsse`. Nodes of two releases would look unlike, and one that can't hide features would take none of the last release's services. Processors have both features or neither, as far as we know.
- **Left.** An untrapped `cpuid` shows other features that placement has no name for, and `rdpid` gives the host's core.
