# After a move between Intel and AMD, `cpuid` misplaces the AVX-512 registers of a signal frame

- **Showed.** On AMD, a program whose frames had Intel's layout asked `cpuid` where zmm16 lies, and its handler changed other bytes. A plain return from a handler is right.
- **Cause.** Frames keep [the layout of the launch](bug-signal-frame-layout.md), or had Intel's if the image had no record of it. `cpuid` gives that of the present machine.
- **Fix.** No layout of frames is right for all programs: `cpuid` must describe the `xsave` that the program runs itself, and an area that it saved on one maker's processor is garbage to the other's.
  So such a move is not made. A node tells where it saves these registers, and a new service with AVX-512 gets one layout among its features, as `zmm16_at_1664`. In a fleet that has both,
  a service by default does without AVX-512.
- **Fix.** For a service that the first release began, which had Intel's frames even on AMD. At its first restore it adopts that machine's layout. New frames are marked in a word that Linux leaves unused,
  and one without the mark is read as Intel's, so a thread that was in a handler keeps its registers (`platform/src/fpu.rs`). No node of that release can take over afterwards, since it speaks another protocol.
  And if the two members that stay have one layout, such a service's next node must have it too.
- **Open.** A service whose three nodes were already of both makers still fails over between them. What it has learned from `cpuid` is in its own memory, so no layout is right on both.
- **Test.** `placement::tests::a_service_with_avx512_never_moves_*` and `a_service_of_the_first_release_keeps_*`, in `control`. No fleet of both makers was at hand.
  `open_bugs::signal_frames_agree_with_cpuid_after_an_upgrade`, in `sandbox`, and `fpu::tests`, in `platform`. For what is open, `..._after_a_move`.
- **Cost.** Such a service has fewer nodes to choose from, or no AVX-512. A new field in a node's record, `zmm_layout`. A second row in record 130.
  A program of the first release that learned the layout on Intel, and is upgraded on AMD, is now misled if it never asks again.
