//! How a call's structures lie in its program's memory.
//!
//! The kernel works only with the structures of x86-64. Each of them says once how i386 lays it out
//! ([`on_i386!`](crate::on_i386)), and that description serves to read it, to write it and to measure it.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::Errno;

bitflags::bitflags! {
    /// It is empty for x86-64. On i386, many calls come in several versions, which differ only in these.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Dialect: u8 {
        /// Pointers and `long`s have 32 bits.
        const I386 = 1;
        /// So have times.
        const SHORT_TIMES = 2;
        /// So have files' sizes and offsets, and resource limits.
        const SHORT_SIZES = 4;
        /// Users' and groups' ids have 16 bits.
        const SHORT_IDS = 8;
        /// The structures are those from before Linux 2.2, with 32 signals and small System V figures.
        const OLDEST = 16;
    }
}

/// What a 16-bit field shows of an id that is too large for it.
const OVERFLOW_ID: u32 = 65534;

/// What can be copied to and from the memory of a program of either size.
pub trait UserData: FromBytes + IntoBytes + Immutable + Copy {
    /// Whether i386 lays it out as x86-64 does.
    const IS_ALIKE: bool = false;

    /// Hands over the fields in i386's order. Together they must take no more room there than here.
    fn convert(&mut self, with: &mut Converter);
}

/// Describes structures' layouts on i386, each field or run of fields by a method of [`Converter`].
/// A field that is left out is absent there. A type without a description is the same on both.
#[macro_export]
macro_rules! on_i386 {
    ($($type:ty $({ $($how:ident($($field:ident),*)),* $(; $gap:literal more)? })?;)*) => {$(
        $crate::on_i386!(@one $type $({ $($($how $field)*)* ; $($gap)? })?);
    )*};
    (@one $type:ty) => {
        impl $crate::UserData for $type {
            const IS_ALIKE: bool = true;

            fn convert(&mut self, with: &mut $crate::Converter) {
                with.same(self);
            }
        }
    };
    (@one $type:ty { $($how:ident $field:ident)* ; $($gap:literal)? }) => {
        impl $crate::UserData for $type {
            fn convert(&mut self, with: &mut $crate::Converter) {
                $(with.$how(&mut self.$field);)*
                $(with.gap($gap);)?
            }
        }
    };
}

on_i386! { u8; u16; u32; i32; u64; i64; }

/// C's `unsigned long`.
impl UserData for usize {
    fn convert(&mut self, with: &mut Converter) {
        with.word(self);
    }
}

/// C's `long`.
impl UserData for isize {
    fn convert(&mut self, with: &mut Converter) {
        with.long(self);
    }
}

impl<T: UserData, const COUNT: usize> UserData for [T; COUNT] {
    const IS_ALIKE: bool = T::IS_ALIKE;

    fn convert(&mut self, with: &mut Converter) {
        self.iter_mut().for_each(|item| item.convert(with));
    }
}

crate::user_struct! {
    /// `off_t`.
    pub struct FileOffset {
        pub bytes: i64,
    }

    /// `uid_t` or `gid_t`.
    pub struct OwnerId {
        pub number: u32,
    }
}

on_i386! {
    FileOffset { size(bytes) };
    OwnerId { id(number) };
}

impl Dialect {
    #[inline]
    pub fn is_i386(self) -> bool {
        !self.is_empty()
    }

    /// The size of a pointer.
    #[inline]
    pub fn word_size(self) -> usize {
        if self.is_i386() { 4 } else { 8 }
    }

    /// Whether a `T` can be copied as it is.
    #[inline]
    pub fn keeps<T: UserData>(self) -> bool {
        T::IS_ALIKE || !self.is_i386()
    }

    pub fn size_of<T: UserData>(self) -> usize {
        if self.keeps::<T>() { size_of::<T>() } else { self.run(&mut T::new_zeroed(), Bytes::Counted).0 }
    }

    /// The `T` with which `bytes` begin, if they are long enough.
    pub fn decode<T: UserData>(self, bytes: &[u8]) -> Option<T> {
        let (mut value, bytes) = (T::new_zeroed(), bytes.get(..self.size_of::<T>())?);
        self.run(&mut value, Bytes::From(bytes));
        Some(value)
    }

    /// Gives the start of `room`, which must be zeros. Fails if a file's size or offset doesn't fit.
    pub fn encode_in<T: UserData>(self, mut value: T, room: &mut T) -> Result<&[u8], Errno> {
        match self.run(&mut value, Bytes::To(room.as_mut_bytes())) {
            (size, false) => Ok(&room.as_bytes()[..size]),
            (_, true) => Err(Errno::EOVERFLOW),
        }
    }

    /// For a `T` that holds no file's size or offset.
    pub fn encode<T: UserData>(self, value: T) -> Vec<u8> {
        self.encode_in(value, &mut T::new_zeroed()).unwrap_or_default().to_vec()
    }

    /// A user's or a group's id, as far as it can be shown.
    pub fn shown_id(self, id: u32) -> u32 {
        if self.contains(Self::SHORT_IDS) && id > u16::MAX.into() { OVERFLOW_ID } else { id }
    }

    /// The id that a program means. All ones stay all ones.
    pub fn meant_id(self, id: u32) -> u32 {
        match id as u16 {
            _ if !self.contains(Self::SHORT_IDS) => id,
            u16::MAX => u32::MAX,
            short => short.into(),
        }
    }

    /// Gives the size in the program's memory, and whether something didn't fit.
    fn run<T: UserData>(self, value: &mut T, bytes: Bytes) -> (usize, bool) {
        let mut converter = Converter { dialect: self, bytes, done: 0, has_overflowed: false };
        if self.keeps::<T>() {
            converter.same(value);
        } else {
            value.convert(&mut converter);
        }
        (converter.done, converter.has_overflowed)
    }
}

enum Bytes<'a> {
    Counted,
    From(&'a [u8]),
    To(&'a mut [u8]),
}

/// Goes through a structure of i386, and carries each field to or from that of x86-64.
/// A method for 64-bit numbers takes arrays of them too.
pub struct Converter<'a> {
    dialect: Dialect,
    bytes: Bytes<'a>,
    done: usize,
    has_overflowed: bool,
}

impl Converter<'_> {
    #[inline]
    pub fn has(&self, habit: Dialect) -> bool {
        self.dialect.contains(habit)
    }

    /// Bytes that are written as zeros, and ignored.
    #[inline]
    pub fn gap(&mut self, bytes: usize) {
        self.done += bytes;
    }

    pub fn same(&mut self, field: &mut (impl FromBytes + IntoBytes + ?Sized)) {
        let field = field.as_mut_bytes();
        let place = self.done..self.done + field.len();
        self.done = place.end;
        match &mut self.bytes {
            Bytes::Counted => {}
            Bytes::From(bytes) => field.copy_from_slice(&bytes[place]),
            Bytes::To(bytes) => bytes[place].copy_from_slice(field),
        }
    }

    pub fn nested(&mut self, field: &mut impl UserData) {
        field.convert(self);
    }

    /// A pointer or an `unsigned long`.
    pub fn word(&mut self, field: &mut (impl FromBytes + IntoBytes)) {
        self.halves(field, |wide| wide as u32, u64::from);
    }

    pub fn long(&mut self, field: &mut (impl FromBytes + IntoBytes)) {
        self.halves(field, |wide| wide as u32, |half| half as i32 as u64);
    }

    /// An `unsigned long` whose largest value stands for all that are larger.
    pub fn bound(&mut self, field: &mut (impl FromBytes + IntoBytes)) {
        let widen = |half: u32| if half == u32::MAX { u64::MAX } else { half.into() };
        self.halves(field, |wide| wide.try_into().unwrap_or(u32::MAX), widen);
    }

    /// The low 16 bits of a number.
    pub fn short(&mut self, field: &mut (impl FromBytes + IntoBytes)) {
        self.same(&mut field.as_mut_bytes()[..2]);
    }

    /// `time_t`.
    pub fn time(&mut self, field: &mut (impl FromBytes + IntoBytes)) {
        if self.has(Dialect::SHORT_TIMES) { self.long(field) } else { self.same(field) }
    }

    /// A `long`, which is padded beside a time of 64 bits. C libraries leave anything in the padding.
    #[inline]
    pub fn nanos(&mut self, field: &mut i64) {
        self.long(field);
        self.gap(if self.has(Dialect::SHORT_TIMES) { 0 } else { 4 });
    }

    /// `off_t`.
    pub fn size<T: FromBytes + IntoBytes + PartialEq + Copy>(&mut self, field: &mut T) {
        let whole = *field;
        if self.has(Dialect::SHORT_SIZES) {
            self.long(field);
        } else {
            self.same(field);
        }
        self.has_overflowed |= matches!(self.bytes, Bytes::To(_)) && *field != whole;
    }

    /// `uid_t` or `gid_t`.
    pub fn id(&mut self, field: &mut u32) {
        *field = self.dialect.shown_id(*field);
        if self.has(Dialect::SHORT_IDS) {
            self.short(field);
        } else {
            self.same(field);
        }
        *field = self.dialect.meant_id(*field);
    }

    fn halves(
        &mut self,
        field: &mut (impl FromBytes + IntoBytes),
        narrow: impl Fn(u64) -> u32,
        widen: impl Fn(u32) -> u64,
    ) {
        for number in field.as_mut_bytes().as_chunks_mut().0 {
            let mut half = narrow(u64::from_le_bytes(*number));
            self.same(&mut half);
            *number = widen(half).to_le_bytes();
        }
    }
}
