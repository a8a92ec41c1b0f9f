//! A machine's system files as they were at one time, which is called a *tree*.
//!
//! A service without an image sees the tree of the machine on which it began, wherever it runs and however that
//! machine is patched. A tree is named by the hash of its [`Manifest`], which is a base file of the service like any
//! other. The files that a manifest names are in the [`Store`] of each machine that holds such a service.
//!
//! - `folders`: what a program may see of a machine.
//! - `survey`: a walk through all of that, which reads no file.
//! - `capture`: from a survey to a tree in the store.

#![forbid(unsafe_code)]

mod capture;
mod folders;
mod manifest;
mod store;
mod survey;

pub use folders::{About, Shape, SystemFolders};
pub use manifest::{Contents, Entry, Manifest};
pub use store::{Batch, Store};
