# After a move between Intel and AMD, `cpuid` misplaces the AVX-512 registers of a signal frame

- **Showed.** On AMD, a program whose frames had Intel's layout asked `cpuid` where zmm16 lies, and its handler changed other bytes. A plain return from a handler is right.
- **Cause.** Frames keep [the layout of the launch](bug-signal-frame-layout.md), or Intel's if the image has no record of it. `cpuid` gives that of the present machine.
- **Fix.** No layout of frames is right for all programs: `cpuid` must describe the `xsave` that the program runs itself, and an area that it saved on one maker's processor is garbage to the other's.
  So such a move is not made. A node tells where it saves these registers, and a new service with AVX-512 gets one layout among its features, as `zmm16_at_1664`. In a fleet that has both,
  a service by default does without AVX-512.
- **Open.** A service that the first release began has no layout among its features, and has Intel's frames even on AMD. To give it the machine's would garble the registers of any thread that is in a handler,
  at the upgrade and at each failover to a node that has yet to be upgraded. That would hit ordinary programs, for the sake of those that read their frames.
- **Test.** `placement::tests::a_service_with_avx512_never_moves_to_a_processor_that_saves_its_registers_elsewhere`, in `control`. No fleet of both makers was at hand.
  For what is open, `open_bugs::signal_frames_agree_with_cpuid_after_a_move`, in `sandbox`.
- **Cost.** Such a service has fewer nodes to choose from, or no AVX-512. A new field in a node's record, `zmm_layout`.
