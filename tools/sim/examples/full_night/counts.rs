//! Named sums, and their table.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use parking_lot::Mutex;

/// What is counted, and a detail that may be empty.
pub type Name = (&'static str, &'static str);
/// The first home of a supernode, if the count belongs to one.
pub type Place = Option<u16>;

/// Counts whose names begin so are the microseconds of disks' arms.
pub const ARM: &str = "arm:";

/// Clones add to the same sums.
#[derive(Clone, Default)]
pub struct Counts(Arc<Mutex<HashMap<(Name, Place), u64>>>);

impl Counts {
    pub fn add(&self, name: Name, amount: u64) {
        self.add_at(name, None, amount);
    }

    pub fn add_at(&self, name: Name, place: Place, amount: u64) {
        *self.0.lock().entry((name, place)).or_default() += amount;
    }

    /// All since the last time.
    pub fn take(&self) -> Sums {
        let mut sums = Sums::default();
        for ((name, place), amount) in self.0.lock().drain() {
            sums.0.entry(name).or_default().insert(place, amount);
        }
        sums
    }
}

/// The place of the supernode whose prefix is written at the start of `text`, in binary digits.
pub fn place_of(text: &str) -> Place {
    let bits = text.bytes().take_while(|bit| matches!(bit, b'0' | b'1')).take(16);
    Some(bits.enumerate().map(|(at, bit)| u16::from(bit == b'1') << (15 - at)).sum())
}

#[derive(Default)]
pub struct Sums(BTreeMap<Name, BTreeMap<Place, u64>>);

impl Sums {
    pub fn of(&self, name: Name) -> u64 {
        self.0.get(&name).map_or(0, |places| places.values().sum())
    }

    pub fn arm_seconds(&self) -> f64 {
        self.0.keys().filter(|name| name.0.starts_with(ARM)).map(|name| self.of(*name)).sum::<u64>() as f64 / 1e6
    }

    pub fn merge(&mut self, other: Self) {
        for (name, places) in other.0 {
            let own = self.0.entry(name).or_default();
            places.into_iter().for_each(|(place, amount)| *own.entry(place).or_default() += amount);
        }
    }

    pub fn print(&self, backups: usize, bytes: u64) {
        println!("{:<56}{:>12}{:>12}  the busiest supernodes", "(an arm's time is in ms)", "a backup", "a GB");
        for (&name, places) in &self.0 {
            let sum = self.of(name) as f64;
            let mut busiest = Vec::from_iter(places.iter().filter_map(|(place, amount)| Some((*amount, (*place)?))));
            busiest.sort_by_key(|it| Reverse(*it));
            let share = |(amount, home): &(u64, u16)| format!("{home:04x} {:.1}%", 100.0 * *amount as f64 / sum);
            let shares = Vec::from_iter(busiest.iter().take(3).map(share)).join(", ");
            let (name, sum) = (format!("{} {}", name.0, name.1), if name.0.starts_with(ARM) { sum / 1e3 } else { sum });
            println!("{name:<56}{:>12.2}{:>12.1}  {shares}", sum / backups as f64, sum * 1e9 / bytes as f64);
        }
    }
}
