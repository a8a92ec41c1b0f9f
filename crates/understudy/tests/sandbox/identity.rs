//! The machine that a program sees: its name, its interfaces and its kernel's settings.

use libtest_mimic::Trial;

use crate::programs::{Running, sandbox};

pub fn all() -> Vec<Trial> {
    crate::trials![
        start_scripts_can_ask_about_one_interface_and_set_its_mac_address,
        sysctls_set_the_limits_that_calls_keep_to,
        only_root_changes_a_sysctl_and_only_to_what_can_be_had,
        a_bad_identity_is_refused_before_anything_starts,
        a_server_hears_its_own_announcements,
        the_vdsos_functions_are_where_saved_programs_call_them,
    ]
}

pub fn output_of(options: &[&str], interpreter: &str, script: &str) -> String {
    let command = ["--restore-every", "50ms", "--", interpreter, "-c", script];
    Running::start(sandbox(options).args(command)).finish().expect_success()
}

fn start_scripts_can_ask_about_one_interface_and_set_its_mac_address() {
    let script = "set -e; hostname; hostname -i; cat /sys/class/net/eth0/address
        ip -4 -o addr show eth0 | grep -o 'inet [0-9.]*'; ip -o route get 10.200.0.9 | grep -o 'src [0-9.]*'
        ip link set eth0 address 02:11:22:33:44:55 up; ip -o link show eth0 | grep -o 'ether [0-9:]*'
        ip link set eth0 mtu 9000 || ip link show eth7 || echo refused";
    assert_eq!(
        output_of(&["--hostname", "Disp01.corp", "--mac-address", "00-1A-2B-3C-4D-5E"], "sh", script),
        "Disp01.corp\n10.200.0.1\n00:1a:2b:3c:4d:5e\ninet 10.200.0.1\nsrc 10.200.0.1\nether 02:11:22:33:44:55\nrefused\n"
    );
}

fn sysctls_set_the_limits_that_calls_keep_to() {
    let options = [
        "--sysctl=net.ipv4.tcp_keepalive_time = 60",
        "--sysctl=net/core/somaxconn=9000",
        "--sysctl=net.core.rmem_max=10000",
        "--sysctl=kernel.msgmax=65536",
        "--sysctl=kernel.msgmnb=65536",
        "--sysctl=kernel.sem=10 100 5 1",
        "--sysctl=kernel.shmmax=8192",
    ];
    let script = "import ctypes, struct
from socket import *
libc, door = ctypes.CDLL(None), create_server(('', 0), backlog=20000)
door.setsockopt(SOL_SOCKET, SO_RCVBUF, 99999)
print(door.getsockopt(SOL_TCP, TCP_KEEPIDLE), door.getsockopt(SOL_SOCKET, SO_RCVBUF))
print(struct.unpack('8I', door.getsockopt(SOL_TCP, TCP_INFO, 32))[7])
print([libc.msgsnd(libc.msgget(0, 0o600), b'1' * 70000, size, 0) for size in (65536, 65537)])
print([libc.semget(0, size, 0o600) > 0 for size in (11, 10, 1)], [libc.shmget(0, size, 0o600) > 0 for size in (8193, 8192)])";
    assert_eq!(
        output_of(&options, "python3", script),
        "60 20000\n9000\n[0, -1]\n[False, True, False] [False, True]\n"
    );
}

fn only_root_changes_a_sysctl_and_only_to_what_can_be_had() {
    let script = "cd /proc/sys/kernel; echo 9000 > msgmax; sysctl -qw kernel.sem='250 32000 100 128'
        echo much > msgmax || echo 99999999 > msgmax || setpriv --reuid 70 sh -c 'echo 1 > msgmax' || cat msgmax sem";
    assert_eq!(output_of(&[], "sh", script), "9000\n250\t32000\t100\t128\n");
}

fn a_bad_identity_is_refused_before_anything_starts() {
    for (option, cause) in [
        ("--hostname=north yard", "at most 64 letters"),
        ("--mac-address=02:11:22:33:44", "six pairs"),
        ("--mac-address=01:00:5e:00:00:01", "multicast"),
        ("--sysctl=kernel.swappiness=1", "Did you mean vm.swappiness?"),
        ("--sysctl=kernel.sem=250", "takes 4 numbers"),
        ("--sysctl=kernel.msgmax=1G", "from 0 to 1048576, not 1G"),
    ] {
        let finished = Running::start(&mut sandbox(&[option, "--", "echo", "started"])).finish();
        assert_eq!((finished.status.code(), finished.stdout.as_str()), (Some(2), ""));
        assert!(finished.stderr.contains(cause), "{}", finished.stderr);
    }
}

fn a_server_hears_its_own_announcements() {
    let script = "from socket import *
own = socket(AF_INET, SOCK_DGRAM); own.bind(('', 6155)); own.setsockopt(SOL_SOCKET, SO_BROADCAST, 1)
own.sendto(b'unjoined', ('239.9.8.7', 6155))
own.setsockopt(SOL_IP, IP_ADD_MEMBERSHIP, inet_aton('239.9.8.7') + bytes(4)); own.sendto(b'group', ('239.9.8.7', 6155))
own.setsockopt(SOL_IP, IP_MULTICAST_LOOP, 0); own.sendto(b'unlooped', ('239.9.8.7', 6155))
own.sendto(b'all', ('255.255.255.255', 6155))
print(own.recv(9), own.recv(9))";
    assert_eq!(output_of(&[], "python3", script), "b'group' b'all'\n");
}

fn the_vdsos_functions_are_where_saved_programs_call_them() {
    let script = "from ctypes import *
for name in 'clock_gettime', 'gettimeofday', 'time', 'getcpu':
    print(hex(cast(CDLL('linux-vdso.so.1')['__vdso_' + name], c_void_p).value))";
    assert_eq!(
        output_of(&[], "python3", script),
        "0x7fffff0012f5\n0x7fffff001326\n0x7fffff001358\n0x7fffff00136d\n"
    );
}
