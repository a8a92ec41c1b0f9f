//! The program is through with an abandoned request before it sees a newer one.

use ingress::Activity::*;

use super::*;

/// Each is a port, a name, and an age in milliseconds.
type Packets<'a> = &'a [(u8, char, u32)];

fn with_replay(packets: Packets) -> Bench {
    let mut bench = Bench::new();
    bench.pass(1000, true);
    bench.wait(0);
    packets.iter().for_each(|&(port, name, millis)| bench.bring(0, (port, name), repeat(millis)));
    bench.finish_replay();
    bench
}

fn with_two_abandoned() -> Bench {
    with_replay(&[
        (1, 'a', 900),
        (2, 'b', 890),
        (3, 'c', 700),
        (4, 'd', 300),
        (1, RESET, 700),
        (4, RESET, 100),
    ])
}

/// What goes in at a turn so much later, in which the program is found at that.
fn after(bench: &mut Bench, millis: u32, activity: Activity) -> String {
    (bench.now, bench.activity) = (bench.now + MS * millis, activity);
    bench.poll();
    bench.take()
}

/// First copies that have lain in the primary's socket. Returns what goes in at once.
fn bring_backlog(bench: &mut Bench, packets: Packets) -> String {
    for &(port, name, millis) in packets {
        bench.paths[0] = MS * millis;
        bench.push(0, (port, name), Journey::default());
    }
    after(bench, 0, Serving).to_lowercase()
}

#[test]
fn a_replay_that_nobody_has_abandoned_goes_in_at_once() {
    let mut bench = with_replay(&[(1, 'a', 900), (2, 'b', 500), (3, RESET, 100)]);
    assert_eq!(bench.take(), "ab!");
    assert!(bench.ingress.is_idle());
}

#[test]
fn what_came_after_an_abandoned_request_waits_until_the_program_sleeps() {
    let mut bench = with_two_abandoned();
    assert_eq!([Serving, Serving, Computing].map(|it| after(&mut bench, 0, it)), ["ab", "", ""]);
    bench.send(0, (5, 'e'));
    bench.ingress.push_command(bench.now, 'f').unwrap();
    assert!(!bench.ingress.may_cut() && bench.ingress.awaits_replay());
    assert_eq!([Asleep, Serving, Asleep].map(|it| after(&mut bench, 0, it)), ["cd!!", "", "ef"]);
    assert!(bench.ingress.is_idle());
}

#[test]
fn a_backlog_goes_in_steps_too() {
    let mut bench = Bench::new();
    let backlog =
        [(1, 'a', 900), (1, RESET, 700), (2, 'b', 700), (3, 'c', 690), (3, RESET, 500), (4, 'd', 0)];
    assert_eq!(bring_backlog(&mut bench, &backlog), "a!");
    assert_eq!([Serving, Asleep, Serving, Asleep].map(|it| after(&mut bench, 0, it)), ["", "bc!", "", "d"]);
    assert!(bench.ingress.is_idle());
}

#[test]
fn in_a_frozen_gateways_backlog_what_follows_a_reset_waits_for_the_program() {
    let mut bench = Bench::new();
    for packet in [(1, 'a'), (2, 'b'), (1, RESET), (3, 'c')] {
        bench.push(0, packet, frozen(1200));
    }
    assert_eq!([Serving, Serving, Asleep].map(|it| after(&mut bench, 0, it)), ["ab!", "", "c"]);
}

#[test]
fn a_frozen_gateways_backlog_goes_in_steps_though_it_comes_while_a_replay_is_awaited() {
    let mut bench = Bench::new();
    bench.pass(1200, true);
    for packet in [(1, 'a'), (1, RESET), (2, 'b')] {
        bench.bring(0, packet, frozen(1200));
    }
    bench.finish_replay();
    assert_eq!([Serving, Asleep].map(|it| after(&mut bench, 0, it)), ["a", "b!"]);
}

#[test]
fn backlogs_leave_room_for_a_cut() {
    let (mut bench, backlog) = (Bench::new(), [(1, 'a', 900), (1, RESET, 700), (2, 'b', 0)]);
    assert_eq!(bring_backlog(&mut bench, &backlog), "a!");
    assert_eq!(after(&mut bench, 500, Serving), "b");
    assert_eq!(bring_backlog(&mut bench, &backlog), "a!b");
    bench.cut(&[]);
    assert_eq!(bring_backlog(&mut bench, &backlog), "a!");
}

/// While steps keep cuts off, gateways repeat requests that have gone in, and their clients give up.
#[test]
fn the_repeats_and_resets_that_steps_have_drawn_cause_no_more_steps() {
    let mut bench = with_two_abandoned();
    assert_eq!([250, 250].map(|it| after(&mut bench, it, Computing)).concat(), "abcd!!");
    bench.cut(&[]);
    bench.bring(0, (2, 'b'), repeat(240));
    bench.send(0, (2, RESET));
    bench.send(0, (5, 'e'));
    assert_eq!(bench.take().to_lowercase(), "b!e");
    assert!(bench.ingress.may_cut());
}

#[test]
fn steps_that_have_taken_all_of_their_time_get_it_back_only_slowly() {
    let (mut bench, backlog) = (Bench::new(), [(1, 'a', 900), (1, RESET, 700), (2, 'b', 0)]);
    for (rest, allowed) in [(0, 500), (0, 63), (4000, 500)] {
        bench.wait(rest);
        assert_eq!(bring_backlog(&mut bench, &backlog), "a!");
        assert_eq!([allowed - 1, 1].map(|it| after(&mut bench, it, Serving)), ["", "b"]);
        bench.cut(&[]);
    }
}

#[test]
fn input_that_is_steadily_late_or_prompt_waits_for_nothing() {
    let mut bench = Bench::new();
    for late in [0, 900] {
        assert_eq!(bring_backlog(&mut bench, &[(1, 'a', late), (1, RESET, late), (2, 'b', late)]), "a!b");
    }
    after(&mut bench, 100, Asleep);
    assert_eq!(bring_backlog(&mut bench, &[(2, RESET, 0), (3, 'c', 0)]), "!c");
}

#[test]
fn time_for_which_we_hold_the_program_uses_up_no_step_and_keeps_no_cut_off() {
    for activity in [Serving, Computing] {
        let mut bench = with_two_abandoned();
        bench.is_held = true;
        assert_eq!([0, 600, 1900, 1900, 1900].map(|it| after(&mut bench, it, activity)).concat(), "ab");
        bench.cut(&[]);
        bench.is_held = false;
        assert_eq!([Serving, Asleep].map(|it| after(&mut bench, 240, it)), ["", "cd!!"]);
    }
}

/// A heavy writer may get a hundredth of the time, and never sleep.
#[test]
fn once_the_program_has_read_a_step_and_goes_on_running_our_time_counts_by_a_quarter() {
    for (unread, rest) in [(0, "cd!!"), (1, "")] {
        let mut bench = with_two_abandoned();
        bench.unread = unread;
        assert_eq!(after(&mut bench, 10, Serving), "ab");
        bench.is_held = true;
        assert_eq!([1950, 10].map(|it| after(&mut bench, it, Serving)), ["", rest]);
    }
}

/// A prompt request goes in while the program is at that, and 150 ms later its client hangs up.
fn hang_up(bench: &mut Bench, activity: Activity, end: char) {
    bench.activity = activity;
    bench.send(0, (1, 'a'));
    after(bench, 150, activity);
    bench.send(0, (1, end));
    bench.take();
}

#[test]
fn prompt_input_that_piles_up_behind_a_held_program_goes_in_steps() {
    for end in [RESET, FIN] {
        let mut bench = Bench { is_held: true, ..Bench::new() };
        hang_up(&mut bench, Serving, end);
        for (port, name) in [(2, 'b'), (2, RESET), (3, 'c')] {
            bench.wait(600);
            bench.send(0, (port, name));
        }
        assert!(bench.ingress.may_cut());
        assert_eq!(
            [Serving, Asleep, Serving, Asleep].map(|it| after(&mut bench, 0, it)),
            ["", "b!", "", "c"]
        );
    }
}

#[test]
fn a_program_that_keeps_up_needs_no_step_though_it_never_sleeps() {
    for (activity, unread, newer) in [(Asleep, 1, "b"), (Computing, 0, "b"), (Computing, 1, "")] {
        let mut bench = Bench { unread, ..Bench::new() };
        hang_up(&mut bench, activity, RESET);
        bench.send(0, (2, 'b'));
        assert_eq!(bench.take(), newer);
    }
}

/// It reads only between its pauses, which last 0.2 s, and a client gives up every 50 ms.
#[test]
fn input_does_not_fall_ever_further_behind_a_heavy_writer_that_never_sleeps() {
    let mut bench = Bench { activity: Computing, ..Bench::new() };
    bench.wait(100);
    bench.poll();
    bench.is_held = true;
    let mut longest = Duration::ZERO;
    for turn in 0..400 {
        bench.unread = if turn % 4 == 0 { 0 } else { bench.unread };
        bench.wait(50);
        ['a', RESET].into_iter().for_each(|name| bench.send(0, (1, name)));
        bench.unread += bench.input.len() as u64;
        longest = bench.input.drain(..).map(|(_, it)| it.elapsed).fold(longest, Duration::max);
        bench.cut(&[]);
    }
    assert!((200 * MS..2500 * MS).contains(&longest), "{longest:?}");
}

#[test]
fn a_client_that_closes_after_its_answer_has_abandoned_nothing() {
    let mut bench = Bench { activity: Serving, ..Bench::new() };
    bench.send(0, (1, 'a'));
    bench.wait(150);
    let mut end = packet(1, FIN).to_vec();
    end[31] += 1;
    bench.push_bytes(0, end.into(), Journey::default());
    bench.send(0, (2, 'b'));
    assert_eq!(bench.take(), "a$b");
}

#[test]
fn a_successor_lets_the_program_finish_an_abandoned_request_that_is_in_the_epoch() {
    for is_reset_in_epoch in [true, false] {
        let mut bench = Bench { is_held: true, ..Bench::new() };
        hang_up(&mut bench, Serving, if is_reset_in_epoch { RESET } else { ACK });
        bench.cut(&[]);
        bench.wait(300);
        bench.fail_over(300);
        if !is_reset_in_epoch {
            bench.bring(0, (1, RESET), repeat(250));
        }
        bench.bring(0, (2, 'b'), repeat(100));
        bench.finish_replay();
        assert_eq!([Serving, Asleep].map(|it| after(&mut bench, 900, it).replace(RESET, "")), ["", "b"]);
    }
}

#[test]
fn a_program_that_never_sleeps_gets_all_in_time() {
    for (activity, share) in [(Computing, 250), (Serving, 500)] {
        let mut bench = with_two_abandoned();
        assert_eq!([0, share - 1, 1].map(|it| after(&mut bench, it, activity)), ["ab", "", "cd!!"]);
        after(&mut bench, 500 - share, activity);
        assert!(bench.ingress.is_idle());
    }
}
