//! A list of patterns, as a person or an editor may have saved it.

use gridvault_directory::{Exclusions, Pattern};

pub fn run(input: &[u8]) {
    let Ok(listed) = Pattern::list("list", input) else { return };
    let typed = Vec::from_iter(listed.iter().map(|pattern| Pattern::typed(&pattern.text)));
    for patterns in [listed, typed] {
        let count = patterns.len();
        if let Ok(exclusions) = Exclusions::new("/".as_ref(), patterns) {
            assert!(exclusions.unused().count() <= count);
        }
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let text = "\u{feff}./secret/\r\n  # a note\n!*.{a,b}\n[]{]x\\ \nSchlüssel/**\n";
    vec![text.into(), text.encode_utf16().flat_map(u16::to_le_bytes).collect()]
}
