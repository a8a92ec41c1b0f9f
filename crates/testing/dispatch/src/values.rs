//! The values and the last answer, under one lock, for threads or for forked processes.

use std::io;
use std::ptr::null_mut;
use std::sync::Mutex;

use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};
use zerocopy::FromBytes;

use crate::protocol::{Answer, VALUE_SIZE, Value, stamped_value};

pub enum Values {
    Private(Mutex<(Answer, Vec<Value>)>),
    /// A shared mapping that lasts as long as the process, and the System V semaphore that guards it.
    Shared {
        address: usize,
        length: usize,
        semaphore: i32,
    },
}

impl Values {
    pub fn private(keys: u64) -> Self {
        Self::Private(Mutex::new((Answer::default(), (0..keys).map(|key| stamped_value(key, 0)).collect())))
    }

    pub fn shared(keys: u64) -> io::Result<Self> {
        let length = size_of::<Answer>() + keys as usize * VALUE_SIZE;
        // SAFETY: a new mapping, at an address of the kernel's choice.
        let memory = unsafe {
            mmap_anonymous(null_mut(), length, ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED)
        }?;
        // SAFETY: it takes no pointer.
        let semaphore = unsafe { libc::semget(libc::IPC_PRIVATE, 1, 0o600) };
        if semaphore < 0 {
            return Err(io::Error::last_os_error());
        }
        change(semaphore, 1)?;
        let shared = Self::Shared { address: memory.expose_provenance(), length, semaphore };
        shared.locked(|_, values| {
            values.iter_mut().zip(0..).for_each(|(value, key)| *value = stamped_value(key, 0));
            Ok(())
        })?;
        Ok(shared)
    }

    pub fn locked(&self, work: impl FnOnce(&mut Answer, &mut [Value]) -> io::Result<()>) -> io::Result<()> {
        match *self {
            Self::Private(ref state) => {
                let (last, values) = &mut *state.lock().expect("no thread panics");
                work(last, values)
            }
            Self::Shared { address, length, semaphore } => {
                change(semaphore, -1)?;
                let start = std::ptr::with_exposed_provenance_mut(address);
                // SAFETY: the mapping is never removed, and only the semaphore's holder touches it.
                let bytes = unsafe { std::slice::from_raw_parts_mut(start, length) };
                let (last, values) = Answer::mut_from_prefix(bytes).expect("it was made long enough");
                let outcome = work(last, values.as_chunks_mut().0);
                change(semaphore, 1).and(outcome)
            }
        }
    }
}

fn change(semaphore: i32, by: i16) -> io::Result<()> {
    let mut operation = libc::sembuf { sem_num: 0, sem_op: by, sem_flg: 0 };
    // SAFETY: it points at one operation.
    while unsafe { libc::semop(semaphore, &raw mut operation, 1) } < 0 {
        let error = io::Error::last_os_error();
        if error.kind() != io::ErrorKind::Interrupted {
            return Err(error);
        }
    }
    Ok(())
}
