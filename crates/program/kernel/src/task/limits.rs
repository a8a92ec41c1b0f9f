//! Resource limits.

use abi::{Converter, Dialect, UserData};
use linux_raw_sys::general::*;
use serde::{Deserialize, Serialize};

use crate::call::Call;

abi::user_struct! {
    #[derive(Serialize, Deserialize)]
    pub(crate) struct Limit {
        pub soft: u64,
        pub hard: u64,
    }
}

impl UserData for Limit {
    fn convert(&mut self, with: &mut Converter) {
        // The first `getrlimit` gave signed numbers.
        if with.has(Dialect::OLDEST) {
            [self.soft, self.hard] = [self.soft, self.hard].map(|limit| limit.min(i32::MAX as u64));
        }
        if with.has(Dialect::SHORT_SIZES) { with.bound(self) } else { with.same(self) }
    }
}

impl Limit {
    pub const NONE: u64 = u64::MAX;
    /// However high the limit on descriptors is set, their tables end here.
    const MAX_FILES: u64 = 1 << 20;
}

/// By `RLIMIT_*` number.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Limits(pub [Limit; RLIM_NLIMITS as usize]);

impl Default for Limits {
    fn default() -> Self {
        Limits(std::array::from_fn(|resource| {
            let (soft, hard) = match resource as u32 {
                RLIMIT_STACK => (8 << 20, Limit::NONE),
                RLIMIT_CORE => (0, Limit::NONE),
                // An old daemon closes every descriptor up to this, one call at a time. Root can raise it.
                RLIMIT_NOFILE => (65536, 65536),
                RLIMIT_NPROC | RLIMIT_SIGPENDING => (16384, 16384),
                RLIMIT_MEMLOCK => (8 << 20, 8 << 20),
                RLIMIT_MSGQUEUE => (819_200, 819_200),
                RLIMIT_NICE | RLIMIT_RTPRIO => (0, 0),
                _ => (Limit::NONE, Limit::NONE),
            };
            Limit { soft, hard }
        }))
    }
}

impl Call<'_> {
    /// The caller's soft limit on an `RLIMIT_*` resource.
    pub fn limit(&self, resource: u32) -> u64 {
        let soft = self.process().limits.0[resource as usize].soft;
        if resource == RLIMIT_NOFILE { soft.min(Limit::MAX_FILES) } else { soft }
    }
}
