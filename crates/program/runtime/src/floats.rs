//! Each thread's floating-point and vector registers, as records.
//!
//! They fill 2.6 KiB, of which a thread changes little between two cuts. So they are saved in small
//! parts, without their trailing zeros, and a part that has its initial value has no record.

use kernel::Tid;
use platform::{FPU_SIZE, Fpu};
use rustc_hash::FxHashMap;
use state::{Key, Kind, LoadError, RecordKey, RecordSink, RecordSource, Sampler, Saved};

const KIND: Kind = Kind(127);
const PART: usize = 64;
const _: () = assert!(FPU_SIZE.is_multiple_of(PART) && FPU_SIZE / PART <= u64::BITS as usize);

#[derive(Default)]
pub(crate) struct Floats {
    initial: Box<Fpu>,
    threads: FxHashMap<Tid, Box<Fpu>>,
    /// A bit for each part that has changed since the last save.
    changed: FxHashMap<Tid, u64>,
}

impl Floats {
    pub fn get(&self, thread: Tid) -> &Fpu {
        self.threads.get(&thread).unwrap_or(&self.initial)
    }

    pub fn set(&mut self, thread: Tid, fpu: &Fpu) {
        let (old, mut changed) = (self.threads.entry(thread).or_default(), 0);
        for (index, (old, new)) in old.0.as_chunks_mut().0.iter_mut().zip(parts(fpu)).enumerate() {
            if differ(old, new) {
                (*old, changed) = (*new, changed | 1 << index);
            }
        }
        if changed != 0 {
            *self.changed.entry(thread).or_default() |= changed;
        }
    }

    pub fn reset(&mut self, thread: Tid) {
        self.set(thread, &Fpu::default());
        self.threads.remove(&thread);
    }
}

/// Without a branch or a call.
fn differ(one: &[u8; PART], other: &[u8; PART]) -> bool {
    let word = |part: &[u8; PART], index: usize| u128::from_ne_bytes(part.as_chunks().0[index]);
    (0..PART / size_of::<u128>()).fold(0, |bits, index| bits | word(one, index) ^ word(other, index)) != 0
}

fn parts(fpu: &Fpu) -> &[[u8; PART]] {
    fpu.0.as_chunks().0
}

fn trimmed(part: &[u8]) -> &[u8] {
    &part[..part.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)]
}

impl Saved for Floats {
    fn save_changes(&mut self, sink: &mut dyn RecordSink) {
        for (thread, changed) in std::mem::take(&mut self.changed) {
            let pairs = parts(self.get(thread)).iter().zip(parts(&self.initial)).enumerate();
            for (index, (part, initial)) in pairs.filter(|(index, _)| changed & 1 << index != 0) {
                let key = RecordKey { kind: KIND, id: thread.pack().0, part: index as u64 };
                if part == initial { sink.delete(key) } else { sink.put(key, trimmed(part)) }
            }
        }
    }

    fn sample(&self, sampler: &mut Sampler) {
        sampler.offer(KIND, |from| {
            let mut threads = Vec::from_iter(self.threads.keys().filter(|thread| thread.pack().0 >= from.id));
            threads.sort_unstable();
            threads.into_iter().flat_map(|&thread| {
                let key = move |part| RecordKey { kind: KIND, id: thread.pack().0, part };
                let pairs = parts(self.get(thread)).iter().zip(parts(&self.initial)).zip(0..);
                let saved = pairs.filter(|((part, initial), _)| part != initial);
                saved.map(move |((part, _), index)| (key(index), trimmed(part).to_vec()))
            })
        });
    }

    fn load(source: &dyn RecordSource) -> Result<Self, LoadError> {
        let mut floats = Self::default();
        for (key, bytes) in source.records(KIND) {
            let fpu = floats.threads.entry(Tid::unpack(key.id, 0)).or_default();
            let part = fpu.0.as_chunks_mut::<PART>().0.get_mut(key.part as usize);
            let part = part.filter(|_| bytes.len() <= PART).ok_or(LoadError::Damaged(key))?;
            *part = [0; PART];
            part[..bytes.len()].copy_from_slice(bytes);
        }
        Ok(floats)
    }
}
