//! A program that ends by itself: what its clients see, what its operator sees, and when.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use control::health::State;
use lab::dev::Machine;

use crate::harness::{TestCluster, await_value, uninterrupted};

/// Accepts two clients and leaves a third waiting. When the first says so, it answers it at length, and ends.
fn run_until_told(cluster: &TestCluster, name: &str, ending: &str) -> [TcpStream; 3] {
    let program = format!(
        "import ctypes, os, socket; door = socket.create_server(('', 9)); \
         told, unread = door.accept()[0], door.accept()[0]; unread.recv(1, socket.MSG_PEEK); print('ready', flush=True); \
         told.recv(1); told.sendall(b'x' * 30000); print('last words', flush=True); {ending}"
    );
    cluster.ok(&format!("run {name} -- /usr/bin/python3 -c \"{program}\""));
    let clients = [(); 3].map(|()| cluster.connect(name, 9));
    (&clients[1]).write_all(b"never read").unwrap();
    await_value(|| cluster.ok(&format!("logs {name}")), |logs| logs == "ready\n");
    clients
}

fn read_all(mut client: &TcpStream) -> Result<usize, ErrorKind> {
    client.read_to_end(&mut Vec::new()).map_err(|error| error.kind())
}

#[test]
fn a_program_that_exits_or_crashes_closes_its_connections_as_on_linux() {
    let cluster = TestCluster::start();
    for (name, ending, exit_status, why) in [
        ("exits", "os._exit(3)", 3, "exited with status 3"),
        ("crashes", "ctypes.string_at(0)", 139, "SIGSEGV"),
    ] {
        let [mut told, unread, unaccepted] = run_until_told(&cluster, name, ending);
        let address = told.peer_addr().unwrap();
        told.write_all(b"!").unwrap();
        assert_eq!(read_all(&told), Ok(30000));
        assert_eq!(read_all(&unread), Err(ErrorKind::ConnectionReset));
        assert_eq!(read_all(&unaccepted), Err(ErrorKind::ConnectionReset));
        let late = cluster.lab.network(Machine::Clients).unwrap().within(|| Ok(TcpStream::connect(address)));
        assert_eq!(late.unwrap().unwrap_err().kind(), ErrorKind::ConnectionRefused);

        let status = cluster.await_state(name, State::Exited);
        assert_eq!(status.exit_status, Some(exit_status));
        for said in [
            status.reason.unwrap(),
            cluster.ok(&format!("status {name}")),
            cluster.ok(&format!("logs {name}")),
        ] {
            assert!(said.contains(why), "{said}");
        }

        // The verdict is replicated like all else, so a new primary doesn't start the program again.
        let (logs, primary) = (cluster.ok(&format!("logs {name}")), status.primary.unwrap());
        cluster.ok(&format!("dev fault restart {primary}"));
        let status = await_value(|| cluster.status(name), |now| now.term > status.term);
        assert_eq!((status.state, status.exit_status), (State::Exited, Some(exit_status)));
        assert_eq!(cluster.ok(&format!("logs {name}")), logs);
    }
}

#[test]
fn last_words_and_the_exit_status_are_held_until_they_are_committed() {
    let cluster = TestCluster::start();
    let [mut told, ..] = run_until_told(&cluster, "job", "os._exit(3)");
    let before = cluster.status("job");
    let processes = || cluster.program_processes("job", before.primary.unwrap());
    assert_eq!(processes().len(), 1);

    cluster.ok(&format!("dev fault pause {} {}", before.backups[0], before.backups[1]));
    told.write_all(b"!").unwrap();
    await_value(processes, Vec::is_empty);
    assert_eq!(cluster.await_state("job", State::Holding).exit_status, None);
    assert_eq!(cluster.ok("logs job"), "ready\n");
    told.set_nonblocking(true).unwrap();
    assert_eq!(uninterrupted(|| told.read(&mut [0])).unwrap_err().kind(), ErrorKind::WouldBlock);

    cluster.ok(&format!("dev fault resume {}", before.backups[1]));
    told.set_nonblocking(false).unwrap();
    assert_eq!(read_all(&told), Ok(30000));
    assert_eq!(cluster.await_state("job", State::Exited).exit_status, Some(3));
    assert!(cluster.ok("logs job").starts_with("ready\nlast words\n"));
}
