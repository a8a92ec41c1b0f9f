# A lower `--cpus` left a pinned thread with no CPU
Area: The kernel and memory

- **Showed.** A program had pinned itself to its third CPU. After `update --cpus 1`, `sched_getaffinity` gave it an empty set, and `getcpu` a CPU that was gone. After a rise it seemed to have asked for all the new ones.
- **Found by** an independent check.
- **Cause.** A thread's wish was cut to the CPUs of the moment when it was stored, and again when it was read.
- **Fix.** The wish is kept whole. While none of its CPUs is there, the thread may use any, as in a cpuset on Linux (`kernel/src/calls/scheduling.rs`).
- **Test.** `turns::a_pinned_thread_keeps_its_cpu_*`, in `sandbox`.
- **Cost.** A thread that has named all of its CPUs no longer gains those that an update adds, as on Linux since 6.2. The set steers nothing, and is only reported back.
