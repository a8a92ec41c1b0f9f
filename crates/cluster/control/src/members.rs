//! The nodes that are to hold a service.

use std::fmt;
use std::ops::{Deref, DerefMut};

use model::Replicas;
use serde::{Deserialize, Serialize};
use wire::NodeId;

/// In the order of their seats. The first is the one that founds the group.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged, expecting = "a service has three or five members")]
pub enum Members<T = NodeId> {
    Three([T; 3]),
    Five([T; 5]),
}

impl<T> Members<T> {
    pub fn map<U>(self, change: impl FnMut(T) -> U) -> Members<U> {
        match self {
            Self::Three(seats) => Members::Three(seats.map(change)),
            Self::Five(seats) => Members::Five(seats.map(change)),
        }
    }
}

impl Members {
    pub fn replicas(&self) -> Replicas {
        match self {
            Self::Three(_) => Replicas::Three,
            Self::Five(_) => Replicas::Five,
        }
    }

    pub fn is_majority(&self, count: usize) -> bool {
        count > self.len() / 2
    }

    pub fn are_most(&self, is_so: impl Fn(NodeId) -> bool) -> bool {
        self.is_majority(self.iter().filter(|node| is_so(**node)).count())
    }
}

/// The fewest that a service has.
pub const FEWEST_COPIES: usize = Replicas::Three as usize;

impl TryFrom<Vec<NodeId>> for Members {
    type Error = &'static str;

    fn try_from(nodes: Vec<NodeId>) -> Result<Self, Self::Error> {
        let members = nodes[..].try_into().map(Self::Three).or(nodes[..].try_into().map(Self::Five));
        members.or(Err("a service has three or five members"))
    }
}

impl<T: Clone> From<Members<T>> for Vec<T> {
    fn from(members: Members<T>) -> Self {
        members.to_vec()
    }
}

impl<T> Deref for Members<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        match self {
            Self::Three(nodes) => nodes,
            Self::Five(nodes) => nodes,
        }
    }
}

impl<T> DerefMut for Members<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        match self {
            Self::Three(nodes) => nodes,
            Self::Five(nodes) => nodes,
        }
    }
}

impl<T: Clone> IntoIterator for Members<T> {
    type Item = T;
    type IntoIter = std::iter::Take<std::array::IntoIter<T, 5>>;

    fn into_iter(self) -> Self::IntoIter {
        std::array::from_fn(|seat| self[seat % self.len()].clone()).into_iter().take(self.len())
    }
}

impl<'a, T> IntoIterator for &'a Members<T> {
    type Item = &'a T;
    type IntoIter = std::slice::Iter<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl<T: fmt::Debug> fmt::Debug for Members<T> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self[..].fmt(out)
    }
}
