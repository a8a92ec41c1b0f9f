//! The devices in `/dev`. None reaches the host.

use abi::Errno;
use serde::{Deserialize, Serialize};

use super::contents::CHUNK;
use super::{InodeId, Node};
use crate::call::{Call, Outcome, fail};
use crate::file::{Buffer, Contents, FileOps, OpenFile, Stat, Transfer};
use crate::{Kernel, terminal};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Device {
    Null,
    Zero,
    Full,
    Random,
}

/// Each name in `/dev`, with its number. The last two lead to terminals.
pub(super) const DEVICES: [(&str, u64, Option<Device>); 7] = [
    ("null", 0x103, Some(Device::Null)),
    ("zero", 0x105, Some(Device::Zero)),
    ("full", 0x107, Some(Device::Full)),
    ("random", 0x108, Some(Device::Random)),
    ("urandom", 0x109, Some(Device::Random)),
    ("tty", terminal::OWN_TERMINAL, None),
    ("ptmx", terminal::MULTIPLEXER, None),
];

impl Device {
    pub fn read(self, cx: &mut Call, buffer: &mut Buffer) -> Outcome {
        if self == Device::Null {
            return Ok(0);
        }
        buffer.skip(cx.progress.done as usize);
        buffer.go_up_to_fault();
        let mut chunk = vec![0; buffer.remaining().min(CHUNK)];
        while buffer.remaining() > 0 {
            if cx.is_turn_over() && buffer.done() > 0 {
                return cx.pause_transfer(buffer);
            }
            if self == Device::Random {
                cx.host.fill_random(&mut chunk);
            }
            match buffer.put(&mut cx.guest(), &chunk) {
                Ok(count) => cx.spend(count as u64),
                Err(errno) => return cx.stop_after(buffer.done(), errno.into()),
            }
        }
        Ok(buffer.done())
    }

    pub(super) fn numbered(number: u64) -> Option<Device> {
        DEVICES.iter().find(|(_, known, _)| *known == number)?.2
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct DeviceFile {
    pub inode: InodeId,
    pub device: Device,
}

impl FileOps for DeviceFile {
    fn name(&self, kernel: &Kernel, _: &OpenFile) -> Vec<u8> {
        Node::Inode(self.inode).describe(kernel)
    }

    fn read(&self, cx: &mut Call, _: &OpenFile, buffer: &mut Buffer, _: Transfer) -> Outcome {
        self.device.read(cx, buffer)
    }

    fn write(&self, _: &mut Call, _: &OpenFile, buffer: &mut Buffer, _: Transfer) -> Outcome {
        if self.device == Device::Full {
            return fail(Errno::ENOSPC);
        }
        buffer.skip(buffer.remaining());
        Ok(buffer.done())
    }

    fn can_seek(&self) -> bool {
        true
    }

    fn seek(&self, _: &mut Call, _: &OpenFile, _: i64, _: u32) -> Outcome {
        Ok(0)
    }

    fn stat(&self, kernel: &Kernel, _: &OpenFile) -> Stat {
        Node::Inode(self.inode).stat(kernel)
    }

    fn map(&self, _: &mut Call, _: &OpenFile, _: bool) -> Result<Contents, Errno> {
        if self.device == Device::Zero { Ok(Contents::Zeros) } else { Err(Errno::ENODEV) }
    }
}
