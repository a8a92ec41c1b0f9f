//! What the file system does that Linux's has no match for: the base, and the limits.

use std::fs::{self, Permissions};
use std::io::Write;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::{Command, Stdio};

use libtest_mimic::Trial;
use sandbox::Archive;

use crate::embedded::{self, run_for};
use crate::hangs::HangGuard;
use crate::programs::{PATIENCE, Running, compile, folder, sandbox, sandbox_with};

pub fn all() -> Vec<Trial> {
    crate::trials![
        faults_all_over_a_cold_mapped_file_bring_their_neighbours,
        base_files_can_be_changed_moved_and_removed_without_touching_the_machine,
        a_mapping_of_a_base_file_shows_later_writes,
        what_a_program_has_seen_stays_the_same_when_the_machine_changes,
        no_path_leads_to_a_private_file_of_the_machine,
        a_full_file_system_refuses_writes_until_space_is_freed,
        files_are_not_memory,
        a_queue_of_inotify_holds_as_many_events_as_proc_says,
        an_append_costs_no_memory_in_mappings_that_nobody_touches,
        a_lock_ends_with_a_close_in_the_table_that_took_it,
        a_file_that_has_taken_the_name_of_shared_memory_is_like_any_other,
        only_allocated_pages_count_against_the_disk_limit,
        a_read_into_a_shared_mapping_keeps_to_the_disk_limit,
        removing_mapped_pages_frees_their_room,
        everyday_tools_give_what_they_give_natively,
        an_image_supplies_the_files_command_environment_and_user,
        written_and_copied_files_are_archived_from_an_image,
    ]
}

/// A folder that anyone may read, with these files in it.
fn folder_of(files: &[(&str, &str)]) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in files {
        let path = folder.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }
    assert!(Command::new("chmod").args(["-R", "a+rX"]).arg(folder.path()).status().unwrap().success());
    folder
}

/// Runs a script with frequent restores, on a machine whose `/opt` is this folder.
fn with_opt(folder: &Path, script: &str) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--mount", "sh", "-c", r#"mount --bind "$0" /opt && exec "$@""#]).arg(folder);
    command.args([
        env!("CARGO_BIN_EXE_understudy"),
        "sandbox",
        "--restore-every",
        "10ms",
        "--workdir",
        "/opt",
    ]);
    command.args(["--", "bash", "-ec", script]).stdin(Stdio::null());
    command
}

fn base_files_can_be_changed_moved_and_removed_without_touching_the_machine() {
    let opt =
        folder_of(&[("grown", "a"), ("cut", "bcd"), ("gone", ""), ("old/deep/file", "e"), ("tree/leaf", "")]);
    let script =
        "echo -n + >> grown; truncate -s 2 cut; rm gone; mv old new; rmdir tree || rm -r tree; mkdir tree
        cat grown cut new/deep/file; echo; find . | sort | xargs";
    let output = Running::start(&mut with_opt(opt.path(), script)).finish().expect_success();
    assert_eq!(output, "a+bce\n. ./cut ./grown ./new ./new/deep ./new/deep/file ./tree\n");
    assert_eq!(fs::read_to_string(opt.path().join("grown")).unwrap(), "a");
    assert!(opt.path().join("gone").exists() && opt.path().join("old").exists());
}

fn a_mapping_of_a_base_file_shows_later_writes() {
    let program = r#"
import ctypes, mmap, os
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
for name, sharing, how in [("a", mmap.MAP_SHARED, 0), ("b", mmap.MAP_SHARED, os.O_TRUNC), ("c", mmap.MAP_PRIVATE, 0)]:
    memory = libc.mmap(None, 1 << 20, mmap.PROT_READ, sharing, os.open(name, os.O_RDONLY), 0)
    before = ctypes.string_at(memory, 3)
    os.write(os.open(name, os.O_WRONLY | how), b"new" * 9000)
    print(before.decode(), ctypes.string_at(memory, 3).decode(), ctypes.string_at(memory + 24000, 3).decode())
"#;
    let opt = folder_of(&[("a", "old"), ("b", "old"), ("c", "old"), ("map.py", program)]);
    let output = Running::start(&mut with_opt(opt.path(), "python3 -S map.py")).finish().expect_success();
    assert_eq!(output, "old new new\n".repeat(3));
}

fn what_a_program_has_seen_stays_the_same_when_the_machine_changes() {
    let opt = folder_of(&[("read", "old"), ("removed", "old"), ("unread", "old"), ("listed/one", "")]);
    let script = "look() { echo $(cat read removed) listed/*; }; look; read; look; cat unread";
    let mut running = Running::start(with_opt(opt.path(), script).stdin(Stdio::piped()));
    running.wait_for("the first look", |running| running.stdout().contains('\n').then_some(()));
    for name in ["read", "unread", "listed/two"] {
        fs::write(opt.path().join(name), "newer").unwrap();
    }
    fs::remove_file(opt.path().join("removed")).unwrap();
    running.child.stdin.take().unwrap().write_all(b"\n").unwrap();
    assert_eq!(running.finish().expect_success(), "oldold listed/one\noldold listed/one\nnewer");
}

fn no_path_leads_to_a_private_file_of_the_machine() {
    let outside = folder_of(&[("file", "secret")]);
    let opt = folder_of(&[("public", "shown"), ("private", "secret"), ("closed/file", "secret")]);
    fs::set_permissions(opt.path().join("private"), Permissions::from_mode(0o600)).unwrap();
    fs::set_permissions(opt.path().join("closed"), Permissions::from_mode(0o700)).unwrap();
    let file = outside.path().join("file").display().to_string();
    symlink(&file, opt.path().join("absolute")).unwrap();
    symlink(format!("../../..{file}"), opt.path().join("relative")).unwrap();
    let script = format!(
        "cat private closed/file absolute relative {file} ../..{file} /proc/self/root{file} /proc/self/cwd/../..{file} \
         /etc/gshadow || cat public"
    );
    assert_eq!(Running::start(&mut with_opt(opt.path(), &script)).finish().expect_success(), "shown");
}

fn a_full_file_system_refuses_writes_until_space_is_freed() {
    let script = "fill() { head -c $1 /dev/urandom 2>&1 > $0/big; }
        fill 100M; rm $0/big; fill 40M && stat -c %s $0/big";
    for (limit, folder) in [("--disk", "/tmp"), ("--memory", "/dev/shm")] {
        let mut command = sandbox(&[limit, "64M", "--", "bash", "-c", script, folder]);
        let output = Running::start(&mut command).finish().expect_success();
        assert!(output.ends_with("No space left on device\n41943040\n"), "{output}");
    }
}

fn a_file_that_has_taken_the_name_of_shared_memory_is_like_any_other() {
    let script = "rmdir /dev/shm; exec 3>/dev/shm; rm /dev/shm; stat -L -c %d /proc/self/fd/3 /dev";
    let devices = Running::start(&mut sandbox(&["--", "sh", "-ec", script])).finish().expect_success();
    let (file, folder) = devices.trim().split_once('\n').unwrap();
    assert_eq!(file, folder);
}

fn a_lock_ends_with_a_close_in_the_table_that_took_it() {
    let script = "import ctypes, fcntl, os, threading, time
file = os.open('/tmp/locked', os.O_CREAT | os.O_RDWR)
threading.Thread(target=time.sleep, args=[600], daemon=True).start()
assert ctypes.CDLL(None).unshare(0x400) == 0
fcntl.lockf(file, fcntl.LOCK_EX)
os.close(file)
other = os.open('/tmp/locked', os.O_RDWR)
try: fcntl.fcntl(other, fcntl.F_OFD_SETLK, bytes([fcntl.F_WRLCK]) + bytes(31)); print('free')
except BlockingIOError: print('locked')";
    let mut command = sandbox(&["--", "/usr/bin/python3", "-BSc", script]);
    assert_eq!(Running::start(&mut command).finish().expect_success(), "free\n");
}

fn files_are_not_memory() {
    let script = "seq 20000000 > /tmp/log; seq 20000000 | cmp - /tmp/log && du -m /tmp/log";
    let mut command = sandbox(&["--memory", "32M", "--", "bash", "-c", script]);
    assert_eq!(Running::start(&mut command).finish().expect_success(), "162\t/tmp/log\n");
}

fn only_allocated_pages_count_against_the_disk_limit() {
    let program = r#"
import mmap, os
def used():
    disk = os.statvfs("/tmp")
    return (disk.f_blocks - disk.f_bfree) * disk.f_frsize - start
start = 0
start = used()
sparse, base = os.open("/tmp/sparse", os.O_RDWR | os.O_CREAT), os.open("/usr/bin/bash", os.O_RDWR)
for _ in range(1000):
    os.pwrite(sparse, b"x", 1 << 40)
    os.pwrite(base, b"x", 500000)
print(used())
os.posix_fallocate(sparse, 0, 1 << 20)
print(used())
if os.fork() == 0:
    memory = mmap.mmap(sparse, 1 << 30)
    for at in range(0, 1 << 30, 1 << 16):
        memory[at] = 1
    os._exit(0)
print(os.wait()[1] & 127, (used() + start) >> 20)
os.ftruncate(sparse, 0)
print(used())
"#;
    let mut command = sandbox(&["--disk", "2M", "--", "python3", "-BS", "-c", program]);
    assert_eq!(Running::start(&mut command).finish().expect_success(), "8192\n1056768\n7 2\n4096\n");
}

fn a_read_into_a_shared_mapping_keeps_to_the_disk_limit() {
    let program = r#"
import mmap, os
file, source = os.open("/tmp/sparse", os.O_RDWR | os.O_CREAT), os.open("/dev/urandom", os.O_RDONLY)
os.ftruncate(file, 16 << 20)
memory, stored = memoryview(mmap.mmap(file, 0)), 0
try:
    while stored < len(memory):
        stored += os.readv(source, [memory[stored:][:1 << 18]])
except OSError as error:
    print(os.strerror(error.errno))
disk = os.statvfs("/tmp")
print(1 << 20 < stored <= (disk.f_blocks - disk.f_bfree) * disk.f_frsize <= 2 << 20)
"#;
    let mut command = sandbox(&["--disk", "2M", "--", "python3", "-BS", "-c", program]);
    assert_eq!(Running::start(&mut command).finish().expect_success(), "Bad address\nTrue\n");
}

fn removing_mapped_pages_frees_their_room() {
    let program = r#"
import mmap, os
file, step = os.open("/tmp/queue", os.O_RDWR | os.O_CREAT), 4 << 20
os.ftruncate(file, 10 * step)
memory = mmap.mmap(file, 0)
for start in range(0, len(memory), step):
    memory[start:start + step] = b"x" * step
    memory.madvise(mmap.MADV_REMOVE, start, step)
print(memory.find(b"x"))
"#;
    let mut command = sandbox(&["--disk", "16M", "--", "python3", "-BS", "-c", program]);
    assert_eq!(Running::start(&mut command).finish().expect_success(), "-1\n");
}

fn everyday_tools_give_what_they_give_natively() {
    let script = r#"set -eo pipefail; export LC_ALL=C; umask 022; cd "$(mktemp -d)"; trap 'rm -r "$PWD"' EXIT
        tar -C /usr/include -cf - netinet arpa | tar -xf -; cp -a netinet copy; ln copy/ip.h hard; ln -s copy soft
        diff -r /usr/include/netinet soft/; sed -i s/struct/STRUCT/ copy/*.h; mv copy arpa/
        find . ! -type d -printf '%p %y %m %n %s\n' | sort; cat <(sha256sum arpa/copy/ip.h hard) > /dev/stdout
        sqlite3 db 'pragma journal_mode = wal; create table t(v); insert into t select randomblob(900)
            from generate_series(1, 3000); delete from t where rowid % 3 = 0; vacuum'
        sqlite3 db 'pragma integrity_check; select count(*) from t'"#;
    let script = format!("({script}) | cat");
    let native = Running::start(Command::new("bash").args(["-c", &script])).finish().expect_success();
    assert!(native.ends_with("ok\n2000\n"), "{native}");
    let mut command = sandbox(&["--restore-every", "20ms", "--", "bash", "-c", &script]);
    assert_eq!(Running::start(&mut command).finish().expect_success(), native);
}

fn an_image_supplies_the_files_command_environment_and_user() {
    let config = r#"{"os": "linux", "architecture": "amd64", "config": {"Entrypoint": ["/bin/busybox", "sh", "-c"],
        "Cmd": ["echo $WORD $PWD $(id -u) $(id -g) /bin/* /us*"], "Env": ["WORD=set"], "WorkingDir": "/srv", "User": "app"}}"#;
    let folder = folder_of(&[("root/etc/passwd", "app:x:70:80::/:/bin/sh\n")]);
    let build = r#"mkdir root/bin; cp /bin/busybox root/bin; "$0" root "$1" layout"#;
    let mut shell = Command::new("sh");
    shell.args(["-ec", build]).arg(crate::programs::folder("programs/make-image")).arg(config);
    Running::start(shell.current_dir(&folder)).finish().expect_success();
    let mut command = sandbox(&["--restore-every", "10ms", "--image", "layout"]);
    let output = Running::start(command.current_dir(&folder)).finish().expect_success();
    assert_eq!(output, "set /srv 70 80 /bin/busybox /us*\n");
}

fn written_and_copied_files_are_archived_from_an_image() {
    let folder = folder_of(&[("data/unopened", "copied")]);
    let (data, blobs) = (folder.path().join("data"), folder.path().join("blobs"));
    let script = "cd /data; mkdir deep; seq 9999 > deep/written; truncate -s 3 hole; ln -s deep link";
    let setup = embedded::setup(&["sh", "-ec", script], &[(&data, "/data")], &blobs);
    let mut sandbox = embedded::start(setup.clone());
    let mut guard = HangGuard::new();
    while sandbox.exit_status().is_none() {
        guard.check().unwrap();
        run_for(&mut sandbox, PATIENCE).unwrap();
    }
    sandbox.cut(1).unwrap();

    let mut archive = fs::File::create(folder.path().join("archive")).unwrap();
    Archive::find(&setup, sandbox.image(), "/data").unwrap().write(sandbox.image(), &mut archive).unwrap();
    assert!(Archive::find(&setup, sandbox.image(), "/missing").is_err());
    let unpack = "rm -r data; tar -xf archive; cd data; cat unopened hole; seq 9999 | cmp - link/written";
    let unpacked = Running::start(Command::new("sh").args(["-ec", unpack]).current_dir(&folder)).finish();
    assert_eq!(unpacked.expect_success(), "copied\0\0\0");
}

fn faults_all_over_a_cold_mapped_file_bring_their_neighbours() {
    let mapped = crate::workers::kilobytes_after_a_step("sandbox/cold_file.c", &[], "RssShmem:");
    assert!(mapped > 64 << 10, "{mapped} kB");
}

fn an_append_costs_no_memory_in_mappings_that_nobody_touches() {
    let program = compile(&folder("sandbox/appended_copies.c"));
    Running::start(&mut sandbox_with(&["--memory=1G"], &program)).finish().expect_success();
    let run = Running::start(&mut sandbox_with(&["--memory=64M"], &program)).finish();
    assert!(run.status.success(), "{}", run.stderr);
}

fn a_queue_of_inotify_holds_as_many_events_as_proc_says() {
    let program = compile(&folder("sandbox/full_watcher.c"));
    let counts =
        Running::start(&mut sandbox_with(&["--restore-every", "50ms"], &program)).finish().expect_success();
    assert_eq!(counts, "16384 and 1\n".repeat(2));
}
