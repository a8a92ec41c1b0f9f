//! Seeded mutations of good packets, mixed with socket calls and restores. Nothing may panic or hang.

use std::net::Shutdown;

use fuzzing::Dice;
use rand::Rng;
use rand::seq::IndexedRandom;
use smoltcp::wire::{Icmpv4Packet, IpProtocol, Ipv4Packet, TcpPacket};
use tcp::{Error, Family, Protocol, SocketId};

use crate::script::{Script, ip_packet};
use crate::{CLIENT, PORT, SERVICE, seeds};

/// A packet that is plausible, given the last that the stack sent.
fn good_packet(script: &Script, last_sent: &[u8], random: &mut Dice) -> Vec<u8> {
    let number =
        |at: usize, isn: u32| u32::from_be_bytes(last_sent[at..at + 4].try_into().unwrap()).wrapping_sub(isn);
    let mut near = |number: u32| match random.random_range(0..4) {
        0 => (number % (1 << 30)).saturating_sub(random.random_range(0..3000)),
        1 => number % (1 << 30) + random.random_range(0..3000),
        _ => number % (1 << 30),
    };
    let (own, theirs) = (number(24, script.own_isn), number(28, script.peer_isn));
    let (start, ack, block) = (near(theirs), near(own), near(own));
    let (end, block_end) = (near(start).max(start), near(block + 1000));
    match random.random_range(0..100) {
        0..5 => ip_packet(CLIENT, SERVICE, IpProtocol::Udp, b"\x01\x01\0\x50\0\x0c\0\0data"),
        5..10 => {
            let header = [3, random.random_range(0..6), 0, 0, 0, 0, random.random_range(0..6), 0];
            ip_packet(CLIENT, SERVICE, IpProtocol::Icmp, &[&header, &last_sent[..28]].concat())
        }
        10..13 => script.packet(&format!("S {start}")),
        13..14 => script.packet(&format!("R {start}")),
        14..17 => script.packet(&format!("F. {start}:{end} ack {ack}")),
        17..50 => script.packet(&format!(". {start} ack {ack} sack {block}:{block_end}")),
        _ => script.packet(&format!(". {start}:{end} ack {ack}")),
    }
}

/// Damages the headers, and then mends the checksums so that the damage gets in.
fn mutate(packet: &mut Vec<u8>, random: &mut Dice) {
    for _ in 0..random.random_range(0..3) {
        let at = random.random_range(0..packet.len().min(60));
        packet[at] =
            *[0, 255, packet[at] ^ 1 << random.random_range(0..8), random.random()].choose(random).unwrap();
    }
    if random.random_ratio(1, 30) {
        let length = random.random_range(4..packet.len());
        packet.truncate(length);
        packet[2..4].copy_from_slice(&(length as u16).to_be_bytes());
    }
    let Ok(mut ip) = Ipv4Packet::new_checked(packet) else { return };
    ip.fill_checksum();
    let (from, to) = (ip.src_addr().into(), ip.dst_addr().into());
    match (ip.next_header(), ip.payload_mut()) {
        (IpProtocol::Tcp, body) if body.len() >= 20 => {
            TcpPacket::new_unchecked(body).fill_checksum(&from, &to)
        }
        (IpProtocol::Icmp, body) if body.len() >= 4 => Icmpv4Packet::new_unchecked(body).fill_checksum(),
        _ => {}
    }
}

fn socket_call(script: &mut Script, open: &mut Vec<SocketId>, random: &mut Dice) {
    let (stack, now) = (&mut script.stack, script.now);
    let Some(&id) = open.choose(random) else { return };
    let address = *[SERVICE, CLIENT, [127, 0, 0, 1].into(), 0.into()].choose(random).unwrap();
    let address = (address, *[0, PORT, PORT + 1].choose(random).unwrap()).into();
    let _: Result<(), Error> = match random.random_range(0..40) {
        0 => stack.shutdown(now, id, *[Shutdown::Read, Shutdown::Write].choose(random).unwrap()),
        1 => stack.bind(id, address),
        2 => stack.listen(id, 1),
        3..6 => stack.connect(now, id, address),
        6..9 => stack.accept(id).map(|(id, _)| open.push(id)),
        9..20 => stack.recv(now, id, &mut [0; 3000]).map(drop),
        20..37 => stack.send(now, id, &vec![0; random.random_range(0..9000)], Some(address)).map(drop),
        choice => {
            match choice {
                37 => {
                    open.push(stack.open(*[Protocol::Tcp, Protocol::Udp].choose(random).unwrap(), Family::V4))
                }
                38 => stack.disconnect(now, id),
                _ => open.extract_if(.., |other| *other == id).for_each(|id| stack.close(now, id)),
            }
            Ok(())
        }
    };
}

fn mix(random: &mut Dice) {
    let mut script = Script::listening();
    script.peer_has_sack = random.random();
    script.peer_clock = script.peer_has_sack.then_some(u32::MAX);
    let mut open = vec![script.handshake(), script.listener, script.stack.open(Protocol::Udp, Family::V4)];
    script.stack.bind(open[2], (SERVICE, PORT).into()).unwrap();
    script.write(open[0], 1);
    let mut last_sent = Vec::new();
    for _ in 0..300 {
        if random.is_used_up() {
            break;
        }
        let mark = script.stack.transmit(script.now, &mut |packet| {
            assert!(Ipv4Packet::new_checked(packet).unwrap().verify_checksum() && packet.len() <= 1400);
            if packet[9] == u8::from(IpProtocol::Tcp) && packet[22..24] == script.peer_port.to_be_bytes() {
                last_sent = packet.to_vec();
            }
        });
        match random.random_range(0..40) {
            0 => script.take_over(),
            1..3 => script.wait_ms(1 << random.random_range(0..17)),
            3..12 => script.stack.released(mark, script.now),
            12..20 => socket_call(&mut script, &mut open, random),
            _ => {
                let mut packet = good_packet(&script, &last_sent, random);
                mutate(&mut packet, random);
                script.stack.receive(script.now, &packet);
            }
        }
    }
    script.stack.abort_all(script.now);
    open.iter().for_each(|id| script.stack.close(script.now, *id));
    (0..100).for_each(|_| script.wait_ms(60_000));
    assert_eq!(script.stack.sockets().collect::<Vec<_>>(), [], "a socket outlived its use");
}

#[test]
fn fuzz_tcp_segments() {
    let example = |seed| Vec::from_iter(Dice::seeded(seed).random_iter::<u8>().take(2000));
    fuzzing::fuzz("tcp_segments", &Vec::from_iter((0..20).map(example)), |input| {
        mix(&mut Dice::given(input))
    });
}

#[test]
fn no_mix_of_packets_calls_and_restores_panics() {
    for seed in seeds(2000) {
        println!("seed {seed}");
        mix(&mut Dice::seeded(seed));
    }
}

#[test]
fn a_packet_with_any_bit_flipped_or_cut_short_is_dropped_and_counted() {
    let (mut script, id) = Script::connected();
    let good = script.packet(". 1:9 ack 1");
    for bit in 0..good.len() * 8 {
        let mut packet = good.clone();
        packet[bit / 8] ^= 1 << (bit % 8);
        script.stack.receive(script.now, &packet);
    }
    (0..good.len()).for_each(|length| script.stack.receive(script.now, &good[..length]));
    assert_eq!(script.stack.counters().malformed, good.len() as u64 * 9);
    assert_eq!(script.read(id), Err(Error::WouldBlock));
    script.expect(&[]);
}
