# Half of a pointer to the kernel lay in a program's signal frames
Area: The kernel and memory

- **Showed.** `no_escape_by::finding_a_pointer_to_the_kernel_left_behind` failed with some builds, on a machine with protection keys.
- **Found by** that test.
- **Cause.** The keys' register has eight bytes in an XSAVE area, of which the processor writes four. We copied the others from the host's frame, where they are whatever lay on the kernel's stack.
- **Fix.** They are cleared (`platform/src/fpu.rs`).
- **Test.** That one.
- **Cost.** None.
