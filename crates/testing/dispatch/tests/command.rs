//! The command itself. The load generator's tests cover the server under load.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, Shutdown, TcpStream};
use std::process::{Command, Stdio};

use dispatch::protocol::{Answer, Operation, Request, stamped_value};

#[test]
fn pipelined_answers_form_a_chain_and_saves_reach_the_journal() {
    let journal = tempfile::NamedTempFile::new().unwrap();
    let mut server = Command::new(env!("CARGO_BIN_EXE_dispatch"))
        .args(["--port", "0", "--heap", "1M", "--dirty-rate", "100M", "--dirty-region", "8K", "--journal"])
        .arg(journal.path())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let greeting = BufReader::new(server.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let port = greeting.rsplit(':').next().unwrap().parse().unwrap();

    let (old, new) = (stamped_value(9, 0), stamped_value(9, 1));
    let exchanges: [(_, &[u8], &[u8]); _] = [
        (Operation::Count, b"", &4096u64.to_le_bytes()),
        (Operation::Set, &new, &old),
        (Operation::Get, b"", &new),
        (Operation::Save, b"kept\n", b""),
        (Operation::ReadJournal, b"", b"kept\n"),
    ];
    let (mut requests, mut answers) = (Vec::new(), Vec::new());
    let digests =
        exchanges.map(|(operation, payload, _)| Request::write(operation, 9, payload, &mut requests));
    let mut stream = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).unwrap();
    stream.write_all(&requests).unwrap();
    stream.shutdown(Shutdown::Write).unwrap();
    stream.read_to_end(&mut answers).unwrap();
    server.kill().unwrap();
    server.wait().unwrap();

    let (mut rest, mut last) = (&answers[..], Answer::default());
    for ((_, _, expected), digest) in exchanges.into_iter().zip(digests) {
        let (answer, payload) = Answer::parse(rest).unwrap();
        assert_eq!(payload, expected);
        assert_eq!((answer.sequence, answer.previous), (last.sequence + 1, last.hash));
        assert_eq!(answer.hash.get(), answer.due_hash(digest, payload));
        (rest, last) = (&rest[size_of::<Answer>() + payload.len()..], answer);
    }
    assert_eq!(std::fs::read(journal.path()).unwrap(), b"kept\n");
}
