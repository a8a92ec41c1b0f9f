//! Every cluster test relies on this disk being no kinder than a real one. These need root.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::time::{Duration, Instant};

use memmap2::MmapMut;
use memory_disk::MemoryDisk;

fn mount() -> (MemoryDisk, impl Fn() -> File) {
    let disk = MemoryDisk::mount(env!("CARGO_BIN_EXE_memory-disk").as_ref()).unwrap();
    let (path, mut direct) = (disk.as_ref().join("file"), File::options());
    direct.read(true).write(true).create(true).custom_flags(libc::O_DIRECT);
    (disk, move || direct.open(&path).unwrap())
}

fn time(work: impl FnOnce() -> std::io::Result<()>) -> Duration {
    let began = Instant::now();
    work().unwrap();
    began.elapsed()
}

#[test]
fn syncs_take_time_and_some_take_much_longer() {
    let (_disk, open) = mount();
    let (file, block) = (open(), MmapMut::map_anon(4096).unwrap());
    let sync = |_| time(|| file.write_all_at(&block, 0).and_then(|()| file.sync_data()));
    let mut times = Vec::from_iter((0..1000).map(sync));
    times.sort();
    assert!(times[500] > Duration::from_micros(800) && times[999] > Duration::from_millis(8), "{times:?}");
}

#[test]
fn bytes_take_time_and_come_back_as_they_were_written() {
    let (_disk, open) = mount();
    let [mut written, mut read] = [(); 2].map(|()| MmapMut::map_anon(64 << 20).unwrap());
    rand::fill(&mut written[..]);
    assert!(time(|| open().write_all_at(&written, 0)) > Duration::from_millis(45));
    assert!(time(|| open().read_exact_at(&mut read, 0)) > Duration::from_millis(45));
    assert!(written[..] == read[..]);
}

#[test]
fn nothing_is_left_though_a_file_is_still_open() {
    let (disk, open) = mount();
    let (folder, _file) = (disk.as_ref().to_owned(), open());
    drop(disk);
    assert!(!folder.exists());
    assert!(!fs::read_to_string("/proc/self/mounts").unwrap().contains(folder.to_str().unwrap()));
}

#[test]
fn the_disk_takes_no_huge_page_which_could_make_it_wait_for_itself() {
    let (_disk, open) = mount();
    open().write_all_at(&MmapMut::map_anon(16 << 20).unwrap(), 0).unwrap();
    let server = fs::read_to_string("/proc/thread-self/children").unwrap();
    let mappings = fs::read_to_string(format!("/proc/{}/smaps", server.trim())).unwrap();
    assert!(!mappings.lines().any(|it| it.starts_with("VmFlags") && it.contains(" hg")), "{mappings}");
}
