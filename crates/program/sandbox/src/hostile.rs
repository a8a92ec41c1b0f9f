//! A fuzzer that plays a hostile sandbox. `UNDERSTUDY_FUZZ_SECONDS` says for how long, and `UNDERSTUDY_FUZZ_SEED` from where.
//!
//! Beside a real kernel that has started a program, it makes requests of its own, and changes the figures that the
//! kernel shows. The supervisor may give the sandbox up at any point. It must not panic or hang, a backup must
//! accept every epoch that it cuts and come to the same image, and a roll-back must leave the last commit.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use abi::i386::SegmentDescriptor;
use abi::{GuestAddr, Protection, USER_TOP};
use image::{BlobStore, GRANULE, Image, OBJECT_LIMIT, PAGE};
use kernel::fs::Blob;
use kernel::{Backing, Mapping, SpaceId, Stream};
use model::ProgramSpec;
use platform::{CarrierId, ProcessId};
use rand::prelude::*;
use runtime::protocol::{Message, PageIn, Record, Writes};
use state::{ContentHash, Kind, ObjectId, RecordKey, RecordSink as _, RecordSource, Sample};

use crate::{Sandbox, Setup};

/// The node's own, which no sandbox may touch.
const NOT_ITS_OWN: RecordKey = RecordKey { kind: Kind(160), id: 0, part: 0 };
const SECRET: &[u8] = b"another service's file";

struct Attacker {
    random: StdRng,
    /// One in this many choices is wild, and most wild ones end the sandbox.
    calm: u32,
    objects: Vec<ObjectId>,
    blobs: Vec<ContentHash>,
    secret: ContentHash,
    noise: Vec<u8>,
}

impl Attacker {
    fn is_wild(&mut self) -> bool {
        self.random.random_ratio(1, self.calm)
    }

    fn offset(&mut self) -> u64 {
        let edges = [0, 1, PAGE, GRANULE, USER_TOP.0, OBJECT_LIMIT, 1 << 63, u64::MAX, self.random.random()];
        if self.is_wild() {
            return edges
                .choose(&mut self.random)
                .unwrap()
                .wrapping_sub(self.random.random_range(0..2) * PAGE);
        }
        GRANULE * self.random.random_range(1..4) - 8 * PAGE + PAGE * self.random.random_range(0..16)
    }

    fn range(&mut self) -> Range<u64> {
        let (one, other) = (self.offset(), self.offset());
        if self.is_wild() { one..other } else { one.min(other)..one.max(other).saturating_add(PAGE) }
    }

    fn mapping(&mut self, space: SpaceId) -> Mapping {
        let (range, protection) = (self.range(), Protection::from_bits_truncate(self.random.random()));
        let (backing, offset) = match self.random.random() {
            true => (Backing::Object(space.object()), range.start),
            false => (self.backing(), self.offset()),
        };
        Mapping { range: GuestAddr(range.start)..GuestAddr(range.end), protection, backing, offset }
    }

    fn object(&mut self) -> ObjectId {
        let known = self.objects.choose(&mut self.random).copied();
        known.filter(|_| !self.is_wild()).unwrap_or_else(|| ObjectId(self.random.random_range(0..50)))
    }

    fn writes(&mut self) -> Writes {
        if self.random.random() { Writes::Kept } else { Writes::Lost }
    }

    fn backing(&mut self) -> Backing {
        match self.blobs.choose(&mut self.random).copied() {
            _ if self.is_wild() => Backing::Blob(self.secret),
            Some(blob) if self.random.random_ratio(1, 8) => Backing::Blob(blob),
            _ => Backing::Object(self.object()),
        }
    }

    fn space(&mut self) -> SpaceId {
        SpaceId(if self.is_wild() { self.object().0 } else { 1000 })
    }

    fn key(&mut self) -> RecordKey {
        let kind = if self.is_wild() { *[0, 128, 160, 255].choose(&mut self.random).unwrap() } else { 119 };
        RecordKey { kind: Kind(kind), id: self.random.random_range(0..3), part: 0 }
    }

    fn request(&mut self) -> Vec<u8> {
        let noise = std::mem::take(&mut self.noise);
        let bytes =
            &noise[self.random.random_range(0..100)..][..self.random.random_range(0..3 * PAGE as usize)];
        let (process, fresh) = (ProcessId(self.random.random_range(0..4)), ObjectId(self.random.random()));
        let path = *[&b"/etc/shadow"[..], b"/usr/../root", b"/usr/bin/true", b"/etc", bytes]
            .choose(&mut self.random)
            .unwrap();
        let message = match self.random.random_range(0..40) {
            0 if self.random.random() => Message::Create(fresh),
            0 => {
                let hash = if let Backing::Blob(hash) = self.backing() { Some(hash) } else { None };
                Message::CreateFile(fresh, hash.map(|hash| Blob { hash, size: self.offset() }))
            }
            1 => Message::Clone { original: self.object(), copy: fresh },
            2 => Message::Drop(self.object()),
            3..6 => Message::Zero(self.object(), self.range()),
            6 => Message::Move { object: self.object(), from: self.range(), to: self.offset() },
            7..12 => Message::Write(self.object(), self.offset().wrapping_add(bytes.len() as u64 % 7), bytes),
            12..14 => {
                Message::Read { from: self.backing(), offset: self.offset(), length: self.offset() as usize }
            }
            14 => Message::Fits(self.object(), self.range()),
            15..24 => {
                let space = self.space();
                let mapping = self.mapping(space);
                let address = if self.is_wild() { self.offset() } else { mapping.range.start.0 };
                let (is_write, has_company) = self.random.random();
                Message::PageIn(PageIn { space, address, is_write, mapping, has_company })
            }
            24..27 => Message::Unmap(self.space(), self.range(), self.writes()),
            27 => Message::Overlay(self.space(), self.offset(), &noise[..PAGE as usize]),
            28..30 => Message::Record(Record {
                key: self.key(),
                value: self.random.random::<bool>().then_some(bytes),
            }),
            30 => Message::Runs(CarrierId::new(process, self.random.random_range(0..2))),
            31 => Message::Kick(CarrierId(self.offset() as u32)),
            32 => Message::BaseEntry(path),
            33 => Message::BaseList(path),
            34 => Message::BasePin(path),
            35 => Message::Console(Stream::Output, bytes),
            36 => Message::MemoryError(self.offset()),
            37 => Message::Written(self.object()),
            _ if !self.is_wild() => Message::Measure(self.object()),
            _ => self.upset(process),
        };
        let mut request = postcard::to_stdvec(&message).unwrap();
        if self.is_wild() {
            let place = self.random.random_range(0..request.len().min(24));
            request[place] = self.random.random();
        }
        self.noise = noise;
        request
    }

    fn upset(&mut self, process: ProcessId) -> Message<'static> {
        match self.random.random_range(0..9) {
            0 => Message::AddProcess,
            1 => Message::AddCarrier(process),
            2 => Message::RemoveProcess(process),
            3 => {
                let space = self.space();
                Message::Bind(process, space, Vec::from_iter((0..8).map(|_| self.mapping(space))))
            }
            4 => {
                Message::Unbind { space: self.space(), is_spent: self.random.random(), writes: self.writes() }
            }
            5 => Message::Fetch(self.key()),
            6 => Message::Boot,
            7 => {
                let space = self.space();
                let own = |it| Mapping { backing: Backing::Object(space.object()), ..it };
                Message::OpenAll(space, Vec::from_iter((0..8).map(|_| own(self.mapping(space)))))
            }
            _ => {
                let records = vec![(self.key(), vec![1])];
                Message::Sample(Sample {
                    keys: self.key()..self.key(),
                    records,
                    unloaded: vec![self.key()],
                    is_last: true,
                })
            }
        }
    }
}

/// Every record, and every page that is not all zeros.
fn contents(image: &Image) -> impl PartialEq + use<> {
    let records =
        (0..=u8::MAX).flat_map(|kind| image.records(Kind(kind))).map(|(key, value)| (key, value.to_vec()));
    let pages =
        image.objects().flat_map(|object| image.touched_pages(object).map(move |offset| (object, offset)));
    let pages = pages.filter_map(|(object, offset)| {
        let mut bytes = vec![0; PAGE as usize];
        image.read(object, offset, &mut bytes).unwrap();
        bytes.iter().any(|&byte| byte != 0).then_some((object, offset, bytes))
    });
    (Vec::from_iter(records), Vec::from_iter(image.objects()), Vec::from_iter(pages))
}

/// Gives how many requests the supervisor served.
fn attack(seed: u64, setup: &Setup, secret: ContentHash) -> usize {
    let mut sandbox = Sandbox::start(setup.clone(), Image::new().unwrap()).map_err(|it| it.error).unwrap();
    sandbox.image_mut().put(NOT_ITS_OWN, b"ours");
    let mut backup = Image::new().unwrap();
    backup.use_blobs(setup.blobs.clone());
    let commit = |sandbox: &mut Sandbox, backup: &mut Image| {
        let index = backup.index() + 1;
        let Ok(cut) = sandbox.cut(index) else { return false };
        sandbox.image_mut().settle(index);
        backup.apply(index, &cut.epoch).unwrap();
        true
    };
    assert!(commit(&mut sandbox, &mut backup));

    let mut random = StdRng::seed_from_u64(seed);
    let noise = Vec::from_iter((&mut random).random_iter().take(4 * PAGE as usize));
    let calm = *[10, 100, 2000].choose(&mut random).unwrap();
    let mut attacker = Attacker { random, calm, objects: Vec::new(), blobs: Vec::new(), secret, noise };
    for opening in [
        Message::AddProcess,
        Message::Create(ObjectId(1000)),
        Message::Bind(ProcessId(2), SpaceId(1000), Vec::new()),
    ] {
        sandbox.serve(&postcard::to_stdvec(&opening).unwrap()).unwrap();
    }
    let served = (0..500).take_while(|_| {
        (attacker.objects, attacker.blobs) =
            (sandbox.image().objects().collect(), sandbox.image().blobs().collect());
        if attacker.is_wild() {
            let shown = &sandbox.memory.platform.status().from_kernel;
            let figures = [&shown.page_limit, &shown.busy_until, &shown.object_bytes, &shown.unsaved_bytes];
            figures.choose(&mut attacker.random).unwrap().store(attacker.offset(), Relaxed);
            _ = (sandbox.dirty_bytes(), sandbox.memory_bytes(), sandbox.is_idle());
        }
        let outcome = sandbox.serve(&attacker.request());
        assert!(!sandbox.answer.starts_with(SECRET), "it read another service's file");
        if attacker.random.random_ratio(1, 50) {
            sandbox.scrub(attacker.random.random_range(0..GRANULE));
        }
        outcome.is_ok() && (attacker.random.random_ratio(19, 20) || commit(&mut sandbox, &mut backup))
    });
    let served = served.count();

    let mut image = sandbox.into_image();
    image.roll_back();
    assert_eq!(image.record(NOT_ITS_OWN), Some(&b"ours"[..]));
    assert!(!image.needs_blob(secret) && contents(&image) == contents(&backup));
    served
}

#[test]
fn a_hostile_sandbox_ends_only_itself() {
    let setting = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let end = Instant::now() + Duration::from_secs(setting("UNDERSTUDY_FUZZ_SECONDS", 5));
    let folder = tempfile::tempdir().unwrap();
    let blobs = BlobStore::open(&folder.path().join("blobs")).unwrap();
    std::fs::write(folder.path().join("secret"), SECRET).unwrap();
    let (secret, _) = blobs.ingest_file(&std::fs::File::open(folder.path().join("secret")).unwrap()).unwrap();
    let program = ProgramSpec { command: vec!["true".into()], memory: 8 << 20, ..ProgramSpec::default() };
    let setup = Setup {
        program,
        blobs,
        hostname: "test".into(),
        address: Ipv4Addr::new(10, 0, 0, 1),
        mtu: 1500,
        known_time: None,
    };

    let first = setting("UNDERSTUDY_FUZZ_SEED", 0);
    let seeds = (first..).take_while(|seed| seed - first < 30 || Instant::now() < end);
    let served = Vec::from_iter(seeds.map(|seed| {
        let attempt = std::panic::AssertUnwindSafe(|| attack(seed, &setup, secret));
        std::panic::catch_unwind(attempt).unwrap_or_else(|_| panic!("seed {seed} found a fault"))
    }));
    println!("{} sandboxes, {} requests served", served.len(), served.iter().sum::<usize>());
    assert!(served.iter().any(|&count| count > 50), "every attack was over at once");
}

fn sandbox_in(folder: &std::path::Path) -> Sandbox {
    let program = ProgramSpec { command: vec!["true".into()], memory: 8 << 20, ..ProgramSpec::default() };
    let blobs = BlobStore::open(folder).unwrap();
    let setup = Setup {
        program,
        blobs,
        hostname: "test".into(),
        address: Ipv4Addr::LOCALHOST,
        mtu: 1500,
        known_time: None,
    };
    Sandbox::start(setup, Image::new().unwrap()).map_err(|it| it.error).unwrap()
}

#[test]
fn a_sandbox_gets_no_local_segment_but_of_plain_data() {
    let folder = tempfile::tempdir().unwrap();
    let mut sandbox = sandbox_in(folder.path());
    let plain = SegmentDescriptor::HAS_32_BITS;
    for flags in [0, plain | SegmentDescriptor::IS_CODE, plain | SegmentDescriptor::IS_ABSENT, plain | 1 << 7]
    {
        let message =
            Message::LocalSegment(ProcessId(1), SegmentDescriptor { entry: 1, base: 1, limit: 1, flags });
        let error = sandbox.serve(&postcard::to_stdvec(&message).unwrap()).unwrap_err();
        assert!(error.to_string().contains("not plain data"), "{flags:#x}: {error}");
    }
}

#[test]
fn a_sandbox_is_not_believed_about_more_files_than_it_may_have() {
    let folder = tempfile::tempdir().unwrap();
    let mut sandbox = sandbox_in(folder.path());
    let limit = sandbox.setup.program.disk_limit();
    let mut disk = sandbox.output.disk;
    disk.bytes = u64::MAX;
    sandbox.serve(&postcard::to_stdvec(&Message::Saved { mark: 0, exit: None, disk }).unwrap()).unwrap();
    assert_eq!(sandbox.output.disk.bytes, limit);
}

#[test]
fn a_request_of_much_honest_work_is_served_in_slices() {
    let folder = tempfile::tempdir().unwrap();
    let (mut sandbox, heap) = (sandbox_in(folder.path()), ObjectId(1000));
    let pages = (0..500).map(|granule| Message::Write(heap, granule * GRANULE, b"held"));
    let forks = (2000..3000)
        .map(ObjectId)
        .flat_map(|copy| [Message::Clone { original: heap, copy }, Message::Drop(copy)]);
    let messages =
        [Message::Create(heap)].into_iter().chain(pages).chain(forks).chain([Message::Measure(heap)]);
    let request = messages.fold(Vec::new(), |request, it| postcard::to_extend(&it, request).unwrap());
    let (mut unserved, mut slices) = (request.len(), 0);
    while unserved > 0 {
        (unserved, slices) = (sandbox.serve(&request[request.len() - unserved..]).unwrap(), slices + 1);
    }
    assert!(slices > 1);
    assert_eq!(postcard::from_bytes(&sandbox.answer), Ok(500 * PAGE));
}
