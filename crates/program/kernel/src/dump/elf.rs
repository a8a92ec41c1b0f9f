//! A core file's headers, for either size of program.

use abi::{PAGE_SIZE, Protection};
use object::elf;
use zerocopy::IntoBytes;

use super::Segment;
use crate::memory::Space;

/// All that comes before the segments' bytes.
pub(super) fn head(space: &Space, notes: &[u8], segments: &[Segment]) -> Vec<u8> {
    let is_i386 = space.dialect().is_i386();
    let (class, machine, header_size, entry_size) = if is_i386 {
        (elf::ELFCLASS32, elf::EM_386, 52, 32)
    } else {
        (elf::ELFCLASS64, elf::EM_X86_64, 64, 56)
    };
    let count = segments.len() as u64 + 1;
    let notes_place = header_size + count * entry_size;
    let length = (notes_place + notes.len() as u64).next_multiple_of(PAGE_SIZE);

    let mut head = [&elf::ELFMAG[..], &[class, elf::ELFDATA2LSB, elf::EV_CURRENT], &[0; 9]].concat();
    head.extend([elf::ET_CORE, machine, elf::EV_CURRENT.into(), 0].as_bytes());
    head.extend(space.words(&[0, header_size, 0]));
    head.extend([0, 0, header_size, entry_size, count, 0, 0, 0].map(|number| number as u16).as_bytes());

    // The place in the file, two addresses, and the sizes in the file and in memory.
    let mut add = |kind: u32, rights: u32, extent: [u64; 5], alignment: u64| {
        let [kind, rights] = [kind, rights].map(u64::from);
        head.extend(space.words(&match is_i386 {
            true => [&[kind][..], &extent, &[rights, alignment]].concat(),
            false => [&[kind | rights << 32][..], &extent, &[alignment]].concat(),
        }));
    };
    add(elf::PT_NOTE, 0, [notes_place, 0, 0, notes.len() as u64, 0], 4);
    for Segment { range, protection, stored, place } in segments {
        let rights =
            [(Protection::READ, elf::PF_R), (Protection::WRITE, elf::PF_W), (Protection::EXECUTE, elf::PF_X)];
        let rights =
            rights.iter().filter(|(right, _)| protection.contains(*right)).map(|(_, flag)| flag).sum();
        add(
            elf::PT_LOAD,
            rights,
            [length + place, range.start.0, 0, *stored, range.end - range.start],
            PAGE_SIZE,
        );
    }
    head.extend(notes);
    head.resize(length as usize, 0);
    head
}
