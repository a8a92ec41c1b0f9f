//! A path is any bytes, and specs hold text. So a byte that is no part of UTF-8 is written as one of the last 128
//! characters of Unicode, which are for private use. Such a character in a path is written as its four bytes.

const FIRST_ESCAPE: u32 = 0x10_ff00;

pub fn from_bytes(path: &[u8]) -> String {
    let escape =
        |byte: &u8| char::from_u32(FIRST_ESCAPE + u32::from(*byte)).expect("it is in the last plane");
    let mut text = String::with_capacity(path.len());
    for chunk in path.utf8_chunks() {
        for letter in chunk.valid().chars() {
            match escaped_byte(letter) {
                Some(_) => text.extend(letter.encode_utf8(&mut [0; 4]).as_bytes().iter().map(escape)),
                None => text.push(letter),
            }
        }
        text.extend(chunk.invalid().iter().map(escape));
    }
    text
}

pub fn to_bytes(text: &str) -> Vec<u8> {
    let mut path = Vec::with_capacity(text.len());
    for letter in text.chars() {
        match escaped_byte(letter) {
            Some(byte) => path.push(byte),
            None => path.extend(letter.encode_utf8(&mut [0; 4]).as_bytes()),
        }
    }
    path
}

fn escaped_byte(letter: char) -> Option<u8> {
    u32::from(letter).checked_sub(FIRST_ESCAPE).map(|byte| byte as u8).filter(|byte| !byte.is_ascii())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_path_comes_back_and_ordinary_ones_are_their_own_text() {
        assert_eq!(from_bytes("/café".as_bytes()), "/café");
        for path in [&b"/caf\xe9"[..], b"\xff\xc3/\x80", "\u{10ffe9}".as_bytes(), "\u{10ff2f}".as_bytes()] {
            assert_eq!(to_bytes(&from_bytes(path)), path);
        }
    }
}
