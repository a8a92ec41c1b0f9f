//! The gateways that a primary spares its questions, and only checks on now and then.
//!
//! One service's searches cost little. But when gateways fall behind, thousands of services search at once, each at every
//! gateway, and would keep all their paths full. So one that says that it is *choked* is left alone. That word lies in
//! the same queue, so one that has left a probe unanswered is not asked about what can wait.

use std::time::Duration;

use rustc_hash::FxHashMap;
use state::Moment;
use wire::GatewayId;

/// From its last word of that, unless it says otherwise. A gateway with thousands of services seldom speaks to each.
const CHOKED_FOR: Duration = Duration::from_secs(30);
/// As long as a carrier gets before it is given up.
const SILENT_AFTER: Duration = Duration::from_millis(500);
/// Between checks. Output that no client prompts waits for the next after a gateway's return.
const PAUSE: Duration = Duration::from_millis(1200);
/// The pause doubles with each check of a choked one, up to this. If that has clients, it speaks unasked.
const LONGEST_PAUSE: Duration = Duration::from_secs(8);

struct Trouble {
    /// Its first word of being choked, or the first probe that it has not answered.
    since: Moment,
    /// When it last said that it is choked.
    choked: Option<Moment>,
    /// That, or when it was last probed.
    quiet_since: Moment,
    pause: Duration,
}

impl Trouble {
    fn new(now: Moment) -> Self {
        Self { since: now, choked: None, quiet_since: now, pause: PAUSE }
    }

    fn is_choked(&self, now: Moment) -> bool {
        self.choked.is_some_and(|at| now < at + CHOKED_FOR)
    }
}

#[derive(Default)]
pub(crate) struct Restraint {
    troubles: FxHashMap<GatewayId, Trouble>,
    /// Backups take turns in passing them on.
    pub checks: usize,
}

impl Restraint {
    /// Returns whether that ends a time in which the gateway was spared.
    pub fn note_word(&mut self, now: Moment, gateway: GatewayId, is_choked: bool) -> bool {
        if self.troubles.is_empty() && !is_choked {
            return false;
        }
        let was_spared = self.is_choked(now, gateway) || self.is_silent(now, gateway);
        let recent = self.troubles.remove(&gateway).filter(|it| now < it.quiet_since + CHOKED_FOR);
        if is_choked {
            let trouble =
                Trouble { choked: Some(now), quiet_since: now, ..recent.unwrap_or(Trouble::new(now)) };
            self.troubles.insert(gateway, trouble);
        }
        was_spared && !is_choked
    }

    pub fn note_probe(&mut self, now: Moment, gateway: GatewayId) {
        let trouble = self.troubles.entry(gateway).or_insert(Trouble::new(now));
        if now > std::mem::replace(&mut trouble.quiet_since, now) {
            trouble.pause =
                if trouble.is_choked(now) { (2 * trouble.pause).min(LONGEST_PAUSE) } else { PAUSE };
        }
    }

    /// Nothing is sought, so nothing would show the return of a silent one.
    pub fn forget_silence(&mut self, now: Moment) {
        self.troubles.retain(|_, it| it.is_choked(now));
    }

    /// It is then sent nothing, as if the way there were cut. All that it got would only lengthen its queue.
    pub fn is_choked(&self, now: Moment, gateway: GatewayId) -> bool {
        self.troubles.get(&gateway).is_some_and(|it| it.is_choked(now))
    }

    pub fn has_said_choked(&self, gateway: GatewayId) -> bool {
        self.troubles.get(&gateway).is_some_and(|it| it.choked.is_some())
    }

    pub fn is_silent(&self, now: Moment, gateway: GatewayId) -> bool {
        self.troubles.get(&gateway).is_some_and(|it| now >= it.since + SILENT_AFTER)
    }

    pub fn is_check_due(&self, now: Moment, gateway: GatewayId) -> bool {
        self.troubles.get(&gateway).is_none_or(|it| now >= it.quiet_since + it.pause)
    }

    /// Whether it is choked, by a word that is new enough to go by.
    pub fn is_left_alone(&self, now: Moment, gateway: GatewayId) -> bool {
        self.is_choked(now, gateway) && !self.is_check_due(now, gateway)
    }

    /// Once a gateway has long been choked, the others have had their chance to take its clients.
    pub fn between_broadcasts(&self, now: Moment) -> Option<Duration> {
        let lasting = self.troubles.values().filter(|it| it.is_choked(now) && now >= it.since + PAUSE);
        lasting.map(|it| ((now - it.since) / 2).clamp(PAUSE, LONGEST_PAUSE)).max()
    }
}
