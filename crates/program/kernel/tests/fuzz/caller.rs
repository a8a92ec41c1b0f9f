//! A program that is only the system calls which a test makes for it.

use abi::Registers;
use kernel::{Kernel, Launch, Next, Objects, Tid, Trap};
use state::{Format, MemoryRecords, Saved, StateVersion};
use syscalls::x86_64::Sysno;

use crate::fake_host::FakeHost;

/// Where the program has writable memory.
pub const SCRATCH: u64 = 0x10_0000;
pub const SCRATCH_SIZE: u64 = 0x2_0000;

pub fn launch() -> Launch {
    Launch {
        takes_new_ids: true,
        is_staged: false,
        pid_file: None,
        stdin: Some(model::Stdin::Open),
        groups: Vec::new(),
        volumes: Vec::new(),
        fifos: Vec::new(),
        command: vec![b"/program".to_vec()],
        environment: Vec::new(),
        workdir: b"/tmp".to_vec(),
        hostname: "fuzz".into(),
        mac_address: None,
        sysctls: Default::default(),
        address: [10, 200, 0, 1].into(),
        mtu: 1400,
        uid: 0,
        gid: 0,
    }
}

/// A static ELF file whose one segment is the scratch memory.
pub fn program() -> Vec<u8> {
    let header = [0x01_0102_464c_457f, 0, 0x1_003e_0002, SCRATCH, 64, 0, 0x38_0040_0000_0000, 1];
    let segment = [0x7_0000_0001, 0, SCRATCH, 0, 120, SCRATCH_SIZE, 4096];
    header.iter().chain(&segment).flat_map(|word| word.to_le_bytes()).collect()
}

/// The same for i386.
pub fn program_of_i386() -> Vec<u8> {
    let header = [0x464c_457f, 0x1_0101, 0, 0, 0x3_0002, 1, SCRATCH, 52, 0, 0, 0x20_0034, 1, 0];
    let segment = [1, 0, SCRATCH, 0, 84, SCRATCH_SIZE, 7, 4096];
    header.iter().chain(&segment).flat_map(|&word| (word as u32).to_le_bytes()).collect()
}

pub struct Caller {
    pub kernel: Kernel,
    pub host: FakeHost,
    pub tid: Tid,
    /// Of the last call: how many turns it took, and the most bytes that the host copied in one.
    pub turns: usize,
    pub longest_turn: usize,
}

impl Caller {
    pub fn start() -> Caller {
        let mut host = FakeHost::new(program());
        let mut kernel = Kernel::start(&mut host, &launch()).expect("the program starts");
        let tid = kernel.poll_runnable(&mut host).expect("it has a thread");
        Caller { kernel, host, tid, turns: 0, longest_turn: 0 }
    }

    /// Goes on with only the records that state version 2 has.
    pub fn take_over_version_2(&mut self) {
        let mut records = MemoryRecords::default();
        self.kernel.save_changes(&mut records);
        self.kernel = Format::to_begin_with(StateVersion(2)).read(&records, Kernel::restore).unwrap();
        self.kernel.resume_after_takeover(self.host.now);
    }

    pub fn trap(&mut self, tid: Tid, number: Sysno, arguments: &[u64]) -> Next {
        let [rdi, rsi, rdx, r10, r8, r9] = std::array::from_fn(|at| arguments.get(at).copied().unwrap_or(0));
        let registers =
            Registers { rax: number.id() as u64, rdi, rsi, rdx, r10, r8, r9, ..*self.kernel.registers(tid) };
        self.kernel.trap(&mut self.host, tid, &registers, Trap::Call)
    }

    /// Makes a call that succeeds, and waits for nothing but its turns.
    #[track_caller]
    pub fn call(&mut self, number: Sysno, arguments: &[u64]) -> u64 {
        self.host.copied = 0;
        let mut has_ended = self.trap(self.tid, number, arguments) == Next::Resume;
        (self.turns, self.longest_turn) = (1, self.host.copied);
        while !has_ended {
            assert!(self.kernel.deadline().is_some_and(|due| due <= self.host.now), "{number} blocked");
            self.host.copied = 0;
            self.kernel.advance(&mut self.host);
            has_ended = self.kernel.poll_runnable(&mut self.host).is_some();
            (self.turns, self.longest_turn) = (self.turns + 1, self.longest_turn.max(self.host.copied));
        }
        let result = self.kernel.registers(self.tid).rax;
        assert!(result as i64 >= 0, "{number} gave {}", result as i64);
        result
    }

    /// Puts bytes in the program's memory, and gives their address.
    pub fn put(&mut self, address: u64, bytes: &[u8]) -> u64 {
        self.host.write_object(self.kernel.space_of(self.tid).object(), address, bytes).expect("they fit");
        address
    }

    pub fn map(&mut self, len: u64) -> u64 {
        const READ_AND_WRITE: u64 = 3;
        const PRIVATE_AND_ANONYMOUS: u64 = 0x22;
        self.call(Sysno::mmap, &[0, len, READ_AND_WRITE, PRIVATE_AND_ANONYMOUS])
    }

    /// For reading and writing. It is created if need be.
    pub fn open(&mut self, path: &str) -> u64 {
        let path = self.put(SCRATCH, format!("{path}\0").as_bytes());
        self.call(Sysno::open, &[path, 0o102, 0o600])
    }

    /// The two ends of a TCP connection over the loopback.
    pub fn connect(&mut self, port: u16) -> [u64; 2] {
        let [high, low] = port.to_be_bytes();
        let address = self.put(SCRATCH, &[2, 0, high, low, 127, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0]);
        let [listener, client] = [(); 2].map(|()| self.call(Sysno::socket, &[2, 1]));
        self.call(Sysno::bind, &[listener, address, 16]);
        self.call(Sysno::listen, &[listener, 1]);
        self.call(Sysno::connect, &[client, address, 16]);
        let server = self.call(Sysno::accept, &[listener]);
        self.call(Sysno::close, &[listener]);
        [client, server]
    }
}
