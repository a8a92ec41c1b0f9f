//! The first process's standard streams, which lead out of the sandbox and look like pipes.

use abi::Errno;
use linux_raw_sys::general::S_IFIFO;
use serde::{Deserialize, Serialize};
use state::{Queues, Single};

use super::{Body, Buffer, Fd, FileOps, OpenFile, OpenFlags, Ready, Stat, Transfer};
use crate::call::{Call, Outcome, require};
use crate::task::Tid;
use crate::turn::TURN;
use crate::wait::{Channel, Wait};
use crate::{Kernel, Stream};

const INPUT_CAPACITY: usize = 64 << 10;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Console {
    Input,
    Output(Stream),
}

state::saved! {
    #[derive(Default)]
    pub(super) struct Input {
        bytes: Queues<u8, 7>,
        ended: Single<bool, 8>,
    }
}

impl Kernel {
    /// For the next run, and those after it.
    pub(crate) fn choose_input(&mut self, stdin: model::Stdin) {
        *self.files.console_input.ended = stdin == model::Stdin::Null;
    }

    /// How many bytes [`Kernel::give_input`] should be given at most.
    pub fn room_for_input(&self) -> usize {
        INPUT_CAPACITY.saturating_sub(self.files.console_input.bytes.get(0).len())
    }

    /// Adds to the program's standard input, unless that has ended. No bytes means that it ends now.
    pub fn give_input(&mut self, bytes: &[u8]) {
        if *self.files.console_input.ended {
            return;
        }
        self.files.console_input.bytes.get_mut(0).push(bytes);
        *self.files.console_input.ended = bytes.is_empty();
        self.notify(Channel::Console, if bytes.is_empty() { Ready::HANG_UP } else { Ready::READ });
    }
}

impl Call<'_> {
    /// Gives a first process its descriptor 0. If it has no `/dev/null`, a pipe that has ended will do.
    pub fn install_input(&mut self) -> Result<Fd, Errno> {
        let input = &self.kernel.files.console_input;
        let null = (*input.ended && input.bytes.get(0).is_empty()).then(|| crate::fs::open_null(self));
        null.flatten().map_or_else(|| self.install(Body::Console(Console::Input), OpenFlags::empty()), Ok)
    }
}

impl Console {
    fn inode(self) -> u64 {
        match self {
            Console::Input => 1,
            Console::Output(stream) => 2 + stream as u64,
        }
    }
}

impl FileOps for Console {
    fn name(&self, _: &Kernel, _: &OpenFile) -> Vec<u8> {
        format!("pipe:[{}]", self.inode()).into_bytes()
    }

    fn read(&self, cx: &mut Call, _: &OpenFile, buffer: &mut Buffer, how: Transfer) -> Outcome {
        let input = &mut cx.kernel.files.console_input;
        if input.bytes.get(0).is_empty() && !*input.ended && buffer.remaining() > 0 {
            require(!how.nonblocking, Errno::EAGAIN)?;
            return Wait::on(Channel::Console).block();
        }
        let bytes = input.bytes.get(0).slices(0, buffer.remaining()).concat();
        let count = buffer.put(&mut cx.guest(), &bytes)?;
        cx.kernel.files.console_input.bytes.get_mut(0).consume(count);
        Ok(buffer.done())
    }

    fn write(&self, cx: &mut Call, _: &OpenFile, buffer: &mut Buffer, _: Transfer) -> Outcome {
        let Console::Output(stream) = *self else { return Err(Errno::EBADF.into()) };
        buffer.skip(cx.progress.done as usize);
        let mut bytes = vec![0; buffer.remaining().min(TURN as usize)];
        let count = buffer.take(&mut cx.guest(), &mut bytes)?;
        cx.host.write_console(stream, &bytes[..count]);
        if count as u64 == TURN && buffer.remaining() > 0 {
            cx.pause_transfer(buffer)
        } else {
            Ok(buffer.done())
        }
    }

    fn readiness(&self, kernel: &Kernel, _: &OpenFile, _: Tid) -> Ready {
        let Console::Input = self else { return Ready::WRITE };
        let mut ready = Ready::empty();
        ready.set(Ready::READ, !kernel.files.console_input.bytes.get(0).is_empty());
        ready.set(Ready::HANG_UP, *kernel.files.console_input.ended);
        ready
    }

    fn channel(&self, _: &Kernel, _: Tid) -> Option<Channel> {
        Some(Channel::Console)
    }

    fn stat(&self, _: &Kernel, _: &OpenFile) -> Stat {
        Stat { device: 15, ..Stat::anonymous(self.inode(), S_IFIFO | 0o666) }
    }
}
