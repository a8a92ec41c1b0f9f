//! The names of unix sockets: a path, whose inode stands for the socket, or an abstract string.

use abi::Errno;
use linux_raw_sys::net::AF_UNIX;
use serde::{Deserialize, Serialize};

use super::Unix;
use crate::call::{Call, require};
use crate::fs;
use crate::net::transport::{Kind, Name, family_of};

const FAMILY: [u8; 2] = (AF_UNIX as u16).to_le_bytes();
const LONGEST_NAME: usize = 110;

/// What a bound socket is found by.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Binding {
    Inode(u64),
    /// Each kind of socket has its own abstract names.
    Abstract(Kind, Name),
}

pub(super) fn unnamed() -> Name {
    FAMILY[..].into()
}

/// `None` for an abstract name.
fn path_of(name: &[u8]) -> Result<Option<&[u8]>, Errno> {
    require(
        family_of(name)? == AF_UNIX && (FAMILY.len() + 1..=LONGEST_NAME).contains(&name.len()),
        Errno::EINVAL,
    )?;
    Ok(name[FAMILY.len()..].split(|&byte| byte == 0).next().filter(|path| !path.is_empty()))
}

/// Takes a name for a socket, or makes one up if none is given. Returns the name as it is reported.
pub(super) fn claim(cx: &mut Call, socket: Unix, name: &[u8]) -> Result<(Binding, Name), Errno> {
    let is_free =
        |name: &Name| !cx.kernel.net.unix.bound.contains_key(&Binding::Abstract(socket.kind, name.clone()));
    let name = if name == FAMILY {
        let made_up =
            |number: u64| [&FAMILY, format!("\0{:05x}", number & 0xfffff).as_bytes()].concat().into();
        (socket.inbox.0..).take(1 << 20).map(made_up).find(is_free).ok_or(Errno::ENOSPC)?
    } else if let Some(path) = path_of(name)? {
        let inode = fs::make_socket(cx, path, socket.permissions(cx.kernel))
            .map_err(|errno| if errno == Errno::EEXIST { Errno::EADDRINUSE } else { errno })?;
        return Ok((Binding::Inode(inode), [&FAMILY, path, &[0]].concat().into()));
    } else {
        Some(name.into()).filter(is_free).ok_or(Errno::EADDRINUSE)?
    };
    Ok((Binding::Abstract(socket.kind, name.clone()), name))
}

/// The socket that a socket of this kind reaches by a name.
pub(super) fn find(cx: &mut Call, kind: Kind, name: &[u8]) -> Result<Unix, Errno> {
    let binding = match path_of(name)? {
        Some(path) => Binding::Inode(fs::find_socket(cx, path)?),
        None => Binding::Abstract(kind, name.into()),
    };
    let found = *cx.kernel.net.unix.bound.get(&binding).ok_or(Errno::ECONNREFUSED)?;
    require(found.kind == kind, Errno::EPROTOTYPE)?;
    Ok(found)
}
