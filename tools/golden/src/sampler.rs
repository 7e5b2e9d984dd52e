//! A deserializer that makes a value of any type up, and notes the layout and postcard's bytes of all that it is asked for.
//!
//! Each option has a value, and each list one item. A script picks the variants of the first enums, and the others get
//! their first.

use std::any::type_name;

use gridvault_api::{Grant, Level, TokenKey};
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{
        DeserializeSeed, EnumAccess, Error as _, IntoDeserializer, MapAccess, SeqAccess, VariantAccess, Visitor,
        value::Error,
    },
};

/// As long as the fragment of a payload of [`PAYLOAD_BYTES`].
const BYTES: &[u8] = b"bytes";
const PAYLOAD_BYTES: u16 = 9;

/// An enum that a sample has met.
pub struct Met {
    pub name: &'static str,
    pub variants: &'static [&'static str],
    pub chosen: u32,
}

pub struct Sampler<'a> {
    script: &'a [u32],
    pub bytes: Vec<u8>,
    pub enums: Vec<Met>,
    /// The layout and the bytes of each struct and variant under which all enums have their first variant.
    pub shapes: Vec<(String, Vec<u8>)>,
    /// The Rust types that are being made, outermost first, each with its place among its neighbours.
    within: Vec<(&'static str, u16)>,
    /// The layout of what was made last.
    layout: String,
}

impl<'a> Sampler<'a> {
    pub fn new(script: &'a [u32]) -> Self {
        Self { script, bytes: vec![], enums: vec![], shapes: vec![], within: vec![], layout: String::new() }
    }

    /// Returns a value and its layout.
    pub fn sample<T: Deserialize<'static>>(&mut self) -> Result<(T, String), Error> {
        self.part(std::marker::PhantomData, 0)
    }

    fn part<'de, S: DeserializeSeed<'de>>(&mut self, seed: S, place: usize) -> Result<(S::Value, String), Error> {
        self.within.push((type_name::<S::Value>(), place as u16));
        let value = seed.deserialize(&mut *self)?;
        self.within.pop();
        Ok((value, std::mem::take(&mut self.layout)))
    }

    /// For the few types that refuse most values.
    fn is_within(&self, name: &str) -> bool {
        self.within.iter().any(|(outer, _)| outer.trim_end_matches('>').ends_with(name) && !outer.contains(','))
    }

    /// Neighbours differ, and take two bytes.
    fn number(&self) -> u16 {
        match self.within.last() {
            _ if self.is_within("::Prefix") => 1,
            _ if self.is_within("::Payload") => PAYLOAD_BYTES,
            // A table has its versions by their own numbers.
            _ if self.is_within("::Version") => 300,
            last => 300 + last.map_or(0, |(_, place)| *place),
        }
    }

    fn leaf<T: Serialize>(&mut self, layout: &str, value: T) -> T {
        self.bytes.extend(postcard::to_stdvec(&value).expect("it is a plain value"));
        self.layout = layout.into();
        value
    }

    /// Returns the value that `visitor` makes of so many parts, and their layouts.
    fn parts<'de, V: Visitor<'de>>(&mut self, count: usize, visitor: V) -> Result<(V::Value, Vec<String>), Error> {
        let mut parts = Parts { sampler: self, count, layouts: Vec::new() };
        Ok((visitor.visit_seq(&mut parts)?, parts.layouts))
    }

    fn fields<'de, V: Visitor<'de>>(&mut self, names: &[&str], visitor: V) -> Result<V::Value, Error> {
        let (value, layouts) = self.parts(names.len(), visitor)?;
        let fields = Vec::from_iter(names.iter().zip(layouts).map(|(name, layout)| format!("{name}: {layout}")));
        self.layout = format!("{{ {} }}", fields.join(", "));
        Ok(value)
    }

    /// Notes the shape of what `make` makes. Whatever holds that knows it only by its `name`.
    fn named<T>(&mut self, name: &str, make: impl FnOnce(&mut Self) -> Result<T, Error>) -> Result<T, Error> {
        self.shape(name, name, make)
    }

    fn shape<T>(
        &mut self,
        name: &str,
        title: &str,
        make: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (start, enums) = (self.bytes.len(), self.enums.len());
        let value = make(self)?;
        let layout = std::mem::replace(&mut self.layout, name.into());
        if self.enums[enums..].iter().all(|met| met.chosen == 0) {
            self.shapes.push((format!("{title} {layout}"), self.bytes[start..].to_vec()));
        }
        Ok(value)
    }
}

macro_rules! leaves {
    ($($method:ident, $visit:ident, $layout:literal, |$sampler:ident| $value:expr;)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            let $sampler = &*self;
            let value = $value;
            visitor.$visit(self.leaf($layout, value))
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Sampler<'_> {
    type Error = Error;

    leaves! {
        deserialize_bool, visit_bool, "bool", |_it| true;
        deserialize_u8, visit_u8, "u8", |it| if it.is_within("::Level") { Level::FIRST.0 } else { 1 };
        deserialize_u16, visit_u16, "u16", |it| it.number();
        deserialize_u32, visit_u32, "u32", |it| u32::from(it.number());
        deserialize_u64, visit_u64, "u64", |it| u64::from(it.number());
        deserialize_u128, visit_u128, "u128", |it| u128::from(it.number());
        deserialize_i32, visit_i32, "i32", |it| -i32::from(it.number());
        deserialize_i64, visit_i64, "i64", |it| -i64::from(it.number());
        deserialize_f32, visit_f32, "f32", |it| f32::from(it.number());
        deserialize_f64, visit_f64, "f64", |it| f64::from(it.number());
        deserialize_bytes, visit_borrowed_bytes, "bytes", |_it| BYTES;
        deserialize_byte_buf, visit_borrowed_bytes, "bytes", |_it| BYTES;
        deserialize_string, visit_string, "text", |it| match it.is_within("::Token") {
            true => TokenKey([0; 32]).sign(&Grant::founder()).text().expose().to_owned(),
            false => "text".to_owned(),
        };
    }

    serde::forward_to_deserialize_any!(i8 i16 i128 char identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom(format!("there is no sample of a {}", type_name::<V::Value>())))
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_string(visitor)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.leaf("()", ());
        visitor.visit_unit()
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.bytes.push(1);
        let value = visitor.visit_some(&mut *self)?;
        self.layout.push('?');
        Ok(value)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.bytes.push(1);
        let (value, layouts) = self.parts(1, visitor)?;
        self.layout = format!("[{}]", layouts.concat());
        Ok(value)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.bytes.push(1);
        let mut parts = Parts { sampler: self, count: 2, layouts: Vec::new() };
        let value = visitor.visit_map(&mut parts)?;
        self.layout = format!("[({})]", parts.layouts.join(", "));
        Ok(value)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        let (value, layouts) = self.parts(count, visitor)?;
        self.layout = match &layouts[..] {
            [first, _, _, ..] if layouts.iter().all(|it| it == first) => format!("[{first}; {}]", layouts.len()),
            _ => format!("({})", layouts.join(", ")),
        };
        Ok(value)
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, name: &'static str, visitor: V) -> Result<V::Value, Error> {
        self.named(name, |it| it.deserialize_unit(visitor))
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: &'static str, visitor: V) -> Result<V::Value, Error> {
        // Without this, the one type would have a line for each place that it has.
        self.within.push((type_name::<V::Value>(), 0));
        let value = self.named(name, |it| visitor.visit_newtype_struct(it));
        self.within.pop();
        value
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(name, |it| it.deserialize_tuple(count, visitor))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(name, |it| it.fields(fields, visitor))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let chosen = self.script.get(self.enums.len()).copied().unwrap_or(0);
        self.enums.push(Met { name: type_name::<V::Value>(), variants, chosen });
        self.shape(name, &format!("{name}::{}", variants[chosen as usize]), |it| {
            visitor.visit_enum(Variant(it, chosen))
        })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

struct Parts<'a, 'b> {
    sampler: &'a mut Sampler<'b>,
    count: usize,
    layouts: Vec<String>,
}

impl<'de> SeqAccess<'de> for Parts<'_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        if self.layouts.len() == self.count {
            return Ok(None);
        }
        let (value, layout) = self.sampler.part(seed, self.layouts.len())?;
        self.layouts.push(layout);
        Ok(Some(value))
    }
}

impl<'de> MapAccess<'de> for Parts<'_, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.next_element_seed(seed)?.ok_or_else(|| Error::custom("a value has no key"))
    }
}

struct Variant<'a, 'b>(&'a mut Sampler<'b>, u32);

impl<'de> EnumAccess<'de> for Variant<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(self.0.leaf("", self.1).into_deserializer())?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.0.layout = "()".into();
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        let value;
        (value, self.0.layout) = self.0.part(seed, 0)?;
        Ok(value)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.0.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &'static [&'static str], visitor: V) -> Result<V::Value, Error> {
        self.0.fields(fields, visitor)
    }
}
