//! Each thread's floating-point and vector registers, as records.
//!
//! They fill 2.6 KiB, of which a thread changes little between two cuts. So they are saved in small
//! parts, without their trailing zeros, and a part that has its initial value has no record.

use kernel::Tid;
use platform::{FPU_LINE as PART, Fpu};
use rustc_hash::FxHashMap;
use state::{Key, Kind, LoadError, RecordKey, RecordSink, RecordSource, Sampler, Saved};

const KIND: Kind = Kind(127);

#[derive(Default)]
pub struct Floats {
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
        self.change(thread, |old| old.update(fpu));
    }

    /// `update` gives a bit for each part that it has changed.
    pub fn change(&mut self, thread: Tid, update: impl FnOnce(&mut Fpu) -> u64) {
        let changed = update(self.threads.entry(thread).or_default());
        if changed != 0 {
            *self.changed.entry(thread).or_default() |= changed;
        }
    }

    pub fn reset(&mut self, thread: Tid) {
        self.set(thread, &Fpu::default());
        self.threads.remove(&thread);
    }
}

fn parts(fpu: &Fpu) -> &[[u8; PART]] {
    fpu.0.as_chunks().0
}

fn trimmed(part: &[u8; PART]) -> &[u8] {
    let words = part.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
    let last = words.enumerate().rfind(|(_, word)| *word != 0);
    &part[..last.map_or(0, |(index, word)| 8 * index + word.ilog2() as usize / 8 + 1)]
}

impl Saved for Floats {
    fn save_changes(&mut self, sink: &mut dyn RecordSink) {
        let mut all = std::mem::take(&mut self.changed);
        for (thread, mut changed) in all.drain() {
            let fpu = self.get(thread);
            while changed != 0 {
                let index = changed.trailing_zeros() as usize;
                changed &= changed - 1;
                let (part, initial) = (&parts(fpu)[index], &parts(&self.initial)[index]);
                let key = RecordKey { kind: KIND, id: thread.pack().0, part: index as u64 };
                if part == initial { sink.delete(key) } else { sink.put(key, trimmed(part)) }
            }
        }
        self.changed = all;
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
