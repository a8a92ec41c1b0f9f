//! What one request costs the stack, with few and with many idle connections: `cargo bench -p tcp`.
//!
//! That is a packet in, a read, a write, a packet out, its epoch's records and its release.
//! Then the same for each megabyte of a transfer.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use state::{Moment, RecordKey, RecordSink, Saved};
use tcp::{Config, Family, Protocol, SocketId, Stack};

const BUSY: usize = 64;
const REQUESTS: u32 = 200_000;
const MESSAGE: [u8; 300] = [1; 300];
const NOW: Moment = Moment(1 << 40);

struct Bytes(usize);

impl RecordSink for Bytes {
    fn put(&mut self, _: RecordKey, value: &[u8]) {
        self.0 += value.len();
    }

    fn delete(&mut self, _: RecordKey) {}
}

fn carry(from: &mut Stack, to: &mut Stack) {
    let mark = from.transmit(NOW, &mut |packet| to.receive(NOW, packet));
    from.released(mark, NOW);
}

/// A server, a client, and the ends of their connections: the client's first.
fn connect(count: usize) -> (Stack, Stack, Vec<(SocketId, SocketId)>) {
    let [mut server, mut client] = [1, 2].map(|host| {
        Stack::new(Config { address: Ipv4Addr::new(10, 0, 0, host), mtu: 1400, secret: [host; 32] })
    });
    let (listener, address) = (server.open(Protocol::Tcp, Family::V4), (server.address(), 80).into());
    server.bind(listener, address).unwrap();
    server.listen(listener, 1).unwrap();
    let connect = |_| {
        let near = client.open(Protocol::Tcp, Family::V4);
        client.connect(NOW, near, address).unwrap_err();
        carry(&mut client, &mut server);
        carry(&mut server, &mut client);
        carry(&mut client, &mut server);
        (near, server.accept(listener).unwrap().0)
    };
    let pairs: Vec<_> = (0..count).map(connect).collect();
    server.save_changes(&mut Bytes(0));
    (server, client, pairs)
}

fn measure_requests(idle: usize) {
    let (mut server, mut client, pairs) = connect(BUSY + idle);
    let (mut spent, mut saved, mut buffer) = (Duration::ZERO, Bytes(0), MESSAGE);
    let (mut request, mut answer) = (Vec::new(), Vec::new());
    for &(near, far) in pairs[..BUSY].iter().cycle().take(REQUESTS as usize) {
        client.send(NOW, near, &MESSAGE, None).unwrap();
        let mark = client.transmit(NOW, &mut |packet| packet.clone_into(&mut request));
        client.released(mark, NOW);

        let start = Instant::now();
        server.receive(NOW, &request);
        while server.next_event().is_some() {}
        server.recv(NOW, far, &mut buffer).unwrap();
        server.send(NOW, far, &MESSAGE, None).unwrap();
        let mark = server.transmit(NOW, &mut |packet| packet.clone_into(&mut answer));
        server.save_changes(&mut saved);
        server.released(mark, NOW);
        spent += start.elapsed();

        client.receive(NOW, &answer);
        client.recv(NOW, near, &mut buffer).unwrap();
    }
    let bytes = saved.0 / REQUESTS as usize;
    println!("{idle:>6} idle connections: {:.2?} and {bytes} saved bytes a request", spent / REQUESTS);
}

fn measure_transfer() {
    const MEGABYTES: u32 = 2000;
    let (mut sender, mut receiver, pairs) = connect(1);
    let ((near, far), mut buffer, mut left) = (pairs[0], vec![1; 1_000_000], MEGABYTES as usize * 1_000_000);
    let (mut sending, mut receiving, mut packets) = (Duration::ZERO, Duration::ZERO, Vec::new());
    while left > 0 {
        let start = Instant::now();
        let _ = sender.send(NOW, far, &buffer, None);
        let mark = sender.transmit(NOW, &mut |packet| packets.push(packet.to_vec()));
        sender.save_changes(&mut Bytes(0));
        sender.released(mark, NOW);
        let sent = Instant::now();
        packets.drain(..).for_each(|packet| receiver.receive(NOW, &packet));
        left = left.saturating_sub(receiver.recv(NOW, near, &mut buffer).unwrap().copied);
        carry(&mut receiver, &mut sender);
        receiver.save_changes(&mut Bytes(0));
        (sending, receiving) = (sending + (sent - start), receiving + sent.elapsed());
    }
    println!("a megabyte: {:.0?} to send, {:.0?} to receive", sending / MEGABYTES, receiving / MEGABYTES);
}

fn main() {
    [0, 10_000].into_iter().for_each(measure_requests);
    measure_transfer();
}
