# One paused backup stopped points for 60 s
Area: Commands and control

- **Showed.** It was paused while it made a digest, and a takeover 50 s later lost 55 s.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** A point with a digest could pause for 60 s anywhere, and a paused machine still answers keep-alives.
- **Fix.** A backup sends an empty piece twice a second while it makes a digest, and every point may pause for 3 s. After a try that has run out of time, the next gets more, so slow disks still get points.
- **Test.** `a_backup_is_heard_while_it_makes_a_digest`, in `hosting`. No cluster test pauses one at that moment.
