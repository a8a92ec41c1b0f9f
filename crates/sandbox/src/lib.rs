//! Runs a program: the kernel, the platform and an image, joined.

pub mod base;
