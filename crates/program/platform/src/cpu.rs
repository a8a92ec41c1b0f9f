//! The processor as a program sees it: a set of features that is fixed at launch, so that the program
//! can move to any machine that has them.
//!
//! A machine that has more hides the rest by trapping `cpuid`. So does one whose own answers would mislead, and no other:
//! with the trap on, every context switch writes a register that a hypervisor takes microseconds to emulate.

use std::arch::x86_64::{__cpuid_count, CpuidResult};
use std::sync::{LazyLock, Mutex, PoisonError};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

pub(crate) const ARCH_SET_CPUID: u64 = 0x1012;

const EAX: usize = 0;
const EBX: usize = 1;
const ECX: usize = 2;
const EDX: usize = 3;

const AMDS_LEAF: u32 = 0x8000_0001;
const SSE4A: u32 = 1 << 6;
/// `misalignsse` came with `sse4a`, and processors have both or neither. So the second stands for both, and a service
/// that has seen them stays on machines that have them. A name of its own would make nodes of two releases look unlike.
const MISALIGNED_SSE: u32 = 1 << 7;

/// One register of feature bits in the answer to `cpuid`.
struct Word {
    leaf: u32,
    subleaf: u32,
    register: usize,
    /// The bits that promise instructions, by their names in `/proc/cpuinfo`.
    features: &'static [(u32, &'static str)],
    /// Bits that a program can't come to depend on, which show the machine of the moment.
    hints: u32,
}

#[rustfmt::skip]
const WORDS: [Word; 8] = [
    Word { leaf: 1, subleaf: 0, register: EDX, hints: u32::MAX, features: &[] },
    Word {
        leaf: 1, subleaf: 0, register: ECX, hints: 1 << 31,
        features: &[
            (0, "pni"), (1, "pclmulqdq"), (9, "ssse3"), (12, "fma"), (13, "cx16"), (19, "sse4_1"),
            (20, "sse4_2"), (22, "movbe"), (23, "popcnt"), (25, "aes"), (26, "xsave"), (27, "osxsave"),
            (28, "avx"), (29, "f16c"), (30, "rdrand"),
        ],
    },
    Word {
        leaf: 7, subleaf: 0, register: EBX, hints: 1 << 9,
        features: &[
            (0, "fsgsbase"), (3, "bmi1"), (5, "avx2"), (8, "bmi2"), (18, "rdseed"), (19, "adx"),
            (23, "clflushopt"), (24, "clwb"), (29, "sha_ni"),
            (11, "rtm"), (16, "avx512f"), (17, "avx512dq"), (21, "avx512ifma"), (28, "avx512cd"),
            (30, "avx512bw"), (31, "avx512vl"),
        ],
    },
    Word {
        leaf: 7, subleaf: 0, register: ECX, hints: 0,
        features: &[
            (1, "avx512vbmi"), (5, "waitpkg"), (6, "avx512_vbmi2"), (8, "gfni"), (9, "vaes"),
            (10, "vpclmulqdq"), (11, "avx512_vnni"), (12, "avx512_bitalg"), (14, "avx512_vpopcntdq"),
            (22, "rdpid"), (27, "movdiri"), (28, "movdir64b"),
        ],
    },
    Word {
        leaf: 7, subleaf: 0, register: EDX, hints: 1 << 4,
        features: &[(8, "avx512_vp2intersect"), (14, "serialize"), (23, "avx512_fp16")],
    },
    Word {
        leaf: 7, subleaf: 1, register: EAX, hints: 0,
        features: &[(4, "avx_vnni"), (5, "avx512_bf16"), (23, "avx_ifma")],
    },
    Word {
        leaf: 0xd, subleaf: 1, register: EAX, hints: 0,
        features: &[(0, "xsaveopt"), (1, "xsavec"), (2, "xgetbv1")],
    },
    Word {
        leaf: AMDS_LEAF, subleaf: 0, register: ECX, hints: 1 << 22,
        features: &[
            (0, "lahf_lm"), (5, "abm"), (6, "sse4a"), (8, "3dnowprefetch"), (11, "xop"), (16, "fma4"), (21, "tbm"),
        ],
    },
];

/// The instructions that a program may rely on, or that a machine has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CpuFeatures([u32; WORDS.len()]);

impl CpuFeatures {
    /// All that this machine has.
    pub fn of_machine() -> Self {
        Self(
            WORDS
                .each_ref()
                .map(|word| host_cpuid(word.leaf, word.subleaf)[word.register] & bits(word.features)),
        )
    }

    /// Those of this set that are in the list.
    pub fn limited_to(self, names: &[String]) -> Self {
        Self(std::array::from_fn(|index| {
            let listed =
                WORDS[index].features.iter().filter(|(_, feature)| names.iter().any(|name| name == feature));
            self.0[index] & bits(listed)
        }))
    }

    /// What a program that was promised these features gets to see on this machine.
    pub fn as_seen_here(self) -> Self {
        if can_trap_cpuid() { self } else { Self::of_machine() }
    }

    /// Whether this machine can show a program fewer features than it has.
    pub fn can_be_hidden() -> bool {
        can_trap_cpuid()
    }

    /// Whether `cpuid` has to be trapped for a program that sees these.
    pub(crate) fn needs_trap(self) -> bool {
        let misleads =
            offers_unsaved_registers(host_cpuid(7, 1)) || states_a_rate(|leaf| host_cpuid(leaf, 0));
        self != Self::of_machine() || misleads && can_trap_cpuid()
    }

    pub fn has_avx512(self) -> bool {
        self.names().contains(&"avx512f")
    }

    pub fn without(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] & !other.0[index]))
    }

    pub fn names(self) -> Vec<&'static str> {
        let words = WORDS.iter().zip(self.0);
        let present =
            words.flat_map(|(word, bits)| word.features.iter().filter(move |(bit, _)| bits & 1 << bit != 0));
        present.map(|(_, name)| *name).collect()
    }

    /// Answers a trapped `cpuid`, with eax, ebx, ecx and edx.
    pub fn cpuid(self, leaf: u32, subleaf: u32) -> [u32; 4] {
        let subleaf = if has_subleaves(leaf) { subleaf } else { 0 };
        let mut answer = match (leaf, subleaf) {
            (7, 0) => host_cpuid(leaf, subleaf),
            // Later additions to the instruction set, AMX among them, and the hypervisor's leaves.
            (7 | 0x14 | 0x19 | 0x1d | 0x1e | 0x24 | 0x4000_0000..0x8000_0000, _) => [0; 4],
            // The rate of `rdtsc`, which counts nanoseconds: as a ratio to a crystal, and in MHz.
            (0x15, _) => [1, 40, 25_000_000, 0],
            (0x16, _) => [1000, 1000, 100, 0],
            (0x8000_0002..=0x8000_0004, _) => brand_part(leaf as usize - 0x8000_0002),
            (0xd, _) => crate::fpu::describe_with_room_to_move(subleaf, host_cpuid(leaf, subleaf)),
            _ => host_cpuid(leaf, subleaf),
        };
        for (word, features) in WORDS.iter().zip(self.0) {
            if (word.leaf, word.subleaf) == (leaf, subleaf) {
                let implied = if leaf == AMDS_LEAF && features & SSE4A != 0 { MISALIGNED_SSE } else { 0 };
                answer[word.register] = answer[word.register] & (word.hints | implied) | features;
            }
        }
        answer
    }
}

/// APX adds r16 to r31, for which an image has no place.
fn offers_unsaved_registers(leaf_7_1: [u32; 4]) -> bool {
    leaf_7_1[EDX] & 1 << 21 != 0
}

/// Whether a processor tells how fast its counter runs, as Intel's do. A program's `rdtsc` has another rate.
fn states_a_rate(cpuid: impl Fn(u32) -> [u32; 4]) -> bool {
    let name = Vec::from_iter((0x8000_0002..=0x8000_0004).flat_map(&cpuid).flat_map(u32::to_le_bytes));
    [cpuid(0x15)[EBX], cpuid(0x16)[EAX], cpuid(0x4000_0010)[EAX]] != [0; 3]
        || name.windows(2).any(|it| it == b"Hz")
}

/// Programs take the rate of `rdtsc` from the end of the processor's name.
fn brand_part(part: usize) -> [u32; 4] {
    const BRAND: &[u8] = b"Understudy virtual CPU @ 1.00GHz";
    let words = BRAND.as_chunks().0;
    std::array::from_fn(|index| words.get(4 * part + index).copied().map_or(0, u32::from_le_bytes))
}

fn bits<'a>(features: impl IntoIterator<Item = &'a (u32, &'a str)>) -> u32 {
    features.into_iter().map(|(bit, _)| 1 << bit).sum()
}

fn has_subleaves(leaf: u32) -> bool {
    matches!(leaf, 4 | 7 | 0xb | 0xd | 0xf..=0x14 | 0x17 | 0x18 | 0x1d..=0x24 | 0x8000_001d | 0x8000_0020 | 0x8000_0026)
}

/// Remembers answers: in a virtual machine each `cpuid` leaves it, and the C library asks dozens at every start.
pub(crate) fn host_cpuid(leaf: u32, subleaf: u32) -> [u32; 4] {
    const MAX_REMEMBERED: usize = 1024;
    type Answers = FxHashMap<(u32, u32), [u32; 4]>;
    static ANSWERS: LazyLock<Mutex<Answers>> = LazyLock::new(Mutex::default);
    let mut answers = ANSWERS.lock().unwrap_or_else(PoisonError::into_inner);
    if answers.len() > MAX_REMEMBERED {
        answers.clear();
    }
    let mut ask = |leaf, subleaf| {
        *answers.entry((leaf, subleaf)).or_insert_with(|| {
            let CpuidResult { eax, ebx, ecx, edx } = __cpuid_count(leaf, subleaf);
            [eax, ebx, ecx, edx]
        })
    };
    let highest_leaf = ask(leaf & 0xc000_0000, 0)[EAX];
    if leaf <= highest_leaf && leaf >> 16 == highest_leaf >> 16 { ask(leaf, subleaf) } else { [0; 4] }
}

/// Whether `cpuid` can be made to fault. Many AMD processors and hypervisors can't do it.
fn can_trap_cpuid() -> bool {
    // SAFETY: this asks for what already holds, that `cpuid` works, and fails if there is no choice.
    static ANSWER: LazyLock<bool> =
        LazyLock::new(|| unsafe { libc::syscall(libc::SYS_arch_prctl, ARCH_SET_CPUID, 1) } == 0);
    *ANSWER
}

/// Whether the kernel can save a thread's fs and gs bases, and its vector registers.
pub(crate) fn suits_the_kernel() -> bool {
    const HWCAP2_FSGSBASE: u64 = 2;
    // SAFETY: reading the auxiliary vector has no preconditions.
    let capabilities = unsafe { libc::getauxval(libc::AT_HWCAP2) };
    capabilities & HWCAP2_FSGSBASE != 0 && is_x86_feature_detected!("xsave")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cpuid_shows_only_the_features_fixed_at_launch() {
        let none = CpuFeatures::default();
        assert_eq!(none.cpuid(7, 0)[EBX] & 1 << 5, 0);
        assert_eq!(none.cpuid(1, 99)[ECX] & 1 << 20, 0, "leaf 1 ignores the subleaf");
        assert_ne!(CpuFeatures::of_machine().cpuid(1, 0)[ECX] & 1 << 20, 0);
    }

    #[test]
    fn misaligned_sse_is_shown_with_sse4a_and_only_then() {
        let shown = |features: CpuFeatures| features.cpuid(AMDS_LEAF, 0)[ECX] & MISALIGNED_SSE;
        let with = CpuFeatures::of_machine().limited_to(&["sse4a".into()]);
        assert_eq!(
            [with, CpuFeatures::default()].map(shown),
            [host_cpuid(AMDS_LEAF, 0)[ECX] & MISALIGNED_SSE, 0]
        );
    }

    #[test]
    fn cpuid_gives_the_rate_at_which_rdtsc_counts() {
        let features = CpuFeatures::default();
        let [divisor, factor, crystal, _] = features.cpuid(0x15, 0);
        assert_eq!((crystal * factor / divisor, features.cpuid(0x16, 0)[EAX]), (1_000_000_000, 1000));
        let name = (0x8000_0002..=0x8000_0004).flat_map(|leaf| features.cpuid(leaf, 0));
        let name = Vec::from_iter(name.flat_map(u32::to_le_bytes).take_while(|&byte| byte != 0));
        assert!(name.ends_with(b"@ 1.00GHz"));
    }

    #[test]
    fn a_rate_is_noticed_wherever_a_processor_states_it() {
        let name = [0, 0, u32::from_le_bytes(*b"0GHz"), 0];
        let places = [(0x15, [2, 168, 0, 0]), (0x16, [2100, 0, 0, 0]), (0x4000_0010, [2_100_000, 0, 0, 0])];
        for (place, answer) in places.into_iter().chain([(0x8000_0004, name)]) {
            assert!(states_a_rate(|leaf| if leaf == place { answer } else { [0; 4] }), "{place:#x}");
        }
        assert!(!states_a_rate(|_| [0; 4]));
        let is_wrong_here = states_a_rate(|leaf| host_cpuid(leaf, 0)) && can_trap_cpuid();
        assert!(!is_wrong_here || CpuFeatures::of_machine().needs_trap());
    }

    #[test]
    fn what_a_machine_lacks_is_named() {
        let machine = CpuFeatures::of_machine();
        let lesser = machine.limited_to(&["pni".into(), "no such feature".into()]);
        assert_eq!(lesser.names(), ["pni"]);
        assert!(lesser.without(machine).names().is_empty());
        assert!(machine.without(lesser).names().contains(&"sse4_2"));
    }
}
