# One service's reports filled etcd, and drove the operator's terminal
Area: Security

- **Showed.** Three replicas that kept giving new reasons of 60 kB made etcd grow by 11 MB a second. `status` printed those texts with their escape
  sequences.
- **Cause.** Nothing bounded a report's texts or lists, or how often it was written.
- **Fix.** Texts are cut to 600 printable letters, and lists to a few dozen items, at [each wall](false-figures.md). So are the texts of refusals.
  One replica's report is published 60 times at once and then once in 2 s, and its daemon reads 100 of its costly notices a second. What one replica's
  copies cause to be sent to its neighbours no longer ends one whose queue is full.
- **Test.** `a_replica_that_keeps_changing_its_report_is_published_seldom_and_delays_no_other`, and
  `security::claims::a_replicas_false_figures_and_texts_harm_nobody_else`.
- **Cost.** The controller may hear up to 4 s late of a replica whose report has changed over 60 times in a short while. `status` lists 64 unsupported
  calls, and not 256.
