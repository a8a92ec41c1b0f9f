# Commands left secrets and files behind
Area: Security

[An independent check of moving in, by a model,](../runs/checks-of-moving-in.md) found both.

## A command that was ended by a signal

It left its temporary folder, with any secret that it was bringing, in the clear.

| | |
|---|---|
| One signal handler for all commands | `exec`, `cp` and `export` have their own uses for Ctrl-C, and nothing catches `SIGKILL` |
| Files with no names | A blob store is a folder of hard links |
| **A shell that waits for the end of a pipe, and then removes the folder** | Chosen. It covers every way to end, and images of gigabytes too |

A power cut, or a `SIGKILL` for the whole control group, still leaves the folder, which only its user can enter.

**Test.** `operating::secrets::a_command_that_is_killed_leaves_no_secret_in_its_temporary_folder`. It failed with the removal taken out.

## An update that was only rehearsed

The files of a refused update, or of `apply --dry-run`, stayed on each node until the replica left it. They never entered the image, so [no census](../decisions/reloads.md#freeing) saw them.

The primary now lists them as freed when it rehearses. An update that does follow sends them again, and a freed file that has been brought again was never deleted, so there is no new rule for deleting.
A rehearsal by a backup, which happens if the primary doesn't answer within 2 s, still leaves its files.

**Test.** `life::freeing`, which now has a refused update. It failed without the fix.
