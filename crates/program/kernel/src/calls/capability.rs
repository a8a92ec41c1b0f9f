//! Reading and giving up capabilities.

use abi::{Errno, UserPtr};
use linux_raw_sys::prctl::*;
use zerocopy::IntoBytes;

use super::calls;
use crate::Tid;
use crate::call::{Call, Outcome, fail, require};
use crate::task::CapabilitySet;

calls![capget, capset];

const SECURE_BIT_KEEP_CAPS: u64 = 1 << 4;

abi::user_struct! {
    struct Header {
        version: u32,
        thread: i32,
    }

    /// One word of each set.
    struct Words {
        effective: u32,
        permitted: u32,
        inheritable: u32,
    }
}

abi::on_i386! { Header; Words; }

/// Returns the thread that a header names, and how many words its version has.
fn read_header(cx: &mut Call, at: UserPtr<Header>) -> Outcome<(Tid, usize)> {
    const VERSIONS: [u32; 3] = [0x1998_0330, 0x2007_1026, 0x2008_0522];
    let header = cx.read(at)?;
    let Some(version) = VERSIONS.iter().position(|&version| version == header.version) else {
        cx.write(at.addr.cast(), &VERSIONS[2])?;
        return fail(Errno::EINVAL);
    };
    Ok((Tid(header.thread), if version == 0 { 1 } else { 2 }))
}

fn capget(cx: &mut Call, header: UserPtr<Header>, to: UserPtr<Words>) -> Outcome {
    let named = read_header(cx, header);
    // With nowhere to put them, the caller is only asking for the version.
    if to.is_null() {
        return Ok(0);
    }
    let (tid, count) = named?;
    require(tid.0 >= 0, Errno::EINVAL)?;
    let held = cx.inspected_thread(tid)?.credentials.capabilities;
    let words = [0, 32].map(|shift| {
        let word = |set: CapabilitySet| (set.bits() >> shift) as u32;
        Words {
            effective: word(held.effective),
            permitted: word(held.permitted),
            inheritable: word(held.inheritable),
        }
    });
    cx.write_bytes(to.addr, words[..count].as_bytes())?;
    Ok(0)
}

fn capset(cx: &mut Call, header: UserPtr<Header>, from: UserPtr<Words>) -> Outcome {
    let (tid, count) = read_header(cx, header)?;
    require(cx.named_thread(tid)? == cx.tid, Errno::EPERM)?;
    let words = cx.read_array(from, count)?;
    let set = |word: fn(&Words) -> u32| {
        CapabilitySet::from_bits_truncate(
            words.iter().rev().fold(0, |high, low| high << 32 | u64::from(word(low))),
        )
    };
    let (effective, permitted, inheritable) =
        (set(|it| it.effective), set(|it| it.permitted), set(|it| it.inheritable));
    let held = &mut cx.thread_mut().credentials.capabilities;
    let to_pass_on = if held.effective.contains(CapabilitySet::SETPCAP) {
        held.bounding
    } else {
        held.bounding & held.permitted
    };
    let is_allowed = held.permitted.contains(permitted)
        && permitted.contains(effective)
        && (held.inheritable | to_pass_on).contains(inheritable);
    require(is_allowed, Errno::EPERM)?;
    (held.effective, held.permitted, held.inheritable) = (effective, permitted, inheritable);
    held.ambient &= permitted & inheritable;
    Ok(0)
}

/// The options of `prctl` that concern capabilities.
pub(super) fn prctl(cx: &mut Call, option: u32, first: u64, second: u64) -> Outcome {
    let held = &mut cx.thread_mut().credentials.capabilities;
    let numbered = |number| CapabilitySet::numbered(number).ok_or(Errno::EINVAL);
    let may_change = require(held.effective.contains(CapabilitySet::SETPCAP), Errno::EPERM);
    match option {
        PR_GET_KEEPCAPS => return Ok(held.keeps.into()),
        PR_SET_KEEPCAPS if first <= 1 => held.keeps = first == 1,
        PR_GET_SECUREBITS => return Ok(if held.keeps { SECURE_BIT_KEEP_CAPS } else { 0 }),
        PR_SET_SECUREBITS if first & !SECURE_BIT_KEEP_CAPS == 0 => {
            held.keeps = may_change.map(|()| first != 0)?
        }
        PR_CAPBSET_READ => return Ok(held.bounding.contains(numbered(first)?).into()),
        PR_CAPBSET_DROP => held.bounding -= may_change.and(numbered(first))?,
        PR_CAP_AMBIENT => match u32::try_from(first) {
            Ok(PR_CAP_AMBIENT_IS_SET) => return Ok(held.ambient.contains(numbered(second)?).into()),
            Ok(PR_CAP_AMBIENT_RAISE) => {
                require((held.permitted & held.inheritable).contains(numbered(second)?), Errno::EPERM)?;
                held.ambient |= numbered(second)?;
            }
            Ok(PR_CAP_AMBIENT_LOWER) => held.ambient -= numbered(second)?,
            Ok(PR_CAP_AMBIENT_CLEAR_ALL) => held.ambient = CapabilitySet::empty(),
            _ => return fail(Errno::EINVAL),
        },
        _ => return fail(Errno::EINVAL),
    }
    Ok(0)
}
