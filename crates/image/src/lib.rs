//! A replica's copy of a service: pages, records, epochs and their place on disk.
