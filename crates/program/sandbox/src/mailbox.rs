//! Mail for the kernel, and how soon it must be read.

use std::collections::VecDeque;
use std::time::Duration;

use platform::{MAX_MAIL, Platform};
use runtime::protocol::Mail;
use state::Moment;

/// Packets are dropped, as by any network, while this much waits for room in the ring.
const MAX_WAITING: usize = 8 << 20;
/// News of a release only starts retransmission timers, none of which is nearly so short. It usually
/// goes with the next packet.
const LONGEST_DELAY: Duration = Duration::from_millis(20);
/// While the program is behind, packets gather for this long, or up to this size. Each of its busy processes is then
/// woken once for many requests, which leaves most of the time for the arrears.
const LONGEST_GATHERING: Duration = Duration::from_millis(60);
const MOST_GATHERED: usize = 512 << 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    Later,
    Now,
    /// It must take effect in the open epoch.
    BeforeCut,
}

#[derive(Default)]
pub(crate) struct Mailbox {
    /// What the ring has no room for yet, or is gathering.
    waiting: VecDeque<(Vec<u8>, Urgency)>,
    waiting_bytes: usize,
    gathers_until: Option<Moment>,
    /// For each urgency, the position in the ring after the last mail that is at least so urgent.
    ends: [u64; 3],
    /// When the oldest mail that can wait was posted.
    posted_at: Moment,
    encoded: Vec<u8>,
    /// What the last [`Mail::CutOff`] has said.
    pub has_told_cut_off: bool,
}

impl Mailbox {
    pub fn post(&mut self, platform: &mut Platform, mail: &Mail, now: impl FnOnce() -> Moment) {
        let urgency = match mail {
            Mail::Sample { budget: u64::MAX, .. } => Urgency::BeforeCut,
            Mail::Released { .. } | Mail::Sample { .. } => Urgency::Later,
            Mail::Packet(..) | Mail::Examine(_) | Mail::Look(_) => Urgency::Now,
            _ => Urgency::BeforeCut,
        };
        if urgency == Urgency::Later && !self.has_unread(platform, Urgency::Later) {
            self.posted_at = now();
        }
        self.encoded.clear();
        self.encoded =
            postcard::to_extend(mail, std::mem::take(&mut self.encoded)).expect("mail is plain data");
        if self.encoded.len() > MAX_MAIL {
            return tracing::warn!("a request is too long for the sandbox, and was dropped");
        }
        if urgency == Urgency::BeforeCut || self.waiting_bytes > MOST_GATHERED {
            self.gathers_until = None;
            self.fill_ring(platform);
        }
        let is_next = self.waiting.is_empty() && self.gathers_until.is_none();
        match is_next.then(|| platform.post(&self.encoded)).flatten() {
            Some(end) => self.ends[..=urgency as usize].fill(end),
            None if urgency == Urgency::Now && self.waiting_bytes > MAX_WAITING => {}
            None => {
                self.waiting_bytes += self.encoded.len();
                self.waiting.push_back((self.encoded.clone(), urgency));
            }
        }
    }

    /// Moves what it can into the ring, unless that is to gather for longer.
    pub fn top_up(&mut self, platform: &mut Platform, now: Moment, is_behind: bool) {
        if !is_behind || self.gathers_until.is_none_or(|end| end <= now) {
            self.fill_ring(platform);
            self.gathers_until = (is_behind && self.waiting.is_empty()).then(|| now + LONGEST_GATHERING);
        }
    }

    fn fill_ring(&mut self, platform: &mut Platform) {
        while let Some((mail, urgency)) = self.waiting.front()
            && let Some(end) = platform.post(mail)
        {
            self.ends[..=*urgency as usize].fill(end);
            self.waiting_bytes -= mail.len();
            self.waiting.pop_front();
        }
    }

    fn has_unread(&self, platform: &Platform, urgency: Urgency) -> bool {
        !self.waiting.is_empty() && self.gathers_until.is_none()
            || platform.collected() < self.ends[urgency as usize]
    }

    /// Whether the kernel has yet to read something that the next cut must show.
    pub fn holds_up_cut(&self, platform: &Platform) -> bool {
        platform.collected() < self.ends[Urgency::BeforeCut as usize]
            || self.waiting.iter().any(|(_, urgency)| *urgency == Urgency::BeforeCut)
    }

    /// When the kernel should read its mail, if it has any.
    pub fn deadline(&self, platform: &Platform) -> Option<Moment> {
        if self.has_unread(platform, Urgency::Now) {
            return Some(Moment(0));
        }
        let later = self.has_unread(platform, Urgency::Later).then(|| self.posted_at + LONGEST_DELAY);
        later.into_iter().chain(self.gathers_until.filter(|_| !self.waiting.is_empty())).min()
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::os::fd::AsFd;
    use std::time::Instant;

    use image::{BlobStore, Image};
    use model::ProgramSpec;
    use state::{Journey, Kind, Realm, RecordKey, RecordSink, RecordSource};
    use tcp::{Config, Family, Protocol, SocketId, Stack};

    use super::*;
    use crate::{Sandbox, Setup};

    const SERVER: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
    const MILESTONES: Kind = Kind(107);
    const REALMS: Kind = Kind(108);
    /// The client's clock stands still, so it sends nothing twice.
    const NOW: Moment = Moment(0);

    /// A program that prints what it is sent, and its client.
    struct Pair {
        sandbox: Sandbox,
        client: Stack,
        printed: Vec<u8>,
    }

    impl Pair {
        fn post(&mut self) {
            let journey = Journey { realm: Realm::Private(1), ..Journey::default() };
            self.client.transmit(NOW, &mut |it| self.sandbox.deliver_after(Instant::now(), it, journey));
        }

        /// Runs the program until it has done all that it can, and gives the client its packets.
        fn run(&mut self) {
            let (silent, _writer) = std::io::pipe().unwrap();
            while {
                self.sandbox.run(Some(Instant::now() + Duration::from_millis(5)), silent.as_fd()).unwrap();
                !self.sandbox.is_asleep()
            } {}
            let index = self.sandbox.image().index() + 1;
            let output = self.sandbox.cut(index).unwrap().output;
            self.sandbox.image_mut().settle(index);
            output.packets.iter().for_each(|packet| self.client.receive(NOW, packet));
            self.printed.extend(output.console.into_iter().flat_map(|(_, text)| text));
        }

        fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
            let deadline = Instant::now() + Duration::from_secs(60);
            while !is_done(self) {
                assert!(Instant::now() < deadline, "it printed {:?}", String::from_utf8_lossy(&self.printed));
                self.post();
                self.run();
            }
        }

        fn send(&mut self, socket: SocketId, bytes: &[u8]) {
            self.client.send(NOW, socket, bytes, None).unwrap();
        }
    }

    #[test]
    fn a_packet_goes_on_ageing_while_it_waits_for_the_kernel() {
        const SERVE: &str = "import os, socket
listener = socket.create_server(('', 7000))
os.write(1, b'ready ')
client = listener.accept()[0]
while True: os.write(1, client.recv(100))";
        let folder = tempfile::tempdir().unwrap();
        let command = ["python3", "-c", SERVE].map(String::from).into();
        let setup = Setup {
            program: ProgramSpec { command, memory: 1 << 30, ..ProgramSpec::default() },
            blobs: BlobStore::open(folder.path()).unwrap(),
            hostname: "test".into(),
            address: SERVER,
            mtu: 1500,
            known_time: None,
        };
        let mut pair = Pair {
            sandbox: Sandbox::start(setup, Image::new().unwrap()).map_err(|it| it.error).unwrap(),
            client: Stack::new(Config { address: Ipv4Addr::new(10, 0, 0, 2), mtu: 1500, secret: [2; 32] }),
            printed: Vec::new(),
        };
        pair.run_until(|it| it.printed == b"ready ");
        let socket = pair.client.open(Protocol::Tcp, Family::V4);
        _ = pair.client.connect(NOW, socket, (SERVER, 7000).into());
        pair.run_until(|it| it.client.peer_address(socket).is_ok());
        pair.send(socket, b"first ");
        pair.run_until(|it| it.printed.ends_with(b"first "));

        // These spare the test 3 GiB. Nothing has happened since them, so a restore counts them as passed just then.
        let (before_milestones, passed) = (Instant::now(), pair.sandbox.clock.now());
        let planted = pair.sandbox.replace_image(|mut image| {
            let (key, _) = image.records(REALMS).next().unwrap();
            let milestones = postcard::to_stdvec(&(3_u64, [Some(passed); 3])).unwrap();
            image.put(RecordKey { kind: MILESTONES, ..key }, &milestones);
            Ok(image)
        });
        pair.sandbox = planted.unwrap();
        pair.run();

        pair.send(socket, b"stale ");
        let mut stale = Vec::new();
        pair.client.transmit(NOW, &mut |packet| stale.push(packet.to_vec()));
        let post_stale = |pair: &mut Pair, now, age| {
            let journey = Journey { age, ..Journey::default() };
            stale.iter().for_each(|packet| pair.sandbox.deliver_after(now, packet, journey));
        };
        // The kernel sleeps until it is run, and by then the milestones are older than this was.
        let now = Instant::now();
        let age = now - before_milestones + Duration::from_millis(100);
        post_stale(&mut pair, now, age);
        std::thread::sleep(age);
        (0..3).for_each(|_| pair.run());
        assert_eq!(String::from_utf8_lossy(&pair.printed), "ready first ");

        post_stale(&mut pair, Instant::now(), Duration::ZERO);
        pair.run_until(|it| it.printed.ends_with(b"stale "));
    }
}
