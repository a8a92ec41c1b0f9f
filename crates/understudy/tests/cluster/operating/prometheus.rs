//! A real Prometheus, with the settings and rules that a monitor is issued.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use control::home::Home;
use control::https::{Connection, Failure};
use lab::dev::{Layout, Machine};
use serde_json::Value;
use wire::Role;

use super::{Companion, SICK};
use crate::harness::{TestCluster, assert_unharmed, await_value, light_load};

/// In the clients' network, where nothing else listens.
const PROMETHEUS: &str = "127.0.0.1:9090";

/// The value of a query that gives one number.
fn query(cluster: &TestCluster, expression: &str) -> Option<f64> {
    let escaped: String = expression.bytes().map(|byte| format!("%{byte:02x}")).collect();
    let (mut stream, mut answer) =
        (cluster.among_clients(|| TcpStream::connect(PROMETHEUS)).ok()?, String::new());
    write!(stream, "GET /api/v1/query?query={escaped} HTTP/1.0\r\n\r\n").ok()?;
    stream.read_to_string(&mut answer).ok()?;
    let answer: Value = serde_json::from_str(answer.split_once("\r\n\r\n")?.1).ok()?;
    answer["data"]["result"][0]["value"][1].as_str()?.parse().ok()
}

#[test]
fn prometheus_scrapes_every_daemon_and_alerts_on_a_degraded_service() {
    // With three nodes there is nowhere to rebuild, so the service stays degraded.
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let load =
        cluster.load(&[cluster.run_redis("kv", r#"--label 'app.io/site=Nörth "A" \1'"#)], light_load());
    cluster.ok("backup kv --to vault");
    cluster.ok(&format!("run idle {SICK} -- sleep infinity"));
    let folder = cluster.scratch("monitor");
    cluster.ok(&format!("issue monitor prometheus --out {}", folder.display()));
    let check =
        Command::new("promtool").args(["check", "config", "prometheus.yml"]).current_dir(&folder).output();
    assert!(check.as_ref().unwrap().status.success(), "{check:?}");

    for (file, usual) in [("prometheus.yml", "interval: 15s"), ("alerts.yml", "for: 2m")] {
        let hurried = fs::read_to_string(folder.join(file))
            .unwrap()
            .replace(usual, &format!("{}: 1s", usual.split_once(':').unwrap().0));
        fs::write(folder.join(file), hurried).unwrap();
    }
    let mut prometheus = Command::new("prometheus");
    prometheus.args([
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=data",
        "--web.listen-address",
        PROMETHEUS,
    ]);
    prometheus.current_dir(&folder).stderr(Stdio::null());
    let _prometheus = Companion(cluster.among_clients(|| prometheus.spawn().unwrap()));

    let await_above = |expression, floor| {
        await_value(|| (expression, query(&cluster, expression)), |it| it.1 > Some(floor))
    };
    await_above("sum(up)", 7.0);
    await_above("histogram_quantile(0.99, understudy_hold_seconds_bucket{service='kv'})", 0.0);
    await_above("understudy_response_seconds_sum{service='kv', stage='commit'}", 0.0);
    await_above("understudy_epoch_bytes_total{service='kv'}", 0.0);
    await_above("understudy_cpu_seconds_total{service='kv'}", 0.0);
    await_above("understudy_connections{service='kv'}", 0.0);
    await_above("sum(understudy_gateway_packets_total{direction='out'})", 0.0);
    await_above("ALERTS{alertname='ServiceUnhealthy', service='idle'}", 0.0);
    assert_eq!(query(&cluster, "ALERTS{alertname='ServiceUnhealthy', service='kv'}"), None);
    let degraded = "ALERTS{alertname='ServiceDegraded', service='kv', alertstate='firing'}";
    assert_eq!(query(&cluster, degraded), None);

    await_above(r#"understudy_service_labels{service='kv', label_app_io_site=`Nörth "A" \1`}"#, 0.0);

    let dashboard: Value = serde_json::from_slice(&fs::read(folder.join("dashboard.json")).unwrap()).unwrap();
    for target in
        dashboard["panels"].as_array().unwrap().iter().flat_map(|it| it["targets"].as_array().unwrap())
    {
        let expression =
            target["expr"].as_str().unwrap().replace("$service", ".+").replace("$__rate_interval", "1m");
        await_value(|| (&expression, query(&cluster, &expression)), |(_, value)| value.is_some());
    }
    let rules = fs::read_to_string(folder.join("alerts.yml")).unwrap();
    let words = rules.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    for metric in words.filter(|word| word.starts_with("understudy_")) {
        await_value(|| (metric, query(&cluster, metric)), |(_, value)| value.is_some());
    }

    cluster.ok(&format!("dev fault kill {}", cluster.status("kv").primary.unwrap()));
    await_above(degraded, 0.0);
    await_above("sum(understudy_failovers_total{service='kv'})", 0.0);
    assert_unharmed(load);
}

#[test]
fn a_monitor_can_only_count() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.ok(&format!("issue monitor prometheus --out {}", cluster.scratch("monitor").display()));
    let monitor = Home::new(cluster.scratch("monitor")).unwrap().credentials(Role::Monitor).unwrap();
    let doors = [
        (Machine::Node(1), 7401, Role::Node, "/v1/usage", "/v1/holdings"),
        (Machine::Control(1), 7420, Role::Control, "/v1/targets/nodes", "/v1/fleet"),
    ];
    cluster.as_operator(async |_| {
        for (machine, port, role, allowed, forbidden) in doors {
            let mut daemon =
                Connection::open(&monitor, (machine.address(), port).into(), role.dns_name()).await?;
            assert!(!matches!(daemon.get::<Value>(allowed).await, Err(Failure::Refused(_))));
            assert!(matches!(daemon.get::<Value>(forbidden).await, Err(Failure::Refused(_))));
        }
        Ok(())
    });
}
