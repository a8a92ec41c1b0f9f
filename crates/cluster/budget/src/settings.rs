//! Every number that decides how fast a service may change. `journal/decisions/budget.md` has the measurements.

use std::time::Duration;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Taking input, and cutting.
pub mod rounds {
    use super::*;

    /// The period halves for each this much that the machine's [room](crate::Room) has beyond a reserve for bursts.
    pub const HALVING_ROOM: f64 = 0.16;
    pub const RESERVE: f64 = 0.15;
    pub const SHORTEST: Duration = Duration::from_micros(750);
    pub const LONGEST: Duration = ms(7);
    /// A service with many packets is what fills a machine, and this period takes a seventh off its cost.
    pub const LONGEST_FOR_MANY: Duration = ms(12);
    pub const IDLE_MEASURED_OVER: Duration = ms(500);
    /// Packets that come further apart than this are few, and a round for so few is mostly overhead.
    pub const FEW_PACKETS: Duration = Duration::from_micros(333);
    /// They gather for this many times the excess, in proportion to how busy the machine is.
    pub const WORTH_A_ROUND: u32 = 24;
    /// That lengthens the period only up to this.
    pub const LONGEST_FOR_FEW: Duration = ms(6);
    /// A further intake costs about 0.1 ms, and is worth that after a run of this length, for so many requests.
    pub const LONG_RUN: Duration = Duration::from_micros(700);
    pub const SEVERAL_REQUESTS: u32 = 4;
    /// How long a round waits for a program that is still serving requests.
    pub const MOST_PATIENCE: Duration = ms(10);
    pub const LEAST_PATIENCE: Duration = Duration::from_micros(750);
    /// Each time that this many more epochs are in flight, the shortest period doubles. So a long path
    /// doesn't use up [`MAX_IN_FLIGHT`](super::window::MAX_IN_FLIGHT).
    pub const DOUBLES_EVERY: usize = 8;
    /// With no output waiting, less than this is not worth an epoch: nobody can tell if it is lost.
    pub const WORTH_SHIPPING: u64 = 1 << 20;
    /// How long that much may wait. The next answer would have to wait for all of it to be shipped.
    pub const SILENT: Duration = ms(25);
    /// A program that is behind is cut only this often, unless its epoch is full.
    pub const WHILE_BEHIND: Duration = ms(60);
    /// After a cut, a busy program runs for this many times as long as it was stopped, up to a limit.
    pub const RESPITE_FACTOR: u32 = 3;
    pub const LONGEST_RESPITE: Duration = ms(100);
}

/// Sparing a program that leaves its input unread.
pub mod backlog {
    use super::*;

    /// It runs for as long as its input has waited, up to this, and up to this many times as long as a cut stops it.
    pub const LONGEST: Duration = ms(50);
    pub const PAUSES: u32 = 16;
    /// With this many bytes unread, a program that is awake has not finished its round.
    pub const BATCH: u64 = 512;
}

/// Telling clients that wait for each answer from those that don't.
pub mod clients {
    use super::*;

    /// Clients and their packets are counted for this long.
    pub const ACTIVE_FOR: Duration = ms(100);
    /// A round waits no longer than this share of them takes to ask. Under a half, one round is served while another commits.
    pub const AWAITED_SHARE: f64 = 0.3;
    /// Nor does it take further input once it has one part in so many of a crowd. Fewer are not worth two commits.
    pub const ROUNDS_FOR_A_CROWD: u32 = 3;
    pub const CROWD: u32 = 128;
    /// While requests keep coming, an epoch is full with this much in written pages, which takes a few ms to compare.
    pub const LARGEST_EPOCH: u64 = 16 << 20;
}

/// The bytes that may be on their way to the backups.
pub mod window {
    use super::*;

    /// The window is what can be committed in this time.
    pub const COMMIT_TIME: Duration = ms(50);
    pub const SMALLEST: u64 = 96 << 10;
    /// The least, unless its own machine is the limit. A far backup or a slow disk takes as long over a few
    /// bytes as over many, so a smaller window would only starve the program.
    pub const USUAL: u64 = 1 << 20;
    /// Bounds memory, and how long output is held when the link's share suddenly falls.
    pub const LARGEST: u64 = 8 << 20;
    pub const EPOCHS: u64 = 3;
    /// The program waits while this many epochs are uncommitted, as when the service is holding.
    pub const MAX_IN_FLIGHT: usize = 64;
    /// A newly dirtied page counts for at least this fraction of its size, however little of it has changed.
    /// It takes memory until it is committed, and the next such page may change entirely.
    pub const LEAST_DENSITY: u64 = 16;
    /// With no more than this on its way, a commit takes what a far backup or a slow disk makes any commit take.
    pub const UNLOADED: u64 = 128 << 10;
    /// Such a commit may have met a hiccup, and a busy program has no other to correct it.
    pub const UNLOADED_TRUSTED_FOR: Duration = ms(5000);
    pub const LONGEST_UNLOADED: Duration = ms(250);
    /// Behind flushes as slow as this, any server's epochs are full, and a heavy one's window would all but stop it.
    pub const SLOW_FLUSH: Duration = ms(200);
    /// A flush may also be slow for its bytes, and a larger window would make that worse. This bounds how much.
    pub const SLOWEST_FLUSH: Duration = ms(500);
    /// A commit waits for up to two flushes, so from this on the replicas tell of their disks, in such steps.
    pub const FLUSH_STEP: Duration = ms(25);
}

/// Letting the changes of a program that is starting merge. `journal/decisions/cold-compilers.md` has the measurements.
pub mod merging {
    use super::*;

    /// Its log lines are this late at most, and a failover has it repeat about this much.
    pub const LONGEST: Duration = ms(2000);
    /// An epoch is what can be committed in this time. So backups stay current, and the first client waits for two at most.
    pub const COMMIT_TIME: Duration = ms(800);
    /// It is at most so many times as large as the one that has shown that rate.
    pub const GROWTH: u64 = 8;
    pub const LARGEST: u64 = 256 << 20;
}

/// Slowing down for a backup that falls behind.
pub mod lag {
    use super::*;

    /// A backup is behind if, at the end of a period, it lacks what there was at its start.
    pub const PERIOD: Duration = ms(500);
    pub const SHORTEST: Duration = ms(1);
    pub const LONGEST: Duration = ms(64);
    /// What the interval is multiplied by, in each period with such a backup.
    pub const WHILE_BEHIND: f64 = 2.0;
    pub const WHILE_SLIPPING: f64 = 1.25;
    pub const WHILE_KEEPING_UP: f64 = 0.875;
    pub const WHILE_STOPPED: f64 = 0.5;
    /// A backup is gaining if it stores this many entries for each new one.
    pub const GAINING: f64 = 1.25;
    /// It keeps up at this ratio, as a far backup's count is a little off in every period.
    pub const KEEPING_UP: f64 = 63.0 / 64.0;
    /// Lags, as parts of a period, below which it keeps up anyway, and above which it is slipping.
    pub const SLIGHT: f64 = 0.125;
    pub const SLIPPING: f64 = 0.5;
    /// A backup that doesn't gain in this many periods of the longest interval is left to itself for a while,
    /// which is enough for control to replace it.
    pub const LAST_CHANCES: u32 = 3;
    pub const LEFT_ALONE_FOR: Duration = ms(60_000);
    /// A program that has no clients waits for a current backup which is this late, and lacks this many bytes.
    pub const STRAINED_AFTER: Duration = ms(100);
    pub const STRAINED_BY: u64 = 2 << 20;
}

/// Feeding the backup that commits don't need.
pub mod batches {
    use super::*;

    /// A batch gathers for between these times, and the next epoch takes it along.
    pub const SHORTEST: Duration = ms(8);
    pub const LONGEST: Duration = ms(64);
    /// If none has come this much later, it goes alone.
    pub const GRACE: Duration = ms(8);
    /// A larger batch would save nothing more.
    pub const FULL: u64 = 192 << 10;
    /// A commit is overdue, and goes to both backups, after this many times as long as those usually take.
    pub const OVERDUE_FACTOR: u32 = 2;
    pub const SOONEST_OVERDUE: Duration = Duration::from_micros(200);
    pub const LATEST_OVERDUE: Duration = ms(10);
}

/// Applying committed epochs to a backup's image, in batches.
pub mod applying {
    use super::*;

    /// A batch begins with the first acknowledgement this long after the last began, or once it has this many bytes.
    pub const SOONEST: Duration = ms(200);
    pub const FULL: u64 = 1 << 20;
    /// By then it goes on though an acknowledgement is owed.
    pub const LATEST: Duration = ms(250);
    /// What is beyond this is applied at once.
    pub const OVERFULL: u64 = 2 << 20;
    /// It goes in slices of about this many bytes. Each is over well before the next, so a new epoch waits for only one.
    pub const SLICE: u64 = 32 << 10;
    pub const BETWEEN_SLICES: Duration = Duration::from_micros(500);
}

/// Judging what a program asks of its machine.
pub mod usage {
    use super::*;

    pub const PERIOD: Duration = ms(1000);
    /// A program is throttled from a period in which it waits for this long.
    pub const THROTTLED: Duration = ms(200);
    /// A server that is only catching up on requests waits for less.
    pub const NEARLY_ALL: Duration = ms(850);
    /// A program is heavy from the second period in which it dirties this many bytes in bulk for each second that it
    /// may run, and this many for each packet that it sends. At the reference load a packet stands for up to 30 kB.
    pub const HEAVY_FOR_A_SECOND: f64 = 8e6;
    pub const HEAVY_FOR_A_PACKET: f64 = 128e3;
    /// An epoch that is not full is bulk from this size.
    pub const BULK: u64 = 1 << 20;
    /// A machine is overloaded from a period in which the replica waits this long for a core, and its program
    /// has work left over at most cuts.
    pub const OVERLOADED: Duration = ms(100);
    /// Each verdict stands until its cause has fallen to this fraction, so that reports don't flicker.
    pub const HYSTERESIS: u32 = 4;
}

/// Sharing a machine's link, disk and cores.
pub mod sharing {
    use super::*;

    /// How often a heavy primary tells its backups, and a busy light replica its machine.
    pub const REMINDER: Duration = ms(500);
    /// How long they believe it.
    pub const BELIEVED_FOR: Duration = ms(2000);
    /// The part of the disk's time that heavy replicas have together.
    pub const SHARE_OF_DISK: f64 = 0.25;
    /// A disk that has hung for a while must not be booked for longer still.
    pub const LONGEST_DISK_WAIT: Duration = ms(50);
}

/// A core of its own for a primary.
pub mod home {
    use super::*;

    pub const PERIOD: Duration = ms(500);
    /// The share of a core that the primary's thread must take. With less it would only keep a core from a busier one.
    pub const LEAST_WORK: f64 = 0.07;
    /// With this share of the machine idle, an overloaded service leaves its home, and one that has outgrown it gets more.
    pub const BETTER_ELSEWHERE: f64 = 0.15;
    /// The share of the time that a program has requests in hand. Above this it has outgrown one carrier, until it is below.
    pub const SERVING: std::ops::Range<f64> = 0.35..0.6;
}

/// Turns on the machine's link.
pub mod link {
    use super::*;

    /// The rest is for packet headers, client traffic and heartbeats.
    pub const SHARE: f64 = 0.8;
    /// How long a turn occupies the link, and so about how long a light sender can find it busy.
    pub const TURN: Duration = Duration::from_micros(200);
    pub const SMALLEST_TURN: usize = 8 << 10;
    /// How many turns a light sender gets in a round, and may take in advance.
    pub const LIGHT_TURNS: usize = 8;
    /// Time that the link stood idle can be booked for this long, which makes up for senders that wake late.
    pub const GRACE: Duration = Duration::from_micros(800);
    /// A wait for a turn of at least this shows that others want the link too, or that it is slow.
    pub const TELLING_WAIT: Duration = ms(1);
    pub const CONTENDED_FOR: Duration = ms(1000);
    /// A link that gets fewer bytes a second than this is much slower than compressing them.
    pub const WORTH_PACKING: f64 = 200e6;
    /// Backlogs that differ by less than this are as good as equal.
    pub const LEVEL_WITHIN: usize = 128 << 10;
    /// Any replica can write the machine's bookings, so none is believed for longer than this.
    pub const LONGEST_QUEUE: Duration = ms(1000);
    /// Round trips from the first of these are put down to distance, up to the second.
    pub const FAR: Duration = ms(20);
    pub const FARTHEST: Duration = ms(700);
    /// A lossy path may be thin too, and allowing for more than this would queue output for seconds.
    pub const LONGEST_REPAIR: Duration = ms(400);
}

/// Copies of an image, which share the node's budget for rebuilds.
pub mod copies {
    use super::*;

    /// Goes at full speed, so that a replica that was only briefly away is not kept waiting.
    pub const FREE_BYTES: usize = 4 << 20;
    /// A favoured copy goes on this long before its booking is over, so that it has booked again by then.
    pub const LEAD: Duration = ms(2);
    /// So much of the budget that has gone unused may be made up for, as after a wait for a core or the other end.
    pub const CREDIT: Duration = ms(40);
    /// Any other copy sends a chunk this often, to stay alive.
    pub const LONGEST_WAIT: Duration = ms(1000);
    /// A chunk takes at least this many times as long as its thread has waited for a core.
    pub const QUEUE_FACTOR: u32 = 4;
    /// That slows a node's copies to no less than this many bytes a second, for about an eighth of a core.
    pub const LEAST_RATE: f64 = 64e6;
    /// The same for the repair of a lost copy, for a third of a core. A fleet whose racks are far apart has a lower budget.
    pub const LEAST_REPAIR_RATE: f64 = 160e6;
    /// A whole copy goes to the other source if that has this much less to send.
    pub const LESS_BUSY_BY: Duration = ms(1500);
    /// Any replica can write what its node has promised to send, so no more than this is believed.
    pub const LONGEST_PROMISE: Duration = ms(600_000);
    /// A copy's connection is judged after each such time.
    pub const TRIAL: Duration = ms(400);
    /// A program that would outrun a copy may fill what is left of the log in no less than this time.
    pub const LOG_LASTS: Duration = ms(4000);
    /// It keeps this many bytes a second, well above a busy server's, until it has outrun one.
    pub const FIRST_LEAST_LOG_RATE: f64 = 8e6;
    /// Each copy that it outruns halves both rates, up to this many times.
    pub const MOST_SLOWINGS: u32 = 3;
    /// Its clients wait for this long at most.
    pub const LONGEST_SPACING: Duration = ms(1000);
    /// How often a waiting thread looks whether it has become favoured.
    pub const RECHECK: Duration = ms(20);
}
