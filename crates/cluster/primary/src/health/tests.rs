//! A monitor's verdicts on a scripted program, second by second.

use model::{HealthOptions, OnUnhealthy};
use operations::health::{Examination, Finding, Neglect};

use super::*;

const STEP: Duration = Duration::from_millis(10);
const IGNORED: Neglect = Neglect { clients: 1, has_moved: false, is_deadlocked: false };

#[derive(Clone, Copy, Default)]
struct Behaviour {
    /// Nothing if the check hangs.
    passes: Option<bool>,
    has_clients: bool,
    answers: bool,
    neglect: Neglect,
}

const IDLE: Behaviour = Behaviour {
    passes: Some(true),
    has_clients: false,
    answers: false,
    neglect: Neglect { clients: 0, ..IGNORED },
};
const FAILING: Behaviour = Behaviour { passes: Some(false), ..IDLE };
const HUNG: Behaviour = Behaviour { passes: None, has_clients: true, answers: false, neglect: IGNORED };

struct Trial {
    monitor: Monitor,
    spec: ServiceSpec,
    now: Moment,
    examinations: usize,
}

impl Trial {
    fn new(check: Option<&str>) -> Self {
        let health = HealthOptions { check: check.map(|it| it.parse().unwrap()), ..HealthOptions::default() };
        let spec = ServiceSpec { health, on_unhealthy: OnUnhealthy::Restart, ..ServiceSpec::default() };
        let monitor = Monitor::new(Ipv4Addr::UNSPECIFIED, &spec, Vec::new(), Past::default());
        let mut trial = Self { monitor, spec, now: Moment(0), examinations: 0 };
        trial.start(Cause::NewProgram, &[7]);
        trial
    }

    fn start(&mut self, cause: Cause, ports: &[u16]) {
        self.monitor.note_end(self.now);
        self.monitor.note_start(self.now, &self.spec, cause);
        self.monitor.note_ports(self.now, ports);
    }

    fn fail_over(&mut self, open: &[u16]) {
        self.monitor = Monitor::new(Ipv4Addr::UNSPECIFIED, &self.spec, open.to_vec(), self.monitor.past());
        self.now = Moment(0);
    }

    /// Each verdict with the second in which it was first given.
    fn run(&mut self, seconds: u32, program: Behaviour) -> String {
        let (mut story, mut last) = (Vec::new(), "");
        for step in 0..seconds * 100 {
            self.monitor.clients.has_answered |= program.answers;
            let look = (step % 100 == 0).then(|| self.monitor.tick(self.now, program.has_clients)).flatten();
            for examination in look.into_iter().chain(self.monitor.poll(self.now)) {
                self.examinations += 1;
                let finding = match examination {
                    Examination::Clients { .. } => Some(Finding::Clients(program.neglect)),
                    Examination::Poll { check, is_time_up } => {
                        (program.passes.or(is_time_up.then_some(false))).map(|passes| {
                            Finding::Checked(check, if passes { Ok(()) } else { Err(String::new().into()) })
                        })
                    }
                    _ => None,
                };
                finding.into_iter().for_each(|finding| self.monitor.hear(self.now, finding));
            }
            let verdict = match self.monitor.judge(self.now) {
                (_, true) => "restart",
                (Condition::Unknown, _) => "unknown",
                (Condition::Unproven(_), _) => "unproven",
                (Condition::Healthy, _) => "healthy",
                (Condition::Doubtful, _) => "doubtful",
                (Condition::Unhealthy(_), _) => "unhealthy",
            };
            if std::mem::replace(&mut last, verdict) != verdict {
                story.push(format!("{verdict} {}", step / 100));
            }
            self.now = self.now + STEP;
        }
        story.join(", ")
    }
}

#[test]
fn a_check_must_fail_three_times_in_a_row_and_after_its_start_period() {
    let mut trial = Trial::new(Some("http:7/"));
    assert_eq!(trial.run(20, FAILING), "unproven 0, restart 14");
    assert_eq!(trial.run(5, IDLE), "restart 0, healthy 0");
    for _ in 0..5 {
        assert!(!(trial.run(4, FAILING) + &trial.run(2, IDLE)).contains("restart"));
    }
}

#[test]
fn a_check_that_hangs_has_failed() {
    let mut trial = Trial::new(Some("http:7/"));
    trial.run(2, IDLE);
    assert_eq!(trial.run(30, HUNG), "healthy 0, doubtful 5, restart 15");
    assert_eq!(Trial::new(Some("http:7/")).run(30, HUNG), "unproven 0, restart 25");
}

#[test]
fn neglect_counts_unless_a_check_has_an_answer_to_show() {
    let accepting = Behaviour { passes: Some(true), ..HUNG };
    assert_eq!(Trial::new(None).run(30, accepting), "healthy 0, doubtful 2, restart 20");
    assert!(Trial::new(Some("tcp:7")).run(30, accepting).ends_with("restart 20"));
    assert_eq!(Trial::new(Some("tcp:7,expect=a")).run(30, accepting), "unproven 0, healthy 0");
    assert_eq!(Trial::new(Some("none")).run(30, accepting), "unknown 0");
}

#[test]
fn a_program_that_is_idle_or_answers_is_never_examined_and_one_that_gets_on_is_healthy() {
    let mut trial = Trial::new(None);
    assert_eq!([IDLE, Behaviour { answers: true, ..HUNG }].map(|it| trial.run(99, it)), ["healthy 0"; 2]);
    assert_eq!(trial.examinations, 0);
    assert_eq!(
        trial.run(99, Behaviour { neglect: Neglect { has_moved: true, ..IGNORED }, ..HUNG }),
        "healthy 0"
    );
}

#[test]
fn neither_an_outage_nor_a_failover_brings_a_restart_nearer_or_clears_a_verdict() {
    for check in [None, Some("http:7/")] {
        let mut trial = Trial::new(check);
        trial.run(2, IDLE);
        for _ in 0..5 {
            assert!(trial.run(14, HUNG).contains("doubtful") && trial.monitor.past().complaint.is_none());
            trial.monitor.excuse(trial.now);
        }
        assert!(!trial.run(29, HUNG).contains("restart"));
        trial.fail_over(&[7]);
        assert_eq!(trial.run(40, Behaviour { has_clients: false, ..HUNG }), "unhealthy 0, restart 30");
    }
}

#[test]
fn checks_that_failed_in_an_outage_are_not_held_against_the_program_afterwards() {
    let mut trial = Trial::new(Some("http:7/"));
    trial.spec.health.interval = Some(Duration::from_secs(60));
    trial.start(Cause::NewProgram, &[7]);
    trial.run(1, IDLE);
    for _ in 0..190 {
        trial.monitor.spare(trial.now);
        trial.run(1, FAILING);
    }
    assert_eq!(trial.run(200, FAILING), "unhealthy 0, restart 169");
}

#[test]
fn clients_that_waited_before_a_failover_are_not_forgotten() {
    for (seconds, story) in [(1, "healthy 0, doubtful 2, unhealthy 20"), (9, "doubtful 0, unhealthy 20")] {
        let mut trial = Trial::new(None);
        trial.run(seconds, HUNG);
        trial.fail_over(&[7]);
        assert_eq!(trial.run(25, Behaviour { has_clients: false, ..HUNG }), story);
    }
}

#[test]
fn time_counts_only_while_the_program_can_run_and_be_heard() {
    let (start, spec) = (Moment(0), ServiceSpec::default());
    let mut health = Health::load(start, &state::MemoryRecords::default(), Ipv4Addr::UNSPECIFIED, &spec);
    let steps = [
        (500, false, false),
        (900, true, false),
        (5000, false, true),
        (5100, false, false),
        (60_000, false, false),
    ];
    for (at, is_paused, is_out) in steps {
        health.advance(start + Duration::from_millis(at), is_paused, is_out);
    }
    assert_eq!(health.time - Moment(0), Duration::from_millis(600));
}

#[test]
fn a_program_that_has_stopped_listening_is_unhealthy_on_the_next_primary_too() {
    let mut trial = Trial::new(None);
    trial.monitor.note_ports(trial.now, &[]);
    assert_eq!(trial.run(10, IDLE), "doubtful 0");
    trial.fail_over(&[]);
    assert_eq!(trial.run(40, IDLE), "doubtful 0, unhealthy 20, restart 30");
    trial.start(Cause::Exit, &[]);
    assert_eq!(trial.run(300, IDLE), "unhealthy 0", "it may be slow to start");
    trial.monitor.note_ports(trial.now, &[7]);
    assert_eq!(trial.run(1, IDLE), "healthy 0");
}

#[test]
fn a_new_program_must_listen_where_the_last_sound_one_did() {
    let mut trial = Trial::new(None);
    let mut after = |cause, ports: &[u16]| {
        trial.start(cause, ports);
        trial.run(99, IDLE)
    };
    assert_eq!(after(Cause::NewProgram, &[8]), "unproven 0");
    assert_eq!(after(Cause::NewProgram, &[7, 40_000]), "healthy 0");
    assert_eq!(after(Cause::NewProgram, &[7, 9, 40_001]), "healthy 0");
    assert_eq!(after(Cause::NewProgram, &[9]), "unproven 0");
    assert_eq!(after(Cause::Restart, &[9]), "healthy 0");
    assert_eq!(after(Cause::NewProgram, &[8]), "unproven 0");
    assert!(trial.monitor.ports.note_data_from(8));
    assert_eq!(trial.run(1, IDLE), "healthy 0");
}

#[test]
fn three_short_runs_are_a_loop_until_one_lasts() {
    let mut trial = Trial::new(None);
    for seconds in [3, 3, 100, 3, 3, 3] {
        assert_eq!(trial.run(seconds, IDLE), "healthy 0");
        trial.start(Cause::Exit, &[7]);
    }
    trial.fail_over(&[7]);
    assert_eq!(trial.run(30, IDLE), "unhealthy 0, healthy 20");
    trial.fail_over(&[7]);
    assert_eq!(trial.run(30, IDLE), "healthy 0");
}

#[test]
fn a_tcp_server_must_come_back_to_a_udp_port_that_has_had_a_client() {
    for (sender, verdict) in [(40_000, "unproven 0"), (53, "healthy 0"), (8600, "healthy 0")] {
        let mut trial = Trial::new(None);
        trial.monitor.ports = signs::Ports::default();
        for port in [8125, 8126] {
            trial.start(Cause::NewProgram, &[6379]);
            trial.monitor.ports.note_named(&NamedPorts { tcp: vec![6379], udp: vec![port] });
            trial.monitor.ports.note_datagram(sender, port);
        }
        assert_eq!(trial.run(1, IDLE), verdict, "{sender}");
    }
}

#[test]
fn a_tcp_server_need_not_come_back_to_a_udp_port_that_may_be_random() {
    let after_a_move = |tcp: &[u16], udp: u16| {
        let mut trial = Trial::new(None);
        trial.monitor.ports = signs::Ports::default();
        for port in [udp, udp + 1] {
            trial.start(Cause::NewProgram, tcp);
            trial.monitor.ports.note_named(&NamedPorts { tcp: tcp.to_vec(), udp: vec![port] });
        }
        trial.run(1, IDLE)
    };
    assert_eq!(after_a_move(&[6379], 1779), "healthy 0");
    for (tcp, udp) in [(&[][..], 1779), (&[6379], 53), (&[6379], 6379)] {
        assert_eq!(after_a_move(tcp, udp), "unproven 0", "{udp}");
    }
}
