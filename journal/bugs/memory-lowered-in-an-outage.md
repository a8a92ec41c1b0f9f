# A lower memory limit was not refused during an outage
Area: Commands and control

- **Showed.** `apply` of an old line with too little `--memory` is refused. During a power cut it waited, and succeeded, and the program was killed with all its keys as soon as it was back.
- **Found by** an independent check of the operator's tools.
- **Cause.** With no report, the service seemed to use nothing.
- **Fix.** A limit is lowered only while the service serves, or its program has ended.
- **Test.** `life::updates::a_memory_limit_is_not_lowered_*`.
- **Cost.** Such an update fails at once, where it waited for a minute.
