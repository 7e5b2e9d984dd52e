//! Patterns as they are written on Windows: a backslash is a slash, a path may begin with its drive, and case does not matter.
//!
//! All of that ends up in the translation, which a version records. So it means the same to a restore on any system.

use std::path::Path;

use super::Pattern;

pub(super) fn translate(pattern: &Pattern, top: &Path) -> Result<Option<String>, String> {
    let text = pattern.text.replace('\\', "/");
    let (negation, body) = text.trim().split_at(usize::from(text.trim().starts_with('!')));
    let text = if body.split_once('%').is_some_and(|(before, rest)| before.is_empty() && rest.contains('%')) {
        return Err("variables are not filled in; write the path".into());
    } else if body.starts_with("//") || body.contains(':') {
        let top = std::path::absolute(top).map_err(|error| error.to_string())?;
        let outside = || format!("it lies outside {}; write the path from there down", top.display());
        format!("{negation}/{}", within(&top.to_string_lossy().replace('\\', "/"), body).ok_or_else(outside)?)
    } else {
        text
    };
    Ok(Pattern { text, line: pattern.line.clone() }.translate(top)?.as_deref().map(in_either_case))
}

fn within<'a>(top: &str, path: &'a str) -> Option<&'a str> {
    let top = top.trim_end_matches('/');
    let (start, rest) = path.split_at_checked(top.len())?;
    rest.strip_prefix('/').filter(|rest| start.eq_ignore_ascii_case(top) && !rest.is_empty())
}

/// Only for the letters of ASCII, since the library's classes go by bytes.
fn in_either_case(line: &str) -> String {
    let (mut folded, mut rest) = (String::new(), line);
    while let Some(first) = rest.chars().next() {
        let length = if first == '[' { super::class_length(rest) } else { first.len_utf8() };
        match first.is_ascii_alphabetic() {
            true => folded.extend(['[', first.to_ascii_lowercase(), first.to_ascii_uppercase(), ']']),
            false if first == '[' && length > 1 => folded.push_str(&class_in_either_case(&rest[..length])),
            false => folded.push_str(&rest[..length]),
        }
        rest = &rest[length..];
    }
    folded
}

/// Adds the other case of each letter that the class names, by itself or in a range.
fn class_in_either_case(class: &str) -> String {
    let (start, end) = (1 + usize::from(class[1..].starts_with(['!', '^'])), class.len() - 1);
    let members = Vec::from_iter(class[start..end].chars());
    let (mut rest, mut others, mut last_dash) = (&members[..], String::new(), 0);
    loop {
        let range;
        (range, rest) = match *rest {
            [first, '-', last, ..] => (first..=last, &rest[3..]),
            [only, ..] => (only..=only, &rest[1..]),
            [] => break,
        };
        // A last dash stands for itself, and must stay last.
        last_dash = usize::from(range == ('-'..='-'));
        let pairs = ('a'..='z').zip('A'..='Z').flat_map(|(small, large)| [(small, large), (large, small)]);
        others.extend(pairs.filter(|(letter, _)| range.contains(letter)).map(|(_, other)| other));
    }
    format!("{}{others}{}", &class[..end - last_dash], &class[end - last_dash..])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Exclusions;

    #[test]
    fn a_pattern_from_windows_leaves_the_same_out_on_any_system() {
        let patterns = ["*.TMP", r"AppData\Local\Temp\", r"!appdata\local\temp\Keep.db", "[x-z]{1}"];
        let lines = patterns.map(|text| translate(&Pattern::typed(text), "/nowhere".as_ref()).unwrap().unwrap());
        let exclusions = Exclusions::of_translations(lines.into()).unwrap();
        let excludes = |path: &str| exclusions.excludes("".as_ref(), path.as_ref(), false);
        assert!(["a/b.tmp", "c.Tmp", "APPDATA/Local/temp/x", "y{1}", "Y{1}"].into_iter().all(excludes));
        assert!(!["a/btmp", "AppData/Local/Temp/keep.DB", "a/AppData/Local/Temp/x", "W{1}"].into_iter().any(excludes));
    }

    #[test]
    fn case_does_not_matter_in_a_class() {
        let excludes = |pattern: &str, path: &str| {
            let line = translate(&Pattern::typed(pattern), "/nowhere".as_ref()).unwrap().unwrap();
            Exclusions::of_translations(vec![line]).unwrap().excludes("".as_ref(), path.as_ref(), false)
        };
        assert!(excludes("*.[ch]", "MAIN.C") && excludes("*.[!ch]", "MAIN.O") && !excludes("*.[!ch]", "MAIN.C"));
        assert!(["a", "A", "-"].iter().all(|name| excludes("[a-]", name)) && !excludes("[a-]", "5"));
        assert!(excludes("[]B-D]", "c") && excludes("[]B-D]", "]") && !excludes("[]B-D]", "e"));
    }

    #[test]
    fn a_path_with_a_drive_must_lie_in_the_directory() {
        assert_eq!(within("C:/Users/", "c:/users/bob/*.o"), Some("bob/*.o"));
        assert_eq!(
            [within("C:/Users", "C:/Users2/x"), within("C:/Users", "C:/Users/"), within("C:/", "D:/x")],
            [None; 3]
        );
        for text in [r"D:\x", r"%TEMP%\x", r"\\server\share\x"] {
            assert!(translate(&Pattern::typed(text), "/nowhere".as_ref()).is_err(), "{text}");
        }
    }
}
