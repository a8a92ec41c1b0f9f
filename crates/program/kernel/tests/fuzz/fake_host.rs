//! A host that runs nothing, and panics if the kernel breaks the rules of [`Host`].

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::time::Duration;

use abi::{Errno, GuestAddr};
use kernel::fs::{Base, BaseEntry, BaseKind, Blob};
use kernel::{Host, Machine, Objects, OutOfMemory, Processor, SpaceId, Stream, Tid};
use state::{ContentHash, Moment, ObjectId};

const PAGE: u64 = 4096;
const MEMORY_LIMIT: u64 = 32 << 20;

type Pages = BTreeMap<u64, Box<[u8; PAGE as usize]>>;

/// Its base holds one file, `/program`.
pub struct FakeHost {
    pub now: Moment,
    pub boot_time: Duration,
    pub program: Vec<u8>,
    pub running: Vec<Tid>,
    /// The bytes that have been read from and written to objects.
    pub copied: usize,
    objects: BTreeMap<ObjectId, Pages>,
    pub machine: Machine,
}

impl FakeHost {
    pub fn new(program: Vec<u8>) -> FakeHost {
        let vdso = GuestAddr(0);
        let machine = Machine {
            cpus: 2,
            memory_limit: MEMORY_LIMIT,
            disk_limit: MEMORY_LIMIT / 2,
            capabilities: [0; 2],
            cpu_features: "pni avx".into(),
            float_state_size: 832,
            vdso,
            vdso_of_i386: Some(vec![0xcc]),
        };
        FakeHost {
            now: Moment(1),
            boot_time: Duration::from_secs(1_800_000_000),
            program,
            running: Vec::new(),
            copied: 0,
            objects: BTreeMap::new(),
            machine,
        }
    }

    pub fn has_object(&self, object: ObjectId) -> bool {
        self.objects.contains_key(&object)
    }

    fn pages(&mut self, object: ObjectId) -> &mut Pages {
        self.objects.get_mut(&object).expect("the object exists")
    }
}

/// Each page's number, its part of the bytes at `offset`, and where that part is in the page.
fn pieces(offset: u64, len: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let end = offset + len as u64;
    (offset / PAGE..end.div_ceil(PAGE)).map(move |page| {
        let (from, to) = (offset.max(page * PAGE), end.min((page + 1) * PAGE));
        let within = |base: u64| (from - base) as usize..(to - base) as usize;
        (page, within(offset), within(page * PAGE))
    })
}

impl Objects for FakeHost {
    fn create_object(&mut self, object: ObjectId) {
        assert!(self.objects.insert(object, Pages::new()).is_none());
    }

    fn create_file(&mut self, object: ObjectId, _: Option<kernel::fs::Blob>) {
        self.create_object(object);
    }

    fn clone_object(&mut self, original: ObjectId, copy: ObjectId) {
        self.create_object(copy);
        *self.pages(copy) = self.pages(original).clone();
    }

    fn drop_object(&mut self, object: ObjectId) {
        self.objects.remove(&object).expect("the object exists");
    }

    fn read_object(&mut self, object: ObjectId, offset: u64, into: &mut [u8]) {
        self.copied += into.len();
        let pages = self.pages(object);
        for (page, part, within) in pieces(offset, into.len()) {
            into[part].copy_from_slice(&pages.get(&page).map_or(&[0; PAGE as usize], |bytes| bytes)[within]);
        }
    }

    fn write_object(&mut self, object: ObjectId, offset: u64, bytes: &[u8]) -> Result<(), OutOfMemory> {
        assert!(offset + bytes.len() as u64 <= 1 << 47, "no object is that large");
        if self.memory_used() + bytes.len() as u64 > self.machine.memory_limit {
            return Err(OutOfMemory);
        }
        self.copied += bytes.len();
        for (page, part, within) in pieces(offset, bytes.len()) {
            self.pages(object).entry(page).or_insert_with(|| Box::new([0; _]))[within]
                .copy_from_slice(&bytes[part]);
        }
        Ok(())
    }

    fn zero_object(&mut self, object: ObjectId, bytes: Range<u64>) {
        self.pages(object).retain(|page, contents| {
            let [from, to] =
                [bytes.start, bytes.end].map(|edge| edge.saturating_sub(page * PAGE).min(PAGE) as usize);
            contents[from..to].fill(0);
            to - from < PAGE as usize
        });
    }

    fn move_pages(&mut self, object: ObjectId, from: Range<u64>, to: u64) {
        let pages = self.pages(object);
        let moved: Vec<_> = pages.extract_if(from.start / PAGE..from.end / PAGE, |_, _| true).collect();
        for (page, contents) in moved {
            assert!(
                pages.insert(page - from.start / PAGE + to / PAGE, contents).is_none(),
                "the target is zeros"
            );
        }
    }

    fn exchange_word(
        &mut self,
        object: ObjectId,
        offset: u64,
        expected: u32,
        new: u32,
    ) -> Result<u32, OutOfMemory> {
        let mut old = [0; 4];
        self.read_object(object, offset, &mut old);
        if old == expected.to_le_bytes() {
            self.write_object(object, offset, &new.to_le_bytes())?;
        }
        Ok(u32::from_le_bytes(old))
    }

    fn written_ranges(&mut self, object: ObjectId) -> Vec<Range<u64>> {
        self.pages(object).keys().map(|page| page * PAGE..(page + 1) * PAGE).collect()
    }

    fn object_bytes(&self, object: ObjectId) -> u64 {
        self.objects[&object].len() as u64 * PAGE
    }

    fn memory_used(&self) -> u64 {
        self.objects.values().map(|pages| pages.len() as u64 * PAGE).sum()
    }
}

impl Processor for FakeHost {
    fn unmap(&mut self, _: SpaceId, range: Range<GuestAddr>) {
        assert!(range.start < range.end && range.end <= abi::USER_TOP);
    }

    fn drop_space(&mut self, _: SpaceId) {}

    fn drop_thread(&mut self, thread: Tid) {
        self.running.retain(|&other| other != thread);
    }

    fn fence(&mut self) {}

    fn float_state(&mut self, _: Tid) -> Vec<u8> {
        vec![0; self.machine.float_state_size]
    }

    fn set_float_state(&mut self, _: Tid, _: Option<&[u8]>) {}
}

impl Host for FakeHost {
    fn now(&self) -> Moment {
        self.now
    }

    fn boot_time(&self) -> Duration {
        self.boot_time
    }

    fn fill_random(&mut self, bytes: &mut [u8]) {
        bytes.fill(0);
    }

    fn machine(&self) -> &Machine {
        &self.machine
    }

    fn base(&mut self) -> &mut dyn Base {
        self
    }

    fn read_blob(&mut self, _: ContentHash, offset: u64, into: &mut [u8]) -> Result<(), Errno> {
        let rest = self.program.get(offset as usize..).unwrap_or_default();
        let len = rest.len().min(into.len());
        into[..len].copy_from_slice(&rest[..len]);
        into[len..].fill(0);
        Ok(())
    }

    fn write_console(&mut self, _: Stream, _: &[u8]) {}

    fn require_disk(&mut self) {}
}

impl Base for FakeHost {
    fn entry(&mut self, path: &[u8]) -> io::Result<Option<BaseEntry>> {
        let kind = match path {
            b"/" => BaseKind::Directory,
            b"/program" => BaseKind::File { size: self.program.len() as u64 },
            _ => return Ok(None),
        };
        Ok(Some(BaseEntry { kind, permissions: 0o755, uid: 0, gid: 0, modified: 0 }))
    }

    fn list(&mut self, path: &[u8]) -> io::Result<Vec<(Vec<u8>, BaseEntry)>> {
        let program = self.entry(b"/program")?.filter(|_| path == b"/");
        Ok(program.map(|entry| (b"program".to_vec(), entry)).into_iter().collect())
    }

    fn pin(&mut self, _: &[u8]) -> io::Result<Blob> {
        Ok(Blob { hash: ContentHash([1; 32]), size: self.program.len() as u64 })
    }
}
