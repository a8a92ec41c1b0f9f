# `cpuid` gave the host's rate for `rdtsc`
Area: The kernel and memory

- **Found by** reading: [an earlier fix](accepted-and-ignored.md) mended only a trapped `cpuid`.
- **Cause.** A program's `rdtsc` counts nanoseconds. `cpuid` was trapped only to hide features, so in a fleet of like machines it gave the host's rate, in three leaves and in the processor's name.
- **Fix.** It is also trapped wherever the host states a rate (`platform/src/cpu.rs`).
- **Test.** `a_rate_is_noticed_*`, in `platform`. It has not run on an Intel processor.
- **Cost.** Such machines now pay for the trap at each switch to or from a carrier, which is [dear in a virtual machine](../decisions/trap.md). That was not measured anew.
- **Open.** A host that states a rate and can't trap `cpuid` still shows it.
