//! Chooses the copies that come first in a node's budget for rebuilds, each way.
//!
//! They are those of the services with the fewest current copies, and then the oldest. The rest get what these leave.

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
            favoured(&Vec::from_iter(active.iter().map(|(_, it)| wants(it).then_some(it.copies))))
        };
        let choices = among(|it| it.sending).into_iter().zip(among(|it| it.receiving));
        for ((hosted, _), (sending, receiving)) in active.iter().zip(choices) {
            // Any replica can cause any number of these, and one that is missed costs only bandwidth.
            hosted.line().inspect(|line| _ = line.offer(&Order::FavourCopies { sending, receiving }, None));
        }
    }
}

/// Chooses among those who state how many copies their service has.
fn favoured(copies: &[Option<u8>]) -> Vec<bool> {
    let (fewest, mut chosen) = (copies.iter().flatten().min().copied(), 0);
    let choose = |count: &Option<u8>| {
        let is_most_exposed = count.is_some() && *count == fewest;
        chosen += usize::from(is_most_exposed);
        is_most_exposed && chosen <= FAVOURED
    };
    copies.iter().map(choose).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_most_exposed_service_goes_first() {
        assert_eq!(favoured(&[Some(3), None, Some(2), Some(1)]), [false, false, false, true]);
    }

    #[test]
    fn among_equals_the_oldest_go_first() {
        assert_eq!(favoured(&[Some(2); 4]), [true, true, true, false]);
    }
}
