//! Golden bytes: what a level sends and stores, as lines of text that tests compare with the files beside this crate (R26).
//!
//! A test names the types that are sent or stored whole. Each struct and each variant under those gets a line, with its
//! layout and a sample's bytes. No line depends on variants that are added later, so a later level only adds lines, and
//! has them in a folder of its own. `scripts/golden` writes the folder of a level that has no file `RELEASED`.

mod sampler;

use std::{collections::BTreeSet, fs, path::Path};

use data_encoding::HEXLOWER;
use gridvault_api::Level;
use serde::{Serialize, de::DeserializeOwned};

use crate::sampler::Sampler;

#[derive(Default)]
pub struct Golden {
    lines: BTreeSet<String>,
    /// The enums whose variants have all been sampled.
    explored: BTreeSet<&'static str>,
}

impl Golden {
    /// Adds a type that is sent or stored as `name`, with all that it can hold.
    pub fn add<T: Serialize + DeserializeOwned>(&mut self, name: &str) {
        let mut scripts = vec![Vec::new()];
        while let Some(script) = scripts.pop() {
            let mut sampler = Sampler::new(&script);
            let (value, layout) = sampler.sample::<T>().unwrap_or_else(|error| panic!("{name} {script:?}: {error}"));
            let written = postcard::to_stdvec(&value).expect("it was decoded");
            let same = written.iter().zip(&sampler.bytes).take_while(|(ours, theirs)| ours == theirs).count();
            let (ours, theirs) = (HEXLOWER.encode(&written[same..]), HEXLOWER.encode(&sampler.bytes[same..]));
            assert!(
                ours == theirs,
                "from byte {same} on, {name} {script:?} is read as {theirs:.80}, and written as {ours:.80}"
            );
            postcard::from_bytes::<T>(&written).unwrap_or_else(|error| panic!("{name} {script:?}: {error}"));
            if script.is_empty() {
                self.note(&format!("{name}: {layout}"), &written);
            }
            sampler.shapes.iter().for_each(|(shape, bytes)| self.note(shape, bytes));
            for (at, met) in sampler.enums.iter().enumerate().filter(|(_, met)| self.explored.insert(met.name)) {
                let choices = || sampler.enums[..at].iter().map(|before| before.chosen);
                let others = (0..).zip(met.variants).skip(1).filter(|(_, name)| **name != "Unused");
                scripts.extend(others.map(|(other, _)| Vec::from_iter(choices().chain([other]))));
            }
        }
    }

    /// Adds bytes that the test has made itself, or their digest.
    pub fn note(&mut self, name: &str, bytes: &[u8]) {
        self.lines.insert(format!("{name} = {}", HEXLOWER.encode(bytes)).trim_end().into());
    }

    /// Panics unless the files named `suite` have exactly these lines.
    pub fn check(self, suite: &str) {
        let (home, writes) = (Path::new(env!("CARGO_MANIFEST_DIR")), std::env::var_os("GRIDVAULT_WRITE_GOLDEN"));
        if let Err(why) = self.compare(home, Level::NEWEST, suite, writes.is_some()) {
            panic!("{why}\nSee \"Change a format\" in CONTRIBUTING.md.");
        }
    }

    fn compare(mut self, home: &Path, newest: Level, suite: &str, writes: bool) -> Result<(), String> {
        for level in Level::FIRST.0..=newest.0 {
            let folder = home.join(format!("level-{level}"));
            let file = folder.join(format!("{suite}.txt"));
            let is_released = folder.join("RELEASED").exists();
            if writes && !is_released {
                let text = String::from_iter(self.lines.iter().flat_map(|line| [line, "\n"]));
                fs::create_dir_all(&folder).and_then(|()| fs::write(&file, text)).map_err(|it| it.to_string())?;
            }
            let kept = fs::read_to_string(&file).unwrap_or_default();
            let gone = Vec::from_iter(kept.lines().filter(|line| !self.lines.remove(*line)));
            if !gone.is_empty() || (level == newest.0 && !self.lines.is_empty()) {
                let advice = match is_released {
                    true => "That level is released, so the change needs a new one.",
                    false => "That level is not released yet. If the change is meant, run `scripts/golden`.",
                };
                let (gone, new) = (shortest(gone), shortest(self.lines.iter().map(String::as_str).collect()));
                return Err(format!("Level {level} has changed. {advice}\nGone:\n{gone}New:\n{new}"));
            }
        }
        Ok(())
    }
}

/// A change shows in every type that holds the changed one, which has the shortest line.
fn shortest(mut lines: Vec<&str>) -> String {
    lines.sort_by_key(|line| line.len());
    lines.iter().take(8).map(|line| format!("  {line:.400}\n")).collect()
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    /// Each use is one release's version of the same two types.
    macro_rules! golden {
        ({ $($fields:tt)* }, { $($variants:tt)* }) => {{
            #[derive(Serialize, Deserialize)]
            struct Inner { $($fields)* }
            #[derive(Serialize, Deserialize)]
            enum Nested { $($variants)* }
            #[derive(Serialize, Deserialize)]
            enum Outer { First, Second(Vec<Option<Nested>>) }
            let mut golden = Golden::default();
            golden.add::<Outer>("outer");
            golden
        }};
    }

    #[test]
    fn r26_any_change_to_a_released_level_fails_and_a_new_level_may_only_add() {
        let home = tempfile::tempdir().unwrap();
        let passes = |golden: Golden, level, writes| golden.compare(home.path(), Level(level), "s", writes).is_ok();
        let released = || golden!({ a: u64, b: u64 }, { A, B(Inner), C(Inner) });
        let extended = || golden!({ a: u64, b: u64 }, { A, B(Inner), C(Inner), D });
        assert!(!passes(released(), 12, false) && passes(released(), 12, true) && !passes(extended(), 12, false));
        fs::write(home.path().join("level-12/RELEASED"), "").unwrap();
        assert!(passes(released(), 12, false) && !passes(extended(), 12, true));
        assert!(!passes(extended(), 13, false) && passes(extended(), 13, true) && passes(extended(), 13, false));
        for changed in [
            golden!({ b: u64, a: u64 }, { A, B(Inner), C(Inner) }),
            golden!({ a: u64, b: u32 }, { A, B(Inner), C(Inner) }),
            golden!({ a: u64, b: u64, c: bool }, { A, B(Inner), C(Inner) }),
            golden!({ a: u64, b: u64 }, { A, C(Inner), B(Inner) }),
            golden!({ a: u64, b: u64 }, { A, B(Inner) }),
        ] {
            assert!(!passes(changed, 13, true));
        }
    }
}
