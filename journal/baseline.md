# The baseline

The commit whose subject starts with "Baseline:" is the first version that works end to end, and the one
that later ones are measured against. It is Remus's design as published: an epoch every 25 ms, each changed
page shipped whole, and output held until two machines have the epoch on disk.

    understudy bench latency --program redis --heap 1G

That command line stays the same from here on, and `--epoch 25ms` keeps the fixed epochs available.
