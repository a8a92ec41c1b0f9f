//! The threads that remove base files which are unused or damaged.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use image::Pool;
use wire::ServiceId;

use crate::daemon::Daemon;

/// The scrub reads this many bytes a second, and counts no read as smaller than this.
const SCRUB_RATE: f64 = 16e6;
const LEAST_READ: usize = 64 << 10;
const SCRUB_PAUSE: Duration = Duration::from_secs(120);

pub fn rest_after_reading(bytes: usize) {
    thread::sleep(Duration::from_secs_f64(bytes.max(LEAST_READ) as f64 / SCRUB_RATE));
}

/// Removes, now and then, the base files that only replicas which have left this node used, and no kept copy does.
pub fn start_collecting(daemon: Arc<Daemon>) -> io::Result<()> {
    let grace = daemon.config.blob_grace;
    let collect = move || {
        let changing = daemon.changing.lock();
        let users = daemon.folder.services()?.into_iter().chain(daemon.given_up.all().into_keys());
        daemon.blobs.pool.keep_only(&users.map(|service| service.to_string()).collect())?;
        drop(changing);
        daemon.blobs.pool.collect_garbage(grace)
    };
    let keep_collecting = move || {
        loop {
            thread::sleep(grace);
            tell_of_collection(collect());
        }
    };
    thread::Builder::new().name("collector".into()).spawn(keep_collecting).map(drop)
}

impl Daemon {
    /// For a copy that has been deleted. The collector's grace would keep their room from the replicas.
    pub(in crate::daemon) fn free_files_of_kept_copy(&self, service: ServiceId) {
        let free = || {
            let (pool, changing) = (&self.blobs.pool, self.changing.lock());
            if self.folder.replica(service).try_exists()? {
                return Ok(0);
            }
            let names = pool.take_away(&service.to_string())?;
            drop(changing);
            pool.collect_now(&names, self.config.blob_grace)
        };
        tell_of_collection(free());
    }
}

fn tell_of_collection(freed: io::Result<u64>) {
    match freed {
        Ok(0) => {}
        Ok(bytes) => tracing::info!(bytes, "removed unused base files"),
        Err(error) => tracing::warn!("can't remove unused base files: {error}"),
    }
}

/// Reads the replicas' base files from the disk, over and over. A replica soon misses one that this removes.
pub fn start_scrubbing(pool: Pool) -> io::Result<()> {
    let keep_scrubbing = move || {
        loop {
            thread::sleep(SCRUB_PAUSE);
            match pool.scrub(rest_after_reading) {
                Ok(damaged) => damaged.iter().for_each(|blob| tracing::warn!("base file {blob} was damaged")),
                Err(error) => tracing::warn!("can't check base files: {error}"),
            }
        }
    };
    thread::Builder::new().name("blob-scrub".into()).spawn(keep_scrubbing).map(drop)
}
