# A few simulated storms end in a wait, or in a recovery that is given up

- **Showed.** Five of 300,000 fresh seeds. In 640070246 and 640088871 a client waited over 3 s, 640085703 and 640095836 were not protected again, and in 640021291 the recovery yielded to a better copy.
  Four runs of a later 200,000 did the same: 660000541 in two mixes, 660016798 and 660003121.
- **Found by** the simulator.
- **Cause.** Known only for 640095836. Two disks were lost, and the old primary, which goes on cutting epochs alone, got ahead of the copy that the recovery had chosen. That gave way, and nobody gave the order again.
- **Open.** `seeds::a_service_is_protected_again_*` is expected to fail. No fix has been tried.
