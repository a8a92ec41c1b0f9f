# Replication: what Raft decides, and what a restart means
Area: Failover

- **Problem.** Raft assumes that a member remembers its votes and its log, and ours may come back with an old disk.
- **Choice.** Treat each restarted replica as a stranger with no vote, and change members through joint rosters.
- **Result.** Ordinary elections never depend on a disk. The model finds a lost answer if they do.

Raft assumes that a member remembers its votes and its log. Ours acknowledge from memory in one mode, and in
either mode can come back with an old disk and not know it. The `raft` crate also wants ticks, which an idle service must not have.

**A restart makes a stranger.** Each start has a fresh id and no vote, so ordinary elections and commits never depend on a disk.
The disk matters in one place, the rally of a group that has mostly restarted, and there every voter's node must take part.
The model shows that both halves are needed: with the vote kept across a restart, or with a rally of a mere majority, it finds a lost answer.

**Joint rosters, in force when appended.** I first planned single changes. On paper, replacing a dead voter that way goes through
four voters of which one is dead, where losing the newcomer stops two healthy replicas; or through two voters. Under a joint roster the two
that stay are a quorum throughout. Rosters that count only when applied, as the crate has it, leave a moment in which a backup doesn't know that it
has a new partner. Going back from a joint roster to the old one looked useful, and is unsafe: the old and new sets can each have a majority.

**We send the entries, and the crate keeps the rules.** Reading its source showed that its window counts messages and not bytes, that
each heartbeat answer sends a probing backup the same entries again, and that it has one acknowledgement where we need two (received, and stored).
So it sees only indexes and terms, and decides votes, log matching and commit. A test counts the result: 4,000 messages for 1,000 epochs, and
no timer once idle. None of these alternatives was built or measured.
