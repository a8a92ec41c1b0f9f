//! Doing the same for many things at once.

use std::sync::Mutex;
use std::{panic, thread};

use anyhow::Result;

/// Gives each item a thread.
pub fn at_once<T: Send, U: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    some_at_once(items, usize::MAX, work)
}

/// Keeps the order of `items`. The threads are in the caller's network namespace.
pub fn some_at_once<T: Send, U: Send>(
    items: impl IntoIterator<Item = T>,
    most_threads: usize,
    work: impl Fn(T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    let items = Vec::from_iter(items);
    let threads = most_threads.min(items.len());
    let queue = Mutex::new(items.into_iter().enumerate());
    let next = || queue.lock().expect("nothing panics while holding it").next();
    let worker = || -> Result<Vec<_>> {
        std::iter::from_fn(next).map(|(place, item)| Ok((place, work(item)?))).collect()
    };
    let mut done = Vec::new();
    thread::scope(|scope| {
        for thread in Vec::from_iter((0..threads).map(|_| scope.spawn(worker))) {
            done.extend(thread.join().unwrap_or_else(|cause| panic::resume_unwind(cause))?);
        }
        anyhow::Ok(())
    })?;
    done.sort_by_key(|(place, _)| *place);
    Ok(done.into_iter().map(|(_, outcome)| outcome).collect())
}
