//! Unmodified servers answer clients that use Linux's TCP, through a TUN device in a network namespace.
//! They do so as well while being destroyed and restored, with their connections open.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use dispatch::protocol::{Answer, Operation, Request, fill, stamped_value};
use libtest_mimic::Trial;
use rustix::net::{RecvFlags, SendFlags};
use rustix::thread::UnshareFlags;
use sha2::{Digest, Sha256};

use crate::programs::{PATIENCE, Running, folder, sandbox, sandbox_with};

const ADDRESS: &str = "10.200.0.1";
const CLIENTS: u64 = 8;
const REQUESTS: u64 = 150;

/// Takes the options of the sandbox.
type Test = fn(&[&str]);

pub fn all() -> Vec<Trial> {
    let servers: [(&str, Test); 6] = [
        ("dispatch", dispatch),
        ("redis", redis),
        ("memcached", memcached),
        ("asyncio", asyncio),
        ("nginx", nginx),
        ("urgent_echo", urgent_echo),
    ];
    let mut trials = Vec::new();
    for (name, test) in servers {
        for (way, restores) in [("plain", &[][..]), ("restored", &["--restore-every", "20ms"])] {
            let options = [&["--tun", "service", "--address", ADDRESS], restores].concat();
            let name = format!("{name}_answers_its_clients::{way}");
            trials.push(crate::trial(module_path!(), &name, move || in_own_network(|| test(&options))));
        }
    }
    trials
}

fn in_own_network(test: impl FnOnce() + Send) {
    std::thread::scope(|scope| {
        scope.spawn(|| {
            // SAFETY: only unsharing the table of descriptors is unsound.
            unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNET) }.expect("these tests need root");
            test();
        });
    });
}

struct Client(BufReader<TcpStream>);

impl Client {
    fn connect(server: &mut Running, port: u16) -> Self {
        let stream = server.wait_for("the server", |_| TcpStream::connect((ADDRESS, port)).ok());
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.set_nodelay(true).unwrap();
        Self(BufReader::new(stream))
    }

    fn line(&mut self) -> String {
        let mut line = String::new();
        assert!(self.0.read_line(&mut line).unwrap() > 0, "the server closed the connection");
        line.trim_end().into()
    }

    /// Sends a request, and gives the first line of the answer.
    fn ask(&mut self, request: &str) -> String {
        self.0.get_mut().write_all(format!("{request}\r\n").as_bytes()).unwrap();
        self.line()
    }

    fn dispatch(&mut self, operation: Operation, key: u64, payload: &[u8]) -> (Answer, Vec<u8>) {
        let mut request = Vec::new();
        let digest = Request::write(operation, key, payload, &mut request);
        self.0.get_mut().write_all(&request).unwrap();
        let mut bytes = Vec::new();
        loop {
            if let Some((answer, payload)) = Answer::parse(&bytes) {
                assert_eq!(answer.hash.get(), answer.due_hash(digest, payload));
                return (answer, payload.to_vec());
            }
            let mut piece = [0; 1 << 16];
            let length = self.0.read(&mut piece).unwrap();
            assert!(length > 0, "the server closed the connection");
            bytes.extend(&piece[..length]);
        }
    }
}

/// Has several clients make requests at once, each on one connection, and gathers what they return.
fn with_clients<T: Send>(
    server: &mut Running,
    port: u16,
    request: impl Fn(&mut Client, u64, u64) -> T + Sync,
) -> Vec<T> {
    let request = &request;
    std::thread::scope(|scope| {
        let start = |id| {
            let mut client = Client::connect(server, port);
            scope.spawn(move || (0..REQUESTS).map(|turn| request(&mut client, id, turn)).collect::<Vec<_>>())
        };
        let clients: Vec<_> = (0..CLIENTS).map(start).collect();
        clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
    })
}

fn assert_each_count_was_given_once(mut counts: Vec<u64>) {
    counts.sort();
    assert!(counts.into_iter().eq(1..=CLIENTS * REQUESTS));
}

fn dispatch(options: &[&str]) {
    let executable = Path::new(env!("CARGO_BIN_EXE_understudy")).with_file_name("dispatch");
    let settings =
        ["--heap", "4M", "--journal", "/tmp/journal", "--dirty-rate", "8M", "--dirty-region", "2M"];
    let mut server = Running::start(sandbox_with(options, &executable).args(settings));
    let mut answers = with_clients(&mut server, 7000, |client, key, turn| {
        let (answer, old) = client.dispatch(Operation::Set, key, &stamped_value(key, turn + 1));
        assert_eq!(old, stamped_value(key, turn));
        answer
    });
    answers.sort_by_key(|answer| answer.sequence.get());
    for [before, after] in answers.array_windows() {
        assert_eq!(after.previous, before.hash);
        assert!(after.monotonic_ns >= before.monotonic_ns && after.wall_ns >= before.wall_ns);
    }

    let mut client = Client::connect(&mut server, 7000);
    let mut bulk = vec![0; 4 << 20];
    fill(1, &mut bulk);
    assert!(client.dispatch(Operation::Echo, 0, &bulk).1 == bulk);
    client.dispatch(Operation::Save, 0, b"saved");
    assert_eq!(client.dispatch(Operation::ReadJournal, 0, &[]).1, b"saved");
}

fn redis(options: &[&str]) {
    // The shell outlives the server, to check its log and hand over its dump.
    let script = "cd /tmp; redis-server --protected-mode no --appendonly yes --appendfsync always --save '' \
        --enable-debug-command yes >&2 && redis-check-aof appendonlydir/*.manifest >&2 && base64 dump.rdb";
    let mut server = Running::start(sandbox(options).args(["--", "sh", "-ec", script]));
    let mut client = Client::connect(&mut server, 6379);
    assert_eq!(client.ask("DEBUG POPULATE 20000"), "+OK");
    let counts =
        with_clients(&mut server, 6379, |client, _, _| client.ask("INCR count")[1..].parse().unwrap());
    assert_each_count_was_given_once(counts);

    let digest = client.ask("DEBUG DIGEST");
    assert_eq!(client.ask("BGSAVE"), "+Background saving started");
    assert_eq!(client.ask("SET later not-in-the-dump"), "+OK");
    let cli = |arguments: &[&str]| Running::start(Command::new("redis-cli").args(arguments)).finish();
    let is_saved = || cli(&["-h", ADDRESS, "info"]).expect_success().contains("rdb_bgsave_in_progress:0");
    server.wait_for("the end of the save", |_| is_saved().then_some(()));
    cli(&["-h", ADDRESS, "shutdown", "nosave"]);

    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("dump"), server.finish().expect_success()).unwrap();
    let script = "base64 -d dump > dump.rdb; exec redis-server --port 0 --unixsocket socket --enable-debug-command yes";
    let mut native = Running::start(Command::new("sh").args(["-ec", script]).current_dir(folder.path()));
    native.wait_for("native Redis", |native| native.stdout().contains("ready to accept").then_some(()));
    let socket = folder.path().join("socket");
    assert_eq!(
        cli(&["-s", socket.to_str().unwrap(), "debug", "digest"]).expect_success().trim(),
        &digest[1..]
    );
}

fn memcached(options: &[&str]) {
    let mut server = Running::start(sandbox(options).args(["--", "memcached", "--user", "nobody"]));
    assert_eq!(Client::connect(&mut server, 11211).ask("set count 0 0 1\r\n0"), "STORED");
    let counts = with_clients(&mut server, 11211, |client, key, turn| {
        assert_eq!(client.ask(&format!("set key{key} 0 0 100\r\n{turn:0100}")), "STORED");
        assert_eq!(client.ask(&format!("get key{key}")), format!("VALUE key{key} 0 100"));
        assert_eq!([client.line(), client.line()], [format!("{turn:0100}"), "END".into()]);
        client.ask("incr count 1").parse().unwrap()
    });
    assert_each_count_was_given_once(counts);
}

fn asyncio(options: &[&str]) {
    let copy = format!("{}:/server.py", folder("sandbox/counting_server.py").display());
    let mut server =
        Running::start(sandbox(options).args(["--copy", &copy, "--", "/usr/bin/python3", "/server.py"]));
    let counts = with_clients(&mut server, 7000, |client, id, turn| {
        let answer = client.ask(&format!("{id} {turn}"));
        let (count, digest) = answer.split_once(' ').unwrap();
        assert_eq!(digest, format!("{:x}", Sha256::digest(format!("{id} {turn}\r\n"))));
        count.parse().unwrap()
    });
    assert_each_count_was_given_once(counts);
}

fn nginx(options: &[&str]) {
    let copy = format!("{}:/nginx.conf", folder("sandbox/nginx.conf").display());
    let command = ["--copy", &copy, "--", "nginx", "-e", "stderr", "-c", "/nginx.conf"];
    let mut server = Running::start(sandbox(options).args(command));
    let file = std::fs::read("/usr/bin/true").unwrap();
    with_clients(&mut server, 80, |client, _, turn| {
        let way = ["", "/tcp", "/unix"][turn as usize % 3];
        assert_eq!(client.ask(&format!("GET {way}/true HTTP/1.1\r\nHost: service\r\n")), "HTTP/1.1 200 OK");
        while !client.line().is_empty() {}
        let mut body = vec![0; file.len()];
        client.0.read_exact(&mut body).unwrap();
        assert!(body == file);
    });
}

/// Urgent bytes cross between our TCP and Linux's, both ways.
fn urgent_echo(options: &[&str]) {
    const SERVER: &str = "from socket import *; from select import select
client, _ = create_server(('', 7000)).accept()
while select([], [], [client]):
    urgent = client.recv(1, MSG_OOB)
    client.send(client.recv(100) + urgent, MSG_OOB)";
    let mut server = Running::start(sandbox(options).args(["--", "python3", "-c", SERVER]));
    let mut client = Client::connect(&mut server, 7000);
    for number in 0..REQUESTS as u8 {
        rustix::net::send(client.0.get_ref(), &[b'x', b'\n', number], SendFlags::OOB).unwrap();
        assert_eq!(client.line(), "x");
        let mut urgent = [0];
        rustix::net::recv(client.0.get_ref(), &mut urgent, RecvFlags::OOB).unwrap();
        assert_eq!(urgent, [number]);
    }
}
