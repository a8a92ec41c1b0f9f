//! Whatever can change what a program reads is judged by the horizon, and moves it.

use smoltcp::wire::Ipv4Packet;

use super::*;

/// The packet in two fragments.
fn split(packet: &[u8]) -> [Bytes; 2] {
    let (header, body) = packet.split_at(20);
    [(0, &body[..8]), (8, &body[8..])].map(|(offset, piece)| {
        let mut ip = Ipv4Packet::new_unchecked([header, piece].concat());
        ip.set_total_len(20 + piece.len() as u16);
        ip.set_frag_offset(offset);
        ip.set_more_frags(offset == 0);
        ip.fill_checksum();
        ip.into_inner().into()
    })
}

/// The last packet of each completes a request: of bytes, a FIN or a datagram, whole or in fragments.
fn ways_in(port: u8) -> [Vec<Bytes>; 5] {
    let (segment, datagram) = (packet(port, 'a'), packet(0, 'a'));
    [split(&segment).into(), split(&datagram).into(), vec![segment], vec![datagram], vec![packet(port, FIN)]]
}

#[test]
fn any_kind_of_request_is_stale_behind_any_kind_of_much_newer_one() {
    for (new, old) in ways_in(1).into_iter().flat_map(|new| ways_in(2).map(|old| (new.clone(), old))) {
        for (waited, is_stale) in [(500, true), (190, false)] {
            let mut bench = Bench::new();
            new.iter().for_each(|it| bench.push_bytes(0, it.clone(), Journey::default()));
            bench.poll();
            bench.wait(200);
            bench.take();
            old.iter().for_each(|it| bench.push_bytes(1, it.clone(), frozen(waited)));
            bench.poll();
            assert_eq!(bench.last().is_stale, is_stale, "{old:?} behind {new:?}");
        }
    }
}

#[test]
fn a_segment_whose_fragments_take_two_gateways_is_judged_by_the_one_that_completes_it() {
    let (mut bench, [first, last]) = (Bench::new(), split(&packet(2, 'x')));
    bench.push_bytes(0, last, Journey::default());
    bench.wait(300);
    bench.send(0, (1, 'n'));
    bench.push_bytes(1, first, frozen(300));
    bench.poll();
    assert_eq!(bench.take(), "nX");
}

#[test]
fn a_request_with_no_date_is_stale() {
    let mut bench = Bench::new();
    for (port, name) in [(1, 'a'), (0, 'd')] {
        bench.ingress.push_packet(bench.now, packet(port, name), Journey::default());
    }
    bench.poll();
    assert_eq!(bench.take(), "AD");
}

#[test]
fn no_datagram_is_dropped_for_the_delay_of_its_path_and_no_name_servers_for_ours() {
    let mut bench = Bench::new();
    bench.send(0, (1, 'n'));
    bench.paths[1] = 400 * MS;
    bench.send(1, (0, 'd'));
    bench.push_bytes(1, name_servers_answer(), frozen(500));
    bench.poll();
    assert_eq!(bench.take(), "nde");

    // A handover passes it on as it has come.
    bench.cut(&[]);
    bench.fail_over(0);
    bench.send(1, (0, 'd'));
    bench.finish_replay();
    bench.wait(1000);
    assert_eq!(bench.take(), "d");
}
