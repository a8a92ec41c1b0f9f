# Rollouts
Area: Operating and security

**In short.** The command does the watching, and undoes only what no client can miss.

## The problem

One `apply` gave 40 services a setting that failed after 2 s, and another gave 200 a wrong port. Both reported success: the only gate was that a program ran for 500 ms.
With the first of those changes, 20 of 20 services used to break. Now one is restarted twice, and none stays broken.

## Decisions

Only the chosen ways were built.

**The command runs the rollout, and nothing records it.** A controller that did would go on with nobody watching, and need a record to cancel, expire and reclaim. Instead a repeated command watches whatever was updated and started lately.
The price: it can't tell a canary from a service that was updated last month and has crashed since. So it stops for either, and undoes neither.
That guess [proved wrong in four ways](../bugs/rollout-guessed-its-progress.md), and each service's record now has its verdict.

**A new program must listen where the old one did.** A wrong port breaks no rule of health, and most services will have no check. The primary keeps the old ports, so the rule outlasts the command.
It makes health `unknown`, and never `unhealthy`, since the change may be meant.

**"Has had no client" goes by handshakes and datagrams.** The existing mark covers a service's whole life. Any packet since the restart would not do: the old program's last bytes and FINs leave after it.

**A wrong check is undone within its start period.** With `--on-unhealthy restart` it would otherwise destroy the canary's memory, in an update that needs no `--allow-restart`. A start period under about 3 s leaves too little time for that.

**`spec` proves its lines.** Printing the paths that files came from is wrong once they have changed: applying that would restart the fleet. Printing only a hash is always right, and useless in a new cluster.
So it builds each line as `apply` would, and falls back on `--files ID` if the result differs.

**Line breaks are written as JSON.** Letting a quotation go on over lines would have two stray apostrophes silently join two services.

## Reading 2,400 lines

`apply --dry-run` of new services, in seconds, on four cores of a busy machine. [Rollouts](../../docs/operate/rollouts.md#how-long-it-takes) has today's figures.

| lines | before | what changed |
|---|---|---|
| an image, and a variable each | 17.7 | the list of files is built once for all lines with the same image, copies, user and folder |
| a folder, and a file each | over 30 | a folder is read once |
| an image, and a file each | 14.9 for 600 lines | the image is laid out once, and its list is indexed once a line and not four times. Without these two it was still over 30 |
| an executable, and a file each | 1.3 | no gain, and the two later runs were slower. The guess that it was hashed for each line was wrong: the store keeps a note |

A line with an image and a file of its own still writes a whole list. Lists in two layers would mend that, and are a new stored format.

Each changed line is rehearsed by one of its nodes, over new connections. With a new executable the command itself spends 10 ms of CPU on a line. Keeping one connection to each node is the next thing to try.
