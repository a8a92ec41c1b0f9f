# Five replicas
Area: Operating and security

- **Problem.** Two machines that fail together stop some service of a large fleet. A few services must outlast that, and control counted to three in forty places.
- **Choice.** The number is in the spec, so `apply`, `--undo` and exports carry it. The members in the signed record are the truth: `update` changes both in one transaction, or is refused.

| Option | |
|---|---|
| The controller grows a group when it finds room | Not built. `update` could not refuse, and every count would have had to allow for four members. |
| A list of members | Not built. A type with three or five is still `Copy`, and no record with another number can be read. |
| Counting racks, as before | It can't tell 3+1+1 from 2+2+1. Placement now counts the pairs that lie in different racks, which ranks three members as before. |

Consensus already counted by majorities, and could add a seat. It lacked only the step that drops one.

## What the simulator found

It runs groups of five, with one more machine lost beside each lone fault, and groups that change size in its storms. The first 1,400 seeds gave no wrong answer, and two stalls that three replicas hide.

| Stall | Cause | Fix |
|---|---|---|
| A primary reached one backup of three, and no other was elected | Each of its probes ended that backup's campaign. With three, one answer wins before the next probe. With five, two must come. | The word of a primary that is known to be isolated ends no campaign. |
| Over 3 s after a restart on slow disks, in two seeds of 100 | One refusal ended a candidacy, and two rivals always refuse each other. | It ends when one more refusal would sink it. For three that is the same. |

## Left

- Only one backup is spared, so three of four get each epoch at once.
- The simulator has five machines, so it never drains a group of five to a sixth. The model `rally` and `five_replicas::the_number_changes_*` do.
