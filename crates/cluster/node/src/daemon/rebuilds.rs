//! Shares a node's bandwidth for rebuilds among its replicas, one budget each way.
//!
//! A few copies get nearly all of it, those of the services with the fewest current copies first, and
//! then the oldest. The rest trickle, so that they stay alive and small ones still finish.

use std::sync::Arc;

use hosting::channel::{Copying, Order};
use parking_lot::Mutex;

use super::hosted::Hosted;

/// More than one, since a copy may be held up by its other end.
const FAVOURED: usize = 3;
const FAVOURED_WEIGHT: u64 = 64;

pub(super) struct Rebuilds {
    rate: u64,
    /// Oldest first.
    active: Mutex<Vec<(Arc<Hosted>, Copying)>>,
}

impl Rebuilds {
    pub fn new(rate: u64) -> Self {
        Self { rate, active: Mutex::default() }
    }

    pub fn update(&self, hosted: &Arc<Hosted>, copying: Copying) {
        let mut active = self.active.lock();
        match active.iter_mut().find(|(other, _)| Arc::ptr_eq(other, hosted)) {
            Some((_, known)) => *known = copying,
            None => active.push((hosted.clone(), copying)),
        }
        active.retain(|(_, copying)| copying.sending || copying.receiving);
        let shares = |wants: fn(&Copying) -> bool| {
            share(self.rate, &active.iter().map(|(_, it)| wants(it).then_some(it.copies)).collect::<Vec<_>>())
        };
        let rates = shares(|it| it.sending).into_iter().zip(shares(|it| it.receiving));
        for ((hosted, _), (sending, receiving)) in active.iter().zip(rates) {
            hosted.tell(&Order::CopyRates { sending, receiving });
        }
    }
}

/// Divides `rate` among those who state how many copies their service has.
fn share(rate: u64, copies: &[Option<u8>]) -> Vec<u64> {
    let mut order: Vec<usize> = (0..copies.len()).filter(|&place| copies[place].is_some()).collect();
    order.sort_by_key(|&place| copies[place]);
    let mut weights = vec![0; copies.len()];
    for (rank, &place) in order.iter().enumerate() {
        let favoured = rank < FAVOURED && copies[place] == copies[order[0]];
        weights[place] = if favoured { FAVOURED_WEIGHT } else { 1 };
    }
    let total = weights.iter().sum::<u64>().max(1);
    weights.into_iter().map(|weight| rate / total * weight).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_most_exposed_service_gets_nearly_all() {
        assert_eq!(share(6600, &[Some(3), None, Some(2), Some(1)]), [100, 0, 100, 6400]);
    }

    #[test]
    fn among_equals_the_oldest_go_first() {
        assert_eq!(share(1930, &[Some(2); 4]), [640, 640, 640, 10]);
    }
}
