//! Sharing a large piece of work among threads that last only as long as it does.

use std::sync::Mutex;

const MOST_THREADS: usize = 8;

/// Runs `work` on this thread, and on others up to `wanted` in all, as far as there are cores for them. Each
/// draws on the same `tasks`, so one that starts late only does fewer.
pub fn on_cores<Task, T: Send>(
    wanted: usize,
    mut tasks: impl Iterator<Item = Task> + Send,
    work: impl Fn(&mut dyn Iterator<Item = Task>) -> T + Sync,
) -> Vec<T> {
    if wanted <= 1 {
        return vec![work(&mut tasks)];
    }
    let tasks = Mutex::new(tasks);
    let work = || work(&mut std::iter::from_fn(|| tasks.lock().ok()?.next()));
    let cores = rustix::thread::sched_getaffinity(None).map_or(1, |cores| cores.count() as usize);
    std::thread::scope(|scope| {
        let spawn = |_| std::thread::Builder::new().name("pages".into()).spawn_scoped(scope, work).ok();
        let others = Vec::from_iter((1..wanted.min(cores).min(MOST_THREADS)).filter_map(spawn));
        let own = work();
        others.into_iter().map(|thread| thread.join().expect("it doesn't panic")).chain([own]).collect()
    })
}
