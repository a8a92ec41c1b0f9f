//! The one way in which daemons and commands save a small file, and make a folder that no other user may read.

#![forbid(unsafe_code)]

mod checked;
mod folders;
mod replacing;

pub use checked::{Mirrored, load, save, verified};
pub use folders::{create_private_folder, sync_folder, temporary_folder, temporary_folder_in};
pub use replacing::{PRIVATE, replace, replace_all};
