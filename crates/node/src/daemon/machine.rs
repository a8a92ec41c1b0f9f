//! What this machine has to offer.

use std::collections::BTreeSet;

pub(super) fn memory_bytes() -> u64 {
    let info = rustix::system::sysinfo();
    info.totalram * u64::from(info.mem_unit)
}

/// The CPU features that a program started here may come to depend on. Its backups need them all.
pub fn cpu_features() -> BTreeSet<String> {
    macro_rules! detected {
        ($($feature:tt)*) => { [$(($feature, is_x86_feature_detected!($feature))),*] };
    }
    let features = detected!(
        "sse3" "ssse3" "sse4.1" "sse4.2" "popcnt" "cmpxchg16b" "movbe" "aes" "pclmulqdq" "xsave" "avx" "f16c"
        "fma" "avx2" "bmi1" "bmi2" "lzcnt" "adx"
    );
    features.into_iter().filter(|(_, present)| *present).map(|(name, _)| name.to_owned()).collect()
}
