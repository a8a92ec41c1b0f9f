//! What a program finds of a whole machine, where that depends on its service's options or age.

use std::process::Command;

use image::Image;
use libtest_mimic::Trial;
use model::Stdin;
use sandbox::Sandbox;
use state::{Format, Kind, RecordSource, StateVersion};

use crate::embedded;
use crate::identity::output_of;
use crate::programs::Running;
use crate::restoring::run_until;

pub fn all() -> Vec<Trial> {
    crate::trials![
        a_new_services_input_ends_and_an_older_one_keeps_what_it_has,
        every_file_can_be_read_and_a_restore_changes_none_that_describes_the_machine,
        the_control_group_and_the_topology_have_the_services_limits,
        limits_that_root_sets_hold,
        a_process_can_have_more_mappings_than_the_host_gives_one,
        missed_paths_and_settings_without_effect_are_named,
        an_image_that_release_3_may_get_has_nothing_that_it_lacks,
        new_calls_wait_for_the_upgrade_and_an_older_context_goes_on,
        the_clock_is_as_synchronized_as_the_hosts,
    ]
}

/// Runs the program until it has finished a line.
fn next_line(sandbox: &mut Sandbox) -> String {
    let said = std::cell::RefCell::new(Vec::new());
    run_until(sandbox, |cut| {
        let mut said = said.borrow_mut();
        cut.output.console.iter().for_each(|(_, bytes)| said.extend_from_slice(bytes));
        said.ends_with(b"\n") || cut.output.exit.is_some()
    });
    String::from_utf8_lossy(&said.take()).trim_end().to_owned()
}

fn a_new_services_input_ends_and_an_older_one_keeps_what_it_has() {
    let script = "import os, select
print(os.readlink('/proc/self/fd/0')[:9], 'ends' if select.select([0], [], [], 0)[0] and not os.read(0, 1) else 'stays', flush=True)
os._exit(0)";
    let (null, open) = ("/dev/null ends", "pipe:[1] stays");
    // A service of release 0.3 is saved as one that began with an open input.
    let lives = [
        [(None, null), (None, null), (Some(Stdin::Open), open)],
        [(Some(Stdin::Open), open), (None, open), (Some(Stdin::Null), null)],
    ];
    for [(first, expected), later @ ..] in lives {
        let blobs = tempfile::tempdir().unwrap();
        let mut setup = embedded::setup(&["python3", "-c", script], &[], blobs.path());
        setup.program.stdin = first;
        let mut sandbox = embedded::start(setup.clone());
        assert_eq!(next_line(&mut sandbox), expected);
        for (stdin, expected) in later {
            while sandbox.exit_status().is_none() {
                run_until(&mut sandbox, |_| true);
            }
            setup.program.stdin = stdin;
            sandbox = sandbox.replace_image(Ok).unwrap();
            run_until(&mut sandbox, |cut| cut.output.exit.is_some());
            sandbox.reconfigure(setup.clone());
            sandbox.restart().unwrap();
            assert_eq!(next_line(&mut sandbox), expected, "first {first:?}, and then {stdin:?}");
        }
    }
}

fn every_file_can_be_read_and_a_restore_changes_none_that_describes_the_machine() {
    let script = "import os, re, time
counts = re.compile('meminfo|vmstat|buddyinfo|zoneinfo|uptime|loadavg|uuid|/stat$|cpu.stat|memory.(stat|current)|inode-|dentry-')
def look():
    seen = {}
    for top in '/proc', '/sys':
        for folder, folders, files in os.walk(top):
            folders[:] = [it for it in folders if not it.isdigit()]
            for path in [folder] + [f'{folder}/{it}' for it in files]:
                text = os.listdir(path) if path == folder else open(path).read()
                seen[path] = os.stat(path), counts.search(path) is None and text
    return seen
first = look(); time.sleep(0.3); second = look()
print(len(first) > 600, [it for it in first if first[it] != second[it]])
print(len({status.st_ino for status, _ in first.values()}) == len(first))
[open(f'/proc/self/{it}', 'rb').read() for it in os.listdir('/proc/self') if it != 'mem' and os.path.isfile(f'/proc/self/{it}')]";
    assert_eq!(output_of(&[], "python3", script), "True []\nTrue\n");
}

fn the_control_group_and_the_topology_have_the_services_limits() {
    let script = "cd /sys/fs/cgroup; stat -fc %T .; grep -c cgroup2 /proc/mounts; cat memory.max cpu.max cpuset.cpus.effective
        cd /sys/devices/system; cat node/node0/cpumap cpu/cpu33/topology/thread_siblings; ls -d cpu/cpu[0-9]* | wc -l
        lscpu -p=socket,node,core | tail -n 1; grep -o ' sse4_2\\| avx' /proc/cpuinfo | sort -u";
    let hidden = sandbox::CpuFeatures::can_be_hidden() || !is_x86_feature_detected!("avx");
    assert_eq!(
        output_of(
            &[
                "--memory=300M",
                "--cpus=34",
                "--cpu-features=pni,ssse3,sse4_1,sse4_2,popcnt,cx16,xsave,osxsave"
            ],
            "sh",
            script
        ),
        format!(
            "cgroup2fs\n1\n314572800\n3400000 100000\n0-33\n3,ffffffff\n2,00000000\n34\n0,0,33\n{} sse4_2\n",
            if hidden { "" } else { " avx\n" }
        )
    );
}

fn limits_that_root_sets_hold() {
    let script = "import ctypes, fcntl, mmap, os, resource, time
from socket import *
libc = ctypes.CDLL(None)
def put(name, value): open('/proc/sys/' + name, 'w').write(f'{value}\\n')
def works(attempt, *arguments):
    try: return attempt(*arguments) != -1
    except (OSError, ValueError): return False
def before_and_after(name, value, *attempt):
    before = works(*attempt); put(name, value); time.sleep(0.06); print(name, before, works(*attempt))
before_and_after('fs/pipe-max-size', 4 << 20, fcntl.fcntl, os.pipe()[0], fcntl.F_SETPIPE_SZ, 4 << 20)
before_and_after('fs/aio-max-nr', 1 << 20, lambda: libc.syscall(206, 70000, ctypes.byref(ctypes.c_long())))
before_and_after('fs/nr_open', 1 << 30, resource.setrlimit, resource.RLIMIT_NOFILE, (1 << 30, 1 << 30))
before_and_after('fs/inotify/max_user_instances', 1, libc.inotify_init)
before_and_after('fs/mqueue/queues_max', 1, lambda: libc.mq_open(b'/' + os.urandom(4).hex().encode(), os.O_CREAT, 0o600, None))
print(works(os.dup2, 0, 1 << 29))
put('net/ipv4/ip_local_port_range', '65534 65535'); put('net/ipv6/bindv6only', 1); put('kernel/hostname', 'other'); time.sleep(0.06)
doors = [create_server(('', 0)) for _ in 'ab']
print(sorted(it.getsockname()[1] for it in doors), works(create_server, ('', 0)))
print(socket(AF_INET6).getsockopt(IPPROTO_IPV6, IPV6_V6ONLY), gethostname())
put('kernel/pid_max', 302)
print([os.waitpid(os.fork() or os._exit(0), 0)[0] for _ in range(301)][-3:])
put('net/ipv4/ip_unprivileged_port_start', 1024); os.seteuid(70); print(works(create_server, ('', 80))); os.seteuid(0)
before_and_after('vm/max_map_count', 10, mmap.mmap, -1, 4096)";
    assert_eq!(
        output_of(&[], "python3", script),
        "fs/pipe-max-size False True\nfs/aio-max-nr False True\nfs/nr_open False True\n\
         fs/inotify/max_user_instances True False\nfs/mqueue/queues_max True False\nFalse\n\
         [65534, 65535] False\n1 other\n[301, 300, 301]\nFalse\nvm/max_map_count True False\n"
    );
}

fn a_process_can_have_more_mappings_than_the_host_gives_one() {
    let script = "import ctypes, mmap
PAGES, libc = 70000, ctypes.CDLL(None)
heap = mmap.mmap(-1, PAGES << 12, mmap.MAP_PRIVATE); start = ctypes.addressof(ctypes.c_char.from_buffer(heap))
heap[::64 << 12] = b'x' * len(heap[::64 << 12])
print(sum(libc.mprotect(ctypes.c_void_p(start + (page << 12)), 4096, mmap.PROT_READ) for page in range(1, PAGES, 2)), end=' ')
print(heap[::4096].count(b'x'), flush=True); input()
print(heap[::4096].count(b'x'), len(open('/proc/self/maps').readlines()) > PAGES, flush=True)";
    let blobs = tempfile::tempdir().unwrap();
    let mut sandbox = embedded::start(embedded::setup(&["python3", "-c", script], &[], blobs.path()));
    assert_eq!(next_line(&mut sandbox), "0 1094");
    let mut sandbox = sandbox.replace_image(Ok).unwrap();
    sandbox.give_input(b"\n");
    assert_eq!(next_line(&mut sandbox), "1094 True");
}

fn missed_paths_and_settings_without_effect_are_named() {
    let script = "exec 2> /dev/null; cd /proc/sys; echo 7 > vm/swappiness; echo 1 > net/ipv4/tcp_sack; echo 9000 > kernel/msgmax
        echo 0 > net/ipv4/tcp_syncookies; echo 1 > net/ipv4/tcp_syncookies; echo madvise > /sys/kernel/mm/transparent_hugepage/enabled
        for it in /proc/kcore /proc/self/pagemap /proc/9999/stat /proc/self/fd/77 /sys/devices/system/cpu/cpu99/online \\
            /sys/devices/system/cpu/cpu0/cache/index4 /sys/devices/system/cpu/cpu0/cpufreq/boost; do test -e $it; done
        read one < vm/swappiness; read other < net/core/rmem_max; echo $one $other; read line";
    let blobs = tempfile::tempdir().unwrap();
    let mut setup = embedded::setup(&["sh", "-c", script], &[], blobs.path());
    setup.program.identity.sysctls.insert("net.core.rmem_max".into(), "16777216".into());
    let mut sandbox = embedded::start(setup);
    assert_eq!(next_line(&mut sandbox), "7 16777216");
    let mut sandbox = sandbox.replace_image(Ok).unwrap();
    run_until(&mut sandbox, |_| true);
    assert_eq!(
        sandbox.unmet().missed_paths,
        ["/proc/PID/pagemap", "/proc/kcore", "/sys/devices/system/cpu/cpuN/cpufreq"]
    );
    assert_eq!(
        sandbox.unmet().ineffective_settings,
        [
            "/sys/kernel/mm/transparent_hugepage/enabled=madvise",
            "net.core.rmem_max=16777216",
            "vm.swappiness=7"
        ]
    );
}

/// Runs a script in an image of state version 3, and again once that is upgraded. Gives what it said each time.
fn before_and_after_upgrade(script: &str) -> [String; 2] {
    const NEW_KINDS_THAT_CALLS_RELY_ON: [u8; 6] = [147, 149, 150, 151, 152, 153];
    let blobs = tempfile::tempdir().unwrap();
    let script = format!("while True: exec({script:?}, globals()); input()");
    let setup = embedded::setup(&["python3", "-u", "-c", &script], &[], blobs.path());
    let started =
        Sandbox::start_on(None, Format::to_begin_with(StateVersion(3)), setup, Image::new().unwrap());
    let mut sandbox = started.map_err(|failure| failure.error).unwrap();
    let before = next_line(&mut sandbox);
    assert_eq!(NEW_KINDS_THAT_CALLS_RELY_ON.map(|kind| sandbox.image().records(Kind(kind)).count()), [0; 6]);
    assert!(sandbox.upgrade_state(StateVersion(4)));
    sandbox.give_input(b"\n");
    [before, next_line(&mut sandbox)]
}

fn an_image_that_release_3_may_get_has_nothing_that_it_lacks() {
    let script = "import os
def can_set(path, value):
    try: return os.write(os.open(path, os.O_WRONLY), value) > 0
    except OSError: return False
files = ['/sys/devices/system/cpu/cpu0', '/sys/devices/system/cpu/cpu0/topology', '/proc/self/cpuset', '/proc/cgroups']
print(*[os.path.exists(it) for it in files], 'cgroup2' in open('/proc/mounts').read(), can_set('/proc/sys/vm/swappiness', b'9'))";
    assert_eq!(
        before_and_after_upgrade(script),
        ["True False False False False False", "True True True True True True"]
    );
}

fn new_calls_wait_for_the_upgrade_and_an_older_context_goes_on() {
    let script = "import ctypes, errno, os, struct
libc, word, room = ctypes.CDLL(None, use_errno=True), ctypes.c_long, ctypes.create_string_buffer
def call(*arguments): result = libc.syscall(*arguments); return errno.errorcode[ctypes.get_errno()] if result < 0 else result
if 'old' not in globals():
    old, file = word(), os.open('/tmp/file', os.O_RDWR | os.O_CREAT); call(206, 4, ctypes.byref(old))
new = word(); call(206, 4, ctypes.byref(new))
def submit(context, operation, argument):
    request = room(struct.pack('QIIHHIQ', 0, 0, 0, operation, 0, file, argument), 64)
    return call(209, context, 1, ctypes.byref(word(ctypes.addressof(request))))
allow = room(struct.pack('HBBI', 6, 0, 0, 0x7fff0000))
print(call(317, 1, 0, struct.pack('HP', 1, ctypes.addressof(allow))), call(303, -100, b'/', room(b'\\x80', 136), room(4), 0),
    call(333, new, word(0), word(0), None, None, None), submit(new, 5, 1), submit(old, 2, 0), call(208, old, word(2), word(9), room(288), bytes(16)) if os.path.exists('/proc/cgroups') else '')";
    assert_eq!(before_and_after_upgrade(script), ["ENOSYS ENOSYS ENOSYS EINVAL 1", "0 0 0 1 1 2"]);
}

fn the_clock_is_as_synchronized_as_the_hosts() {
    let script = "import ctypes, struct
report = ctypes.create_string_buffer(208); state = ctypes.CDLL(None).adjtimex(report)
print(state, struct.unpack_from('i', report, 40)[0] & 0x40)";
    let of_host = || Running::start(Command::new("python3").args(["-c", script])).finish().expect_success();
    let (before, seen) = (of_host(), output_of(&[], "python3", script));
    assert!([before, of_host()].contains(&seen));
}
