//! A machine's root as an image: its folder, and its tar in each form that GNU tar writes.

use std::fs;
use std::os::unix::net::UnixListener;
use std::os::unix::process::CommandExt;
use std::process::Command;

use libtest_mimic::Trial;
use rustix::fs::{XattrFlags, setxattr};
use tempfile::TempDir;

use crate::programs::{Finished, Running, sandbox};

pub fn all() -> Vec<Trial> {
    crate::trials![
        a_root_and_each_of_its_tars_give_the_files_that_linux_shows,
        a_tar_of_which_only_some_members_would_be_read_is_refused,
        what_a_root_has_besides_is_named_and_an_acl_leaves_no_wider_mode,
        too_many_holes_are_refused_unless_they_only_record_logins,
        a_copy_gets_no_wider_mode_for_its_acl_and_goes_nowhere_that_it_would_not_be_seen
    ]
}

const FILLING: &str = r#"
    mkdir -p old/bin old/etc old/dev old/proc/1 old/run/app old/srv old/var/log && cd old
    cp /bin/busybox bin/ && ln -s busybox bin/sh
    echo one > srv/a && ln srv/a etc/b && chown 70000:5 srv/a && chmod 4750 srv/a
    echo whiteout > srv/.wh.a && echo odd > "$(printf 'srv/caf\351 x')" && mkfifo srv/pipe
    truncate -s 70M srv/holes
    for at in 1 40 41 600 1000 1001 1119; do echo $at | dd of=srv/holes bs=64k seek=$at conv=notrunc status=none; done
    chown 0:110 var/log && chmod 2775 var/log
    chown 7:7 run/app && echo 2 > run/app/pid && echo stale > proc/1/status && mknod srv/disk b 8 0 && echo no > dev/null
    long=$(printf 'srv/long%0110d\n.' 0) && echo 1 > "$long"1 && echo 22 > "$long"2 && chown 3000000:3000001 "$long"1
    ln -s "$long"1 srv/link && touch srv/early srv/late
    find . -exec touch -h -d @1000000000 {} +
    touch -d @-315619200 srv/early && touch -d @9000000000 srv/late
"#;

const LOOK: &str =
    "cd srv; busybox stat -c '%n %a %u %g %h %s %Y %F' a ../etc/b .wh.a caf* holes long* early late; busybox cat a .wh.a caf*
    busybox readlink link; busybox md5sum holes; busybox stat -c '%a %u %F' pipe ../run/app ../var/log; [ a -ef ../etc/b ]";

fn machine() -> TempDir {
    let folder = TempDir::new().unwrap();
    shell(&folder, &format!("chmod 755 .; {FILLING}"));
    folder
}

fn shell(folder: &TempDir, script: &str) -> String {
    let output = Command::new("sh").args(["-ec", script]).current_dir(folder).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8_lossy(&output.stdout).into_owned()
}

fn run(folder: &TempDir, image: &str, script: &str) -> Finished {
    Running::start(sandbox(&["--image", image, "--", "/bin/sh", "-ec", script]).current_dir(folder)).finish()
}

fn a_root_and_each_of_its_tars_give_the_files_that_linux_shows() {
    let (folder, look) = (machine(), format!("({LOOK}) | busybox tr -c '\\n -~' ?"));
    let on_linux = shell(&folder, &format!("cd old; {look}"));
    assert!(on_linux.contains("a 4750 70000 5 2 4 1000000000 regular file"), "{on_linux}");
    let tars = [
        ("gnu.tar", "-S -C old ."),
        ("whole.tar.gz", "-I 'gzip -1' -C old ."),
        ("posix.tar.xz", "-SJ --acls --xattrs -C old ."),
        ("parallel.tar.zst", "-S -I pzstd --format=posix -C old ."),
        ("posix0.0.tar", "-S --format=posix --sparse-version=0.0 -C old ."),
        ("posix0.1.tar", "-S --format=posix --sparse-version=0.1 -C old ."),
        ("incremental.tar", "-S -g snapshot -C old ."),
        ("beneath.tar", "-S $PWD/old"),
        ("labelled.tar", "-S -V 'Monday, all disks' -C old ."),
        ("labelled-posix.tar", "-S --format=posix -V Monday old"),
        ("padded.tar.gz", "-Sz -V Monday -C old ."),
    ];
    tars.iter().for_each(|(name, options)| drop(shell(&folder, &format!("tar -cf {name} {options}"))));
    // As when it has been written to a tape, or by `dd conv=sync`.
    shell(&folder, "truncate -s +100000 padded.tar.gz");
    let gone = "[ -c /dev/null -a ! -e /run/app/pid -a ! -e /srv/disk ]";
    for image in tars.map(|(name, _)| name).into_iter().chain(["old"]) {
        let finished = run(&folder, image, &format!("{look}; {gone}"));
        assert!(finished.stderr.contains("these devices: /srv/disk\n"), "{image}: {}", finished.stderr);
        assert_eq!(finished.expect_success(), on_linux, "{image}");
    }
}

fn a_tar_of_which_only_some_members_would_be_read_is_refused() {
    let folder = machine();
    // With a block to a record, the last two mark the end. The member before them ends in zeros too.
    shell(
        &folder,
        "head -c 2048 /dev/zero > old/etc/zeros; tar -b1 -cf first.tar -C old bin etc/zeros; tar -cf second.tar -C old run
        head -c -1024 first.tar | gzip -1 > cut.tar.gz; cat first.tar second.tar > both.tar",
    );
    run(&folder, "first.tar", "true").expect_success();
    for (image, cause) in [("cut.tar.gz", "cut off"), ("both.tar", "several archives")] {
        let Finished { status, stderr, .. } = run(&folder, image, "true");
        assert!(!status.success() && stderr.contains(cause), "{image}: {stderr}");
    }
}

/// The owner may read and write, user 9 has `rights`, and the owning group and all others may read.
fn give_acl(folder: &TempDir, path: &str, rights: u8) {
    let entries =
        [(1, 6, u32::MAX), (2, rights, 9), (4, 4, u32::MAX), (0x10, 6, u32::MAX), (0x20, 4, u32::MAX)];
    let entries = entries.map(|(tag, rights, id)| [[tag, 0, rights, 0], id.to_le_bytes()].concat());
    let acl = [vec![2, 0, 0, 0], entries.concat()].concat();
    setxattr(folder.path().join(path), "system.posix_acl_access", &acl, XattrFlags::empty()).unwrap();
}

fn a_copy_gets_no_wider_mode_for_its_acl_and_goes_nowhere_that_it_would_not_be_seen() {
    let folder = TempDir::new().unwrap();
    shell(&folder, "mkdir -p app root/proc/1; touch app/shared app/barred \"$(printf 'app/caf\\351')\"");
    give_acl(&folder, "app/shared", 6);
    give_acl(&folder, "app/barred", 0);
    let with = |copy: &str| {
        let look = "cd /app; stat -c %a shared barred; ls -b caf*";
        let arguments = ["--copy", "app:/app", "--copy", copy, "--", "sh", "-ec", look];
        Running::start(sandbox(&arguments).current_dir(&folder)).finish()
    };
    assert_eq!(with("app:/dev/shm").expect_success(), "644\n600\ncaf\\351\n");
    for (copy, cause) in [
        ("app/shared:/dev/null", "is the kernel's"),
        ("app:/proc", "is the kernel's"),
        ("root:/", "is the kernel's"),
        ("app/shared:/app/barred/inside", "beneath a file"),
    ] {
        let Finished { status, stderr, .. } = with(copy);
        assert!(!status.success() && stderr.contains(cause), "{copy}: {stderr}");
    }
}

fn what_a_root_has_besides_is_named_and_an_acl_leaves_no_wider_mode() {
    let folder = machine();
    let _socket = UnixListener::bind(folder.path().join("old/srv/socket")).unwrap();
    shell(&folder, "rm old/srv/holes; echo > old/srv/shared; mkdir -m 700 old/root");
    // The owner and user 9 may read and write, and the owning group only read.
    give_acl(&folder, "old/srv/shared", 6);
    assert_eq!(shell(&folder, "stat -c %a old/srv/shared; tar -cf old.tar --acls -C old ."), "664\n");
    for image in ["old", "old.tar"] {
        let finished = run(&folder, image, "busybox stat -c %a /srv/shared");
        assert!(finished.stderr.contains("mode count: /srv/shared\n"), "{}", finished.stderr);
        assert_eq!(finished.expect_success(), "644\n");
    }

    let program = folder.path().join("understudy");
    fs::copy(env!("CARGO_BIN_EXE_understudy"), &program).unwrap();
    let mut command = Command::new(program);
    command.args(["sandbox", "--image", "old"]).current_dir(&folder).uid(65534).gid(65534);
    let stderr = String::from_utf8(command.output().unwrap().stderr).unwrap();
    for told in
        ["these sockets: /srv/socket\n", "able to): /etc/b, /root, /srv/a\n", "there is nothing to run"]
    {
        assert!(stderr.contains(told), "{stderr}");
    }
}

fn too_many_holes_are_refused_unless_they_only_record_logins() {
    let folder = machine();
    shell(&folder, "truncate -s 1T old/var/log/lastlog; tar -Scf logins.tar -C old .");
    for image in ["old", "logins.tar"] {
        let finished = run(&folder, image, "true");
        assert!(finished.stderr.contains("nearly all holes: /var/log/lastlog\n"), "{}", finished.stderr);
        finished.expect_success();
    }
    shell(&folder, "mv old/var/log/lastlog old/srv/table; tar -Scf table.tar -C old .");
    for image in ["old", "table.tar"] {
        let Finished { status, stderr, .. } = run(&folder, image, "true");
        assert!(!status.success() && stderr.contains(r#"16 GiB of holes, from "/srv/table" on"#), "{stderr}");
    }
}
