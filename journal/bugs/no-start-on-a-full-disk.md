# A node with no free block could not start after a reboot
Area: Disks and files

- **Showed.** Its daemon ended with "No space left on device", so after a power cut its services held.
- **Found by** an independent check of the core.
- **Cause.** Each boot needs a new folder for notes about system files. The local cluster hid that, since its reboot deleted the last one.
- **Fix.** The notes only save time, so a node goes without until there is room. The local cluster's reboot now keeps the old folder.
- **Test.** `file_systems::a_node_with_no_free_block_starts_after_a_power_cut`.
- **Cost.** None.
