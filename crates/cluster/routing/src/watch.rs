//! Asking gateways for their ranks, round after round.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};
use std::time::{Duration, Instant};

use ipnet::Ipv4Net;

use crate::Rank;
use crate::check::{self, Answer, LONG, Offer, Question, SHORT};

/// A gateway is given up after this many rounds with no answer. They are counted, and not time, so that a router which
/// has stood still itself gives up none.
const SILENT_ROUNDS: u32 = 5;
/// So it is out of the route before a Linux client sends again, which is after 200 ms.
pub(crate) const USUAL_ROUND: Duration = Duration::from_millis(25);
/// More than a cluster has.
const MOST_NETWORKS: usize = 1 << 17;

pub(crate) struct Watched {
    pub address: SocketAddrV4,
    /// `None` while it is silent, and until its networks are known.
    pub rank: Option<Rank>,
    offer: Option<Offer>,
    /// Its next offer, as far as that has come.
    coming: Option<Offer>,
    latest_answered: u64,
    silent_rounds: u32,
}

impl Watched {
    /// The last that it has named.
    pub fn networks(&self) -> &[Ipv4Net] {
        self.offer.as_ref().map_or(&[], |offer| &offer.networks)
    }

    /// Returns whether its networks have changed.
    fn hear(&mut self, Answer { to, rank, digest, networks }: Answer) -> bool {
        if to.round <= self.latest_answered {
            return false;
        }
        (self.latest_answered, self.silent_rounds) = (to.round, 0);
        self.coming.take_if(|coming| coming.digest != digest || coming.networks.len() > MOST_NETWORKS);
        let mut is_new = false;
        if self.offer.as_ref().is_none_or(|offer| offer.digest != digest) {
            let coming = self.coming.get_or_insert(Offer { networks: Vec::new(), digest });
            if to.first_network as usize == coming.networks.len() {
                coming.networks.extend(networks);
            }
            is_new = Offer::new(coming.networks.clone()).digest == digest;
        }
        if is_new {
            self.offer = self.coming.take();
        }
        self.rank = self.offer.is_some().then_some(rank);
        is_new
    }
}

pub(crate) struct Watch {
    socket: UdpSocket,
    /// The key from which each question gets a number of its own.
    secret: RandomState,
    round: u64,
    length: Duration,
    pub gateways: Vec<Watched>,
    /// For the gateways to tell operators.
    pub is_bfd_down: bool,
}

impl Watch {
    pub fn new(gateways: &[SocketAddrV4], length: Duration) -> io::Result<Self> {
        let watched = |&address| Watched {
            address,
            rank: None,
            offer: None,
            coming: None,
            latest_answered: 0,
            silent_rounds: 0,
        };
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
        socket.set_nonblocking(true)?;
        Ok(Self {
            socket,
            secret: RandomState::new(),
            round: 0,
            length,
            gateways: gateways.iter().map(watched).collect(),
            is_bfd_down: false,
        })
    }

    /// Whether every gateway has had the time to answer, since the start.
    pub fn has_waited(&self) -> bool {
        self.gateways.iter().all(|it| it.rank.is_some() || it.silent_rounds >= SILENT_ROUNDS)
    }

    /// Takes one round, and returns whether any rank or network has changed in it.
    pub fn turn(&mut self) -> bool {
        let (began, before) = (Instant::now(), Vec::from_iter(self.gateways.iter().map(|it| it.rank)));
        self.round += 1;
        for gateway in &mut self.gateways {
            let first_network = gateway.coming.as_ref().map_or(0, |it| it.networks.len() as u32);
            let asker = self.secret.hash_one((SocketAddr::V4(gateway.address), self.round));
            let mut question = check::encode(&Question { asker, round: self.round, first_network });
            // Only every other, or a path that loses long packets would hide the rank too.
            let is_long = gateway.coming.is_some() && self.round.is_multiple_of(2);
            question.resize(if is_long { LONG } else { SHORT }, 0);
            question[SHORT - 1] = if self.is_bfd_down { check::BFD_IS_DOWN } else { 0 };
            // A link that is down is silence too.
            let _ = self.socket.send_to(&question, gateway.address);
            gateway.silent_rounds = gateway.silent_rounds.saturating_add(1);
        }
        std::thread::sleep(self.length.saturating_sub(began.elapsed()));
        let has_news = self.read_answers();
        for (gateway, before) in self.gateways.iter_mut().zip(&before) {
            gateway.rank = gateway.rank.filter(|_| gateway.silent_rounds < SILENT_ROUNDS);
            match gateway.rank {
                rank if rank.map(Rank::number) == before.map(Rank::number) => {}
                Some(rank) => tracing::info!("gateway {} is {rank}", gateway.address.ip()),
                None => tracing::warn!("gateway {} is silent", gateway.address.ip()),
            }
        }
        has_news || !self.gateways.iter().map(|it| it.rank).eq(before)
    }

    fn read_answers(&mut self) -> bool {
        let (mut datagram, mut has_news) = ([0; LONG], false);
        // Bounded, so that a flood of others' datagrams stops no round.
        for _ in 0..1024 + 8 * self.gateways.len() {
            let Ok((length, from)) = self.socket.recv_from(&mut datagram) else { break };
            let answer = check::decode::<Answer>(&datagram[..length])
                .filter(|it| it.to.asker == self.secret.hash_one((from, it.to.round)));
            let gateway = self.gateways.iter_mut().find(|it| SocketAddr::V4(it.address) == from);
            has_news |= gateway.zip(answer).is_some_and(|(gateway, answer)| gateway.hear(answer));
        }
        has_news
    }
}

/// The ranks of those that answer now.
pub fn ask(gateways: &[SocketAddrV4]) -> io::Result<Vec<Option<Rank>>> {
    let mut watch = Watch::new(gateways, USUAL_ROUND)?;
    tracing::subscriber::with_default(tracing::subscriber::NoSubscriber::new(), || {
        while !watch.has_waited() {
            watch.turn();
        }
    });
    Ok(watch.gateways.iter().map(|it| it.rank).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::Asked;

    #[test]
    fn a_long_list_of_networks_comes_whole_and_outlasts_its_gateway() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let SocketAddr::V4(address) = socket.local_addr().unwrap() else { unreachable!() };
        let mut watch = Watch::new(&[address], Duration::from_millis(1)).unwrap();
        let offers =
            [600, 3].map(|count| Offer::new((0..count).map(|it| Ipv4Addr::from(it).into()).collect()));
        for offer in &offers {
            while watch.gateways[0].networks() != offer.networks {
                let known = watch.gateways[0].networks().len();
                assert!([0, 600].contains(&known), "{known}");
                watch.turn();
                Asked::receive(&socket).unwrap().unwrap().answer(&socket, Rank::BEST, offer);
            }
            assert_eq!(watch.gateways[0].rank, Some(Rank::BEST));
        }
        (0..=SILENT_ROUNDS).for_each(|_| _ = watch.turn());
        assert_eq!((watch.gateways[0].rank, watch.gateways[0].networks().len()), (None, 3));
    }

    #[test]
    fn an_overheard_question_is_good_for_one_answer() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let SocketAddr::V4(address) = socket.local_addr().unwrap() else { unreachable!() };
        let (mut watch, mut bytes) = (Watch::new(&[address], Duration::from_millis(1)).unwrap(), [0; LONG]);
        watch.turn();
        let router = socket.recv_from(&mut bytes).unwrap().1;
        let (seen, digest) = (check::decode::<Question>(&bytes).unwrap(), Offer::new(Vec::new()).digest);
        let answer = |round| {
            let answer =
                Answer { to: Question { round, ..seen }, rank: Rank::BEST, digest, networks: Vec::new() };
            socket.send_to(&check::encode(&answer), router).unwrap();
        };
        while watch.gateways[0].rank.is_none() {
            answer(seen.round);
            watch.turn();
        }
        for _ in 0..=SILENT_ROUNDS {
            [seen.round, watch.round + 1].into_iter().for_each(answer);
            watch.turn();
        }
        assert_eq!(watch.gateways[0].rank, None);
    }
}
