//! Values in etcd are JSON. The long ones that daemons write again and again are compressed.

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::LARGEST_REPORTS;

/// Begins a compressed value, and no JSON.
const COMPRESSED: u8 = 0;
const SHORTEST_COMPRESSED: usize = 2 << 10;
/// A node's allowance counts what it sends, and must bound what control daemons read too.
const MOST_EXPANSION: usize = 32;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("records are plain data")
}

pub fn compress(plain: Vec<u8>) -> Vec<u8> {
    let packed = lz4_flex::compress_prepend_size(&plain);
    match plain.len() >= SHORTEST_COMPRESSED && may_expand(&packed) {
        true => [&[COMPRESSED], &packed[..]].concat(),
        false => plain,
    }
}

pub fn decode<T: DeserializeOwned>(key: &str, value: &[u8]) -> Result<T> {
    let parse = || match value {
        [COMPRESSED, packed @ ..] => {
            ensure!(may_expand(packed), "it would expand too far");
            Ok(serde_json::from_slice(&lz4_flex::decompress_size_prepended(packed)?)?)
        }
        plain => Ok(serde_json::from_slice(plain)?),
    };
    parse().with_context(|| format!("{key} is unreadable: is it from a newer version?"))
}

fn may_expand(packed: &[u8]) -> bool {
    let most = LARGEST_REPORTS.min(MOST_EXPANSION * packed.len());
    lz4_flex::block::uncompressed_size(packed).is_ok_and(|(size, _)| size <= most)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_value_is_compressed_unless_its_reader_would_refuse_that() {
        let varied = String::from_iter((0..1000).map(|number| format!("replica {number} is current; ")));
        for (text, is_compressed) in
            [("short".to_owned(), false), (varied, true), ("x".repeat(100_000), false)]
        {
            let value = compress(encode(&text));
            assert_eq!(value.len() < text.len(), is_compressed);
            assert_eq!(decode::<String>("key", &value).unwrap(), text);
        }
        let bomb = lz4_flex::compress_prepend_size(&encode(&"x".repeat(100_000)));
        for packed in [&bomb[..], &bomb[..100], &[]] {
            assert!(decode::<String>("key", &[&[COMPRESSED], packed].concat()).is_err());
        }
    }
}
