//! What etcd's own rights let through, and its front does not.

use std::fs;

use control::health::State;
use control::store::keys;
use etcd_client::{
    AlarmAction, AlarmType, GetOptions, LeaseGrantOptions, PutOptions, Txn, TxnOp, WatchOptions,
};
use lab::dev::{Layout, Machine};
use tokio::time::timeout;
use wire::{Credentials, Role};

use super::doors::credentials_of;
use super::rights::etcd_as;
use super::visitor::issue;
use crate::harness::{PATIENCE, TestCluster, await_value};

const CANARY: &str = "understudy/canary";

fn small_cluster() -> TestCluster {
    TestCluster::with(Layout { nodes: 3, gateways: 1, ..Layout::default() })
}

/// Which of the calls that only the control plane may make are carried out for a holder.
async fn trespasses(holder: &Credentials, anothers_lease: i64) -> Vec<&'static str> {
    let mut etcd = etcd_as(holder).await;
    let nested = |operation| Txn::new().and_then([TxnOp::txn(Txn::new().and_then([operation]))]);
    let specs = TxnOp::get(keys::SPECS, Some(GetOptions::new().with_prefix()));
    let chosen = LeaseGrantOptions::new().with_id(rand::random_range(1..i64::MAX));
    let outcomes = [
        ("a write", etcd.put(CANARY, "", None).await.is_ok()),
        ("a nested read", etcd.txn(nested(specs)).await.is_ok()),
        ("a nested write", etcd.txn(nested(TxnOp::put(CANARY, "", None))).await.is_ok()),
        ("an alarm", etcd.alarm(AlarmAction::Get, AlarmType::None, None).await.is_ok()),
        ("the members", etcd.member_list().await.is_ok()),
        ("the leases", etcd.leases().await.is_ok()),
        ("a lease of its choice", etcd.lease_grant(5, Some(chosen)).await.is_ok()),
        ("a long lease", etcd.lease_grant(3600, None).await.is_ok()),
        ("another's lease", etcd.lease_keep_alive(anothers_lease).await.is_ok()),
    ];
    outcomes.into_iter().filter(|(_, is_done)| *is_done).map(|(call, _)| call).collect()
}

async fn controllers_lease(control: &Credentials) -> anyhow::Result<i64> {
    Ok(etcd_as(control).await.get(keys::CONTROLLER, None).await?.kvs()[0].lease())
}

#[test]
fn only_the_control_plane_reaches_etcd_itself() {
    let cluster = small_cluster();
    cluster.ok("run kv -- sleep 600");
    let [control, node, gateway] =
        [Machine::Control(1), Machine::Node(1), Machine::Gateway(1)].map(|it| credentials_of(&cluster, it));
    cluster.as_operator(async |_| {
        let lease = controllers_lease(&control).await?;
        assert_eq!(trespasses(&control, lease).await.len(), 9);
        let people = [Role::Admin, Role::Viewer, Role::Monitor, Role::Archive, Role::Site]
            .map(|role| issue(&cluster, role));
        for holder in [&node, &gateway].into_iter().chain(&people) {
            assert_eq!(trespasses(holder, lease).await, [""; 0], "{}", holder.identity());
        }

        let (mut etcd, own) = (etcd_as(&gateway).await, keys::GATEWAYS.key("g1"));
        let address = etcd.get(own.as_str(), None).await?.kvs()[0].value().to_vec();
        assert!(etcd.put(own.as_str(), vec![b' '; 1 << 20], None).await.is_err());
        assert!(
            etcd.put(own.as_str(), address.clone(), Some(PutOptions::new().with_lease(lease))).await.is_err()
        );
        Ok(etcd.put(own, address, None).await?)
    });
    let log = fs::read_to_string(cluster.lab.log(Machine::Etcd(1))).unwrap();
    assert!(log.contains("rejected call: from node n1") && log.contains("monitor visitor"), "{log}");
    assert_eq!(cluster.status("kv").state, State::Protected);
}

#[test]
fn a_revocation_ends_a_running_watch_and_outlasts_a_wiped_etcd_that_no_control_daemon_has_seen() {
    let cluster = small_cluster();
    let [control, node, thief] =
        [Machine::Control(1), Machine::Node(1), Machine::Gateway(1)].map(|it| credentials_of(&cluster, it));
    let reads = async |holder: &Credentials| etcd_as(holder).await.get(keys::VERSIONS, None).await.is_ok();
    cluster.as_operator(async |operator| {
        assert!(reads(&thief).await);
        let folder = Some(WatchOptions::new().with_prefix());
        let mut watch = etcd_as(&thief).await.watch(keys::SERVICES.0, folder).await?;
        assert!(watch.message().await?.is_some_and(|answer| answer.created() && !answer.canceled()));
        operator.revoke(thief.identity()).await?;
        assert!(!reads(&thief).await);
        etcd_as(&control).await.put(keys::SERVICES.key("canary"), "", None).await?;
        assert!(timeout(PATIENCE, watch.message()).await?.is_err());
        Ok(())
    });

    let saved = || credentials_of(&cluster, Machine::Etcd(1)).revoked().holders();
    await_value(saved, |holders| holders.contains(&thief.identity()));
    cluster.ok("dev fault kill control");
    cluster.ok("dev fault wipe etcd");
    await_value(|| cluster.as_operator(async |_| Ok(reads(&node).await)), |is_up| *is_up);
    cluster.as_operator(async |_| {
        assert!(!reads(&thief).await);
        let lease = etcd_as(&control).await.lease_grant(600, None).await?.id();
        for holder in [&node, &thief, &issue(&cluster, Role::Monitor)] {
            assert_eq!(trespasses(holder, lease).await, [""; 0], "{}", holder.identity());
        }
        Ok(())
    });
}

/// As the releases before the front left it.
#[test]
fn an_etcd_with_rights_of_its_own_serves_all_the_same() {
    let cluster = small_cluster();
    let control = credentials_of(&cluster, Machine::Control(1));
    cluster.as_operator(async |_| {
        let mut etcd = etcd_as(&control).await;
        etcd.role_add("root").await?;
        for user in ["root".to_owned(), Role::Control.dns_name(), Role::Etcd.dns_name()] {
            etcd.user_add(user.as_str(), "", Some(etcd_client::UserAddOptions::new().with_no_pwd())).await?;
            etcd.user_grant_role(user, "root").await?;
        }
        Ok(etcd.auth_enable().await?)
    });
    cluster.ok("dev fault restart etcd control nodes");
    await_value(|| cluster.command("run kv -- sleep 600").output().unwrap(), |it| it.status.success());
    cluster.await_state("kv", State::Protected);
}
