# A patched call could bring back old vector registers
Area: The kernel and memory

- **Showed.** On Zen 5, bits 128 to 255 of zmm0-15 held values from an earlier call.
- **Cause.** `xsaveopt` there sometimes marks the AVX part as saved without writing it, if it is all zeros and the host has switched threads.
- **Fix.** `xsave` (`runtime/src/entry.s`).
- **Test.** `patches::wide_registers_survive_while_the_host_switches_threads`, which can fail only on such a processor.
- **Cost.** Each patched call writes the whole area. Not measured.
