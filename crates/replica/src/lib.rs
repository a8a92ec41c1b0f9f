//! One member of a service's group: quorum, output commit and resync, with no I/O.
