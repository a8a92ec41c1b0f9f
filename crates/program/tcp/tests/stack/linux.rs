//! Linux's TCP as the peer, through a TUN device in a network namespace of the test's own. Needs root.

use std::fs::File;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use state::Moment;
use tcp::{Family, Options, Protocol};

use crate::transfer::{CHUNK, Endpoint, Link, stream_bytes};
use crate::{CLIENT, PORT, SERVICE, new_stack};

const LENGTH: usize = 100_000_000;

/// Moves this thread, and those that it starts, to a new namespace whose only route is the device.
fn isolated_device(mtu: u16) -> File {
    // SAFETY: takes no pointers, and affects only this thread.
    assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNET) }, 0, "this test needs root");
    let device =
        File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun").unwrap();
    let ifr_ifru = libc::__c_anonymous_ifr_ifru { ifru_flags: (libc::IFF_TUN | libc::IFF_NO_PI) as i16 };
    let mut request = libc::ifreq { ifr_name: [0; libc::IFNAMSIZ], ifr_ifru };
    // SAFETY: TUNSETIFF takes a pointer to an `ifreq`, which outlives the call.
    assert_eq!(unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request) }, 0);
    for command in [
        format!("address add {CLIENT} dev tun0"),
        format!("link set tun0 mtu {mtu} txqueuelen 10000 up"),
        // At 5% loss, Linux's 200 ms timeouts would be nearly all of the test's time.
        format!("route add {SERVICE} dev tun0 rto_min 5ms"),
    ] {
        assert!(Command::new("ip").args(command.split(' ')).status().unwrap().success());
    }
    device
}

fn linux_client() {
    let stream = TcpStream::connect((SERVICE, PORT)).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| {
            for offset in (0..LENGTH).step_by(CHUNK) {
                (&stream).write_all(&stream_bytes(offset, CHUNK.min(LENGTH - offset))).unwrap();
            }
            stream.shutdown(Shutdown::Write).unwrap();
        });
        let (mut buffer, mut read) = (vec![0; CHUNK], 0);
        while let count @ 1.. = (&stream).read(&mut buffer).unwrap() {
            assert!(buffer[..count] == stream_bytes(read, count), "wrong bytes after {read}");
            read += count;
        }
        assert_eq!(read, LENGTH);
    });
}

fn exchange_with_linux(mtu: u16, bad_share: f64, between_epochs: Duration, between_takeovers: Duration) {
    let mut device = isolated_device(mtu);
    let mut service = Endpoint::server(mtu, LENGTH, Options::default());
    let [mut inward, mut outward] = [1, 2].map(|seed| Link::new(seed, bad_share, Duration::from_micros(20)));
    let client = thread::spawn(linux_client);
    let (start, mut buffer) = (Instant::now(), vec![0; CHUNK]);
    let (mut next_epoch, mut next_takeover) = (Moment(0), Moment(0) + between_takeovers);
    while !(client.is_finished() && service.is_done()) {
        assert!(start.elapsed() < Duration::from_secs(600), "the transfer is stuck");
        let now = Moment(0) + start.elapsed();
        while let Ok(length) = device.read(&mut buffer) {
            inward.send(now, buffer[..length].to_vec());
        }
        while let Some(packet) = inward.arrival(now) {
            service.receive(now, packet);
        }
        if now >= next_epoch {
            next_epoch = now + between_epochs;
            service.step(now, Duration::from_micros(20));
        }
        if now >= next_takeover {
            next_takeover = now + between_takeovers;
            service.take_over(now);
        }
        service.release(now).into_iter().for_each(|packet| outward.send(now, packet));
        while let Some(packet) = outward.arrival(now) {
            device.write_all(&packet).unwrap();
        }
        thread::yield_now();
    }
    client.join().unwrap();
    println!("{LENGTH} bytes each way in {:.1?}", start.elapsed());
}

#[test]
fn a_hundred_megabytes_cross_each_way_under_loss_reordering_duplication_and_takeovers() {
    exchange_with_linux(9000, 0.05, Duration::ZERO, Duration::from_millis(20));
}

#[test]
fn a_hundred_megabytes_cross_each_way_with_long_epochs_and_takeovers() {
    exchange_with_linux(1400, 0.0, Duration::from_millis(25), Duration::from_millis(300));
}

/// A takeover sends everything again at once, and so would make up for a loss that nothing else repairs.
#[test]
fn a_hundred_megabytes_cross_each_way_under_loss_with_no_takeover_to_help() {
    exchange_with_linux(9000, 0.05, Duration::ZERO, Duration::from_secs(3600));
}

#[test]
fn a_client_that_closes_first_uses_its_only_port_again() {
    const CALLS: usize = 3;
    let mut device = isolated_device(1400);
    for (name, value) in [("tcp_tw_reuse", "1"), ("ip_local_port_range", "40000 40000")] {
        std::fs::write(format!("/proc/sys/net/ipv4/{name}"), value).unwrap();
    }
    let client = thread::spawn(|| {
        for _ in 0..CALLS {
            // Linux keeps the port for a second, and without timestamps for a minute.
            let began = Instant::now();
            let mut stream = loop {
                match TcpStream::connect((SERVICE, PORT)) {
                    Ok(stream) => break stream,
                    Err(error) => assert!(began.elapsed() < Duration::from_secs(30), "{error}"),
                }
                thread::sleep(Duration::from_millis(50));
            };
            stream.shutdown(Shutdown::Write).unwrap();
            assert_eq!(stream.read(&mut [0]).unwrap(), 0);
        }
    });
    let mut stack = new_stack(SERVICE, 1400);
    let listener = stack.open(Protocol::Tcp, Family::V4);
    stack.bind(listener, (SERVICE, PORT).into()).unwrap();
    stack.listen(listener, 1).unwrap();
    let (start, mut buffer, mut open) = (Instant::now(), vec![0; CHUNK], Vec::new());
    while !client.is_finished() {
        let now = Moment(0) + start.elapsed();
        while let Ok(length) = device.read(&mut buffer) {
            stack.receive(now, &buffer[..length]);
        }
        stack.advance(now);
        open.extend(stack.accept(listener).map(|(id, _)| id));
        if let Some(id) = open.pop_if(|id| stack.recv(now, *id, &mut buffer).is_ok()) {
            stack.close(now, id);
        }
        let mark = stack.transmit(now, &mut |packet| device.write_all(packet).unwrap());
        stack.released(mark, now);
        thread::sleep(Duration::from_millis(1));
    }
    client.join().unwrap();
    assert_eq!(stack.counters().resets_sent, 0);
}
