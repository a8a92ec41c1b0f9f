//! The system calls, one file for each family. Each file lists its calls in a table at the top.

mod aio;
mod attributes;
mod capability;
mod copying;
mod descriptor;
mod event;
mod futex;
mod handle;
mod i386;
mod identity;
mod inotify;
mod memory;
mod message;
mod message_queue;
mod names;
mod opening;
mod pipe;
mod poll;
mod posix_queue;
mod process;
mod scheduling;
mod seccomp;
mod segment;
mod semaphore;
mod settings;
mod signal;
mod socket;
mod status;
mod storage;
mod survey;
mod system;
mod table;
mod time;
mod timer;
mod trace;
mod wait;
mod xattr;

pub use self::i386::support_on_i386;
pub(crate) use self::i386::translate;
pub(crate) use self::poll::is_polling;
pub(crate) use self::table::{Argument, Entry, Handler, calls, descriptor_arguments, dispatch, entry};
pub use self::table::{Support, support};
pub(crate) use survey::is_survey;

const FAMILIES: &[&[Entry]] = &[
    // Files and directories.
    opening::CALLS,
    handle::CALLS,
    names::CALLS,
    status::CALLS,
    attributes::CALLS,
    xattr::CALLS,
    storage::CALLS,
    copying::CALLS,
    aio::CALLS,
    inotify::CALLS,
    // Descriptors, memory, processes and time.
    capability::CALLS,
    descriptor::CALLS,
    futex::CALLS,
    identity::CALLS,
    memory::CALLS,
    message_queue::CALLS,
    posix_queue::CALLS,
    process::CALLS,
    scheduling::CALLS,
    seccomp::CALLS,
    segment::CALLS,
    semaphore::CALLS,
    settings::CALLS,
    signal::CALLS,
    system::CALLS,
    time::CALLS,
    timer::CALLS,
    wait::CALLS,
    // Pipes, pollers and sockets.
    event::CALLS,
    message::CALLS,
    pipe::CALLS,
    poll::CALLS,
    socket::CALLS,
];
