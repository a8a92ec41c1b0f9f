//! One run: a fault that comes alone, which must cost less than 3 s, and then storms of them, each of which
//! must leave a service that serves again, is protected again, and in the end falls silent. Some runs
//! first meet one of the `endings`.

use std::time::Duration;

use control::placement::Timeouts;
use detector::ThreadState;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use state::Moment;

use crate::edge::GATEWAYS;
use crate::faults::{Fault, isolation};
use crate::machine::MACHINES;
use crate::network::Weather;
use crate::ruin::Ruin;
use crate::world::World;
use crate::{Failure, Mix, Options, Summary};

/// TCP's limit of 120 s, and its longest wait between two tries.
const HANDSHAKES_END_WITHIN: Duration = Duration::from_secs(150);
pub const STALL_LIMIT: Duration = Duration::from_secs(3);
const PROTECTION_LIMIT: Duration = Duration::from_secs(15);
pub const LOOK: Duration = Duration::from_millis(100);
const STORMS: usize = 2;
/// By then a primary that is at work has announced itself to a gateway that has started.
const ANNOUNCED_WITHIN: Duration = Duration::from_secs(12);

pub fn play(seed: u64, options: Options) -> Result<Summary, Failure> {
    let mut world = World::new(seed, options);
    let mut outcome = world.play();
    // These leave no whole service behind.
    if matches!(options.mix, Mix::SlowSyncs | Mix::Lives) && outcome.is_ok() {
        let mut another = World::new(seed, options);
        outcome = another.create().and_then(|()| another.lose_no_last_request());
        world.summary.last_requests = another.summary.last_requests;
    }
    world.summary.ended_in_undetectable_loss = world.oracle.has_undetectable_loss;
    if options.garble || world.oracle.has_undetectable_loss || world.summary.ended_with_no_copy {
        Ok(world.summary)
    } else {
        outcome.map(|()| world.summary)
    }
}

impl World {
    fn play(&mut self) -> Result<(), Failure> {
        self.create()?;
        if self.options.tries_markers {
            return self.roll_back_the_only_other_copy();
        } else if self.options.mix == Mix::SlowSyncs {
            return self.restart_on_slow_disks();
        } else if self.options.mix == Mix::Lives {
            return self.change_the_service();
        } else if self.options.mix == Mix::OldBytes {
            self.meet_impatient_clients()?;
            self.storm()?;
            return self.check_no_repeats();
        }
        if self.options.mix == Mix::Usual {
            self.lone_fault()?;
        } else {
            self.back_up_disks();
            self.storm()?;
        }
        for _ in 0..STORMS {
            self.storm()?;
        }
        self.lose_no_last_request()?;
        self.await_protection()?;
        if self.options.mix == Mix::Usual {
            self.ending()?;
        }
        self.check_no_repeats()?;
        self.fall_silent()
    }

    pub fn create(&mut self) -> Result<(), Failure> {
        let mut record = self.pending([], Default::default());
        record.placement.preferred_primary = self.random.random_bool(0.5).then_some(self.machines[0].node);
        self.write(record);
        if self.options.mix == Mix::Recoveries {
            let (delay, victim) = (self.up_to(2 * LOOK), self.random.random_range(0..MACHINES));
            self.run_for(delay)?;
            self.inflict_for_a_while(Fault::PowerCut(victim));
            self.run_for(self.calm_at - self.now)?;
        }
        self.await_live()?;
        self.await_protection()?;
        self.is_loaded = true;
        self.run_for(Duration::from_secs(1))
    }

    fn roll_back_the_only_other_copy(&mut self) -> Result<(), Failure> {
        self.back_up_disks();
        let primary = self.primary().ok_or_else(|| self.failure("the primary was lost for no reason"))?;
        let backups = Vec::from_iter(self.members().into_iter().filter(|member| *member != primary));
        self.inflict(Fault::Cut(vec![(primary, backups[0])]));
        self.run_for(LOOK * 2)?;
        self.inflict(isolation(primary, true, true));
        // Gateways that remembered would refuse a stale primary.
        for fault in (0..GATEWAYS).map(Fault::KillGateway).chain([Fault::RollBackUnderProcess(backups[1])]) {
            self.inflict(fault).into_iter().for_each(|damage| self.repair(damage));
        }
        self.run_for(STALL_LIMIT)
    }

    fn lone_fault(&mut self) -> Result<(), Failure> {
        self.back_up_disks();
        let Some(primary) = self.primary() else {
            return Err(self.failure("the primary was lost for no reason"));
        };
        let (name, faults) = self.draw_lone_fault(primary);
        self.clients.iter_mut().for_each(|client| client.restart_timing(self.now));
        let damages = self.strike(faults);
        self.run_for(STALL_LIMIT + Duration::from_millis(1500))?;
        let stall = self.check_stalls(name)?;
        self.summary.stalls.push((name, stall));
        damages.into_iter().for_each(|damage| self.repair(damage));
        self.await_protection()?;
        self.check_stalls("repairing it").map(drop)
    }

    /// After each of these, most voters are current, and reach each other and every client's gateway.
    fn draw_lone_fault(&mut self, primary: usize) -> (&'static str, Vec<Fault>) {
        let mut members = self.members();
        members.shuffle(&mut self.random);
        let backup = *members.iter().find(|member| **member != primary).expect("it has backups");
        let gateway = self.random.random_range(0..GATEWAYS);
        let sound: Vec<_> =
            members[..self.majority()].iter().copied().chain(MACHINES..MACHINES + GATEWAYS).collect();
        let mut partial = self.draw_links(0.5);
        partial.retain(|(from, to)| !(sound.contains(from) && sound.contains(to)));
        let from_gateways =
            (MACHINES..MACHINES + GATEWAYS).flat_map(|gateway| [(gateway, primary), (primary, gateway)]);
        let slowness = Duration::from_millis(500);
        let mut choices = vec![
            ("primary loses power", Fault::PowerCut(primary)),
            ("primary killed", Fault::KillProcess(primary)),
            ("program killed", Fault::KillProgram(primary)),
            ("primary's disk full", Fault::FullDisk(primary)),
            ("primary wiped", Fault::Wipe(primary)),
            ("primary paused", Fault::Pause(primary)),
            ("primary stuck", Fault::Hang(primary, ThreadState::Asleep)),
            ("primary stopped", Fault::Hang(primary, ThreadState::Stopped)),
            ("primary isolated", isolation(primary, true, true)),
            ("primary deaf", isolation(primary, true, false)),
            ("primary mute", isolation(primary, false, true)),
            ("primary off gateways", Fault::Cut(from_gateways.collect())),
            ("primary's disk slow", Fault::SlowDisk(primary, slowness)),
            ("primary drained", Fault::Drain(primary)),
            ("backup loses power", Fault::PowerCut(backup)),
            ("backup paused", Fault::Pause(backup)),
            ("backup rolled back", Fault::RollBack(backup)),
            ("backup's disk slow", Fault::SlowDisk(backup, slowness)),
            ("backup's disk full", Fault::FullDisk(backup)),
            ("backup drained", Fault::Drain(backup)),
            ("lossy network", Fault::Weather(Weather { loss: 0.1, ..Weather::default() })),
            (
                "slow network",
                Fault::Weather(Weather { lateness: 0.5, delay: slowness / 4, ..Weather::default() }),
            ),
        ];
        choices.extend(std::iter::repeat_n(("partial partition", Fault::Cut(partial)), 6));
        if self.setup.shared_gateways {
            choices.push(("gateway killed", Fault::KillGateway(gateway)));
            choices.push(("gateway paused", Fault::Pause(MACHINES + gateway)));
        }
        let (name, fault) = choices.choose(&mut self.random).expect("there are choices").clone();
        let mut faults = vec![fault];
        // A failover must not need etcd.
        faults.extend((!name.ends_with("drained")).then_some(Fault::EtcdOutage));
        // Five must bear the loss of one more machine at the same moment.
        if members.len() == 5 {
            let is_spare = |member: &&usize| **member != primary && **member != backup;
            faults.extend(members[self.majority()..].iter().find(is_spare).map(|it| Fault::PowerCut(*it)));
        }
        (name, faults)
    }

    fn storm(&mut self) -> Result<(), Failure> {
        let mean_gap =
            Duration::from_millis(*[30, 300, 1000].choose(&mut self.random).expect("three choices"));
        let is_usual = matches!(self.options.mix, Mix::Usual | Mix::OldBytes);
        let draw = match self.options.mix {
            Mix::Usual | Mix::Repairs | Mix::OldBytes => Self::draw_fault,
            Mix::Recoveries | Mix::LostEtcd => Self::draw_fault_of_control,
            _ => Self::draw_ruinous_fault,
        };
        self.ambushes = if is_usual { 0 } else { self.random.random_range(0..8u32).saturating_sub(3) };
        if self.options.mix == Mix::Repairs {
            self.begin_long_outage()?;
        }
        for _ in 0..self.random.random_range(2..12) {
            if self.random.random_bool(0.2) {
                self.back_up_disks();
            }
            if self.options.troubles_files {
                self.trouble_files();
            }
            if self.options.slows_cores {
                self.slow_some_machines();
            }
            draw(self).into_iter().for_each(|fault| self.inflict_for_a_while(fault));
            let gap = self.up_to(mean_gap * 2);
            self.run_for(gap)?;
        }
        // Ambushes also meet what follows the repairs.
        self.run_for(self.calm_at - self.now + if self.ambushes > 0 { STALL_LIMIT } else { Duration::ZERO })?;
        self.ambushes = 0;
        self.run_for(self.calm_at - self.now)?;
        self.await_service()
    }

    /// A member is out of reach for so long that the controller gives it up during the storm that follows.
    fn begin_long_outage(&mut self) -> Result<(), Failure> {
        self.controller.undrain_all();
        let (victim, grace) = (self.shuffled_members()[0], Timeouts::default().grace);
        let choices = [Fault::PowerCut(victim), Fault::Pause(victim), Fault::LoseEtcd(victim)];
        let fault = choices.choose(&mut self.random).expect("three choices").clone();
        let length = grace + self.up_to(grace / 2);
        self.inflict_for(fault, length);
        self.run_for(grace - Duration::from_millis(500))
    }

    /// Everything has been repaired.
    fn await_service(&mut self) -> Result<(), Failure> {
        self.trace(format_args!("CALM"));
        self.reclaim();
        self.spread_placement();
        self.await_live()?;
        for client in &mut self.clients {
            client.restart_timing(self.now);
            if self.lost_a_gateway {
                client.stop_backing_off(self.now);
            }
        }
        self.run_for(STALL_LIMIT + LOOK)?;
        if self.has_lost_its_state() {
            // An honest operator vouches only for disks that are sound.
            if self.ruin.count == 1 && self.ruin.unmarked.is_empty() && self.trust_disks() {
                self.run_for(STALL_LIMIT)?;
            } else {
                self.recover()?;
            }
            self.clients.iter_mut().for_each(|client| client.restart_timing(self.now));
        }
        self.check_stalls("the storm's end")?;
        self.await_protection()?;
        self.run_for(Duration::from_millis(500))?;
        self.check_stalls("the storm's end").map(drop)
    }

    /// Until each client has had a message since then, which must come in time. Returns the longest stall.
    pub fn await_answers(&mut self, since: Moment, cause: &str) -> Result<Duration, Failure> {
        self.clients.iter_mut().for_each(|client| client.restart_timing(since));
        self.run_for(LOOK)?;
        while self.clients.iter().any(|it| it.has_waited_since(since)) && self.now <= since + STALL_LIMIT {
            self.run_for(LOOK)?;
        }
        self.check_stalls(cause)
    }

    pub fn check_stalls(&self, cause: &str) -> Result<Duration, Failure> {
        let (stall, client) =
            self.clients.iter().map(|client| client.stall(self.now)).zip(0..).max().expect("clients");
        if stall > STALL_LIMIT {
            let holds = Vec::from_iter(self.machines.iter().filter_map(|machine| machine.status()?.holding));
            return Err(
                self.failure(&format!("client {client} stalled for over 3 s after {cause}: {holds:?}"))
            );
        }
        Ok(stall)
    }

    pub fn await_protection(&mut self) -> Result<(), Failure> {
        let limit = self.now + PROTECTION_LIMIT;
        while !self.is_protected() {
            self.empty_forked_disks();
            if self.now >= limit {
                return Err(self.failure("the service was not protected again, on the desired machines"));
            }
            self.run_for(LOOK)?;
        }
        self.ruin = Ruin::default();
        self.gateway_started.take_if(|at| self.now >= *at + ANNOUNCED_WITHIN);
        (self.lost_memory, self.lost_a_gateway, self.oracle.saved_data_may_be_lost) = (false, false, false);
        Ok(())
    }

    /// Whether just the desired machines have replicas, all of them current voters, under the preferred primary.
    fn is_protected(&self) -> bool {
        let Some(primary) = self.primary().map(|index| &self.machines[index]) else { return false };
        let status = primary.status().expect("a primary runs");
        (status.current_voters(), status.members.len(), status.holding) == (self.size(), self.size(), None)
            && self.leaving.is_empty()
            && !status.is_changing
            && (self.size() == MACHINES
                || !self.desired.members.iter().any(|it| self.controller.is_draining(*it)))
            && self.desired.preferred_primary.is_none_or(|node| node == primary.node)
            && self.machines.iter().all(|machine| {
                let is_desired = self.desired.members.contains(&machine.node);
                machine.status().map(|own| own.term) == is_desired.then_some(status.term)
            })
    }

    /// A new primary believes no reset of a handshake that it has inherited, so TCP repeats its SYN-ACK until it gives up.
    fn await_end_of_handshakes(&mut self) -> Result<(), Failure> {
        let has_handshake = |world: &Self| {
            let primaries = world.machines.iter().filter_map(|it| it.process.as_ref()?.primary.as_ref());
            let mut sockets =
                primaries.filter_map(|it| it.sandbox().program.as_ref()).flat_map(|it| it.stack.sockets());
            sockets.any(|(_, socket)| socket.state == tcp::State::SynReceived)
        };
        let deadline = self.now + HANDSHAKES_END_WITHIN;
        while has_handshake(self) {
            if self.now > deadline {
                return Err(self.failure("a handshake stays half open for good"));
            }
            self.run_for(Duration::from_secs(1))?;
            if !has_handshake(self) {
                self.run_for(Duration::from_secs(4))?;
            }
        }
        Ok(())
    }

    fn fall_silent(&mut self) -> Result<(), Failure> {
        self.is_loaded = false;
        self.run_for(Duration::from_secs(4))?;
        self.await_end_of_handshakes()?;
        let messages = self.network.messages;
        self.run_for(Duration::from_secs(2))?;
        let mut processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        if self.network.messages != messages || processes.any(|process| process.replica.deadline().is_some())
        {
            return Err(self.failure("an idle service is not silent"));
        }
        Ok(())
    }
}
