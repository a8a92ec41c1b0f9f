//! What strangers, other clusters, the wrong members and the programs themselves can't do.

mod claims;
mod confinement;
mod doors;
mod front;
mod impostors;
mod insiders;
mod jail;
mod linker;
mod placements;
mod rights;
mod strangers;
mod visitor;

pub use doors::credentials_of;
