//! Putting the kernel's code in a sandbox.
//!
//! The kernel is part of the supervisor's own executable, so a sandbox gets a second copy of that. Its code is
//! mapped from the file. Its statics start afresh, in the memory that the sandbox's processes share. It gets no
//! C library: the few functions that the kernel needs are [`EntryPoints::imports`], and any other is a failure.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;

use object::elf::{self, Dyn64, FileHeader64, ProgramHeader64, Rela64, Sym64};
use object::{LittleEndian as LE, Pod};

use crate::error::{Doing, Result};
use crate::layout::{EXECUTABLE, PAGE, THREAD_POINTER};
use crate::shared::SharedMemory;

/// Addresses of functions in this process. A sandbox runs its own copies of them.
pub struct EntryPoints {
    /// Where a new carrier starts, on its stack, with its [`Carrier`](crate::Carrier) in `rdi`.
    pub carrier: u64,
    pub signal_handler: u64,
    pub imports: Vec<(&'static str, u64)>,
    /// Stands for every other function of the C library.
    pub missing_import: u64,
}

/// Where the copy of the executable that calls this is mapped.
pub fn executable_base() -> u64 {
    unsafe extern "C" {
        /// The linker defines it.
        static __ehdr_start: u8;
    }
    &raw const __ehdr_start as u64
}

/// Pages of the file that are mapped as they are.
pub(crate) struct ReadOnly {
    pub addresses: Range<u64>,
    pub offset: u64,
    pub is_code: bool,
}

/// Addresses here are from the base.
pub(crate) struct Executable {
    pub file: File,
    pub carrier: u64,
    pub signal_handler: u64,
    pub read_only: Vec<ReadOnly>,
    pub statics: Range<u64>,
    /// The statics as the file has them, up to those that are all zero.
    initial: Vec<u8>,
    /// Words among them, and the addresses that they are to hold.
    pointers: Vec<(u32, u32)>,
    /// The initial values of thread-local variables, and the room that all of them take.
    thread_locals: (Range<u64>, u64),
}

static LOADED: OnceLock<Executable> = OnceLock::new();

impl Executable {
    pub fn loaded() -> Option<&'static Self> {
        LOADED.get()
    }

    /// The addresses that a copy takes.
    pub fn parts_at(&self, base: u64) -> impl Iterator<Item = Range<u64>> {
        let parts = self.read_only.iter().map(|part| &part.addresses).chain([&self.statics]);
        parts.map(move |part| base + part.start..base + part.end)
    }

    /// The first call opens the file, which an upgrade or a jail may later put out of reach.
    pub fn of_this_process(entry_points: fn() -> EntryPoints) -> Result<&'static Self> {
        if let Some(loaded) = LOADED.get() {
            return Ok(loaded);
        }
        let read = File::open("/proc/self/exe").and_then(|file| Self::read(file, &entry_points()));
        let read = read.doing("read our own executable")?;
        Ok(LOADED.get_or_init(|| read))
    }

    fn read(file: File, entry_points: &EntryPoints) -> io::Result<Self> {
        let header: FileHeader64<LE> = items(&file, 0, 1)?[0];
        let segments: Vec<ProgramHeader64<LE>> =
            items(&file, header.e_phoff.get(LE), header.e_phnum.get(LE).into())?;
        let of_type = |kind| segments.iter().filter(move |segment| segment.p_type.get(LE) == kind);
        let (writable, read_only): (Vec<&ProgramHeader64<LE>>, Vec<_>) =
            of_type(elf::PT_LOAD).partition(|segment| segment.p_flags.get(LE) & elf::PF_W != 0);
        let [first, last] = [writable.first(), writable.last()].map(|it| it.ok_or_else(unsuitable));
        let statics = pages_of(first?).start..pages_of(last?).end;
        if header.e_type.get(LE) != elf::ET_DYN || statics.end > EXECUTABLE.end {
            return Err(unsuitable());
        }
        let mut initial = Vec::new();
        for segment in writable {
            let start = (segment.p_vaddr.get(LE) - statics.start) as usize;
            initial.resize(start + segment.p_filesz.get(LE) as usize, 0);
            file.read_exact_at(&mut initial[start..], segment.p_offset.get(LE))?;
        }
        let thread_locals = of_type(elf::PT_TLS).next().map_or((statics.start..statics.start, 0), |it| {
            let (start, align) = (it.p_vaddr.get(LE), it.p_align.get(LE).max(1));
            (start..start + it.p_filesz.get(LE), (start + it.p_memsz.get(LE)).next_multiple_of(align) - start)
        });
        let read_only = read_only.into_iter().map(|segment| ReadOnly {
            addresses: pages_of(segment),
            offset: segment.p_offset.get(LE) / PAGE * PAGE,
            is_code: segment.p_flags.get(LE) & elf::PF_X != 0,
        });
        let dynamic = of_type(elf::PT_DYNAMIC).next().ok_or_else(unsuitable)?;
        Ok(Self {
            carrier: entry_points.carrier - executable_base(),
            signal_handler: entry_points.signal_handler - executable_base(),
            read_only: read_only.collect(),
            pointers: pointers(&file, dynamic, entry_points, statics.start)?,
            statics,
            initial,
            thread_locals,
            file,
        })
    }

    /// Writes the statics and the thread-local variables, in memory that is all zeros.
    pub fn initialize(&self, memory: &SharedMemory, base: u64) -> Result<()> {
        let mut statics = self.initial.clone();
        for &(word, address) in &self.pointers {
            statics[word as usize..][..8].copy_from_slice(&(base + u64::from(address)).to_le_bytes());
        }
        memory.write_unmapped(self.statics.start, &statics)?;
        let (values, room) = &self.thread_locals;
        let values = (values.start - self.statics.start) as usize..(values.end - self.statics.start) as usize;
        memory.write_unmapped(THREAD_POINTER - room, statics.get(values).unwrap_or_default())?;
        memory.write_unmapped(THREAD_POINTER, &(base + THREAD_POINTER).to_le_bytes())
    }

    pub fn thread_local_pages(&self) -> Range<u64> {
        (THREAD_POINTER - self.thread_locals.1) / PAGE * PAGE..THREAD_POINTER + PAGE
    }
}

/// Works out the relocations. The tables are in the first segment, where an address is also an offset in the file.
fn pointers(
    file: &File,
    dynamic: &ProgramHeader64<LE>,
    entry_points: &EntryPoints,
    statics: u64,
) -> io::Result<Vec<(u32, u32)>> {
    const DT_RELR: u32 = 36;
    let count = dynamic.p_filesz.get(LE) as usize / size_of::<Dyn64<LE>>();
    let tags: Vec<Dyn64<LE>> = items(file, dynamic.p_offset.get(LE), count)?;
    let tag =
        |tag: u32| tags.iter().find(|it| it.d_tag.get(LE) == tag.into()).map_or(0, |it| it.d_val.get(LE));
    if tag(DT_RELR) != 0 {
        return Err(unsuitable());
    }
    let names: Vec<u8> = items(file, tag(elf::DT_STRTAB), tag(elf::DT_STRSZ) as usize)?;
    let address_of = |index: u32| -> io::Result<Option<u64>> {
        let place = tag(elf::DT_SYMTAB) + u64::from(index) * size_of::<Sym64<LE>>() as u64;
        let symbol: Sym64<LE> = items(file, place, 1)?[0];
        let name = names[symbol.st_name.get(LE) as usize..].split(|&byte| byte == 0).next();
        let import = entry_points.imports.iter().find(|(known, _)| Some(known.as_bytes()) == name);
        Ok(match import {
            Some((_, address)) => Some(address - executable_base()),
            None if symbol.st_shndx.get(LE) != elf::SHN_UNDEF => Some(symbol.st_value.get(LE)),
            None if symbol.st_bind() == elf::STB_WEAK => None,
            None => Some(entry_points.missing_import - executable_base()),
        })
    };
    let mut pointers = Vec::new();
    for (table, size) in [(elf::DT_RELA, elf::DT_RELASZ), (elf::DT_JMPREL, elf::DT_PLTRELSZ)] {
        let count = tag(size) as usize / size_of::<Rela64<LE>>();
        for relocation in items::<Rela64<LE>>(file, tag(table), count)? {
            let from = match relocation.r_type(LE, false) {
                elf::R_X86_64_RELATIVE => Some(0),
                elf::R_X86_64_64 | elf::R_X86_64_GLOB_DAT | elf::R_X86_64_JUMP_SLOT => {
                    address_of(relocation.r_sym(LE, false))?
                }
                _ => return Err(unsuitable()),
            };
            let word = (relocation.r_offset.get(LE) - statics) as u32;
            pointers
                .extend(from.map(|it| (word, it.wrapping_add_signed(relocation.r_addend.get(LE)) as u32)));
        }
    }
    Ok(pointers)
}

fn pages_of(segment: &ProgramHeader64<LE>) -> Range<u64> {
    let start = segment.p_vaddr.get(LE);
    start / PAGE * PAGE..(start + segment.p_memsz.get(LE)).next_multiple_of(PAGE)
}

fn items<T: Pod>(file: &File, offset: u64, count: usize) -> io::Result<Vec<T>> {
    let mut bytes = vec![0; count * size_of::<T>()];
    file.read_exact_at(&mut bytes, offset)?;
    Ok(object::pod::slice_from_all_bytes(&bytes).map_err(|()| unsuitable())?.to_vec())
}

fn unsuitable() -> io::Error {
    io::Error::other("it must be position-independent and dynamically linked, as cargo makes it by default")
}
