# Journal

The journal says why each part is as it is, with the options that were tried, their figures, and the wrong guesses.
An entry tells of the commits that it names, and a later one may overtake it. [The manual](../docs/README.md) says how things are now.

| Folder | Each entry has |
|---|---|
| [Decisions](decisions/README.md) | one design problem, the options, and why one was chosen |
| [Runs](runs/README.md) | a measurement, a run on many machines, or an independent check |
| [Bugs](bugs/README.md) | how a bug showed, its cause, its fix, its test, and what the fix cost |

`patches/` has the code of designs that were tried and left out. The entry that links a patch names the commit that it is for.

Start with [the baseline](runs/baseline.md), [when to cut an epoch](decisions/epochs.md) and [replication](decisions/replication.md).

Models did all of this work, including each review and independent check. "By hand" means outside the test suite, or without a tool.
A bug that names no finder is from before the independent checks began, and came from the review of 803c1e8 or from the work on its bugs.

## Adding an entry

Begin the file with its title, and on the next line name one of the areas in its folder's index:

    # A client that paused its reading waited 22 s if a gateway died
    Area: TCP and gateways

Then run `scripts/journal-index`, which writes the three indexes. Run it also after adding a bug to the known issues or the fault model, or taking one off.
