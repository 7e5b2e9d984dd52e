//! The names in a key's folder, which holds both its versions and the next parts of longer keys.

use gridvault_api::Version;

pub const LATEST: &str = "latest";

#[derive(Debug, PartialEq)]
pub enum Name<'a> {
    /// `None` for the latest.
    Version(Option<Version>),
    Part(&'a str),
}

impl<'a> Name<'a> {
    /// Accepts only the one spelling that a listing shows.
    pub fn parse(name: &'a str) -> Option<Self> {
        let part = name.strip_prefix('%').unwrap_or(name);
        match name.parse::<u64>() {
            _ if name == LATEST => Some(Self::Version(None)),
            Ok(number) if number.to_string() == name => Some(Self::Version(Some(Version(number)))),
            _ => (of_part(part) == name).then_some(Self::Part(part)),
        }
    }
}

/// The name of the folder for what lies between two slashes of a key.
pub fn of_part(part: &str) -> String {
    let is_taken =
        matches!(part, LATEST | "." | "..") || part.starts_with('%') || part.bytes().all(|it| it.is_ascii_digit());
    if is_taken { format!("%{part}") } else { part.into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_part_has_one_name_which_no_version_has() {
        for (part, name) in [("a", "a"), ("", "%"), (".", "%."), ("..", "%.."), ("latest", "%latest")]
            .into_iter()
            .chain([("007", "%007"), ("7", "%7"), ("+7", "+7"), ("%", "%%"), ("a%", "a%")])
        {
            assert_eq!((&*of_part(part), Name::parse(name)), (name, Some(Name::Part(part))));
        }
        assert_eq!(["7", "latest"].map(Name::parse), [Some(Version(7)), None].map(|it| Some(Name::Version(it))));
        assert_eq!(["007", "%a"].map(Name::parse), [None, None]);
    }
}
