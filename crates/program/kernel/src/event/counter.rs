//! eventfd: a counter that writes add to and reads take from.

use abi::Errno;
use serde::{Deserialize, Serialize};

use crate::Kernel;
use crate::call::{Call, Outcome, require};
use crate::file::{Buffer, FileOps, OpenFile, Ready, Transfer};
use crate::task::Tid;
use crate::wait::{Channel, Wait};

const LARGEST_COUNT: u64 = u64::MAX - 1;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct CounterFile {
    id: u64,
    /// A read takes one, and not all.
    is_semaphore: bool,
}

impl CounterFile {
    pub fn create(kernel: &mut Kernel, count: u64, is_semaphore: bool) -> CounterFile {
        let id = kernel.fresh_id();
        kernel.events.counters.insert(id, count);
        CounterFile { id, is_semaphore }
    }

    fn wait_for(self, events: Ready, how: Transfer) -> Outcome {
        require(!how.nonblocking, Errno::EAGAIN)?;
        Wait::default().or(Channel::Object(self.id), events).block()
    }
}

impl FileOps for CounterFile {
    fn name(&self, _: &Kernel, _: &OpenFile) -> Vec<u8> {
        b"anon_inode:[eventfd]".to_vec()
    }

    fn read(&self, cx: &mut Call, _: &OpenFile, buffer: &mut Buffer, how: Transfer) -> Outcome {
        require(buffer.remaining() >= size_of::<u64>(), Errno::EINVAL)?;
        let taken = match cx.kernel.events.counters[self.id] {
            0 => return self.wait_for(Ready::READ, how),
            _ if self.is_semaphore => 1,
            count => count,
        };
        buffer.put(&mut cx.guest(), &taken.to_le_bytes())?;
        cx.kernel.events.counters[self.id] -= taken;
        cx.kernel.notify(Channel::Object(self.id), Ready::WRITE);
        Ok(buffer.done())
    }

    fn write(&self, cx: &mut Call, _: &OpenFile, buffer: &mut Buffer, how: Transfer) -> Outcome {
        let mut bytes = [0; size_of::<u64>()];
        require(buffer.remaining() == bytes.len(), Errno::EINVAL)?;
        buffer.take(&mut cx.guest(), &mut bytes)?;
        let added = u64::from_le_bytes(bytes);
        require(added <= LARGEST_COUNT, Errno::EINVAL)?;
        if added > LARGEST_COUNT - cx.kernel.events.counters[self.id] {
            return self.wait_for(Ready::WRITE, how);
        }
        cx.kernel.events.counters[self.id] += added;
        cx.kernel.notify(Channel::Object(self.id), Ready::READ);
        Ok(buffer.done())
    }

    fn readiness(&self, kernel: &Kernel, _: &OpenFile, _: Tid) -> Ready {
        match kernel.events.counters[self.id] {
            0 => Ready::WRITE,
            LARGEST_COUNT => Ready::READ,
            _ => Ready::READ | Ready::WRITE,
        }
    }

    fn channel(&self, _: &Kernel, _: Tid) -> Option<Channel> {
        Some(Channel::Object(self.id))
    }

    fn close(&self, cx: &mut Call, _: &OpenFile) {
        cx.kernel.events.counters.remove(&self.id);
    }
}
