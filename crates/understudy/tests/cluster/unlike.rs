//! Fleets whose machines differ, in their processors and in their libraries.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use control::health::State;
use lab::dev::{Layout, Machine, Oddity};
use sandbox::CpuFeatures;

use crate::harness::{PROMISED_STALL, TestCluster, await_value};
use crate::moves::{crash_and_drain, four_nodes, prepare};

const LIBC: &str = "/usr/lib/x86_64-linux-gnu/libc.so.6";
/// What n1, n2, n3 and n4 lack, if this processor can hide features.
const LACKED: [&str; 4] = ["aes", "movbe", "rdrand", "pclmulqdq"];
const SERVE: &str = "/bin/busybox nc -ll -p 7000 -e /witness";

/// Each node lacks a CPU feature of its own, and has a libc that gives `for n1` or the like as its release.
fn unlike_machines(libraries: &Path) -> TestCluster {
    let libc = fs::read(LIBC).unwrap();
    let release = libc.windows(7).position(|text| text == b"stable\0").unwrap();
    let oddity = |(number, lacked): (u16, &str)| {
        let (node, stand_in) = (Machine::Node(number), libraries.join(number.to_string()));
        fs::copy(LIBC, &stand_in).unwrap();
        fs::write(
            &stand_in,
            [&libc[..release], format!("for {node}").as_bytes(), &libc[release + 6..]].concat(),
        )
        .unwrap();
        let hidden_cpu_features = Vec::from_iter(CpuFeatures::can_be_hidden().then(|| lacked.to_owned()));
        (
            node,
            Oddity {
                hidden_cpu_features,
                replaced_files: vec![(stand_in, LIBC.into())],
                ..Oddity::default()
            },
        )
    };
    let cluster =
        TestCluster::with(Layout { oddities: (1..).zip(LACKED).map(oddity).collect(), ..four_nodes() });
    prepare(&cluster, "cc -o witness $PROGRAMS/witness.c");
    cluster
}

/// A process that runs `witness.c`.
struct Witness(BufReader<TcpStream>);

impl Witness {
    fn call(cluster: &TestCluster, name: &str) -> Self {
        Self(BufReader::new(cluster.connect(name, 7000)))
    }

    fn ask(&mut self, question: &str) -> String {
        writeln!(self.0.get_mut(), "{question}").unwrap();
        (&mut self.0).lines().next().expect("it ended").unwrap().trim().to_owned()
    }
}

#[test]
fn a_service_keeps_its_libc_on_machines_that_have_others() {
    assert_always_told("libc", |cluster| format!("for {}", cluster.status("witness").primary.unwrap()));
}

#[test]
#[cfg_attr(feature = "no-cpuid-faults", ignore = "needs a processor that can trap `cpuid`")]
fn a_service_sees_only_the_cpu_features_that_all_machines_have() {
    assert!(
        CpuFeatures::can_be_hidden(),
        "skip it with `--features understudy/no-cpuid-faults`, as `make test` does"
    );
    assert_always_told("cpu", |_| "pni".into());
}

/// Old processes and new ones are told the same, wherever the service has moved.
fn assert_always_told(question: &str, expected_at_first: fn(&TestCluster) -> String) {
    let libraries = tempfile::tempdir().unwrap();
    let cluster = unlike_machines(libraries.path());
    cluster.ok(&format!("run witness --copy witness:/witness -- {SERVE}"));
    let mut old = Witness::call(&cluster, "witness");
    let expected = expected_at_first(&cluster);

    crash_and_drain(&cluster, "witness", || {
        for witness in [&mut old, &mut Witness::call(&cluster, "witness")] {
            assert_eq!(witness.ask(question), expected);
        }
    });
}

#[test]
fn a_service_that_has_moved_loads_a_new_library_from_its_image() {
    let libraries = tempfile::tempdir().unwrap();
    let cluster = unlike_machines(libraries.path());
    let command = serde_json::to_string(&Vec::from_iter(SERVE.split(' '))).unwrap();
    let config =
        format!(r#"{{"os": "linux", "architecture": "amd64", "config": {{"Entrypoint": {command}}}}}"#);
    let build = format!(
        r#"mkdir root; cp witness root; cp -L --parents /bin/busybox /lib64/ld-linux-x86-64.so.2 {LIBC} root
        echo 'char *zlibVersion(void) {{ return "of the image"; }}' | cc -shared -xc -o root/usr/lib/libz.so.1 -
        $PROGRAMS/make-image root '{config}' layout; tar -C layout -cf image.tar ."#
    );
    prepare(&cluster, &build);
    cluster.ok("run witness --image image.tar");
    fs::remove_file(cluster.scratch("image.tar")).unwrap();

    let mut witness = Witness::call(&cluster, "witness");
    witness.0.get_ref().set_read_timeout(Some(PROMISED_STALL)).unwrap();
    crash_and_drain(&cluster, "witness", || assert_eq!(witness.ask("libc"), "stable"));
    // No node that was given the image at the start may be left with it.
    for node in cluster.status("witness").members {
        cluster.ok(&format!("dev fault wipe {node}"));
        assert_eq!(witness.ask("libc"), "stable");
        await_value(|| cluster.status("witness"), |now| now.state == State::Protected);
    }
    assert_eq!(witness.ask("zlib"), "of the image");

    prepare(&cluster, "for blob in layout/blobs/sha256/*; do echo >> $blob; done");
    cluster.refused("run damaged --image layout", "do not match the SHA-256 digest");
}

#[test]
fn a_32_bit_program_is_kept_from_a_node_that_cannot_run_it() {
    let without = Oddity { hidden_cpu_features: vec!["ia32".into()], ..Oddity::default() };
    let cluster =
        TestCluster::with(Layout { oddities: [(Machine::Node(1), without)].into(), ..four_nodes() });
    prepare(&cluster, "cc -m32 -static -o echo $PROGRAMS/forking_echo.c");
    cluster.refused("run anywhere --copy echo:/echo -- /echo", "--cpu-features ia32");
    cluster.ok("run echo --cpu-features ia32 --copy echo:/echo -- /echo");
    assert_eq!(Witness::call(&cluster, "echo").ask("hello"), "hello");
    cluster.refused("drain n2", "ia32");
}

#[test]
fn what_cannot_be_replicated_is_refused_by_name_when_it_is_asked_for() {
    let libraries = tempfile::tempdir().unwrap();
    let cluster = unlike_machines(libraries.path());
    let why = if CpuFeatures::can_be_hidden() { "CPU features (aes, movbe)" } else { "unable to hide" };
    cluster.refused("run picky --cpu-features pni,aes,movbe -- sleep 600", why);

    prepare(
        &cluster,
        "echo '.globl _start; _start: hlt' | as --x32 -o odd.o; ld -m elf32_x86_64 -o odd odd.o",
    );
    cluster.refused("run odd --copy odd:/odd -- /odd", "nor built for Linux on x86-64 or i386");

    cluster.ok("run curious -- sh -c 'cat /dev/kvm; mknod /tmp/kvm c 10 232; cat /tmp/kvm; busybox mount -t tmpfs none /tmp; sleep 600'");
    await_value(
        || cluster.status("curious").unsupported_calls,
        |calls| calls.iter().any(|call| call == "mount"),
    );
    let refused = "tried unsupported calls: mount, open of the device /dev/kvm, open of the device /tmp/kvm";
    assert!(cluster.ok("status curious").contains(refused));
    let logs = await_value(|| cluster.ok("logs curious"), |logs| logs.contains("mount"));
    assert!(logs.contains("/dev/kvm: No such file") && logs.contains("/tmp/kvm: No such device"), "{logs}");
}

const FILE: &str = "/usr/share/base-files/motd";
const SETTING: &str = "/etc/issue";

/// Each node has its name in `FILE` and `SETTING`, which were changed as many seconds after 1970 as its number says.
fn machines_that_differ_in_a_file(stand_ins: &Path) -> TestCluster {
    let oddity = |number: u16| {
        let (node, stand_in) = (Machine::Node(number), stand_ins.join(number.to_string()));
        let mut file = fs::File::create(&stand_in).unwrap();
        write!(file, "{node}").unwrap();
        file.set_modified(UNIX_EPOCH + Duration::from_secs(number.into())).unwrap();
        (
            node,
            Oddity {
                replaced_files: [FILE, SETTING].map(|path| (stand_in.clone(), path.into())).into(),
                ..Oddity::default()
            },
        )
    };
    TestCluster::with(Layout { nodes: 3, oddities: (1..=3).map(oddity).collect(), ..Layout::default() })
}

#[test]
fn another_machines_file_does_not_pass_for_the_one_that_the_program_has_seen() {
    let stand_ins = tempfile::tempdir().unwrap();
    let cluster = machines_that_differ_in_a_file(stand_ins.path());
    cluster.ok("run reader -- sleep 600");
    let first = cluster.await_state("reader", State::Protected).primary.unwrap();
    let by_its_time = || cluster.ok(&format!("exec reader -- stat --printf n%Y {FILE}"));
    assert_eq!(by_its_time(), first.to_string());
    // With `-c` it opens nothing.
    cluster.ok("exec reader -- touch -c -d @7 /etc/shells");
    cluster.ok(&format!("dev fault kill {first}"));
    let read = cluster.ok(&format!("exec reader -- cat {FILE}"));
    assert_eq!(by_its_time(), read);
    assert_eq!(cluster.ok("exec reader -- sh -c 'stat --printf %Y - < /etc/shells'"), "7");
}

#[test]
fn a_system_file_that_is_first_opened_after_a_move_is_the_first_machines() {
    let stand_ins = tempfile::tempdir().unwrap();
    let cluster = machines_that_differ_in_a_file(stand_ins.path());
    cluster.ok("run reader -- sleep 600");
    let first = cluster.await_state("reader", State::Protected).primary.unwrap();
    cluster.ok("exec reader -- cat /usr/lib/os-release");
    cluster.ok(&format!("dev fault kill {first}"));
    cluster.ok(&format!("cp reader:{SETTING} copied"));
    assert_eq!(fs::read_to_string(cluster.scratch("copied")).unwrap(), first.to_string());
    assert_eq!(cluster.ok(&format!("exec reader -- cat {SETTING}")), first.to_string());
    assert_eq!(cluster.ok(&format!("exec reader -- cat {FILE}")), first.to_string());
    assert_eq!(cluster.status("reader").foreign_files, [""; 0]);
}

#[test]
fn an_update_brings_a_setting_that_only_the_machine_has_got_since_the_start() {
    let stand_ins = tempfile::tempdir().unwrap();
    let cluster = machines_that_differ_in_a_file(stand_ins.path());
    // A private file is as good as none.
    let set_modes = |mode| {
        for number in ["1", "2", "3"] {
            fs::set_permissions(stand_ins.path().join(number), fs::Permissions::from_mode(mode)).unwrap();
        }
    };
    set_modes(0o600);
    cluster.ok("run reader -- sleep 600");
    cluster.await_state("reader", State::Protected);
    set_modes(0o644);
    fs::write(cluster.scratch("own"), "own").unwrap();
    cluster.ok(&format!("update reader --allow-restart --copy own:{SETTING}"));
    assert_eq!(cluster.ok(&format!("exec reader -- cat {SETTING}")), "own");
}
