//! Takes a gateway's packets round Linux's forwarding, through the rings of AF_XDP sockets.
//!
//! It is only a shortcut. A host's first packets take the ordinary way, through the TUN device. The [`Keeper`] then
//! asks Linux what it does with them. If it would only pass them to and from a network card, the forwarding threads'
//! [`Rings`] do the same from then on. Everything else, and everything once this process has ended, is left to Linux.
//!
//! | to see | read |
//! |---|---|
//! | when the shortcut is allowed | `host`, `barrier` |
//! | which frames are taken from a card | `program` |
//! | why no frame leaves after its lease | `socket` |

mod barrier;
mod bpf;
mod card;
mod host;
mod keeper;
mod program;
mod ring;
mod rings;
mod socket;
mod threads;

pub use keeper::{Keeper, Settings, Shortcut};
pub use program::steer_tun;
pub use rings::{Party, Rings, Unsent};
pub use threads::{LANES, steps_to_thread, thread_of};

/// The most frames that wait in one ring.
pub const CAPACITY: usize = 16_384;

/// Tries all that this process would need but a card.
pub fn check() -> anyhow::Result<()> {
    program::Program::load(1, 1)?;
    socket::check(CAPACITY)
}
