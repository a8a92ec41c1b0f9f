//! The replica process, which only a node's daemon starts. Its one argument is the service's name, for `ps`.

use std::process::ExitCode;

shortage::start_threads_safely!();

#[global_allocator]
static HEAP: sandbox::Heap = sandbox::Heap;

fn main() -> ExitCode {
    hosting::start_logging();
    match replica_process::run_replica(None) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("understudy-replica: {error:#}");
            ExitCode::FAILURE
        }
    }
}
