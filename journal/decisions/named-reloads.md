# The operator names what a program reloads
Area: Operating and security

**Problem.** `--reload` brought any file to the running program unless it looked like code. [That lost synced writes, mixed tables, and let a broken release pass](../bugs/reload-guesses-files.md).

**Options.**

| | |
|---|---|
| A longer list of what is code | Tables and settings look alike, and [such lists have failed before](named-releases.md). |
| `--allow-restart` always restarts | Without it the guess stays, and with it a new key would end every program of a fleet file. |
| Count a file that `--copy` names by itself | `--copy server.py:/app/server.py` is the commonest release. |
| Take the paths of `--release` | Those have the code too. |
| **`--reload-path`** | Chosen. To forget it is a refusal, which prints it. |

It needs no `--reload`, since some programs watch their files. It counts as a `--release`, as a secret's path does.

An update of up to 16 files that a `cp` had brought already was spared its restart, unless they were code. That went with `is_code`: without the guess, the spec would have claimed new code that no canary had run.

Two of the scripts that first showed these bugs reload a file of settings, and so now need the option: that of a reload which ends its program, and that of an undo after a refusal. They pass with it, and demand the same.

**Mixed releases.** A daemon of 0.4 would drop the new fields, so `--reload-path` and a line's `--grace` are refused until all nodes, and the control daemon that is asked, know them. Commands that 0.4 took keep working meanwhile:
`update --grace` then holds only for itself, and a secret is saved by its resolved path. Test: `operating::releases::no_daemon_or_command_of_0_4_*`.
