//! Which commands still run. One that waits for the controller says so every second, through any control daemon.

use std::collections::BTreeMap;
use std::time::Duration;

use records::founding::Command;
use tokio::time::Instant;

use crate::fleet::CommandId;

/// A command that is silent for this long has ended. To be mistaken about that costs it another try, and no more.
const SILENCE: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Commands {
    listening_since: Instant,
    last_heard: BTreeMap<CommandId, Instant>,
}

impl Default for Commands {
    fn default() -> Self {
        Self { listening_since: Instant::now(), last_heard: BTreeMap::new() }
    }
}

impl Commands {
    pub fn hear(&mut self, command: CommandId) {
        self.last_heard.retain(|_, at| at.elapsed() < SILENCE);
        self.last_heard.insert(command, Instant::now());
    }

    pub fn state_of(&self, command: CommandId) -> Command {
        match self.last_heard.get(&command) {
            Some(at) if at.elapsed() < SILENCE => Command::Running,
            _ if self.listening_since.elapsed() < SILENCE => Command::Unknown,
            _ => Command::Ended,
        }
    }
}
