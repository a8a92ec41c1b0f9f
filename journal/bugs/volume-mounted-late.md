# A node went on saving beneath a volume that was mounted late
Area: Disks and files

- **Showed.** In a rolling reboot, each volume was mounted 2 s after its daemon had started. All was `protected`. After a power cut, the volumes had 99 of 758 synced answers, and the rest lay hidden beneath them.
  Without the cut, a service held at its next new base file.
- **Found by** an independent check of the operator's tools.
- **Cause.** Jails keep the folder that they began with, while the daemon goes by its path. Nothing compared the two.
- **Fix.** The daemon does, twice a second. If they differ it hands over and fails, and its next start catches up on the volume. The unit also waits for a mount that systemd knows of.
- **Test.** `file_systems::a_node_whose_volume_is_mounted_late_does_not_go_on_saving_beneath_it`.
- **Cost.** A thread and a `stat`.
