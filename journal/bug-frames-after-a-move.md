# After a move between Intel and AMD, `cpuid` misplaces the AVX-512 registers of a signal frame

- **Showed.** On AMD, a program whose frames had Intel's layout asked `cpuid` where zmm16 lies, and its handler changed other bytes. A plain return from a handler is right.
- **Cause.** Frames keep [the layout of the launch](bug-signal-frame-layout.md), or Intel's if the image has no record of it. `cpuid` gives that of the present machine.
- **Open.** No layout is right for all programs. `cpuid` must describe the `xsave` that the program runs itself, which the processor decides. Frames that followed
  the machine would mislead a program that asked before the move.
- **Test.** `open_bugs::signal_frames_agree_with_cpuid_after_a_move`, in `sandbox`.
- **Cost.** None.
