//! A job's backups. Their last field was an `Option` up to disk format 11, and has grown a third alternative.

use gridvault_api::{Backup, Version};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize)]
struct Stored {
    time_ms: u64,
    version: Version,
    began_ms: u64,
    bytes: u64,
    rest: Rest,
}

#[derive(Serialize, Deserialize)]
enum Rest {
    Nothing,
    NewPercent(u8),
    Unproved { new_percent: Option<u8> },
}

pub fn serialize<S: Serializer>(backups: &[Backup], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(backups.iter().map(
        |&Backup { time_ms, version, began_ms, bytes, new_percent, is_unproved }| {
            let rest = if is_unproved {
                Rest::Unproved { new_percent }
            } else {
                new_percent.map_or(Rest::Nothing, Rest::NewPercent)
            };
            Stored { time_ms, version, began_ms, bytes, rest }
        },
    ))
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Backup>, D::Error> {
    let read = |Stored { time_ms, version, began_ms, bytes, rest }| {
        let (new_percent, is_unproved) = match rest {
            Rest::Nothing => (None, false),
            Rest::NewPercent(percent) => (Some(percent), false),
            Rest::Unproved { new_percent } => (new_percent, true),
        };
        Backup { time_ms, version, began_ms, bytes, new_percent, is_unproved }
    };
    Ok(Vec::deserialize(deserializer)?.into_iter().map(read).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Backups(#[serde(with = "super")] Vec<Backup>);

    #[test]
    fn the_backups_of_format_eleven_are_read_and_todays_come_back_as_written() {
        let read = |bytes: Vec<u8>| postcard::from_bytes::<Backups>(&bytes).unwrap();
        for new_percent in [None, Some(200)] {
            let backup =
                Backup { time_ms: 1, version: Version(2), began_ms: 3, bytes: 4, new_percent, is_unproved: false };
            assert_eq!(read(postcard::to_stdvec(&vec![([1u8, 2, 3, 4], new_percent)]).unwrap()).0, [backup]);
            let both = Backups(vec![Backup { is_unproved: true, ..backup }, backup]);
            assert_eq!(read(postcard::to_stdvec(&both).unwrap()), both);
        }
    }
}
