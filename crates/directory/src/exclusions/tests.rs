use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

const PATHS: [&str; 6] = ["secret/", "a/secret/", "a/b.tmp", "Schlüssel", "#recycle/", "keep "];

/// Which of [`PATHS`] the patterns leave out.
fn left_out(patterns: Vec<Pattern>) -> Result<Vec<&'static str>> {
    let exclusions = Exclusions::new(tempfile::tempdir().unwrap().path(), patterns)?;
    let is_excluded =
        |path: &&str| exclusions.excludes("".as_ref(), path.trim_end_matches('/').as_ref(), path.ends_with('/'));
    Ok(PATHS.into_iter().filter(is_excluded).collect())
}

fn left_out_by_list(bytes: &[u8]) -> Result<Vec<&'static str>> {
    left_out(Pattern::list("list", bytes)?)
}

#[test]
fn a_list_means_the_same_however_it_is_saved() {
    for seed in 0..300 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut one_of = |choices: &[&'static str]| choices[random.random_range(..choices.len())];
        let (end, mut text) = (one_of(&["\n", "\r\n", "\r"]), String::new());
        for line in [one_of(&["/secret/", "./secret/", ".//secret//"]), "# a note", "", "*.tmp", "Schlüssel"] {
            text += &[one_of(&["", "  ", "\t"]), line, one_of(&["", " ", "\t", "\u{a0}"]), end].concat();
        }
        let text = text.trim_end_matches(one_of(&[end, "no end"]));
        let wide = || format!("\u{feff}{text}").encode_utf16().collect::<Vec<_>>().into_iter();
        for bytes in [
            text.as_bytes().to_vec(),
            format!("\u{feff}{text}").into_bytes(),
            wide().flat_map(u16::to_le_bytes).collect(),
            wide().flat_map(u16::to_be_bytes).collect(),
        ] {
            assert_eq!(left_out_by_list(&bytes).unwrap(), ["secret/", "a/b.tmp", "Schlüssel"], "seed {seed}: {text:?}");
        }
    }
}

#[test]
fn a_comment_may_be_in_any_encoding_and_an_escaped_blank_stays() {
    assert_eq!(left_out_by_list(b"# Schl\xfcssel\nkeep\\ \r\n#recycle\n").unwrap(), ["keep "]);
    assert_eq!(left_out(vec![Pattern::typed("#recycle"), Pattern::typed("")]).unwrap(), ["#recycle/"]);
}

#[test]
fn white_space_that_is_part_of_a_name_excludes_no_other_name() {
    let names = ["Icon", "Icon\r", "memo", "memo\u{3000}"];
    let excluded = |patterns| {
        let exclusions = Exclusions::new("/".as_ref(), patterns)?;
        Ok::<_, Error>(Vec::from_iter(
            names.into_iter().filter(|it| exclusions.excludes("".as_ref(), it.as_ref(), true)),
        ))
    };
    let by_list = |text: &str| excluded(Pattern::list("list", text.as_bytes()).unwrap());
    for list in [".DS_Store\nIcon\r\r\n\x0c\n", "Icon[\r]\r\n", "._*\nIcon\r\r"] {
        assert_eq!(by_list(list).unwrap(), ["Icon\r"], "{list:?}");
    }
    assert_eq!(by_list("Icon\r\nmemo\\\u{3000} \n").unwrap(), ["Icon", "memo\u{3000}"]);
    assert_eq!(excluded(vec![Pattern::typed("Icon\\\r")]).unwrap(), ["Icon\r"]);
    for doubtful in [by_list("memo\u{3000}\n"), by_list("\u{3000}memo\n"), excluded(vec![Pattern::typed("Icon\r")])] {
        assert!(doubtful.unwrap_err().to_string().contains("white space"));
    }
}

#[test]
fn what_could_match_nothing_is_refused_with_its_line_and_the_reason() {
    for (line, reason) in [
        (&b"Schl\xfcssel"[..], "UTF-8"),
        (b"s\0e\0c\0", "UTF-8"),
        (b"~/secret", "home"),
        (b"$HOME/secret", "home"),
        (br"a\secret", "between folders"),
        (b"\"secret\"", "quotes"),
        (b"- secret", "rsync"),
        (b"secret/ # keys", "comment"),
        (b"a/../secret", "`..`"),
    ] {
        let said = left_out_by_list(&[b"*.tmp\n", line].concat()).unwrap_err().to_string();
        assert!(said.contains("line 2 of list") && said.contains(reason), "{said}");
    }
    assert!(left_out_by_list(br"a\\secret").unwrap().is_empty());
    assert!(left_out_by_list(&[b'#'; MAX_LIST_BYTES + 1]).unwrap_err().to_string().contains("1 MiB"));
}

#[test]
fn a_pattern_that_left_nothing_out_is_known() {
    let exclusions =
        Exclusions::new("/".as_ref(), ["*.tmp", "/secert", "!keep", "keep\\ "].map(Pattern::typed)).unwrap();
    assert!(PATHS.iter().filter(|path| exclusions.excludes("".as_ref(), path.as_ref(), false)).count() == 2);
    assert_eq!(Vec::from_iter(exclusions.unused()), [&Pattern::typed("/secert")]);
}

#[test]
fn an_exception_reaches_into_an_excluded_folder_and_keeps_nothing_else() {
    let files = ["cache/junk", "cache/keep.db", "cache/a/junk", "cache/a/keep.db", "b/cache/keep.db", "notes"];
    for (patterns, kept) in [
        ("cache/ !cache/keep.db", "cache/keep.db notes"),
        ("cache/ !cache/a/keep.db !cache/junk", "cache/junk cache/a/keep.db notes"),
        ("cache/ !cache/*/*.db", "cache/a/keep.db notes"),
        ("cache/ !cache/**/*.db", "cache/keep.db cache/a/keep.db notes"),
        ("cache/ !cache/a/ !cache/a/keep.db", "cache/a/junk cache/a/keep.db notes"),
        ("/cache/ !/cache/a/ !/cache/*/keep.db", "cache/a/junk cache/a/keep.db b/cache/keep.db notes"),
        ("cache/ !cache/**/a/", "cache/a/junk cache/a/keep.db notes"),
        ("cache/ !*/cache/keep.db", "b/cache/keep.db notes"),
        ("cache/ !*.db !cache/junk", "cache/junk notes"),
        ("cache/ !cache/keep.db !*.db", "cache/keep.db notes"),
        ("cache/ !cache/a/ !a/", "cache/a/junk cache/a/keep.db notes"),
        ("* !b/cache/keep.db", "b/cache/keep.db"),
        ("!cache/keep.db cache/", "notes"),
        ("cache/ !cache/keep.db *.db", "notes"),
    ] {
        let exclusions = Exclusions::new("/".as_ref(), patterns.split(' ').map(Pattern::typed)).unwrap();
        let is_kept = |file: &&str| {
            let mut way = Path::new(file).ancestors().filter(|path| *path != "");
            way.all(|path| !exclusions.excludes("".as_ref(), path, path != *file))
        };
        assert_eq!(Vec::from_iter(files.into_iter().filter(is_kept)).join(" "), kept, "{patterns}");
    }
}
