//! How a file's name, which may hold any bytes, is written as text.

use std::fmt::Write;

/// Escapes a name or a path, so that it can neither control a terminal nor be taken for another.
pub fn escaped(name: &[u8]) -> String {
    let mut escaped = String::new();
    for chunk in name.utf8_chunks() {
        for c in chunk.valid().chars() {
            if c.is_control() || c == '\\' { escaped.extend(c.escape_default()) } else { escaped.push(c) }
        }
        let _ = write!(escaped, "{}", chunk.invalid().escape_ascii());
    }
    escaped
}
