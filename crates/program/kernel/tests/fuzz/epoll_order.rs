//! epoll reports requests in the order in which they came, whatever a restore falls between.

use kernel::{Kernel, Objects};
use state::{MemoryRecords, Saved};
use syscalls::x86_64::Sysno;

use crate::caller::{Caller, SCRATCH};

const IN: u32 = 1;
const OUT: u32 = 4;
const BY_EDGE: u32 = 1 << 31;
/// Not that of the descriptors, nor its reverse.
const ORDER: [u64; 4] = [2, 0, 3, 1];

struct Server {
    caller: Caller,
    epoll: u64,
    clients: Vec<u64>,
}

impl Server {
    fn start(events: u32, is_nested: bool) -> Self {
        let mut caller = Caller::start();
        let epoll = caller.call(Sysno::epoll_create1, &[0]);
        let watch = |caller: &mut Caller, epoll, fd, number: u64| {
            let event = caller.put(SCRATCH, &[&events.to_le_bytes()[..], &number.to_le_bytes()].concat());
            caller.call(Sysno::epoll_ctl, &[epoll, 1, fd, event]);
        };
        let connect = |number| {
            let [client, mut watched] = caller.connect(7000 + number as u16);
            if is_nested {
                let inner = caller.call(Sysno::epoll_create1, &[0]);
                watch(&mut caller, inner, watched, number);
                watched = inner;
            }
            watch(&mut caller, epoll, watched, number);
            client
        };
        let clients = (0..ORDER.len() as u64).map(connect).collect();
        Self { caller, epoll, clients }
    }

    fn request(&mut self, numbers: &[u64]) {
        for &number in numbers {
            self.caller.call(Sysno::write, &[self.clients[number as usize], SCRATCH, 1]);
        }
    }

    fn fail_over(&mut self) {
        let (caller, mut records) = (&mut self.caller, MemoryRecords::default());
        caller.kernel.transmit(caller.host.now, &mut |_| ());
        caller.kernel.save_changes(&mut records);
        caller.kernel = Kernel::restore(&records).unwrap();
        caller.kernel.resume_after_takeover(caller.host.now);
    }

    fn wait(&mut self, most: u64) -> Vec<u64> {
        let caller = &mut self.caller;
        let count = caller.call(Sysno::epoll_wait, &[self.epoll, SCRATCH, most, 0]);
        let mut events = vec![0; 12 * count as usize];
        caller.host.read_object(caller.kernel.space_of(caller.tid).object(), SCRATCH, &mut events);
        events.chunks(12).map(|event| event[4].into()).collect()
    }
}

fn assert_order_is_kept(before_cut: usize) {
    for (events, is_nested) in [(IN, false), (IN, true), (IN | BY_EDGE, false), (IN | BY_EDGE, true)] {
        let mut server = Server::start(events, is_nested);
        server.request(&ORDER[..before_cut]);
        server.fail_over();
        server.request(&ORDER[before_cut..]);
        assert_eq!(server.wait(16), ORDER, "events {events:#x}, nested: {is_nested}");
    }
}

#[test]
fn requests_after_a_restore_are_reported_as_they_came() {
    assert_order_is_kept(0);
}

#[test]
fn requests_that_a_cut_has_found_unread_are_reported_as_they_came() {
    (1..=ORDER.len()).for_each(assert_order_is_kept);
}

#[test]
fn room_to_write_keeps_no_place_for_a_request_through_a_restore() {
    for events in [IN | OUT, IN | OUT | BY_EDGE] {
        let mut server = Server::start(events, false);
        server.fail_over();
        server.request(&ORDER);
        assert_eq!(server.wait(16), ORDER, "events {events:#x}");
    }
}

#[test]
fn a_wait_with_room_for_few_events_gets_the_oldest() {
    for events in [IN, IN | BY_EDGE] {
        let mut server = Server::start(events, false);
        server.request(&ORDER);
        assert_eq!(ORDER.map(|_| server.wait(1)).concat(), ORDER, "events {events:#x}");
    }
}
