//! TCP and UDP as plain data, with no I/O.
