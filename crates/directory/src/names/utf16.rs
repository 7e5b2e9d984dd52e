//! Turns the bytes of a catalog's name into those of Windows, and back.
//!
//! No two names give the same. A byte that Windows has no character for, or would take for a part of a path's syntax, becomes
//! NUL and then itself plus 256. No catalog's name has a NUL, and no call to the system takes one.

const ESCAPED: u16 = 0x100;
const LEADING: std::ops::Range<u16> = 0xd800..0xdc00;

pub fn encode(mut name: &[u8]) -> Vec<u16> {
    let mut units = Vec::with_capacity(name.len());
    while let [first, ..] = *name {
        let character = name[..name.len().min(4)].utf8_chunks().next().and_then(|it| it.valid().chars().next());
        let used = match (character, name) {
            (Some(character), _) if !matches!(character, '\\' | ':' | '\0') => {
                units.extend_from_slice(character.encode_utf16(&mut [0; 2]));
                character.len_utf8()
            }
            // Half of a surrogate pair, unless it would complete one. That pair has other bytes.
            (None, &[0xed, high @ 0xa0..0xc0, low @ 0x80..0xc0, ..])
                if high < 0xb0 || !units.last().is_some_and(|last| LEADING.contains(last)) =>
            {
                units.push(0xd000 | u16::from(high & 0x3f) << 6 | u16::from(low & 0x3f));
                3
            }
            _ => {
                units.extend([0, ESCAPED | u16::from(first)]);
                1
            }
        };
        name = &name[used..];
    }
    units
}

pub fn decode(units: impl Iterator<Item = u16>) -> Vec<u8> {
    let (mut name, mut characters) = (Vec::new(), char::decode_utf16(units));
    while let Some(character) = characters.next() {
        match character.map_err(|half| half.unpaired_surrogate()) {
            Ok('\0') => name.push(characters.next().and_then(Result::ok).map_or(0, |byte| byte as u8)),
            Ok(character) => name.extend(character.encode_utf8(&mut [0; 4]).bytes()),
            Err(half) => name.extend([0xed, 0x80 | (half >> 6 & 0x3f) as u8, 0x80 | (half & 0x3f) as u8]),
        }
    }
    name
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::*;

    #[test]
    fn any_name_of_a_catalog_is_one_step_of_a_path_and_comes_back() {
        let parts: [&[u8]; _] =
            [b"a", b".", b"\\", b":", b"\xff", b"\xed", b"\xed\xa0\xbd", b"\xed\xb8\x80", b"\xc3", "ü😀".as_bytes()];
        let mut dice = StdRng::seed_from_u64(1);
        for length in (0..20_000).map(|round| round % 6) {
            let name = Vec::from_iter((0..length).flat_map(|_| parts.choose(&mut dice).unwrap().to_vec()));
            let units = encode(&name);
            assert!(!units.iter().any(|&unit| "\\/:".encode_utf16().any(|it| it == unit)), "{name:?}");
            assert_eq!(decode(units.into_iter()), name);
        }
    }

    #[test]
    fn any_name_of_windows_comes_back_and_is_utf8_if_it_is_text() {
        let mut dice = StdRng::seed_from_u64(2);
        for length in (0..20_000).map(|round| round % 6) {
            let mut unit =
                || *[0x61, 0xfc, 0xd83d, 0xde00, dice.random_range(0x100..=0xffff)].choose(&mut dice).unwrap();
            let units = Vec::from_iter((0..length).map(|_| unit()));
            let name = decode(units.iter().copied());
            assert_eq!(encode(&name), units);
            assert_eq!(String::from_utf8(name).ok(), String::from_utf16(&units).ok());
        }
    }
}
