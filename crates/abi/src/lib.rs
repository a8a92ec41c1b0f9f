//! The types and numbers of Linux on x86-64.
