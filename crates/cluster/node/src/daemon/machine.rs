//! What this machine has to offer.

use std::collections::BTreeSet;

pub(super) fn memory_bytes() -> u64 {
    let info = rustix::system::sysinfo();
    info.totalram * u64::from(info.mem_unit)
}

/// Whether a program here can be shown fewer CPU features than the machine has.
pub fn can_hide_cpu_features() -> bool {
    platform::CpuFeatures::can_be_hidden()
}

/// The names of this machine's CPU features. A replica can go only where all of its service's are.
pub fn cpu_features() -> BTreeSet<String> {
    let keys = platform::has_protection_keys().then_some(control::fleet::PROTECTION_KEYS);
    let i386 = platform::can_run_i386().then_some(model::ProgramSpec::I386_FEATURE);
    platform::CpuFeatures::of_machine()
        .names()
        .into_iter()
        .chain(keys)
        .chain(i386)
        .map(String::from)
        .collect()
}
