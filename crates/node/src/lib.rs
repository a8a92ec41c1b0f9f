//! Hosts replicas on one machine.
