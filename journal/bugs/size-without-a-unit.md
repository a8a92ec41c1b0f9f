# `rebuild_rate = 150` was 150 bytes a second
Area: Commands and control

- **Showed.** The guide said "150 MB/s", which was refused. `150` was accepted, and a service of 43 MB was still at 0% of its rebuild after 41 s. `--disk 20` was 20 bytes.
- **Found by** an independent check by a model.
- **Cause.** Only `--memory` had a floor, and a rate was read as a size.
- **Fix.** Each size and rate has a floor, and rates take `/s` and bits (`control/src/size.rs`). With `"150 MB/s"` that service has its third copy again in 4 s.
- **Not built.** To take a small bare number for megabytes. `memory = 48` more likely means gigabytes, and `150` may be megabits.
- **Test.** `size::tests`, in `control`.
- **Cost.** A node that has such a number does not start until it is mended. Its message has the line.
