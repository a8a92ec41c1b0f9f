//! Mapping an ELF program and its dynamic linker.

use std::ops::Range;

use abi::{Errno, GuestAddr, PAGE_SIZE, Protection, USER_TOP};
use linux_raw_sys::general::AT_FDCWD;
use object::LittleEndian as LE;
use object::elf::{self, FileHeader64, ProgramHeader64};
use object::read::elf::FileHeader;

use super::{Binary, Reader};
use crate::Stream;
use crate::call::{Call, require};
use crate::memory::{Area, Placement, Sharing, View};

/// Where Linux puts a position-independent program, before randomizing.
const PROGRAM_BASE: GuestAddr = GuestAddr(0x5555_5540_0000);
const MAX_HEADERS: usize = 1024;
const LONGEST_PATH: u64 = 4096;

/// What the stack's auxiliary vector tells of a loaded program.
pub(super) struct Loaded {
    pub first_instruction: GuestAddr,
    pub entry: GuestAddr,
    pub headers: GuestAddr,
    pub header_count: u64,
    pub linker_base: GuestAddr,
}

struct Elf {
    is_movable: bool,
    entry: u64,
    header_offset: u64,
    header_count: u64,
    segments: Vec<Segment>,
    linker: Option<Vec<u8>>,
    wants_executable_stack: bool,
}

/// Its addresses and offsets have been checked, so that sums of them don't overflow.
struct Segment {
    address: u64,
    offset: u64,
    file_size: u64,
    size: u64,
    protection: Protection,
}

pub(super) fn load_program(cx: &mut Call, binary: &Binary) -> Result<Loaded, Errno> {
    let program = Elf::parse(cx, binary)?;
    let base = PROGRAM_BASE + super::stack::random_slide(cx);
    let bias = program.map(cx, binary, Placement::Near(base))?;

    cx.retain_file(binary.file);
    let space = &mut cx.kernel.memory.spaces[cx.space];
    space.executable = Some(binary.file);
    space.heap = bias + program.span().end..bias + program.span().end;
    if program.wants_executable_stack {
        let stack = space.stack.clone();
        cx.protect(&stack, Protection::all())?;
    }

    let entry = bias + program.entry;
    let (linker_base, first_instruction) = match &program.linker {
        None => (GuestAddr(0), entry),
        Some(path) => Binary::with(cx, (AT_FDCWD, path, 0), false, |cx, binary| {
            let linker = Elf::parse(cx, binary).map_err(|_| Errno::ELIBBAD)?;
            let bias = linker.map(cx, binary, Placement::Apart)?;
            Ok((bias, bias + linker.entry))
        })?,
    };
    let holds_headers = |segment: &&Segment| {
        (segment.offset..segment.offset + segment.file_size).contains(&program.header_offset)
    };
    let headers = program.segments.iter().find(holds_headers);
    let headers = headers
        .map_or(GuestAddr(0), |segment| bias + segment.address + (program.header_offset - segment.offset));
    Ok(Loaded { first_instruction, entry, headers, header_count: program.header_count, linker_base })
}

pub(super) fn linker(start: &[u8], read: &mut Reader) -> Result<Option<Vec<u8>>, Errno> {
    Elf::read(start, read).map(|program| program.linker)
}

impl Elf {
    fn parse(cx: &mut Call, binary: &Binary) -> Result<Elf, Errno> {
        let start = binary.read(cx, 0, size_of::<FileHeader64<LE>>())?;
        if start.starts_with(&[0x7f, b'E', b'L', b'F', elf::ELFCLASS32]) {
            cx.host.write_console(Stream::Error, b"understudy: 32-bit programs are not supported\n");
            cx.kernel.tasks.note_unsupported("execve of a 32-bit program".into());
        }
        Self::read(&start, &mut |offset, len| binary.read(cx, offset, len))
    }

    fn read(start: &[u8], read: &mut Reader) -> Result<Elf, Errno> {
        let header = FileHeader64::<LE>::parse(start).map_err(|_| Errno::ENOEXEC)?;
        let (kind, count) = (header.e_type.get(LE), usize::from(header.e_phnum.get(LE)));
        let is_runnable = header.is_little_endian()
            && header.e_machine.get(LE) == elf::EM_X86_64
            && matches!(kind, elf::ET_EXEC | elf::ET_DYN)
            && usize::from(header.e_phentsize.get(LE)) == size_of::<ProgramHeader64<LE>>()
            && count <= MAX_HEADERS;
        require(is_runnable, Errno::ENOEXEC)?;

        let mut parsed = Elf {
            is_movable: kind == elf::ET_DYN,
            entry: header.e_entry.get(LE),
            header_offset: header.e_phoff.get(LE),
            header_count: count as u64,
            segments: Vec::new(),
            linker: None,
            wants_executable_stack: false,
        };
        let table = read(parsed.header_offset, count * size_of::<ProgramHeader64<LE>>())?;
        let (headers, _) =
            object::slice_from_bytes::<ProgramHeader64<LE>>(&table, count).map_err(|()| Errno::ENOEXEC)?;
        for header in headers {
            match header.p_type.get(LE) {
                elf::PT_LOAD if header.p_memsz.get(LE) > 0 => parsed.segments.push(Segment::parse(header)?),
                elf::PT_GNU_STACK => parsed.wants_executable_stack = header.p_flags.get(LE) & elf::PF_X != 0,
                elf::PT_INTERP => {
                    let path =
                        read(header.p_offset.get(LE), header.p_filesz.get(LE).min(LONGEST_PATH) as usize)?;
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

    /// Returns what was added to every address.
    fn map(&self, cx: &mut Call, binary: &Binary, if_movable: Placement) -> Result<GuestAddr, Errno> {
        let span = self.span();
        let placement = if self.is_movable { if_movable } else { Placement::Only(GuestAddr(span.start)) };
        let bias = cx.place(placement, span.end - span.start)?.start - span.start;
        self.segments.iter().try_for_each(|segment| segment.map(cx, binary, bias))?;
        Ok(bias)
    }
}

impl Segment {
    fn parse(header: &ProgramHeader64<LE>) -> Result<Segment, Errno> {
        let [address, offset, file_size, size] =
            [header.p_vaddr, header.p_offset, header.p_filesz, header.p_memsz].map(|field| field.get(LE));
        let is_sane = [address, offset, size].iter().all(|&number| number < USER_TOP.0) && file_size <= size;
        require(is_sane && address % PAGE_SIZE == offset % PAGE_SIZE, Errno::ENOEXEC)?;
        let mut protection = Protection::empty();
        for (flag, right) in
            [(elf::PF_R, Protection::READ), (elf::PF_W, Protection::WRITE), (elf::PF_X, Protection::EXECUTE)]
        {
            protection.set(right, header.p_flags.get(LE) & flag != 0);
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
            cx.map(Area::anonymous(zeros_from..end, self.protection | Protection::READ | Protection::WRITE))?;
        }
        Ok(())
    }
}
