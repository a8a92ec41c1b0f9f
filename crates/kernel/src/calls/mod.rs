//! The system calls, one file for each family. Each file lists its calls in a table at the top.

mod table;
mod trace;

pub(crate) use self::table::{Argument, Entry, Handler, calls, dispatch};
pub use self::table::{Support, support};

macro_rules! families {
    ($($family:ident,)*) => {
        $(mod $family;)*
        const FAMILIES: &[&[Entry]] = &[$($family::CALLS,)*];
    };
}

families! {
    // Files and directories.
    opening,
    names,
    status,
    attributes,
    xattr,
    storage,
    copying,
    aio,
    inotify,

    // Descriptors, memory, processes and time.
    capability,
    descriptor,
    futex,
    identity,
    memory,
    message_queue,
    posix_queue,
    process,
    scheduling,
    segment,
    semaphore,
    settings,
    signal,
    system,
    time,
    timer,
    wait,

    // Pipes, pollers and sockets.
    event,
    message,
    pipe,
    poll,
    socket,
}
