//! Calls as `strace` prints them, for `understudy sandbox --trace`.
//!
//! An argument is shown by its type in the handler, unless [`forms`] knows better.

use abi::{GuestAddr, Signal, TimeSpec};
use linux_raw_sys::general::*;
use linux_raw_sys::net::{AF_INET, AF_INET6, AF_NETLINK, AF_UNIX};
use syscalls::x86_64::Sysno;

use super::Entry;
use crate::call::{Call, Outcome, Stop};

const MAX_BYTES_SHOWN: u64 = 32;
const MAX_WORDS_SHOWN: usize = 32;
const LONGEST_TEXT: usize = 4096;

type Names = &'static [(u32, &'static str)];

#[derive(Clone, Copy)]
pub(crate) enum Form {
    Int,
    Unsigned,
    Long,
    /// An `unsigned long`.
    Size,
    Hex,
    Octal,
    Pointer,
    Descriptor,
    Text,
    /// A list of texts that ends with a null pointer.
    Words,
    /// Bytes for the call to take. The next argument counts them.
    Given,
    /// Bytes that the call filled in. Its result counts them.
    Filled,
    /// A socket address. The next argument is its length.
    Address,
    Time,
    SignalNumber,
    /// One of the first names in the bits of the mask, and any of the second in the others.
    Flags(u32, Names, Names),
}

macro_rules! names {
    ($($name:ident)*) => { &[$(($name, stringify!($name))),*] };
}

pub(super) const OPENING: Form = Form::Flags(
    O_ACCMODE,
    names![O_RDONLY O_WRONLY O_RDWR],
    names![O_CREAT O_EXCL O_NOCTTY O_TRUNC O_APPEND O_NONBLOCK O_SYNC O_DSYNC O_TMPFILE O_DIRECTORY O_NOFOLLOW O_CLOEXEC O_PATH],
);
const PROTECTION: Form = Form::Flags(0, &[], names![PROT_READ PROT_WRITE PROT_EXEC]);
const MAPPING: Form = Form::Flags(
    MAP_TYPE,
    names![MAP_SHARED MAP_PRIVATE],
    names![MAP_FIXED MAP_ANONYMOUS MAP_NORESERVE MAP_POPULATE MAP_DENYWRITE MAP_STACK MAP_HUGETLB MAP_FIXED_NOREPLACE],
);
const AT: Form = Form::Flags(
    0,
    &[],
    names![AT_SYMLINK_NOFOLLOW AT_REMOVEDIR AT_SYMLINK_FOLLOW AT_NO_AUTOMOUNT AT_EMPTY_PATH],
);
const ACCESS: Form = Form::Flags(0, &[], names![R_OK W_OK X_OK]);
const CLONING: Form = Form::Flags(
    CSIGNAL,
    names![SIGCHLD],
    names![CLONE_VM CLONE_FS CLONE_FILES CLONE_SIGHAND CLONE_VFORK CLONE_THREAD CLONE_SYSVSEM CLONE_SETTLS
        CLONE_PARENT_SETTID CLONE_CHILD_CLEARTID CLONE_CHILD_SETTID],
);
const FUTEX: Form = Form::Flags(
    FUTEX_PRIVATE_FLAG - 1,
    names![FUTEX_WAIT FUTEX_WAKE FUTEX_REQUEUE FUTEX_CMP_REQUEUE FUTEX_WAKE_OP FUTEX_WAIT_BITSET FUTEX_WAKE_BITSET],
    names![FUTEX_PRIVATE_FLAG FUTEX_CLOCK_REALTIME],
);
const SOCKET_TYPE: Form = Form::Flags(
    0xf,
    &[(1, "SOCK_STREAM"), (2, "SOCK_DGRAM"), (3, "SOCK_RAW"), (5, "SOCK_SEQPACKET")],
    &[(O_CLOEXEC, "SOCK_CLOEXEC"), (O_NONBLOCK, "SOCK_NONBLOCK")],
);
const FAMILY: Form = one_of(names![AF_UNIX AF_INET AF_INET6 AF_NETLINK]);
const FILE_CONTROL: Form =
    one_of(names![F_DUPFD F_GETFD F_SETFD F_GETFL F_SETFL F_GETLK F_SETLK F_SETLKW F_DUPFD_CLOEXEC]);
const CLOCK: Form = one_of(
    names![CLOCK_REALTIME CLOCK_MONOTONIC CLOCK_PROCESS_CPUTIME_ID CLOCK_THREAD_CPUTIME_ID CLOCK_BOOTTIME],
);

const fn one_of(names: Names) -> Form {
    Form::Flags(u32::MAX, names, &[])
}

/// The first few arguments of the common calls.
fn forms(call: Sysno) -> &'static [Form] {
    use Form::*;
    use Sysno::*;
    match call {
        read | pread64 | recvfrom | getdents64 => &[Descriptor, Filled],
        write | pwrite64 | sendto => &[Descriptor, Given],
        open => &[Text, OPENING, Octal],
        openat => &[Descriptor, Text, OPENING, Octal],
        stat | lstat | statfs | chdir | chroot | rmdir | unlink | truncate | chown | lchown
        | memfd_create => &[Text],
        mkdir | chmod | creat | mknod => &[Text, Octal],
        access => &[Text, ACCESS],
        rename | link | symlink => &[Text, Text],
        readlink => &[Text, Filled],
        readlinkat => &[Descriptor, Text, Filled],
        newfstatat => &[Descriptor, Text, Pointer, AT],
        statx | unlinkat => &[Descriptor, Text, AT],
        faccessat | faccessat2 => &[Descriptor, Text, ACCESS],
        mkdirat | fchmodat | mknodat => &[Descriptor, Text, Octal],
        fchownat | utimensat | inotify_add_watch => &[Descriptor, Text],
        renameat | renameat2 | linkat => &[Descriptor, Text, Descriptor, Text],
        symlinkat => &[Text, Descriptor, Text],
        umask => &[Octal],
        lseek => {
            const { &[Descriptor, Long, one_of(names![SEEK_SET SEEK_CUR SEEK_END SEEK_DATA SEEK_HOLE])] }
        }
        fcntl => &[Descriptor, FILE_CONTROL, Hex],
        ioctl => &[Descriptor, Hex, Hex],
        execve => &[Text, Words],
        clone => &[CLONING],
        mmap => &[Pointer, Long, PROTECTION, MAPPING, Descriptor, Hex],
        mprotect => &[Pointer, Long, PROTECTION],
        futex => &[Pointer, FUTEX],
        socket | socketpair => &[FAMILY, SOCKET_TYPE],
        bind | connect => &[Descriptor, Address],
        epoll_ctl => const { &[Descriptor, one_of(names![EPOLL_CTL_ADD EPOLL_CTL_MOD EPOLL_CTL_DEL])] },
        rt_sigaction => &[SignalNumber],
        rt_sigprocmask => const { &[one_of(names![SIG_BLOCK SIG_UNBLOCK SIG_SETMASK])] },
        kill | tkill => &[Int, SignalNumber],
        tgkill => &[Int, Int, SignalNumber],
        nanosleep => &[Time],
        clock_nanosleep => &[CLOCK, Hex, Time],
        clock_gettime | clock_getres => &[CLOCK],
        _ => &[],
    }
}

/// Makes a call, and prints it. One that blocks is printed when it first does, and again when it ends.
pub(super) fn run(cx: &mut Call, name: &str, entry: &Entry, arguments: [u64; 6]) -> Outcome {
    let (tid, call, known) = (cx.tid.0, entry.number, forms(entry.number));
    let forms = (entry.forms)().iter().enumerate().map(|(at, form)| (at, *known.get(at).unwrap_or(form)));
    // The call may unmap what its arguments point at.
    let mut shown: Vec<_> = forms.clone().map(|(at, form)| show(cx, form, &arguments[at..])).collect();
    let outcome = (entry.run)(cx, arguments);
    if let (Ok(count), Some((at, _))) =
        (&outcome, forms.into_iter().find(|(_, form)| matches!(form, Form::Filled)))
    {
        shown[at] = show(cx, Form::Given, &[arguments[at], *count]);
    }
    let ending = match &outcome {
        Ok(address) if matches!(call, Sysno::mmap | Sysno::mremap | Sysno::brk | Sysno::shmat) => {
            format!(") = {address:#x}")
        }
        Ok(value) => format!(") = {}", *value as i64),
        Err(Stop::Fail(errno)) => format!(") = -1 {errno:?} ({errno})"),
        Err(Stop::Block(_) | Stop::Pause) if cx.progress.resumed => return outcome,
        Err(Stop::Block(_) | Stop::Pause) => " <unfinished ...>".into(),
        Err(Stop::Diverted) if matches!(call, Sysno::execve | Sysno::execveat) => ") = 0".into(),
        Err(Stop::Diverted) => ") = ?".into(),
    };
    tracing::trace!(target: "calls", "[pid {tid:5}] {name}({}{ending}", shown.join(", "));
    outcome
}

/// `values` starts with the argument's own. What can't be read is shown as a pointer.
fn show(cx: &mut Call, form: Form, values: &[u64]) -> String {
    let (value, pointer) = (values[0], GuestAddr(values[0]));
    let shown = match form {
        Form::Descriptor if value as i32 == AT_FDCWD => Some("AT_FDCWD".into()),
        Form::Int | Form::Descriptor => Some((value as i32).to_string()),
        Form::Unsigned => Some((value as u32).to_string()),
        Form::Long | Form::Size => Some((value as i64).to_string()),
        Form::Hex => Some(hex(value)),
        Form::Octal => Some(format!("0{:02o}", value as u32)),
        Form::Pointer | Form::Filled => None,
        Form::Text => cx.read_string(pointer, LONGEST_TEXT).ok().map(|text| quote(&text)),
        Form::Words => words(cx, pointer),
        Form::Given => cx
            .read_array(pointer.cast(), values[1].min(MAX_BYTES_SHOWN) as usize)
            .ok()
            .map(|bytes| quote(&bytes) + if values[1] > MAX_BYTES_SHOWN { "..." } else { "" }),
        Form::Address => {
            cx.read_array(pointer.cast(), values[1].min(128) as usize).ok().and_then(|bytes| address(&bytes))
        }
        Form::Time => cx
            .read::<TimeSpec>(pointer.cast())
            .ok()
            .map(|TimeSpec { seconds, nanos }| format!("{{tv_sec={seconds}, tv_nsec={nanos}}}")),
        Form::SignalNumber => {
            Some(Signal::new(value as i32).map_or(value.to_string(), |signal| format!("{signal:?}")))
        }
        Form::Flags(mask, choices, bits) => Some(flags(value as u32, mask, choices, bits)),
    };
    shown.unwrap_or_else(|| if value == 0 { "NULL".into() } else { hex(value) })
}

fn hex(value: u64) -> String {
    if value == 0 { "0".into() } else { format!("{value:#x}") }
}

fn quote(bytes: &[u8]) -> String {
    format!("\"{}\"", bytes.escape_ascii()).replace("\\'", "'")
}

fn words(cx: &mut Call, list: GuestAddr) -> Option<String> {
    let mut words = Vec::new();
    for index in 0..MAX_WORDS_SHOWN {
        match cx.read(list.cast::<GuestAddr>().at(index, cx.dialect)).ok()?.0 {
            0 => return Some(format!("[{}]", words.join(", "))),
            word => words.push(show(cx, Form::Text, &[word])),
        }
    }
    Some(format!("[{}, ...]", words.join(", ")))
}

fn address(bytes: &[u8]) -> Option<String> {
    let (family, rest) = bytes.split_first_chunk()?;
    let port = || Some(u16::from_be_bytes(*rest.first_chunk()?));
    match u16::from_le_bytes(*family).into() {
        AF_INET => Some(format!(
            "{{AF_INET, {}:{}}}",
            std::net::Ipv4Addr::from(*rest.get(2..)?.first_chunk()?),
            port()?
        )),
        AF_INET6 => Some(format!(
            "{{AF_INET6, [{}]:{}}}",
            std::net::Ipv6Addr::from(*rest.get(6..)?.first_chunk::<16>()?),
            port()?
        )),
        AF_UNIX if rest.first() == Some(&0) => Some(format!("{{AF_UNIX, @{}}}", quote(&rest[1..]))),
        AF_UNIX => Some(format!("{{AF_UNIX, {}}}", quote(rest.split(|byte| *byte == 0).next()?))),
        _ => None,
    }
}

fn flags(mut value: u32, mask: u32, choices: Names, bits: Names) -> String {
    let mut shown = Vec::new();
    if let Some((_, name)) = choices.iter().find(|(choice, _)| *choice == value & mask) {
        shown.push((*name).to_owned());
        value &= !mask;
    }
    for (bit, name) in bits {
        if value & bit == *bit {
            shown.push((*name).to_owned());
            value &= !bit;
        }
    }
    if value != 0 || shown.is_empty() {
        shown.push(hex(value.into()));
    }
    shown.join("|")
}
