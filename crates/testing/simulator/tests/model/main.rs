//! The protocol's ideas, checked in every order of events within small bounds. Each model is also
//! checked with one rule left out at a time, to show that the rule is needed and that the check can fail.

mod authority;
mod fence;
mod group;
mod rally;

use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

fn assert_safe<M>(model: M)
where
    M: Model<
            State: Hash + Send + Sync + std::fmt::Debug + Clone + PartialEq,
            Action: std::fmt::Debug + Clone + PartialEq,
        > + Send
        + Sync
        + 'static,
{
    let checker = model.checker().threads(cores()).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_unsafe<M>(model: M)
where
    M: Model<State: Hash + Send + Sync + Clone + PartialEq, Action: std::fmt::Debug + Clone + PartialEq>
        + Send
        + Sync
        + 'static,
{
    let checker =
        model.checker().threads(cores()).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{:?}", checker.discovery("safe").expect("no order of events breaks it").into_actions());
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(8)
}
