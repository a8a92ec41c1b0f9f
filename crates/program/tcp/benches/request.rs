//! What one request costs the stack, with few and with many idle connections: `cargo bench -p tcp`.
//!
//! That is a packet in, a read, a write, a packet out, its epoch's records and its release.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use state::{Moment, RecordKey, RecordSink, Saved};
use tcp::{Config, Family, Protocol, Stack};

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

fn measure(idle: usize) {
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
    let pairs: Vec<_> = (0..BUSY + idle).map(connect).collect();
    server.save_changes(&mut Bytes(0));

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

fn main() {
    [0, 10_000].into_iter().for_each(measure);
}
