//! A packet is stale at an age of 3 s, not counting the time in which the service could answer nobody.

use super::*;

/// The most seconds ago that a name server's answer may have reached its gateway. Nothing overtakes one, so only its age counts.
fn oldest_fresh(bench: &mut Bench) -> u64 {
    (0..200).for_each(|seconds| bench.push_bytes(0, name_servers_answer(), repeat(1000 * seconds)));
    bench.poll();
    if bench.ingress.awaits_replay() {
        bench.finish_replay();
    }
    bench.input.drain(..).filter(|(_, it)| !it.is_stale).map(|(_, it)| it.waited.as_secs()).max().unwrap()
}

#[test]
fn packets_age_while_the_service_is_idle_and_through_a_handover() {
    let mut bench = Bench::new();
    bench.wait(100_000);
    assert_eq!(oldest_fresh(&mut bench), 3);
    bench.fail_over(50_000);
    assert_eq!(oldest_fresh(&mut bench), 3);
}

#[test]
fn a_segment_is_stale_by_its_age_though_nothing_has_overtaken_it() {
    let mut bench = Bench::new();
    bench.bring(0, (1, 'x'), frozen(3100));
    assert!(!bench.input[0].1.is_overtaken);
    bench.bring(0, (2, 'a'), frozen(2900));
    assert_eq!(bench.take(), "Xa");
}

#[test]
fn a_hold_does_not_count_until_newer_requests_have_been_let_in() {
    let mut bench = Bench::new();
    bench.pass(20_000, true);
    assert_eq!([(); 2].map(|()| oldest_fresh(&mut bench)), [23, 3]);
    bench.pass(20_000, true);
    bench.wait(0);
    assert_eq!([(); 2].map(|()| oldest_fresh(&mut bench)), [23, 3]);
}

#[test]
fn a_primary_that_has_stood_still_has_held() {
    let mut bench = Bench::new();
    bench.now = bench.now + 20_000 * MS;
    assert_eq!(oldest_fresh(&mut bench), 23);
}

#[test]
fn what_a_backup_has_not_seen_is_a_hold_only_after_the_last_epoch() {
    for (epoch_age, oldest) in [(80_000, 23), (5000, 8)] {
        let mut bench = Bench::new();
        bench.wait(100_000);
        // It wakes, and at first still trusts its primary.
        bench.now = bench.now + 10_000 * MS;
        bench.wait(1000);
        bench.pass(10_000, true);
        bench.fail_over(epoch_age);
        assert_eq!(oldest_fresh(&mut bench), oldest);
    }
}

#[test]
fn a_power_cut_is_a_hold_back_to_the_last_epoch() {
    assert_eq!(oldest_fresh(&mut Bench::started(60_000 * MS)), 63);
}

#[test]
fn what_a_stuck_primary_has_had_is_not_stale_unless_an_epoch_has_followed_it() {
    let mut bench = Bench::new();
    bench.cut(&[]);
    bench.wait(100_000);
    bench.fail_over(20_000);
    for (port, name, millis, was_delivered) in
        [(1, 'x', 21_000, true), (2, 'a', 20_050, true), (3, 'b', 19_000, true), (4, 'y', 18_000, false)]
    {
        bench.bring(0, (port, name), Journey { was_delivered, ..repeat(millis) });
    }
    bench.finish_replay();
    assert_eq!(bench.take(), "XabY");
}
