//! The messages that wait in a unix or netlink socket: their bytes in one queue, and a record for each.

use std::ops::RangeInclusive;

use abi::Errno;
use serde::{Deserialize, Serialize};
use state::{Moment, Queues, Single, Table};

use super::transport::{Envelope, Received};
use crate::Kernel;
use crate::call::{Call, guest, require};
use crate::file::{Buffer, FileId};

/// What a message counts for beyond its bytes, so that empty ones can't pile up.
const MESSAGE_OVERHEAD: usize = 512;
/// This also bounds the work of collecting garbage.
const MAX_FILES_IN_FLIGHT: usize = 16384;

state::id! {
    pub(crate) struct Inbox(u64);
}

#[derive(Debug, Serialize, Deserialize)]
struct Message {
    len: usize,
    envelope: Envelope,
}

state::saved! {
    #[derive(Default)]
    pub(super) struct Inboxes {
        bytes: Queues<Inbox, 74>,
        /// Numbered without gaps within each inbox.
        messages: Table<(Inbox, u64), Message, 75>,
        files_in_flight: Single<usize, 76>,
        /// The inboxes whose sockets have asked when messages come, and when each came.
        stamping: Table<Inbox, (), 222>,
        stamps: Table<(Inbox, u64), Moment, 223>,
    }
}

impl Inboxes {
    pub fn total_load(&self) -> usize {
        self.bytes.total() + self.messages.len() * MESSAGE_OVERHEAD
    }
}

impl Inbox {
    fn numbers(self) -> RangeInclusive<(Inbox, u64)> {
        (self, 0)..=(self, u64::MAX)
    }

    fn messages(self, kernel: &Kernel) -> impl DoubleEndedIterator<Item = (u64, &Message)> {
        kernel.net.inboxes.messages.range(self.numbers()).map(|(&(_, number), message)| (number, message))
    }

    pub fn is_empty(self, kernel: &Kernel) -> bool {
        self.messages(kernel).next().is_none()
    }

    pub fn bytes(self, kernel: &Kernel) -> usize {
        kernel.net.inboxes.bytes.get(self).len()
    }

    pub fn next_length(self, kernel: &Kernel) -> usize {
        self.messages(kernel).next().map_or(0, |(_, message)| message.len)
    }

    /// What counts against a sender's buffer.
    pub fn load(self, kernel: &Kernel) -> usize {
        let ends = self.messages(kernel).next().zip(self.messages(kernel).next_back());
        self.bytes(kernel)
            + ends.map_or(0, |((first, _), (last, _))| (last - first + 1) as usize) * MESSAGE_OVERHEAD
    }

    pub fn set_stamping(self, kernel: &mut Kernel, is_on: bool) {
        let stamping = &mut kernel.net.inboxes.stamping;
        if !is_on {
            stamping.remove(&self);
        } else if !stamping.contains_key(&self) {
            stamping.insert(self, ());
        }
    }

    pub fn files(self, kernel: &Kernel) -> impl Iterator<Item = FileId> {
        self.messages(kernel).flat_map(|(_, message)| message.envelope.files.iter().copied())
    }

    /// Adds a message, or with `may_merge` lengthens the last one if nothing tells the two apart.
    pub fn push(self, cx: &mut Call, bytes: &[u8], envelope: Envelope, may_merge: bool) -> Result<(), Errno> {
        cx.check_buffer_budget(bytes.len() + MESSAGE_OVERHEAD)?;
        if !envelope.files.is_empty() {
            let in_flight = *cx.kernel.net.inboxes.files_in_flight + envelope.files.len();
            require(in_flight <= MAX_FILES_IN_FLIGHT, Errno::ETOOMANYREFS)?;
            *cx.kernel.net.inboxes.files_in_flight = in_flight;
            envelope.files.iter().for_each(|&file| cx.retain_file(file));
        }
        let merges = |last: &Message| may_merge && envelope.files.is_empty() && last.envelope == envelope;
        let last = self.messages(cx.kernel).next_back().map(|(number, last)| (number, merges(last)));
        let inboxes = &mut cx.kernel.net.inboxes;
        inboxes.bytes.get_mut(self).push(bytes);
        match last {
            Some((number, true)) => inboxes.messages[(self, number)].len += bytes.len(),
            _ => {
                let number = last.map_or(0, |(number, _)| number + 1);
                inboxes.messages.insert((self, number), Message { len: bytes.len(), envelope });
                if inboxes.stamping.contains_key(&self) {
                    inboxes.stamps.insert((self, number), cx.host.now());
                }
            }
        }
        Ok(())
    }

    /// Reads the first message. What doesn't fit is lost, unless this is a peek.
    pub fn read_message(self, cx: &mut Call, buffer: &mut Buffer, peek: bool) -> Result<Received, Errno> {
        let (number, message) = self.messages(cx.kernel).next().ok_or(Errno::EAGAIN)?;
        let received = self.copy(cx, buffer, message.len, message.envelope.clone())?;
        // Linux too stamps one that came before its socket asked when it is read.
        let inboxes = &cx.kernel.net.inboxes;
        let stamp = || inboxes.stamps.get(&(self, number)).copied().unwrap_or_else(|| cx.now());
        let received = Received { queued_at: inboxes.stamping.contains_key(&self).then(stamp), ..received };
        if !peek {
            self.consume(cx, number, received.length);
        }
        Ok(received)
    }

    /// Reads across messages, as far as the first with files. With `by_sender`, senders are kept apart.
    pub fn read_stream(
        self,
        cx: &mut Call,
        buffer: &mut Buffer,
        peek: bool,
        by_sender: bool,
    ) -> Result<Received, Errno> {
        let (mut length, mut envelope) = (0, Envelope::default());
        for (_, message) in self.messages(cx.kernel) {
            let is_other_sender =
                by_sender && length > 0 && message.envelope.credentials != envelope.credentials;
            if length >= buffer.remaining() || !envelope.files.is_empty() || is_other_sender {
                break;
            }
            (length, envelope) = (length + message.len, message.envelope.clone());
        }
        let received = self.copy(cx, buffer, length, envelope)?;
        let mut left = if peek { 0 } else { received.copied };
        while left > 0 {
            let Some((number, &Message { len, .. })) = self.messages(cx.kernel).next() else { break };
            self.consume(cx, number, len.min(left));
            left -= len.min(left);
        }
        Ok(Received { length: received.copied, ..received })
    }

    fn copy(
        self,
        cx: &mut Call,
        buffer: &mut Buffer,
        length: usize,
        envelope: Envelope,
    ) -> Result<Received, Errno> {
        // Each byte that is asked for is checked, so no more are than will fit.
        let wanted = cx.kernel.net.inboxes.bytes.get(self).slices(0, length.min(buffer.remaining()));
        let copied = buffer.put_both(&mut guest!(cx), wanted)?;
        envelope.files.iter().for_each(|&file| cx.retain_file(file));
        Ok(Received { copied, length, envelope, ..Received::default() })
    }

    /// Drops bytes of the first message. Its files go with its first byte.
    fn consume(self, cx: &mut Call, number: u64, count: usize) {
        let inboxes = &mut cx.kernel.net.inboxes;
        inboxes.bytes.get_mut(self).consume(count);
        let message = &mut inboxes.messages[(self, number)];
        message.len -= count;
        let files = std::mem::take(&mut message.envelope.files);
        if message.len == 0 {
            inboxes.messages.remove(&(self, number));
            inboxes.stamps.remove(&(self, number));
        }
        land(cx, files);
    }

    /// Empties inboxes. All are emptied before any file closes, since that may close one of their sockets.
    pub fn clear_all(cx: &mut Call, all: impl IntoIterator<Item = Inbox>) {
        let mut files = Vec::new();
        for inbox in all {
            cx.kernel.net.inboxes.bytes.clear(inbox);
            cx.kernel.net.inboxes.stamps.remove_range(inbox.numbers());
            let messages = cx.kernel.net.inboxes.messages.remove_range(inbox.numbers());
            files.extend(messages.into_iter().flat_map(|(_, message)| message.envelope.files));
        }
        land(cx, files);
    }
}

/// These files are no longer in flight.
fn land(cx: &mut Call, files: Vec<FileId>) {
    if !files.is_empty() {
        *cx.kernel.net.inboxes.files_in_flight -= files.len();
        cx.release_files(files);
    }
}
