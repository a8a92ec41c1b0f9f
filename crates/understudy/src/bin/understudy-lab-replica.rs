//! The replica process on a faulty disk, for local clusters. Only `node --disk-faults` runs it. It is
//! built with `understudy-replica`, so that no test runs an older replica than the one that it means to.

shortage::start_threads_safely!();

#[global_allocator]
static HEAP: sandbox::Heap = sandbox::Heap;

fn main() -> anyhow::Result<()> {
    hosting::start_logging();
    let switch = hosting::folder::Folder::in_jail().disk_faults();
    replica_process::run_replica(Some(faulty_disk::device(switch)))
}
