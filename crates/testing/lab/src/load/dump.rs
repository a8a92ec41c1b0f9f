//! The load's keys as a file that Redis reads when it starts. That fills it several times as fast as commands do.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use dispatch::protocol::stamped_value;

use super::codec::redis_key;
use super::prepare::{KEY_COUNT, redis_keys_in};

const START: &[u8] = b"REDIS0009";
const TABLE_SIZES: u8 = 0xfb;
const STRING: u8 = 0;
/// A checksum of zero is not checked.
const END: [u8; 9] = [0xff, 0, 0, 0, 0, 0, 0, 0, 0];
const LONG_LENGTH: u8 = 0x80;

pub fn write_redis_dump(path: &Path, heap: u64) -> io::Result<()> {
    let (mut file, keys) = (BufWriter::new(File::create(path)?), redis_keys_in(heap));
    file.write_all(&[START, &[TABLE_SIZES], &length(keys as usize + 1), &length(0)].concat())?;
    let mut add = |key: &[u8], value: &[u8]| {
        [&[STRING], &length(key.len())[..], key, &length(value.len()), value]
            .iter()
            .try_for_each(|part| file.write_all(part))
    };
    (0..keys).try_for_each(|key| add(&redis_key(key), &stamped_value(key, 0)))?;
    add(KEY_COUNT, keys.to_string().as_bytes())?;
    file.write_all(&END)?;
    file.flush()
}

fn length(count: usize) -> [u8; 5] {
    let [a, b, c, d] = (count as u32).to_be_bytes();
    [LONG_LENGTH, a, b, c, d]
}
