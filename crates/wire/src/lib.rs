//! Names, messages and authenticated transport between machines.
