//! What the tests of ordinary programs share: their sources, a steady client, and moving a service under it.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use control::health::State;
use lab::dev::Layout;

use crate::harness::{PROMISED_STALL, TestCluster, await_value};

/// The fewest nodes of which one can be drained.
pub fn four_nodes() -> Layout {
    Layout { nodes: 4, ..Layout::default() }
}

/// A file in `tests/programs`.
pub fn source(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/programs").join(name)
}

/// Runs a script on this machine, in the cluster's scratch folder, with `$PROGRAMS` for `tests/programs`.
#[track_caller]
pub fn prepare(cluster: &TestCluster, script: &str) {
    let mut shell = Command::new("sh");
    shell.args(["-ec", script]).env("PROGRAMS", source("")).current_dir(cluster.lab.scratch());
    assert!(shell.status().unwrap().success(), "{script}");
}

/// Kills a service's primary, and then drains the next one. `serves` runs before and after each.
pub fn crash_and_drain(cluster: &TestCluster, name: &str, mut serves: impl FnMut()) {
    serves();
    let address = cluster.status(name).address;
    let crashed = cluster.await_state(name, State::Protected).primary.unwrap();
    cluster.ok(&format!("dev fault kill {crashed}"));
    assert_answers_in_time(cluster, address);
    let has_moved = |primary: &Option<_>| primary.is_some_and(|primary| primary != crashed);
    await_value(|| cluster.status(name).primary, has_moved);
    serves();
    cluster.ok(&format!("dev fault restart {crashed}"));
    // If it has been replaced meanwhile, it is the only node with room for the drain.
    await_value(|| cluster.fleet().is_alive(crashed), |is_back| *is_back);
    let drained = cluster.await_state(name, State::Protected).primary.unwrap();
    cluster.ok(&format!("drain {drained}"));
    assert_answers_in_time(cluster, address);
    serves();
    let after = cluster.await_state(name, State::Protected);
    assert!(after.primary != Some(drained) && after.restarts == 0, "{after:?}");
    cluster.ok(&format!("undrain {drained}"));
}

/// Knocks at a port where nothing listens. The refusal is output like any other, so it shows that the
/// service commits, whatever its program speaks.
#[track_caller]
pub fn assert_answers_in_time(cluster: &TestCluster, service: Ipv4Addr) {
    let knock = cluster.among_clients(|| TcpStream::connect_timeout(&(service, 1).into(), PROMISED_STALL));
    assert_eq!(knock.unwrap_err().kind(), ErrorKind::ConnectionRefused);
}

/// A client that makes one checked exchange after another, on a thread of its own.
pub struct Steady {
    exchanges: Arc<AtomicUsize>,
    is_over: Arc<AtomicBool>,
    longest: JoinHandle<Duration>,
}

impl Steady {
    pub fn start(mut exchange: impl FnMut(usize) + Send + 'static) -> Self {
        let (exchanges, is_over) = (Arc::<AtomicUsize>::default(), Arc::<AtomicBool>::default());
        let (count, stop) = (exchanges.clone(), is_over.clone());
        let longest = thread::spawn(move || {
            let mut longest = Duration::ZERO;
            while !stop.load(Ordering::Relaxed) {
                let began = Instant::now();
                exchange(count.fetch_add(1, Ordering::Relaxed));
                longest = longest.max(began.elapsed());
            }
            longest
        });
        Self { exchanges, is_over, longest }
    }

    #[track_caller]
    pub fn await_more(&self) {
        let count = || self.exchanges.load(Ordering::Relaxed);
        let wanted = count() + 10;
        await_value(count, |count| *count >= wanted || self.longest.is_finished());
        assert!(!self.longest.is_finished(), "the client failed");
    }

    #[track_caller]
    pub fn assert_unharmed(self) {
        self.is_over.store(true, Ordering::Relaxed);
        let longest = self.longest.join().unwrap();
        println!("{:?} exchanges, of which the longest took {longest:?}", self.exchanges);
        assert!(longest <= PROMISED_STALL, "it stalled for {longest:?}");
    }
}
