# A `start` just after a failover was given the old exit
Area: Commands and control

- **Showed.** `status` said `exited` for good, while the program ran. With `--restart always` it was launched a second time, over the living one, whose memory was lost.
- **Found by** the check of the promises, under random faults.
- **Cause.** A restored kernel tells of its program's exit once more. If the start came before the next cut, that word was still in the sandbox's output, and the cut took it for the new program's.
- **Fix.** The word that a launch has succeeded drops any exit that was told before it (`sandbox/src/requests.rs`).
- **Test.** The sandbox's `restoring::a_new_start_after_a_restore_is_not_given_the_old_exit`.
- **Cost.** None.
