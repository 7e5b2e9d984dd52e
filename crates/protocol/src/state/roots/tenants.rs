//! Which domains have versions of one key, so that each can be told how many keys it has.

use gridvault_block::Domain;
use imbl::OrdMap;

/// The number of versions in each domain. Most keys are in one, which then takes no allocation.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tenants {
    lowest: Option<(Domain, u64)>,
    others: OrdMap<Domain, u64>,
}

impl Tenants {
    pub fn domains(&self) -> impl Iterator<Item = Domain> {
        self.lowest.iter().map(|(domain, _)| domain).chain(self.others.keys()).copied()
    }

    /// Returns whether this is the domain's first version.
    pub fn add(&mut self, domain: Domain) -> bool {
        self.others.extend(self.lowest.take_if(|(lowest, _)| *lowest > domain));
        let versions = match self.lowest.get_or_insert((domain, 0)) {
            (lowest, versions) if *lowest == domain => versions,
            _ => self.others.entry(domain).or_default(),
        };
        *versions += 1;
        *versions == 1
    }

    /// Returns whether this was the domain's last version.
    pub fn remove(&mut self, domain: Domain) -> bool {
        let versions = match &mut self.lowest {
            Some((lowest, versions)) if *lowest == domain => Some(versions),
            _ => self.others.get_mut(&domain),
        };
        let Some(versions) = versions else { return false };
        *versions -= 1;
        let was_last = *versions == 0;
        if was_last && self.others.remove(&domain).is_none() {
            self.lowest = self.others.get_min().copied();
            self.others = self.others.without_min().1;
        }
        was_last
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_plain_counts_in_every_short_history() {
        for history in 0..6u32.pow(6) {
            let (mut tenants, mut counts) = (Tenants::default(), [0; 3]);
            for step in (0..6).map(|place| history / 6u32.pow(place) % 6) {
                let (domain, count) = (Domain(step / 2), &mut counts[step as usize / 2]);
                if step % 2 == 0 {
                    assert_eq!(tenants.add(domain), *count == 0);
                    *count += 1;
                } else {
                    assert_eq!(tenants.remove(domain), *count == 1);
                    *count -= (*count).min(1);
                }
            }
        }
    }
}
