//! Replacing a process's program. The new address space is built beside the old one, so a failure
//! leaves the caller as it was.

mod elf;
mod stack;

use abi::i386::Segments;
use abi::{Errno, Registers, SigStack, Signal};
use linux_raw_sys::general::{AT_FDCWD, S_ISGID, S_ISUID, S_IXGRP};

pub(crate) use self::stack::grow_stack;
use crate::call::{Call, require};
use crate::file::{Contents, Descriptors, FileId, Ready};
use crate::fs;
use crate::memory::Backing;
use crate::task::Credentials;
use crate::task::Personality;
use crate::wait::Channel;

/// How much of a script's first line counts, and how many scripts may name one another.
const FIRST_LINE: usize = 256;
pub(crate) const DEEPEST_SCRIPT: usize = 4;
const LONGEST_NAME: usize = 15;
/// The interrupt flag and the bit that is always set.
const INITIAL_FLAGS: u64 = 0x202;

/// What `execveat` was asked for.
pub(crate) struct Program {
    pub directory: i32,
    pub path: Vec<u8>,
    pub flags: u32,
    pub arguments: Vec<Vec<u8>>,
    pub environment: Vec<Vec<u8>>,
    /// Whether to fail with `EAGAIN` while a large base file is prepared, and not pin it on the spot.
    pub may_wait: bool,
}

/// How a program that has been loaded begins.
struct Start {
    registers: Registers,
    credentials: Credentials,
    personality: Personality,
}

/// An open file that is to be run.
struct Binary {
    file: FileId,
    contents: Contents,
    size: u64,
}

impl Program {
    /// A path by which the new program can open its own file.
    fn name(&self) -> Vec<u8> {
        match self.path.first() {
            _ if self.directory == AT_FDCWD => self.path.clone(),
            Some(b'/') => self.path.clone(),
            Some(_) => [format!("/dev/fd/{}/", self.directory).as_bytes(), &self.path].concat(),
            None => format!("/dev/fd/{}", self.directory).into_bytes(),
        }
    }
}

impl Binary {
    /// Opens a file for as long as `work` takes.
    fn with<T>(
        cx: &mut Call,
        (directory, path, flags): (i32, &[u8], u32),
        may_wait: bool,
        work: impl FnOnce(&mut Call, &Binary) -> Result<T, Errno>,
    ) -> Result<T, Errno> {
        let file = fs::open_executable(cx, directory, path, flags, may_wait)?;
        let open = cx.kernel.files.open[file];
        let contents = open.body.map(cx, &open, false).map_err(|_| Errno::EACCES);
        let result = contents
            .and_then(|contents| work(cx, &Binary { file, contents, size: cx.kernel.file_size(file) }));
        cx.release_file(file);
        result
    }

    /// Who the caller will be once it runs this file.
    fn credentials(&self, cx: &Call) -> Credentials {
        let file = &cx.kernel.files.open[self.file];
        let status = file.body.stat(cx.kernel, file);
        let has = |bits| status.mode & bits == bits && !cx.process().no_new_privileges;
        cx.credentials()
            .after_exec(has(S_ISUID).then_some(status.uid), has(S_ISGID | S_IXGRP).then_some(status.gid))
    }

    /// Up to `len` bytes from `offset` on.
    fn read(&self, cx: &mut Call, offset: u64, len: usize) -> Result<Vec<u8>, Errno> {
        let mut bytes = vec![0; self.size.saturating_sub(offset).min(len as u64) as usize];
        match self.contents {
            _ if bytes.is_empty() => {}
            Contents::Blob(blob) => Backing::Blob(blob).read(cx.host, offset, &mut bytes)?,
            Contents::Object(object) => Backing::Object(object).read(cx.host, offset, &mut bytes)?,
            Contents::Zeros => {}
        }
        Ok(bytes)
    }
}

impl Call<'_> {
    /// On success the thread is ready to run the new program, and may have a new id.
    pub fn execute(&mut self, mut program: Program) -> Result<(), Errno> {
        if program.arguments.is_empty() {
            program.arguments.push(Vec::new());
        }
        let (old_space, name) = (self.space, program.name());
        self.space = self.create_space();
        let loaded = load(self, program, &name, 0);
        let new_space = std::mem::replace(&mut self.space, old_space);
        let Start { registers, credentials, personality } =
            loaded.inspect_err(|_| self.leave_space(new_space))?;

        self.end_other_threads();
        self.release_futexes();
        self.start_afresh(Registers { rflags: INITIAL_FLAGS, ..registers });
        self.leave_space(old_space);
        self.space = new_space;

        let file_name = name.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
        let thread = self.thread_mut();
        thread.space = new_space;
        thread.name = file_name[..file_name.len().min(LONGEST_NAME)].to_vec();
        thread.signal_stack = SigStack::default();
        let is_borrowed = credentials.is_borrowed();
        thread.credentials = credentials;
        let process = self.process_mut();
        (process.has_executed, process.undumpable, process.exit_signal) =
            (true, is_borrowed, Some(Signal::SIGCHLD));

        self.set_personality(personality);
        self.unshare_table();
        self.close_range(Descriptors::ALL, true);
        self.kernel.signals.reset_handlers(self.pid);
        self.kernel.delete_timers(self.pid, 0..=i32::MAX);
        self.kernel.notify(Channel::Departure(self.pid), Ready::READ);
        Ok(())
    }
}

/// Loads a program into the caller's empty space, going through the interpreters of scripts.
fn load(cx: &mut Call, program: Program, name: &[u8], depth: usize) -> Result<Start, Errno> {
    require(depth <= DEEPEST_SCRIPT, Errno::ELOOP)?;
    Binary::with(cx, (program.directory, &program.path, program.flags), program.may_wait, |cx, binary| {
        let start = binary.read(cx, 0, FIRST_LINE)?;
        let Some(line) = start.strip_prefix(b"#!") else {
            let (credentials, mut personality) = (binary.credentials(cx), cx.personality());
            if credentials.is_borrowed() {
                personality -= Personality::UNSAFE;
            }
            let loaded = elf::load_program(cx, binary, &mut personality)?;
            let rsp = stack::fill(cx, &program, name, &loaded, &credentials)?.0;
            let segments = if loaded.is_i386 { Segments::INITIAL } else { Segments::default() };
            let registers =
                Registers { rip: loaded.first_instruction.0, rsp, segments, ..Registers::default() };
            return Ok(Start { registers, credentials, personality });
        };
        let mut arguments = interpreter_line(line)?;
        let path = arguments[0].clone();
        arguments.push(program.name());
        arguments.extend_from_slice(&program.arguments[1..]);
        let environment = program.environment.clone();
        load(
            cx,
            Program { directory: AT_FDCWD, path, flags: 0, arguments, environment, ..program },
            name,
            depth + 1,
        )
    })
}

/// Gives up to so many bytes of a file, from an offset on.
type Reader<'a> = dyn FnMut(u64, usize) -> Result<Vec<u8>, Errno> + 'a;

/// What can be told of a file that is to be run, without loading it.
pub(crate) enum Runnable {
    Script { interpreter: Vec<u8> },
    Program { linker: Option<Vec<u8>>, is_i386: bool, least_size: u64 },
}

pub(crate) fn inspect(read: &mut Reader) -> Result<Runnable, Errno> {
    let start = read(0, FIRST_LINE)?;
    match start.strip_prefix(b"#!") {
        Some(line) => Ok(Runnable::Script { interpreter: interpreter_line(line)?.swap_remove(0) }),
        None => elf::inspect(&start, read),
    }
}

/// The interpreter that a script names, and the one argument that may follow.
fn interpreter_line(text: &[u8]) -> Result<Vec<Vec<u8>>, Errno> {
    let line = text.split(|&byte| byte == b'\n' || byte == 0).next().unwrap_or_default().trim_ascii();
    require(!line.is_empty(), Errno::ENOEXEC)?;
    Ok(line.splitn(2, |&byte| byte == b' ' || byte == b'\t').map(|word| word.trim_ascii().to_vec()).collect())
}
