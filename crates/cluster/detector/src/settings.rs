//! Every number that decides who has failed. `journal/decisions/one-detector.md` has the reasons and measurements.

use std::time::Duration;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Between nodes.
pub mod heartbeats {
    use super::*;

    /// For a primary, and over a link in doubt.
    pub const INTERVAL: Duration = ms(40);
    /// For the other replicas, on whose failure few clients or none wait, one heartbeat in this many.
    pub const SLOW_EVERY: u32 = 5;
    /// A primary with fewer epochs a second than this, on a node with more replicas than that, is *quiet*, and
    /// counts among the others. Watching it closely would cost more than its requests do.
    pub const QUIET_EPOCHS: f64 = 5.0;
    pub const FEW_REPLICAS: usize = 12;
    /// Every other one is padded to about what a link between replicas needs at least.
    pub const LARGE: usize = 1150;
}

/// Between the heartbeats of a primary on which many clients wait.
pub mod pulses {
    use super::*;

    pub const PULSE: Duration = ms(10);
    pub const IN_AN_INTERVAL: u32 = (heartbeats::INTERVAL.as_millis() / PULSE.as_millis()) as u32;
    /// Such a primary cuts this many epochs a second, or gets this many packets. The busiest cut the fewest epochs.
    pub const BRISK_EPOCHS: f64 = 50.0;
    pub const BRISK_PACKETS: f64 = 500.0;
    /// They go on for so many intervals after the need, by when a silent replica is suspected and none are expected.
    pub const OUTLAST_BY: u32 = 15;
    /// Its machine is *late* when a pulse is overdue by this much, or by this many times the longest that one lately was.
    pub const GRACE: Duration = ms(40);
    pub const MARGIN: u32 = 4;
    pub const DELAY_COUNTS_FOR: Duration = ms(300_000);
    /// Until it has been watched for this long, it has no record.
    pub const PROBATION: Duration = ms(2000);
    /// After this long its record is trusted down to that grace, unless it or its observer is pressed.
    pub const STEADY_AFTER: Duration = ms(5000);
    pub const GRACE_IF_STEADY: Duration = ms(15);
}

/// When a primary leaves a machine that lacks cores. `journal/decisions/moving-by-waits.md` has the measurements.
pub mod moves {
    use std::ops::Range;

    use super::*;

    /// While clients wait this long, their machines measure their room. From that long their primary may leave.
    pub const NOTICEABLE: Duration = ms(25);
    pub const LONG: Duration = ms(100);
    /// No burst explains this, and it leaves no time to wait for another primary's move.
    pub const URGENT: Duration = ms(250);
    /// Nor is that worth waiting for on a machine from which this share is withheld.
    pub const HOPELESS: f32 = 0.5;
    /// A machine that loses this share delays its own packets, and had better lose an election.
    pub const ROBBED: f32 = 0.3;
    pub const MOST_AT_ONCE: usize = 8;
    /// An epoch this large takes its time on any link.
    pub const BULKY: u64 = 4 << 20;

    pub const READING: Duration = heartbeats::INTERVAL;
    /// How many readings a judgement needs, and how many are kept.
    pub const READINGS: Range<usize> = 3..7;
    /// Where single readings scatter, the mean of so many is compared too.
    pub const LATELY: usize = 25;
    /// By so many standard deviations of a reading, the best of three and that mean may be too high by chance.
    pub const BY_CHANCE: (f32, f32) = (5.0, 1.0);
    pub const SCATTER_COUNTS_FOR: Duration = pulses::DELAY_COUNTS_FOR;
    /// A trial lasts so many readings, the next comes no sooner than this, and its result holds until that has ended.
    pub const TRIAL: usize = 3;
    pub const BETWEEN_TRIALS: Duration = ms(600);
    pub const TRIAL_HOLDS_FOR: Duration = ms(1000);
    /// How many a mean needs, and how many are kept.
    pub const TRIALS_IN_A_MEAN: Range<usize> = 2..5;
    pub const MOST_PAUSE_BETWEEN_CALLS: Duration = ms(2400);
    /// A machine's usual idle time is a moving average over this long, which outlasts a burst.
    pub const USUAL_OVER: Duration = ms(2000);
    /// For so long a heartbeat's word of room holds, and a request for a welcome.
    pub const FRESH_FOR: Duration = ms(100);
    /// And for so long, word of clients that wait.
    pub const LINGER: Duration = ms(1000);

    /// The machine is to blame only if the service has wanted this much of a core more than it got.
    pub const LOST: f32 = 0.15;
    /// A machine is *slower* than another if so much more of its time is withheld. The other must then have this share
    /// of what the service uses to spare. Its own services make up the rest, with longer rounds.
    pub const SLOWER_BY: f32 = 0.15;
    pub const SPARE_IF_FASTER: f32 = 0.5;
    /// Once clients have waited that long, this much between the last second's means will do, though it may be chance.
    pub const SLOWER_IF_HARMED: (Duration, f32) = (ms(400), 0.25);
    /// It is *fuller* if the other has so many times as much to spare. That must be this many times what the service
    /// uses, or it would soon come back, and at least that many cores.
    pub const FULLER_BY: f32 = 4.0;
    pub const HEADROOM: f32 = 1.5;
    pub const LEAST_ROOM: f32 = 0.25;
    /// Once clients have waited for so long, the usual idle time shows the cause, and less will do.
    pub const CHRONIC: Duration = ms(3000);
    pub const HEADROOM_IF_CHRONIC: f32 = 1.2;
    /// It also counts as fuller for a service that is denied this share of what it wants, for so long. With any less, its
    /// threads may only be waiting for each other.
    pub const SHUT_OUT: (f32, Duration) = (0.98, process::STARVED);
    /// A machine with nothing to spare does if a thread gets so many times as much there as on a slower one. If neither
    /// is slower, it takes that many times, and a service that is denied this share of what it wants.
    pub const MORE_IF_FASTER: f32 = 1.5;
    pub const MORE_IF_EMPTIER: f32 = 3.0;
    pub const CROWDED_OUT: f32 = 0.67;
    pub const CROWDING_COUNTS_FOR: Duration = ms(400);
    /// Only this many times in one trial needs no other evidence.
    pub const BEYOND_CHANCE: f32 = 10.0;
    /// A stop's backlog lasts for this long.
    pub const AFTER_A_STOP: Duration = ms(800);
    /// In the mean of several trials fewer times will do, if none of the other machine's own clients have lately waited long.
    pub const MORE_IF_ALONE: f32 = 2.0;
    /// A trial is too short to compare smaller shares.
    pub const LEAST_SHARE: f32 = 0.08;
    /// A new primary fills its machine by catching up.
    pub const SETTLING: Duration = ms(1000);

    /// A primary that has not handed over in this time is deposed, and one that is silent in half of it. If that fails
    /// too, it stays after that time.
    pub const HANDOVER: Duration = ms(200);
    pub const GIVEN_UP_AFTER: Duration = ms(1500);
    /// A service rests after a move, and twice as long after each further one, until it has stayed for so much longer.
    pub const FIRST_REST: Duration = ms(500);
    pub const MOST_DOUBLINGS: u8 = 8;
    pub const STAYED: Duration = ms(10_000);
    /// A machine that a primary has left is slow until it has had room for this long.
    pub const SLOW_FOR: Duration = ms(5000);
}

/// How long a replica's node may be silent.
pub mod timeout {
    use super::*;

    pub const SHORTEST: Duration = ms(200);
    /// It leaves time to fail over within the promised stall. Backups always get this long.
    pub const LONGEST: Duration = ms(1000);
    /// A daemon that has just started gives up on a replica that has said nothing once another of its service has been
    /// heard for this long, which is three times.
    pub const BESIDE_A_SURVIVOR: Duration = ms(480);
    /// A silence of this many intervals that ends by itself is a *lapse*, and earns this many times its length.
    pub const MARGIN: u32 = 3;
    /// A longer silence was a failure, and says nothing about the next.
    pub const LONGEST_LAPSE: Duration = ms(2000);
    /// The shorter pauses that [pulses](super::pulses) remember for minutes earn this many times their length.
    pub const MARGIN_OVER_PAUSES: u32 = 2;
    pub const LAPSE_COUNTS_FOR: Duration = ms(10_000);
    /// After such a failure the replica is reported as *absent*, and another copy is begun.
    pub const ABSENT: Duration = LONGEST_LAPSE;
}

/// When a link is bad, though not dead.
pub mod link {
    use super::*;

    /// This many heartbeats lost, of the last so many: about a second's worth.
    pub const LOST: (u32, u32) = (4, 24);
    /// Where that may be overload, it must go on for this long, while the other link loses none.
    pub const LASTING_LOSS: Duration = ms(1000);
    pub const LOSS_REMEMBERED_FOR: Duration = ms(10_000);
    /// More than this in a row is an outage or a restart, which silence has shown already.
    pub const LONGEST_RUN: u8 = 5;
    /// A heartbeat is late if its round trip takes this much longer than usual.
    pub const LATE: Duration = ms(10);
    /// While either machine is *pressed*, by its own heavy traffic or for want of cores, only this much counts as
    /// late. Less may be a queue that its work has made, and that would follow a service wherever it went.
    pub const LATE_WHEN_PRESSED: Duration = ms(200);
    /// A machine counts as pressed for this long afterwards, since that comes and goes, and its queues take time to empty.
    pub const PRESSURE_COUNTS_FOR: Duration = ms(3000);
    /// An echo that the other node held for longer times nothing: its clock may run 1% apart from this one's.
    pub const LONGEST_HOLD: Duration = ms(400);
    /// Of the last 32, this many late ones make a link slow, and it stays so down to that many.
    pub const SLOW: (u32, u32) = (16, 4);
    /// While a primary's clients wait for the network, this many in a row do.
    pub const SLOW_IF_FELT: u32 = 3;
    /// The usual delay rises at this rate, to follow routes that change for good.
    pub const DRIFT: f64 = 0.001;
    /// A link that turns slow this soon after a service's arrival has been filled by that service.
    pub const SETTLING_IN: Duration = ms(3000);
}

/// Between a daemon and its own replicas' processes.
pub mod process {
    use super::*;

    /// How often a primary that is not quiet is asked for a sign of life, and how often the others are.
    pub const PING: (Duration, Duration) = (ms(250), ms(1000));
    /// While it owes an answer, its main thread is looked at this often. From the second look it is *busy*.
    pub const LOOK: Duration = ms(100);
    /// It is suspected when that thread has slept this long at a stretch.
    pub const BLOCKED: Duration = ms(1500);
    /// If it has waited this long for a core and got none at all, its clients are taken to wait.
    pub const STARVED: Duration = ms(1000);
    /// A primary that has led for [`ENDLESS`] is given up after so much work without an answer. Its successor is not.
    pub const LONG_WORK: Duration = ms(10_000);
    /// It may hold the only other current copy in its memory, so it gets long to come back before it is killed.
    pub const KILLED: Duration = ms(30_000);
    /// So much work without an answer is taken for an endless loop. Each process that is killed for that
    /// doubles it for the next, so that work which does end gets done.
    pub const ENDLESS: Duration = ms(60_000);
}

/// Between the replicas of a service, unless the one that owes the answer is busy.
pub mod replica {
    use super::*;

    /// A primary doesn't count on a backup that owes an answer, or on its own disk, for this long.
    pub const OVERDUE: Duration = ms(1000);
    /// A backup gives up on a primary that says nothing for this long, after someone has had doubts.
    pub const UNANSWERED: Duration = ms(1500);
    /// Or on one that still says that it hears no majority, this long after it first did. Or that has failed for this long to give a base file.
    pub const ISOLATED: Duration = ms(300);
    /// Verdicts travel apart from a replica's own messages, and either may be ahead by this much.
    pub const SKEW: Duration = ms(200);
}
