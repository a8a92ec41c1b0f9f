//! A thread that does things at given times.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::{Duration, Instant};

type Errand = (Instant, Box<dyn FnOnce() + Send>);

pub struct Later(Sender<Errand>);

impl Later {
    pub fn start() -> Self {
        let (sender, receiver) = mpsc::channel::<Errand>();
        thread::spawn(move || {
            // The soonest is last.
            let mut errands = Vec::<Errand>::new();
            loop {
                while let Some((_, work)) = errands.pop_if(|(time, _)| *time <= Instant::now()) {
                    work();
                }
                match receiver.recv_timeout(errands.last().map_or(Duration::MAX, |it| it.0 - Instant::now()))
                {
                    Ok(new) => errands.insert(errands.partition_point(|it| it.0 > new.0), new),
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return,
                }
            }
        });
        Self(sender)
    }

    pub fn at(&self, time: Instant, work: impl FnOnce() + Send + 'static) {
        self.0.send((time, Box::new(work))).expect("the thread outlives its sender");
    }
}
