//! Readers of what earlier releases stored, by their state version.

pub mod v1;
