//! A file with a secret or a passphrase, and the sealed metadata of a root.

use gridvault_seal::{Passphrase, Secret, SecretFile};

pub fn run(input: &[u8]) {
    if let Ok(file) = SecretFile::read(input) {
        assert_eq!(SecretFile::read(file.text().as_bytes()).map(|again| again.text()), Ok(file.text()));
        _ = file.open(None);
    }
    _ = Passphrase::read(input);
    assert_eq!(Secret::new([1; 32], true).open_metadata(input), None);
}

pub fn seeds() -> Vec<Vec<u8>> {
    let secret = Secret::new([1; 32], true);
    let locked = SecretFile::locked(&secret, &Passphrase::read(b"word").unwrap(), [2; 16]);
    let utf16 = format!("\u{feff}{}", locked.text()).encode_utf16().flat_map(u16::to_le_bytes).collect();
    vec![SecretFile::of(&secret).text().into(), utf16, [&b"sealed "[..], &[0; 40]].concat()]
}
