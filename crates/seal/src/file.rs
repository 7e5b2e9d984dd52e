//! A secret as text, for a file or for paper. It is read however an editor has saved it, or a person has typed it.

use data_encoding::{Encoding, Specification};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use crate::{
    Secret,
    secret::{Cipher, first},
};

/// The most that a file with a secret or a passphrase may hold.
const MAX_FILE_BYTES: usize = 16 << 10;
const TITLE: &str = "GRIDVAULT SECRET";
/// With these, a secret without a passphrase fills three lines exactly.
const CHECKSUM_BYTES: usize = 3;
/// Guessing a passphrase takes 128 MiB, and a fifth of a second, for each try.
const SCRYPT_LOG_N: u8 = 17;

/// What a secret's file holds.
#[derive(Serialize, Deserialize)]
pub struct SecretFile(Contents);

#[derive(Serialize, Deserialize)]
enum Contents {
    Open([u8; 32], bool),
    /// `Open`, encrypted with a key that scrypt derives from a passphrase.
    Locked {
        salt: [u8; 16],
        sealed: Vec<u8>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFile {
    #[error("it is over the limit of 16 KiB")]
    TooLarge,
    #[error("it is not text, in UTF-8 or UTF-16")]
    NotText,
    #[error("it holds no secret; `gridvault secret create` makes one")]
    NoSecret,
    #[error("line {line} has {character:?}, which no secret has; a line of notes must begin with #")]
    Character { line: usize, character: char },
    #[error("it has {0} letters and digits, but a secret has 60, or 114 with a passphrase")]
    Length(usize),
    #[error("its checksum is wrong, so some letter or digit has been mistyped")]
    Mistyped,
    #[error("a later release has written it")]
    Unknown,
    #[error("it has a passphrase; name a file that holds it with --passphrase-file")]
    NeedsPassphrase,
    #[error("the passphrase is wrong")]
    WrongPassphrase,
    #[error("a passphrase must be one line that is not empty")]
    NotOneLine,
}

pub struct Passphrase(String);

impl Passphrase {
    /// Space around it does not count, nor the way in which a keyboard composes its accents.
    pub fn read(file: &[u8]) -> Result<Self, BadFile> {
        let text: String = text_of(file)?.trim().nfc().collect();
        if text.is_empty() || text.contains(['\n', '\r']) { Err(BadFile::NotOneLine) } else { Ok(Self(text)) }
    }

    /// Each salt gives a key of its own, which is used once, so the nonce can be zero.
    fn cipher(&self, salt: &[u8; 16]) -> Cipher {
        let (mut key, cost) = ([0; 32], scrypt::Params::new(SCRYPT_LOG_N, 8, 1).expect("the cost is valid"));
        scrypt::scrypt(self.0.as_bytes(), salt, &cost, &mut key).expect("the key's length is valid");
        Cipher::new(&key)
    }
}

impl SecretFile {
    pub fn of(secret: &Secret) -> Self {
        Self(Contents::Open(secret.bytes, secret.compresses()))
    }

    /// `salt` must be drawn at random.
    pub fn locked(secret: &Secret, passphrase: &Passphrase, salt: [u8; 16]) -> Self {
        let sealed = passphrase.cipher(&salt).encrypt([0; 12], b"", &Self::of(secret).encoded());
        Self(Contents::Locked { salt, sealed })
    }

    pub fn has_passphrase(&self) -> bool {
        matches!(self.0, Contents::Locked { .. })
    }

    pub fn open(&self, passphrase: Option<&Passphrase>) -> Result<Secret, BadFile> {
        match &self.0 {
            Contents::Open(bytes, compresses) => Ok(Secret::new(*bytes, *compresses)),
            Contents::Locked { salt, sealed } => {
                let cipher = passphrase.ok_or(BadFile::NeedsPassphrase)?.cipher(salt);
                let open = cipher.decrypt([0; 12], b"", sealed).ok_or(BadFile::WrongPassphrase)?;
                postcard::from_bytes::<Self>(&open).or(Err(BadFile::Unknown))?.open(None)
            }
        }
    }

    /// A title, and then groups of four letters and digits.
    pub fn text(&self) -> String {
        let encoded = self.encoded();
        let mut text = format!("{TITLE}\n");
        for (place, symbol) in (1..).zip(base32().encode(&[&encoded[..], &checksum(&encoded)].concat()).chars()) {
            text.push(symbol);
            text.extend((place % 4 == 0).then_some(if place % 20 == 0 { '\n' } else { ' ' }));
        }
        format!("{}\n", text.trim_end())
    }

    pub fn read(file: &[u8]) -> Result<Self, BadFile> {
        let (text, base32) = (text_of(file)?.replace("\r\n", "\n").to_ascii_uppercase(), base32());
        let (mut symbols, mut has_title, mut stray) = (String::new(), false, None);
        for (line, text) in (1..).zip(text.split(['\n', '\r'])) {
            let text: String = text.chars().take_while(|it| *it != '#').filter(|it| it.is_alphanumeric()).collect();
            let after_title = text.strip_prefix(&TITLE.replace(' ', ""));
            has_title |= after_title.is_some();
            let text = after_title.unwrap_or(&text);
            let character = text.chars().find(|it| !it.is_ascii() || *it == 'U');
            stray = stray.or(character.map(|character| BadFile::Character { line, character }));
            symbols.push_str(text);
        }
        let decoded = base32.decode(symbols.as_bytes()).unwrap_or_default();
        match decoded.split_last_chunk() {
            Some((encoded, sum)) if checksum(encoded) == *sum => {
                postcard::from_bytes(encoded).or(Err(BadFile::Unknown))
            }
            // The message must not quote a file that holds something else, such as a token.
            _ if !has_title && !(50..70).contains(&symbols.len()) => Err(BadFile::NoSecret),
            _ if [60, 114].contains(&symbols.len()) => Err(stray.unwrap_or(BadFile::Mistyped)),
            _ => Err(stray.unwrap_or(BadFile::Length(symbols.len()))),
        }
    }

    fn encoded(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector has room")
    }
}

fn checksum(encoded: &[u8]) -> [u8; CHECKSUM_BYTES] {
    first(blake3::hash(encoded).as_bytes())
}

/// Crockford's alphabet, in which the letters that look like 0 and 1 stand for those.
fn base32() -> Encoding {
    let mut specification = Specification::new();
    specification.symbols.push_str("0123456789ABCDEFGHJKMNPQRSTVWXYZ");
    specification.translate.from.push_str("OIL");
    specification.translate.to.push_str("011");
    specification.encoding().expect("the alphabet is valid")
}

/// Windows writes a byte order mark, and PowerShell's `>` writes UTF-16.
fn text_of(file: &[u8]) -> Result<String, BadFile> {
    let utf16 = |text: &[u8], unit: fn([u8; 2]) -> u16| {
        char::decode_utf16(text.as_chunks().0.iter().copied().map(unit)).collect::<Result<String, _>>().ok()
    };
    let text = match file {
        _ if file.len() > MAX_FILE_BYTES => return Err(BadFile::TooLarge),
        [0xff, 0xfe, text @ ..] => utf16(text, u16::from_le_bytes),
        [0xfe, 0xff, text @ ..] => utf16(text, u16::from_be_bytes),
        [0xef, 0xbb, 0xbf, text @ ..] | text => String::from_utf8(text.into()).ok(),
    };
    text.ok_or(BadFile::NotText)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn secret() -> Secret {
        Secret::new(first(&crate::noise("paper", 32)), true)
    }

    fn name_in(file: impl AsRef<[u8]>) -> Result<[u8; 16], BadFile> {
        Ok(SecretFile::read(file.as_ref())?.open(None)?.name())
    }

    #[test]
    fn a_secret_is_read_however_it_was_saved_or_typed() {
        let text = SecretFile::of(&secret()).text();
        assert_eq!(
            text,
            "GRIDVAULT SECRET\n02G2 WNFD ZM2E YMY3 QNCP\n3V9N 9V1G VFDK 19HW 0RNM\nJPCE XDR4 391X P0EX A96G\n"
        );
        for typed in [
            text.replace('\n', "\r\n"),
            format!("# Büro, 2nd drawer\r{}", text.replace('\n', "\r")),
            format!("\u{feff}{text}\n\n"),
            text.to_lowercase().replace(' ', "-"),
            text.replace(['\n', ' '], ""),
            text.replace(' ', "\u{a0}").replace('0', "O").replace('1', "l"),
            text.replace(TITLE, ""),
        ] {
            assert_eq!(name_in(&typed), Ok(secret().name()), "{typed}");
        }
        let utf16 = Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes));
        assert_eq!(name_in(utf16), Ok(secret().name()));
    }

    #[test]
    fn no_slip_of_the_hand_gives_another_secret() {
        let text = SecretFile::of(&secret()).text();
        for (place, right) in text.char_indices().skip(TITLE.len()).filter(|(_, it)| it.is_alphanumeric()) {
            let with = |typed: &str| name_in([&text[..place], typed, &text[place + 1..]].concat());
            assert_eq!(with(if right == '7' { "8" } else { "7" }), Err(BadFile::Mistyped));
            assert_eq!(with(""), Err(BadFile::Length(59)));
            assert!(matches!(with("u"), Err(BadFile::Character { line: 2..=4, character: 'U' })));
        }
        assert_eq!(name_in(""), Err(BadFile::NoSecret));
        assert_eq!(name_in("hunter2"), Err(BadFile::NoSecret));
        assert_eq!(name_in([0xff; 32]), Err(BadFile::NotText));
        assert_eq!(name_in(text.repeat(1000)), Err(BadFile::TooLarge));
    }

    #[test]
    fn a_passphrase_opens_its_secret_however_it_was_saved() {
        let passphrase = |text: &str| Passphrase::read(text.as_bytes()).unwrap();
        let text = SecretFile::locked(&Secret::new([1; 32], false), &passphrase("caf\u{e9} noir"), [2; 16]).text();
        assert_eq!(name_in(&text), Err(BadFile::NeedsPassphrase));
        assert_eq!(name_in(format!("{text}7")), Err(BadFile::Length(115)));
        let open = |typed| SecretFile::read(text.as_bytes()).unwrap().open(Some(&passphrase(typed)));
        let opened = open("\u{feff}cafe\u{301} noir \r\n").unwrap();
        assert_eq!((opened.bytes, opened.compresses()), ([1; 32], false));
        assert_eq!(open("cafe noir").err(), Some(BadFile::WrongPassphrase));
        assert!(Passphrase::read(b" \n").is_err() && Passphrase::read(b"one\ntwo").is_err());
    }
}
