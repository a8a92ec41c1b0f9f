//! Mapping an ELF program and its dynamic linker.

use std::ops::Range;

use abi::{Errno, GuestAddr, PAGE_SIZE, Protection, USER_TOP, i386};
use linux_raw_sys::general::AT_FDCWD;
use object::LittleEndian as LE;
use object::elf::{self, FileHeader32, FileHeader64};
use object::read::elf::{FileHeader, ProgramHeader};

use super::{Binary, Reader, Runnable, stack};
use crate::call::{Call, require};
use crate::memory::{Area, Placement, Sharing, Space, View};
use crate::task::Personality;

/// Where Linux puts a position-independent program, before randomizing.
const PROGRAM_BASE: GuestAddr = GuestAddr(0x5555_5540_0000);
const PROGRAM_BASE_OF_I386: GuestAddr = GuestAddr(0x5660_0000);
const MAX_HEADERS: usize = 1024;
const LONGEST_PATH: u64 = 4096;

/// What the stack's auxiliary vector tells of a loaded program.
pub(super) struct Loaded {
    pub first_instruction: GuestAddr,
    pub entry: GuestAddr,
    pub headers: GuestAddr,
    pub is_i386: bool,
    pub header_size: u64,
    pub header_count: u64,
    pub linker_base: GuestAddr,
}

struct Elf {
    is_i386: bool,
    is_movable: bool,
    entry: u64,
    header_offset: u64,
    header_size: u64,
    header_count: u64,
    segments: Vec<Segment>,
    linker: Option<Vec<u8>>,
    /// A program from before memory could be kept from being run doesn't say.
    wants_executable_stack: Option<bool>,
}

/// Its addresses and offsets have been checked, so that sums of them don't overflow.
struct Segment {
    address: u64,
    offset: u64,
    file_size: u64,
    size: u64,
    protection: Protection,
}

/// Maps a program and an empty stack, and makes `personality` the one that it starts with.
pub(super) fn load_program(
    cx: &mut Call,
    binary: &Binary,
    personality: &mut Personality,
) -> Result<Loaded, Errno> {
    let program = Elf::parse(cx, binary)?;
    let Elf { is_i386, header_size, header_count, .. } = program;
    // Linux lets no 64-bit program start with readable memory executable.
    let runs_data = is_i386
        && (program.wants_executable_stack.is_none()
            || personality.contains(Personality::READ_IMPLIES_EXECUTE));
    personality.set(Personality::READ_IMPLIES_EXECUTE, runs_data);
    let implied = if runs_data { Protection::EXECUTE } else { Protection::empty() };
    let (base, top) = match is_i386 {
        false => (PROGRAM_BASE, USER_TOP),
        true if personality.contains(Personality::THREE_GIGABYTES) => {
            (PROGRAM_BASE_OF_I386, Space::TOP_OF_OLD_I386)
        }
        true => (PROGRAM_BASE_OF_I386, i386::TOP),
    };
    if is_i386 {
        map_vdso_of_i386(cx)?;
    }
    stack::create(cx, top)?;
    let base = base + stack::random_slide(cx, top);
    let bias = program.map(cx, binary, Placement::Near(base), implied)?;

    cx.retain_file(binary.file);
    let space = &mut cx.kernel.memory.spaces[cx.space];
    space.executable = Some(binary.file);
    space.heap = bias + program.span().end..bias + program.span().end;
    if program.wants_executable_stack.unwrap_or(runs_data) {
        let stack = space.stack.clone();
        cx.protect(&stack, Protection::all())?;
    }

    let entry = bias + program.entry;
    let (linker_base, first_instruction) = match &program.linker {
        None => (GuestAddr(0), entry),
        Some(path) => Binary::with(cx, (AT_FDCWD, path, 0), false, |cx, binary| {
            let linker =
                Elf::parse(cx, binary).ok().filter(|it| it.is_i386 == is_i386).ok_or(Errno::ELIBBAD)?;
            let bias = linker.map(cx, binary, Placement::Apart, implied)?;
            Ok((bias, bias + linker.entry))
        })?,
    };
    let holds_headers = |segment: &&Segment| {
        (segment.offset..segment.offset + segment.file_size).contains(&program.header_offset)
    };
    let headers = program.segments.iter().find(holds_headers);
    let headers = headers
        .map_or(GuestAddr(0), |segment| bias + segment.address + (program.header_offset - segment.offset));
    Ok(Loaded { first_instruction, entry, headers, is_i386, header_size, header_count, linker_base })
}

fn map_vdso_of_i386(cx: &mut Call) -> Result<(), Errno> {
    let Some(code) = cx.host.machine().vdso_of_i386.clone() else {
        cx.kernel.tasks.note_unsupported("a 32-bit program, without the CPU feature ia32".into());
        return Err(Errno::ENOEXEC);
    };
    cx.map(Area::anonymous(i386::TOP..i386::TOP + PAGE_SIZE, Protection::READ | Protection::EXECUTE))?;
    let descriptors = i386::DESCRIPTOR_PAGE..i386::DESCRIPTOR_PAGE + PAGE_SIZE;
    cx.map(Area::anonymous(descriptors, Protection::READ | Protection::WRITE))?;
    cx.host.write_object(cx.space.object(), i386::TOP.0, &code).map_err(|_| Errno::ENOMEM)
}

pub(super) fn inspect(start: &[u8], read: &mut Reader) -> Result<Runnable, Errno> {
    let Elf { linker, is_i386, segments, .. } = Elf::read(start, read)?;
    let ends = segments.iter().filter(|it| it.file_size > 0).map(|it| it.offset + it.file_size);
    Ok(Runnable::Program { linker, is_i386, least_size: ends.max().unwrap_or(0) })
}

impl Elf {
    fn parse(cx: &mut Call, binary: &Binary) -> Result<Elf, Errno> {
        let start = binary.read(cx, 0, size_of::<FileHeader64<LE>>())?;
        Self::read(&start, &mut |offset, len| binary.read(cx, offset, len))
    }

    fn read(start: &[u8], read: &mut Reader) -> Result<Elf, Errno> {
        match start.starts_with(&[0x7f, b'E', b'L', b'F', elf::ELFCLASS32]) {
            true => Self::read_as::<FileHeader32<LE>>(elf::EM_386, start, read),
            false => Self::read_as::<FileHeader64<LE>>(elf::EM_X86_64, start, read),
        }
    }

    fn read_as<Header: FileHeader<Endian = LE>>(
        machine: u16,
        start: &[u8],
        read: &mut Reader,
    ) -> Result<Elf, Errno> {
        let header = Header::parse(start).map_err(|_| Errno::ENOEXEC)?;
        let header_size = size_of::<Header::ProgramHeader>();
        let (kind, count) = (header.e_type(LE), usize::from(header.e_phnum(LE)));
        let is_runnable = header.is_little_endian()
            && header.e_machine(LE) == machine
            && matches!(kind, elf::ET_EXEC | elf::ET_DYN)
            && usize::from(header.e_phentsize(LE)) == header_size
            && count <= MAX_HEADERS;
        require(is_runnable, Errno::ENOEXEC)?;

        let mut parsed = Elf {
            is_i386: machine == elf::EM_386,
            is_movable: kind == elf::ET_DYN,
            entry: header.e_entry(LE).into(),
            header_offset: header.e_phoff(LE).into(),
            header_size: header_size as u64,
            header_count: count as u64,
            segments: Vec::new(),
            linker: None,
            wants_executable_stack: None,
        };
        let table = read(parsed.header_offset, count * header_size)?;
        let (headers, _) =
            object::slice_from_bytes::<Header::ProgramHeader>(&table, count).map_err(|()| Errno::ENOEXEC)?;
        for header in headers {
            match header.p_type(LE) {
                elf::PT_LOAD if header.p_memsz(LE).into() > 0 => {
                    parsed.segments.push(Segment::parse(header)?)
                }
                elf::PT_GNU_STACK => {
                    parsed.wants_executable_stack = Some(header.p_flags(LE) & elf::PF_X != 0)
                }
                elf::PT_INTERP => {
                    let path = read(
                        header.p_offset(LE).into(),
                        header.p_filesz(LE).into().min(LONGEST_PATH) as usize,
                    )?;
                    let path = std::ffi::CStr::from_bytes_until_nul(&path).map_err(|_| Errno::ENOEXEC)?;
                    parsed.linker = Some(path.to_bytes().to_vec());
                }
                _ => {}
            }
        }
        require(!parsed.segments.is_empty(), Errno::ENOEXEC)?;
        Ok(parsed)
    }

    /// The pages that the segments take, before moving.
    fn span(&self) -> Range<u64> {
        let start = self.segments.iter().map(|segment| segment.address).min().unwrap_or(0);
        let end = self.segments.iter().map(|segment| segment.address + segment.size).max().unwrap_or(0);
        GuestAddr(start).page_floor().0..GuestAddr(end).page_ceil().0
    }

    /// Every segment also gets the `implied` rights. Returns what was added to every address.
    fn map(
        &self,
        cx: &mut Call,
        binary: &Binary,
        if_movable: Placement,
        implied: Protection,
    ) -> Result<GuestAddr, Errno> {
        let span = self.span();
        let placement = if self.is_movable { if_movable } else { Placement::Only(GuestAddr(span.start)) };
        let bias = cx.place(placement, span.end - span.start)?.start - span.start;
        for segment in &self.segments {
            Segment { protection: segment.protection | implied, ..*segment }.map(cx, binary, bias)?;
        }
        Ok(bias)
    }
}

impl Segment {
    fn parse(header: &impl ProgramHeader<Endian = LE>) -> Result<Segment, Errno> {
        let [address, offset, file_size, size]: [u64; 4] =
            [header.p_vaddr(LE), header.p_offset(LE), header.p_filesz(LE), header.p_memsz(LE)]
                .map(Into::into);
        let is_sane = [address, offset, size].iter().all(|&number| number < USER_TOP.0) && file_size <= size;
        require(is_sane && address % PAGE_SIZE == offset % PAGE_SIZE, Errno::ENOEXEC)?;
        let mut protection = Protection::empty();
        for (flag, right) in
            [(elf::PF_R, Protection::READ), (elf::PF_W, Protection::WRITE), (elf::PF_X, Protection::EXECUTE)]
        {
            protection.set(right, header.p_flags(LE) & flag != 0);
        }
        Ok(Segment { address, offset, file_size, size, protection })
    }

    fn map(&self, cx: &mut Call, binary: &Binary, bias: GuestAddr) -> Result<(), Errno> {
        let start = bias + self.address;
        let (file_end, end) = (start + self.file_size, (start + self.size).page_ceil());
        let mut zeros_from = start.page_floor();
        if self.file_size > 0 {
            let offset = self.offset - self.offset % PAGE_SIZE;
            let view =
                View { file: binary.file, contents: binary.contents, offset, sharing: Sharing::Private };
            zeros_from = file_end.page_ceil();
            cx.map(Area {
                view: Some(view),
                ..Area::anonymous(start.page_floor()..zeros_from, self.protection)
            })?;
            if self.size > self.file_size && self.protection.contains(Protection::WRITE) {
                cx.write_bytes(file_end, &vec![0; (zeros_from - file_end) as usize])?;
            }
        }
        if zeros_from < end {
            cx.check_commit(end - zeros_from)?;
            cx.map(Area::anonymous(zeros_from..end, self.protection | Protection::READ | Protection::WRITE))?;
        }
        Ok(())
    }
}
