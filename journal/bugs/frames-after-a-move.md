# After a move between Intel and AMD, `cpuid` misplaces the AVX-512 registers of a signal frame
Area: The kernel and memory

- **Showed.** On AMD, a program whose frames had Intel's layout asked `cpuid` where zmm16 lies, and its handler changed other bytes. A plain return from a handler is right.
- **Cause.** Frames keep [the layout of the launch](signal-frame-layout.md), or had Intel's if the image had no record of it. `cpuid` gives that of the present machine.
- **Fix.** No layout of frames is right for all programs: `cpuid` must describe the `xsave` that the program runs itself, and an area that it saved on one maker's processor is garbage to the other's.
  So such a move is not made. A node tells where it saves these registers, and a new service with AVX-512 gets one layout among its features, as `zmm16_at_1664`. In a fleet that has both,
  a service by default does without AVX-512.
- **Fix.** For a service that the first release began, which had Intel's frames even on AMD. At its first restore it adopts that machine's layout. New frames are marked in a word that Linux leaves unused,
  and one without the mark is read as Intel's, so a thread that was in a handler keeps its registers (`platform/src/fpu.rs`). No node of that release can take over afterwards, since it speaks another protocol.
  And if the two members that stay have one layout, such a service's next node must have it too.
- **Fix.** For such a service whose three nodes were of both makers already. What it has learned from `cpuid` is in its own memory, so a machine of the other layout refuses to restore it (`sandbox/src/records.rs`),
  and another member takes over. Control moves its replicas to nodes of its primary's layout, as far as there are any, and hands it to no other (`control/src/placement/layout.rs`).
  Any maker will do for a program that has ended or is told to, and the next one starts with that machine's layout. `recover --accept-loss` goes on anywhere too.
- **Test.** `placement::tests::a_service_with_avx512_never_moves_*` and `a_service_of_the_first_release_keeps_*`, in `control`. No fleet of both makers was at hand.
  There also `services_of_the_first_release_gather_*` and `a_drain_hands_no_program_*`. `makers::*`, in `sandbox`, and `fpu::tests`, in `platform`.
- **Cost.** Such a service has fewer nodes to choose from, or no AVX-512. A new field in a node's record, `zmm_layout`. A second row in record 130.
  A program of the first release that learned the layout on Intel, and is upgraded on AMD, is now misled if it never asks again. Nothing records where it learned it.
  A mixed service has up to two replicas copied anew. Until then, or for good if its maker has one node, **the loss of its primary holds it**, until that returns or the program is restarted.
  A failover that first tries the other maker takes one more election. The first rule for newcomers let balancing undo the gathering, again and again.
