//! The way into this crate's futures, for a thread that is not asynchronous.

use anyhow::Result;

/// Does `work` on this thread, and so in its network namespace. Tasks that it leaves behind are abandoned.
pub fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(work);
    runtime.shutdown_background();
    outcome
}
