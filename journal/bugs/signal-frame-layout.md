# On AMD a handler found the AVX-512 registers in the wrong place
Area: The kernel and memory

- **Showed.** A handler read zmm16 from its frame, where `cpuid` says, and got 0.
- **Cause.** Frames always had Intel's layout.
- **Fix.** They have that of the machine where the service was launched, which is saved: a frame may be on a stack during a move, and programs ask once.
- **Test.** `syscalls::processor::a_handler_finds_the_vector_registers_where_cpuid_says`, which can fail only on AMD.
- **Cost.** A new kind of record, 130. An image without it [adopts its machine's](frames-after-a-move.md). After a move to the other maker's processors, a program that asks `cpuid` anew is
  told that machine's layout, which is right for its own `xsave` and not for frames.
