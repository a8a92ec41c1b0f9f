//! The web page, in Chromium.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use control::events::{Event, Kind};
use control::health::State;
use control::time::Time;
use lab::dev::Layout;

use super::{Companion, SICK, history};
use crate::harness::{TestCluster, assert_unharmed, await_value, light_load};

const DRIVER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/browser/browse.py");

struct Browser {
    driver: Child,
    answers: BufReader<ChildStdout>,
}

impl Browser {
    fn open(address: &str) -> Self {
        // Debian's own Python is the one that has its Selenium.
        let mut command = Command::new("/usr/bin/python3");
        let mut driver =
            command.args([DRIVER, address]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        Self { answers: BufReader::new(driver.stdout.take().unwrap()), driver }
    }

    fn ask(&mut self, order: &[&str]) -> Vec<String> {
        writeln!(self.driver.stdin.as_ref().unwrap(), "{}", serde_json::to_string(order).unwrap()).unwrap();
        serde_json::from_str(&read_line(&mut self.answers)).unwrap()
    }

    /// Waits for an element whose text has all of `words`.
    #[track_caller]
    fn await_text(&mut self, selector: &str, words: &[&str]) {
        let has_words = |text: &String| words.iter().all(|word| text.contains(word));
        await_value(|| self.ask(&["texts", selector]), |texts| texts.iter().any(has_words));
    }
}

impl Drop for Browser {
    /// Waiting closes the driver's input, at which it closes the browser.
    fn drop(&mut self) {
        let _ = self.driver.wait();
    }
}

fn read_line(from: &mut impl BufRead) -> String {
    from.lines().next().unwrap().unwrap()
}

fn status_of(address: &str) -> String {
    let (host, path) = address.strip_prefix("http://").unwrap().split_once('/').unwrap();
    let (mut stream, mut answer) = (TcpStream::connect(host).unwrap(), String::new());
    write!(stream, "GET /{path} HTTP/1.0\r\n\r\n").and_then(|()| stream.read_to_string(&mut answer)).unwrap();
    answer.split(' ').nth(1).unwrap().to_owned()
}

#[test]
fn a_failover_and_a_drain_appear_on_the_page() {
    // Copies are slow, so that a drain lasts long enough to be seen.
    let cluster = TestCluster::with(Layout { rebuild_rate: Some(4 << 20), ..Layout::default() });
    let load = cluster.load(&[cluster.run_dispatch("orders", "", "--heap 32M")], light_load());
    cluster.ok(&format!("run idle {SICK} --label site=west -- sleep infinity"));
    let mut web = Companion(cluster.command("web --port 0").stdout(Stdio::piped()).spawn().unwrap());
    let address = read_line(&mut BufReader::new(web.0.stdout.take().unwrap()));
    assert_eq!(status_of(&format!("{address}overview")), "200");
    assert_eq!(status_of(&format!("{}0/overview", address.trim_end_matches('/'))), "404");
    assert_eq!(status_of(&format!("{address}../v1/fleet")), "404");

    let mut browser = Browser::open(&address);
    browser.await_text("#services tr", &["orders", "protected", " ms"]);
    browser.await_text("#services tr", &["idle", "unhealthy", "fails its check"]);
    browser.await_text("#verdict", &["1 program unhealthy"]);
    browser.ask(&["open", &format!("{address}service?name=idle")]);
    browser.await_text("#verdict", &["unhealthy", "fails its check"]);
    browser.await_text("#facts", &["site=west"]);
    browser.ask(&["open", &address]);
    browser.await_text("#services tr", &["orders"]);
    browser.ask(&["type", "#search", "orders"]);
    assert_eq!(browser.ask(&["texts", "#services b"]), ["orders"]);

    let drained = cluster.await_state("orders", State::Protected).backups[0];
    let mut drain = Companion(cluster.command(&format!("drain {drained}")).spawn().unwrap());
    browser.await_text("#drains .drain", &[drained.as_str(), "draining", "moved"]);
    browser.await_text("#services tr:has(progress)", &["orders", "copying to"]);
    assert!(drain.0.wait().unwrap().success());
    browser.await_text(".node.drained", &[drained.as_str()]);

    let killed = cluster.await_state("orders", State::Protected).primary.unwrap();
    cluster.ok(&format!("dev fault kill {killed}"));
    browser.await_text("#events li", &["orders", "failover", &format!("from {killed} to")]);
    browser.await_text("#services tr", &["orders", "degraded"]);
    browser.await_text(".node.down", &[killed.as_str()]);
    assert_eq!(browser.ask(&["complaints"]), [""; 0]);
    assert_unharmed(load);

    drop(web);
    browser.await_text("#trouble", &["out of date"]);
}

#[test]
fn a_service_has_its_own_page_and_nothing_looks_well_without_a_gateway() {
    const NEWS_WITHIN: Duration = Duration::from_secs(5);
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let load = cluster.load(&[cluster.run_redis("kv", "-m 1G")], light_load());
    let mut web = Companion(cluster.command("web --port 0").stdout(Stdio::piped()).spawn().unwrap());
    let address = read_line(&mut BufReader::new(web.0.stdout.take().unwrap()));
    let mut browser = Browser::open(&format!("{address}service?name=kv"));
    browser.await_text("#facts", &["6379", "redis-server", "of 1.0 GiB"]);
    browser.await_text("#log", &["Ready to accept connections"]);
    browser.await_text("#events li", &["created"]);
    browser.await_text("figure:has(path[d*=L])", &["Hold time", " ms p99"]);
    assert_eq!(browser.ask(&["complaints"]), [""; 0]);
    let status = cluster.ok("status kv");
    assert!(
        ["6379", "redis-server --protected-mode no", "1.0 GiB", " ago"].iter().all(|it| status.contains(it)),
        "{status}"
    );
    assert_unharmed(load);

    browser.ask(&["open", &address]);
    browser.await_text("#verdict", &["three current copies"]);
    cluster.ok("dev fault pause g1 e1");
    cluster.ok("dev fault kill g2");
    let began = Instant::now();
    browser.await_text("#verdict", &["no client can reach"]);
    await_value(|| cluster.ok("status"), |table| table.contains("unreachable"));
    await_value(|| history(&cluster, "gateways"), |kinds| *kinds == ["unreachable"]);
    println!("all three knew after {:?}", began.elapsed());
    assert!(!cluster.ok("gateways --json").contains("up") && !cluster.status("kv").reachable);
    await_value(|| cluster.ok("status"), |table| table.contains("1 of 3 etcd members down (etcd-1)"));

    cluster.ok("dev fault resume g1 e1");
    await_value(|| history(&cluster, "gateways"), |kinds| kinds.last().unwrap() == "reachable");
    cluster.ok("dev fault kill g1");
    let (killed, is_news) = (Time::now(), |it: &Event| it.kind == Kind::Unreachable);
    let events = || cluster.as_operator(async |operator| operator.events(killed).await);
    let told =
        await_value(events, |events| events.iter().any(is_news)).into_iter().find(is_news).unwrap().time;
    assert!(Duration::from_millis(told.0 - killed.0) < NEWS_WITHIN);
}
