//! The map as it is sent and stored: its level, and then its fields in that level's layout (R26).

use std::{fmt, sync::Arc};

use gridvault_api::{Level, UnspokenLevel};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use crate::map::Map;

/// The fields that every level has.
#[derive(Serialize)]
struct Common<'a>(#[serde(serialize_with = "Map::serialize")] &'a Map);

#[derive(Deserialize)]
struct ReadCommon(#[serde(deserialize_with = "Map::deserialize")] Map);

pub(crate) fn serialize<S: Serializer>(map: &Map, to: S) -> Result<S::Ok, S::Error> {
    match map.level {
        Level::FIRST => (map.level, Common(map)).serialize(to),
        _ => (map.level, &map.abandonments.aborts, Common(map)).serialize(to),
    }
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Map, D::Error> {
    const MOST_PARTS: usize = 3;
    from.deserialize_tuple(MOST_PARTS, Parts)
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = Map;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a level and a map")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Map, A::Error> {
        let level: Level = next(&mut parts)?;
        if !level.is_known() {
            return Err(Error::custom(UnspokenLevel(level)));
        }
        let aborts = if level >= Level::THIRTEEN { next(&mut parts)? } else { Vec::new() };
        let ReadCommon(mut common) = next(&mut parts)?;
        Arc::make_mut(&mut common.abandonments).aborts = aborts;
        Ok(Map { level, ..common })
    }
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(parts: &mut A) -> Result<T, A::Error> {
    parts.next_element()?.ok_or_else(|| Error::custom("the map is cut short"))
}
