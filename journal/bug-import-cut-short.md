# An `import` whose first node reboots never finishes

- **Showed.** The first node lost power just after the file had arrived. The service stayed `starting`, and `status` blamed three sound disks. `recover --accept-loss` brought it up with all its data.
- **Found by** the check of the promises, and then reproduced by a tester of the operator's tools.
- **Cause.** The order to found the group is kept only in memory, and the image is on disk.
- **Weighed, and not built.** A stored order could found a second group from a disk that is rolled back. The command could give its order again while no node has seen a term, or withdraw the service.
- **Test.** `life::exports::an_import_goes_on_when_its_first_node_reboots_before_the_others_have_joined`, which is expected to fail.
