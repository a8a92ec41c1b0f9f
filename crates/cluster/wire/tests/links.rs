//! Two ends of a QUIC link on loopback, with a clock that the test moves.

use std::collections::VecDeque;
use std::net::UdpSocket;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::{Rng, RngCore, SeedableRng};
use wire::quic::{Datagrams, Error, Introduction, Lane, Link, Socket};
use wire::tls::Route;
use wire::{Authority, Identity, Protocol, Role};

const MS: Duration = Duration::from_millis(1);

struct End {
    socket: Socket,
    link: Link,
    frames: Vec<Bytes>,
    /// Runs of datagrams that have come.
    wake_ups: usize,
    largest_datagram: usize,
    /// What is on its way here, and when each arrives.
    path: VecDeque<(Instant, Datagrams)>,
    /// When the queue of that path will be empty.
    drained_at: Instant,
}

struct Pair {
    now: Instant,
    ends: [End; 2],
    loss: f64,
    path_mtu: usize,
    delay: Duration,
    /// Each datagram takes up to this much longer, whatever the others take.
    jitter: Duration,
    /// For how long a run of datagrams occupies the path.
    time_for_each: Duration,
    random: rand::rngs::StdRng,
}

fn node(name: &str) -> Identity {
    Identity::new(Role::Node, name).unwrap()
}

/// Has a run come again, one datagram at a time.
fn send_singly(run: Datagrams, port: u16) {
    let socket = UdpSocket::bind(("127.0.0.1", 0)).unwrap();
    for datagram in run {
        socket.send_to(&datagram, ("127.0.0.1", port)).unwrap();
    }
}

impl Pair {
    /// The second end expects n1, and is called by `caller`.
    fn called_by(caller: &str) -> Self {
        let (authority, now) = (Authority::generate().unwrap(), Instant::now());
        let sockets = [(); 2].map(|()| Socket::bind(([127, 0, 0, 1], 0).into()).unwrap());
        let introduce = |end: usize, name| Introduction {
            address: ([127, 0, 0, 1], sockets[end].port().unwrap()).into(),
            peer: node(name),
            route: Route::Daemon,
            protocol: Protocol::newest(),
            mtu: 1500,
        };
        let credentials = |name| authority.issue(node(name), &[]).unwrap();
        let mut links = [
            Link::connect(now, &credentials(caller), introduce(1, "n2")).unwrap(),
            Link::accept(&credentials("n2"), introduce(0, "n1")).unwrap(),
        ]
        .into_iter();
        let ends = sockets.map(|socket| End {
            socket,
            link: links.next().unwrap(),
            frames: Vec::new(),
            wake_ups: 0,
            largest_datagram: 0,
            path: VecDeque::new(),
            drained_at: now,
        });
        let (delay, jitter, time_for_each) = Default::default();
        Self {
            now,
            ends,
            loss: 0.0,
            path_mtu: usize::MAX,
            delay,
            jitter,
            time_for_each,
            random: SeedableRng::seed_from_u64(1),
        }
    }

    fn established() -> Self {
        let mut pair = Self::called_by("n1");
        pair.run(1000 * MS).unwrap();
        pair.ends.iter_mut().for_each(|end| end.wake_ups = 0);
        pair
    }

    fn run(&mut self, span: Duration) -> Result<(), Error> {
        for _ in 0..span.as_millis() {
            self.now += MS;
            for End { socket, link, frames, wake_ups, largest_datagram, path, drained_at } in &mut self.ends {
                let port = socket.port().unwrap();
                while socket.receive(|datagrams| {
                    if !self.jitter.is_zero() && datagrams.size() > datagrams.next_size() {
                        return send_singly(datagrams, port);
                    }
                    *wake_ups += 1;
                    *largest_datagram = datagrams.next_size().max(*largest_datagram);
                    *drained_at = self.now.max(*drained_at) + self.time_for_each;
                    if self.random.random_bool(self.loss) || datagrams.next_size() > self.path_mtu {
                        return;
                    }
                    let at = *drained_at + self.delay;
                    if self.jitter.is_zero() {
                        path.push_back((at, datagrams));
                    } else {
                        let at = at + self.jitter.mul_f64(self.random.random());
                        path.insert(path.partition_point(|(other, _)| *other <= at), (at, datagrams));
                    }
                }) {}
                while let Some((_, datagrams)) = path.pop_front_if(|(at, _)| *at <= self.now) {
                    link.handle(self.now, datagrams);
                }
                link.receive(self.now, |frame| frames.push(frame))?;
                link.hand_over(self.now, 64 << 10)?;
                link.transmit(self.now, socket, false);
            }
        }
        Ok(())
    }
}

#[test]
fn frames_of_every_size_arrive_whole_and_in_order_through_loss() {
    let mut pair = Pair::called_by("n1");
    let frames = [0, 1, 4095, 16384, 65537, 20 << 20, 3].map(|size| {
        let mut frame = vec![0; size];
        pair.random.fill_bytes(&mut frame);
        Bytes::from(frame)
    });
    for frame in &frames {
        pair.ends[0].link.send(Lane::Bulk, &[frame.slice(..frame.len() / 3), frame.slice(frame.len() / 3..)]);
    }
    pair.loss = 0.1;
    pair.run(10_000 * MS).unwrap();
    assert!(pair.ends[1].frames == frames);
}

#[test]
fn an_urgent_frame_overtakes_bulk() {
    let mut pair = Pair::established();
    pair.ends[0].link.send(Lane::Bulk, &[vec![0; 4 << 20].into()]);
    pair.run(5 * MS).unwrap();
    pair.ends[0].link.send(Lane::Urgent, &[vec![1].into()]);
    pair.run(1000 * MS).unwrap();
    assert_eq!(Vec::from_iter(pair.ends[1].frames.iter().map(|frame| frame[0])), [1, 0]);
}

#[test]
fn a_link_resumes_at_once_however_long_the_outage_and_however_full_its_window() {
    for (outage, size) in [(1000, 1), (8000, 1), (8000, 4 << 20)] {
        let mut pair = Pair::established();
        pair.loss = 1.0;
        pair.ends[0].link.send(Lane::Bulk, &[vec![0; size].into()]);
        pair.run(outage * MS).unwrap();
        pair.loss = 0.0;
        pair.run(300 * MS).unwrap();
        assert_eq!(pair.ends[1].frames.len(), 1, "after {outage} ms, with {size} bytes");
    }
}

#[test]
fn a_standstill_is_not_taken_for_the_round_trip_by_which_a_link_paces_itself() {
    let mut pair = Pair::established();
    // The answer is in the socket when the first end stops.
    pair.ends.iter_mut().for_each(|end| end.link.send(Lane::Urgent, &[Bytes::from_static(b"before")]));
    pair.run(MS).unwrap();
    pair.now += 10_000 * MS;
    for end in [0, 1, 0, 1] {
        pair.run(50 * MS).unwrap();
        pair.ends[end].link.send(Lane::Urgent, &[Bytes::from_static(b"after")]);
    }
    pair.run(5000 * MS).unwrap();

    pair.ends[0].link.send(Lane::Bulk, &[vec![1; 300 << 10].into()]);
    pair.run(15 * MS).unwrap();
    assert_eq!(pair.ends[1].frames.last().unwrap().len(), 300 << 10);
    assert!(pair.ends[0].link.round_trips().unwrap().0 < 30 * MS);
}

#[test]
fn acknowledgements_ride_on_frames_and_an_idle_link_has_no_timer() {
    let mut pair = Pair::established();
    for (end, size) in [(0, 10_000), (1, 50)].repeat(100) {
        pair.ends[end].link.send(Lane::Bulk, &[vec![0; size].into()]);
        pair.run(2 * MS).unwrap();
    }
    pair.run(1000 * MS).unwrap();
    for End { link, frames, wake_ups, .. } in &pair.ends {
        assert_eq!((frames.len(), link.deadline()), (100, None));
        assert!(*wake_ups <= 105, "{wake_ups}");
    }
}

#[test]
fn another_node_than_was_introduced_is_turned_away_unheard() {
    let mut pair = Pair::called_by("n3");
    pair.ends[0].link.send(Lane::Urgent, &[vec![1].into()]);
    assert!(matches!(pair.run(1000 * MS), Err(Error::Impostor(_))));
    assert!(pair.ends[1].frames.is_empty());
}

#[test]
fn a_long_path_that_loses_a_little_still_carries_much() {
    let mut pair = Pair::established();
    (pair.delay, pair.loss) = (50 * MS, 0.02);
    // Five megabytes a second, in pieces that are each lost alone.
    for _ in 0..10_000 {
        pair.ends[0].link.send(Lane::Bulk, &[vec![0; 5000].into()]);
        pair.run(MS).unwrap();
    }
    pair.run(3000 * MS).unwrap();
    assert_eq!(pair.ends[1].frames.len(), 10_000);
    assert!(pair.ends[0].link.is_lossy() && !Pair::established().ends[0].link.is_lossy());
}

#[test]
fn a_busy_link_keeps_up_on_a_path_that_reorders() {
    for (jitter, loss) in [(20, 0.0), (100, 0.0), (200, 0.0), (20, 0.01), (100, 0.01)] {
        let mut pair = Pair::established();
        (pair.jitter, pair.loss) = (jitter * MS, loss);
        let mut longest = Duration::ZERO;
        // Five megabytes a second.
        for sent in 1..=500 {
            pair.ends[0].link.send(Lane::Bulk, &[vec![0; 100_000].into()]);
            pair.run(20 * MS).unwrap();
            longest = longest.max(20 * MS * (sent - pair.ends[1].frames.len() as u32));
        }
        assert!(longest < 3000 * MS, "{jitter} ms, {loss}: it fell {longest:?} behind");
    }
}

/// Sends frames `gap` apart. Returns how long one took on average, and the runs of datagrams for each.
fn stream(pair: &mut Pair, count: usize, gap: Duration) -> (Duration, f64) {
    let ([_, End { frames, wake_ups, .. }], mut took) = (&mut pair.ends, Duration::ZERO);
    (*frames, *wake_ups) = Default::default();
    for sent in 1..=count {
        pair.ends[0].link.send(Lane::Bulk, &[vec![0; 1000].into()]);
        pair.run(gap).unwrap();
        took += gap * (sent - pair.ends[1].frames.len()) as u32;
    }
    let runs = pair.ends[1].wake_ups as f64 / count as f64;
    pair.run(20_000 * MS).unwrap();
    assert_eq!(pair.ends[1].frames.len(), count);
    (took / count as u32, runs)
}

#[test]
fn frames_on_a_long_and_lossy_path_seldom_wait_for_a_repair() {
    let mut pair = Pair::established();
    (pair.delay, pair.loss) = (100 * MS, 0.05);
    let (took, _) = stream(&mut pair, 30_000, MS);
    assert!(took < 300 * MS, "{took:?}");
}

#[test]
fn nothing_is_sent_twice_on_a_path_that_is_short_or_congested_or_no_longer_lossy() {
    for (delay, loss, later_loss) in [(5 * MS, 0.05, 0.05), (100 * MS, 0.2, 0.2), (100 * MS, 0.05, 0.0)] {
        let mut pair = Pair::established();
        (pair.delay, pair.loss) = (delay, loss);
        stream(&mut pair, 3000, 5 * MS);
        pair.loss = later_loss;
        let (_, runs) = stream(&mut pair, 3000, 5 * MS);
        assert!(runs < 1.7, "{delay:?}, {loss}: {runs}");
    }
}

#[test]
fn a_long_and_lossy_path_with_room_for_one_copy_is_not_filled_by_two() {
    // From a queue that grows at once to one that grows by a fiftieth of the time.
    for micros in [3600, 2600, 2200, 2040] {
        let mut pair = Pair::established();
        (pair.delay, pair.loss, pair.time_for_each) = (45 * MS, 0.01, Duration::from_micros(micros));
        let mut longest = Duration::ZERO;
        for _ in 0..10_000 {
            pair.ends[0].link.send(Lane::Bulk, &[vec![0; 1000].into()]);
            pair.run(4 * MS).unwrap();
            longest = longest.max(pair.ends[1].drained_at.saturating_duration_since(pair.now));
        }
        assert!(longest < 400 * MS, "{micros}: a queue of {longest:?}");
    }
}

/// Sends half a megabyte, and returns the size of the largest datagram that it took.
fn largest_datagram_of_a_frame(pair: &mut Pair) -> usize {
    (pair.ends[1].frames, pair.ends[1].largest_datagram) = Default::default();
    pair.ends[0].link.send(Lane::Bulk, &[vec![0; 512 << 10].into()]);
    pair.run(1000 * MS).unwrap();
    assert_eq!(pair.ends[1].frames.len(), 1);
    pair.ends[1].largest_datagram
}

#[test]
fn packets_are_large_only_while_their_fragments_get_through() {
    for (loss, path_mtu) in [(0.3, usize::MAX), (0.0, 1250)] {
        let mut pair = Pair::established();
        assert_eq!(largest_datagram_of_a_frame(&mut pair), 1452);
        (pair.loss, pair.path_mtu) = (loss, path_mtu);
        assert_eq!([(); 3].map(|()| largest_datagram_of_a_frame(&mut pair))[2], 1200);
        (pair.loss, pair.path_mtu) = (0.0, usize::MAX);
        assert_eq!([(); 8].map(|()| largest_datagram_of_a_frame(&mut pair))[7], 1452);
    }
}

#[test]
fn a_busy_link_goes_on_at_once_when_its_path_stops_taking_large_datagrams() {
    for size in [3000, 30_000] {
        let mut pair = Pair::established();
        assert_eq!(largest_datagram_of_a_frame(&mut pair), 1452);
        pair.path_mtu = 1400;
        for _ in 0..100 {
            pair.ends[0].link.send(Lane::Bulk, &[vec![0; size].into()]);
            pair.run(5 * MS).unwrap();
        }
        assert!(pair.ends[1].frames.len() > 50, "{} frames of {size} bytes", pair.ends[1].frames.len());
    }
}
