//! Which domains have versions of one key, so that each can be told how many keys it has.

use std::sync::Arc;

use gridvault_block::Domain;
use imbl::OrdMap;

/// The number of versions in each domain. Most keys are in one, which then takes no allocation.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Tenants {
    #[default]
    None,
    One(Domain, u64),
    Several(Arc<OrdMap<Domain, u64>>),
}

impl Tenants {
    pub fn domains(&self) -> impl Iterator<Item = Domain> {
        let (one, several) = match self {
            Self::None => (None, None),
            Self::One(domain, _) => (Some(domain), None),
            Self::Several(counts) => (None, Some(counts.keys())),
        };
        one.into_iter().chain(several.into_iter().flatten()).copied()
    }

    pub fn has(&self, domain: Domain) -> bool {
        match self {
            Self::None => false,
            Self::One(only, _) => *only == domain,
            Self::Several(counts) => counts.contains_key(&domain),
        }
    }

    /// Returns whether this is the domain's first version.
    pub fn add(&mut self, domain: Domain) -> bool {
        if let Some(versions) = self.versions_in(domain) {
            *versions += 1;
            return false;
        }
        match self {
            Self::None => *self = Self::One(domain, 1),
            Self::One(other, versions) => {
                *self = Self::Several(OrdMap::unit(*other, *versions).update(domain, 1).into())
            }
            Self::Several(counts) => drop(Arc::make_mut(counts).insert(domain, 1)),
        }
        true
    }

    /// Returns whether this was the domain's last version.
    pub fn remove(&mut self, domain: Domain) -> bool {
        let Some(versions) = self.versions_in(domain) else { return false };
        *versions -= 1;
        if *versions > 0 {
            return false;
        }
        let left = if let Self::Several(counts) = self { counts.without(&domain) } else { OrdMap::new() };
        *self = match left.get_min() {
            None => Self::None,
            Some(&(domain, versions)) if left.len() == 1 => Self::One(domain, versions),
            Some(_) => Self::Several(left.into()),
        };
        true
    }

    fn versions_in(&mut self, domain: Domain) -> Option<&mut u64> {
        match self {
            Self::One(only, versions) if *only == domain => Some(versions),
            Self::Several(counts) => Arc::make_mut(counts).get_mut(&domain),
            _ => None,
        }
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
                assert!(tenants.domains().eq((0..3).filter(|it| counts[*it as usize] > 0).map(Domain)));
            }
        }
    }
}
