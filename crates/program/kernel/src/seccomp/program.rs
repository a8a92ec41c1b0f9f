//! Classic BPF, as far as seccomp takes it. See filter(4) of BSD, and seccomp(2).

use abi::Errno;
use serde::{Deserialize, Serialize};

use crate::call::require;

/// What a filter looks at: `struct seccomp_data`, as words.
pub(super) type Data = [u32; 16];

const SCRATCH_WORDS: u8 = 16;

abi::user_struct! {
    /// `struct sock_filter`.
    pub(crate) struct Instruction {
        code: u16,
        skips: [u8; 2],
        constant: u32,
    }
}

abi::on_i386! { Instruction; }

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Operand {
    Constant(u32),
    Accumulator,
    Index,
    Data(u8),
    Scratch(u8),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    Or,
    And,
    ShiftLeft,
    ShiftRight,
    ExclusiveOr,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Test {
    Equal,
    Greater,
    AtLeast,
    SharesBits,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Step {
    Load(Operand),
    LoadIndex(Operand),
    Store(u8, Operand),
    Compute(Arithmetic, Operand),
    Skip(u32),
    /// So many steps if the test holds, and so many if not.
    SkipIf(Test, Operand, [u8; 2]),
    Return(Operand),
}

/// It only goes forward, ends in a return, and reads no scratch word that it has not written.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Program(Vec<Step>);

impl state::Weight for Program {
    fn weight(&self) -> usize {
        self.0.weight()
    }
}

impl Instruction {
    fn decode(self) -> Option<Step> {
        use Arithmetic::*;
        use Operand::{Accumulator, Constant, Index, Scratch};
        const FROM_INDEX: u16 = 0x08;
        let Instruction { code, skips, constant } = self;
        let word = u8::try_from(constant).ok().filter(|&word| word < SCRATCH_WORDS);
        let (length, takes_index) = (size_of::<Data>() as u32, code & FROM_INDEX != 0);
        let operand = if takes_index { Index } else { Constant(constant) };
        Some(match code {
            0x00 => Step::Load(Constant(constant)),
            0x20 if constant < length && constant.is_multiple_of(4) => {
                Step::Load(Operand::Data(constant as u8 / 4))
            }
            0x60 => Step::Load(Scratch(word?)),
            0x80 => Step::Load(Constant(length)),
            0x87 => Step::Load(Index),
            0x01 => Step::LoadIndex(Constant(constant)),
            0x61 => Step::LoadIndex(Scratch(word?)),
            0x81 => Step::LoadIndex(Constant(length)),
            0x07 => Step::LoadIndex(Accumulator),
            0x02 => Step::Store(word?, Accumulator),
            0x03 => Step::Store(word?, Index),
            // Negation.
            0x84 => Step::Compute(Multiply, Constant(u32::MAX)),
            0x05 => Step::Skip(constant),
            0x06 => Step::Return(Constant(constant)),
            0x16 => Step::Return(Accumulator),
            _ => match code & !FROM_INDEX {
                0x04 => Step::Compute(Add, operand),
                0x14 => Step::Compute(Subtract, operand),
                0x24 => Step::Compute(Multiply, operand),
                0x34 if takes_index || constant != 0 => Step::Compute(Divide, operand),
                0x44 => Step::Compute(Or, operand),
                0x54 => Step::Compute(And, operand),
                0x64 if takes_index || constant < u32::BITS => Step::Compute(ShiftLeft, operand),
                0x74 if takes_index || constant < u32::BITS => Step::Compute(ShiftRight, operand),
                0xa4 => Step::Compute(ExclusiveOr, operand),
                0x15 => Step::SkipIf(Test::Equal, operand, skips),
                0x25 => Step::SkipIf(Test::Greater, operand, skips),
                0x35 => Step::SkipIf(Test::AtLeast, operand, skips),
                0x45 => Step::SkipIf(Test::SharesBits, operand, skips),
                _ => return None,
            },
        })
    }
}

impl Program {
    pub fn check(instructions: &[Instruction]) -> Result<Program, Errno> {
        let steps: Vec<Step> =
            instructions.iter().map(|it| it.decode()).collect::<Option<_>>().ok_or(Errno::EINVAL)?;
        require(matches!(steps.last(), Some(Step::Return(_))), Errno::EINVAL)?;
        // For each step, the scratch words that have been written on every way to it.
        let mut written = vec![u16::MAX; steps.len()];
        written[0] = 0;
        for (at, step) in steps.iter().enumerate() {
            let (sure, skips) = match *step {
                Step::Load(Operand::Scratch(word)) | Step::LoadIndex(Operand::Scratch(word)) => {
                    require(written[at] >> word & 1 == 1, Errno::EINVAL)?;
                    (written[at], [0; 2])
                }
                Step::Store(word, _) => (written[at] | 1 << word, [0; 2]),
                Step::Skip(count) => (written[at], [count; 2]),
                Step::SkipIf(_, _, counts) => (written[at], counts.map(u32::from)),
                Step::Return(_) => continue,
                _ => (written[at], [0; 2]),
            };
            for skipped in skips {
                *written.get_mut(at + 1 + skipped as usize).ok_or(Errno::EINVAL)? &= sure;
            }
        }
        Ok(Program(steps))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// A division by zero gives 0. It raises `furthest` to the last word of the data that it reads.
    pub(super) fn run(&self, data: &Data, furthest: &mut u8) -> u32 {
        let (mut at, mut accumulator, mut index, mut scratch) = (0, 0u32, 0, [0; SCRATCH_WORDS as usize]);
        while let Some(&step) = self.0.get(at) {
            at += 1;
            if let Step::Load(Operand::Data(word)) = step {
                *furthest = word.max(*furthest);
            }
            let value = |operand| match operand {
                Operand::Constant(constant) => constant,
                Operand::Accumulator => accumulator,
                Operand::Index => index,
                Operand::Data(word) => data[usize::from(word) % data.len()],
                Operand::Scratch(word) => scratch[usize::from(word % SCRATCH_WORDS)],
            };
            match step {
                Step::Load(operand) => accumulator = value(operand),
                Step::LoadIndex(operand) => index = value(operand),
                Step::Store(word, operand) => scratch[usize::from(word % SCRATCH_WORDS)] = value(operand),
                Step::Compute(how, operand) => match how.of(accumulator, value(operand)) {
                    Some(result) => accumulator = result,
                    None => break,
                },
                Step::Skip(count) => at += count as usize,
                Step::SkipIf(test, operand, [then, otherwise]) => {
                    at += usize::from(if test.holds(accumulator, value(operand)) { then } else { otherwise });
                }
                Step::Return(operand) => return value(operand),
            }
        }
        0
    }
}

impl Arithmetic {
    fn of(self, left: u32, right: u32) -> Option<u32> {
        Some(match self {
            Self::Add => left.wrapping_add(right),
            Self::Subtract => left.wrapping_sub(right),
            Self::Multiply => left.wrapping_mul(right),
            Self::Divide => left.checked_div(right)?,
            Self::Or => left | right,
            Self::And => left & right,
            Self::ShiftLeft => left.wrapping_shl(right),
            Self::ShiftRight => left.wrapping_shr(right),
            Self::ExclusiveOr => left ^ right,
        })
    }
}

impl Test {
    fn holds(self, left: u32, right: u32) -> bool {
        match self {
            Self::Equal => left == right,
            Self::Greater => left > right,
            Self::AtLeast => left >= right,
            Self::SharesBits => left & right != 0,
        }
    }
}
