//! Chooses the copies that come first in a node's budget for rebuilds, each way.
//!
//! They are those of the services with the fewest current copies, and of those the largest, which decides when all is done,
//! and the smallest, which are soonest out of danger. The rest get what these leave.

use std::cmp::Reverse;
use std::sync::Arc;

use hosting::channel::{Copying, Order};
use parking_lot::Mutex;

use super::hosted::Hosted;

/// More than one, so that a small copy need not wait for the whole of a large one.
const FAVOURED: usize = 3;

#[derive(Default)]
pub(super) struct Rebuilds {
    /// Oldest first.
    active: Mutex<Vec<(Arc<Hosted>, Copying)>>,
}

impl Rebuilds {
    /// It waits for no lock, and says no if that is taken.
    pub fn are_under_way(&self) -> bool {
        self.active.try_lock().is_some_and(|active| !active.is_empty())
    }

    pub fn update(&self, hosted: &Arc<Hosted>, copying: Copying) {
        let mut active = self.active.lock();
        match active.iter_mut().find(|(other, _)| Arc::ptr_eq(other, hosted)) {
            Some((_, known)) => *known = copying,
            None => active.push((hosted.clone(), copying)),
        }
        active.retain(|(_, copying)| copying.sending || copying.receiving);
        let among = |wants: fn(&Copying) -> bool| {
            favoured(&Vec::from_iter(active.iter().map(|(_, it)| wants(it).then_some((it.copies, it.bytes)))))
        };
        let choices = among(|it| it.sending).into_iter().zip(among(|it| it.receiving));
        for ((hosted, _), (sending, receiving)) in active.iter().zip(choices) {
            // Any replica can cause any number of these, and one that is missed costs only bandwidth.
            hosted.line().inspect(|line| _ = line.offer(&Order::FavourCopies { sending, receiving }, None));
        }
    }
}

/// Chooses among those who state how many copies their service has, and the copy's size. Of equals, the oldest go first.
fn favoured(copies: &[Option<(u8, u64)>]) -> Vec<bool> {
    let fewest = copies.iter().flatten().map(|(count, _)| *count).min();
    let most_exposed = |(place, copy): (usize, &Option<(u8, u64)>)| {
        copy.filter(|(count, _)| Some(*count) == fewest).map(|(_, bytes)| (bytes, place))
    };
    let mut by_size = Vec::from_iter(copies.iter().enumerate().filter_map(most_exposed));
    by_size.sort_unstable();
    let largest = by_size.iter().max_by_key(|(bytes, place)| (bytes, Reverse(place)));
    let others = by_size.iter().filter(|it| Some(*it) != largest);
    let mut is_favoured = vec![false; copies.len()];
    largest.into_iter().chain(others).take(FAVOURED).for_each(|(_, place)| is_favoured[*place] = true);
    is_favoured
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_most_exposed_service_goes_first() {
        assert_eq!(favoured(&[Some((3, 9)), None, Some((2, 0)), Some((1, 5))]), [false, false, false, true]);
    }

    #[test]
    fn among_equals_the_oldest_go_first() {
        assert_eq!(favoured(&[Some((2, 7)); 4]), [true, true, true, false]);
    }

    #[test]
    fn the_largest_copy_never_waits_for_the_rest_nor_do_the_smallest() {
        let sizes = [500, 200, 300, 0, 2000].map(|bytes| Some((2, bytes)));
        assert_eq!(favoured(&sizes), [false, true, false, true, true]);
    }
}
