//! The settings of all domains, as the map holds them. There may be tens of thousands, so a map's delta carries only
//! those that have changed.

use std::sync::{Arc, LazyLock};

use gridvault_api::{DomainChange, DomainSettings, Error, Parity, Result};
use gridvault_block::Domain;
use imbl::{OrdMap, ordmap::DiffItem};
use serde::{Deserialize, Serialize};

use crate::{frame, limits::MAX_MAP_BYTES};

/// The settings' share of the longest map.
const MAX_BYTES: usize = MAX_MAP_BYTES / 6;

/// A domain whose settings are the default has no entry.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Domains(
    #[serde(deserialize_with = "crate::state::read_map")] pub(crate) OrdMap<Domain, Arc<DomainSettings>>,
);

impl Domains {
    pub fn of(&self, domain: Domain) -> &DomainSettings {
        static DEFAULT: LazyLock<DomainSettings> = LazyLock::new(DomainSettings::default);
        self.0.get(&domain).map_or(&DEFAULT, |settings| settings)
    }

    /// The domains that have any setting.
    pub fn iter(&self) -> impl Iterator<Item = (Domain, &DomainSettings)> {
        self.0.iter().map(|(domain, settings)| (*domain, &**settings))
    }

    pub fn has_policies(&self) -> bool {
        self.0.values().any(|settings| !settings.policies.is_empty())
    }

    /// Whether any domain has chosen 8+4.
    pub fn has_parity_four(&self) -> bool {
        self.0.values().any(|settings| settings.parity == Parity::Four)
    }

    /// This costs only as much as has changed, if one was made from the other.
    pub fn differ_in_parity(&self, other: &Self) -> bool {
        self.changed_since(other).iter().any(|(domain, settings)| settings.parity != other.of(domain).parity)
    }

    /// Drops the settings of a domain that is gone, except the salts and the parity that its blocks may still have.
    pub fn wind_up(&mut self, domain: Domain) {
        let DomainSettings { other_salts, parity, .. } = self.of(domain).clone();
        self.set(domain, DomainSettings { other_salts, parity, ..DomainSettings::default() }.into());
    }

    /// Makes all of the changes, or none.
    pub fn change(&mut self, domain: Domain, changes: &[DomainChange]) -> Result<()> {
        let mut settings = self.of(domain).clone();
        changes.iter().try_for_each(|change| settings.change(change.clone()))?;
        let growth = encoded_bytes(&settings).saturating_sub(encoded_bytes(self.of(domain)));
        if growth > 0 && encoded_bytes(self).saturating_add(growth) > MAX_BYTES {
            return Err(Error::Invalid(format!("the settings of all domains would take over {MAX_BYTES} bytes")));
        }
        self.set(domain, settings.into());
        Ok(())
    }

    fn set(&mut self, domain: Domain, settings: Arc<DomainSettings>) {
        match *settings == DomainSettings::default() {
            true => self.0.remove(&domain),
            false => self.0.insert(domain, settings),
        };
    }

    /// What [`Self::with`] needs to make these from `old`. In that alone, an entry may have the default settings.
    pub(crate) fn changed_since(&self, old: &Self) -> Self {
        let changed = old.0.diff(&self.0).map(|difference| match difference {
            DiffItem::Add(domain, new) | DiffItem::Update { new: (domain, new), .. } => (*domain, new.clone()),
            DiffItem::Remove(domain, _) => (*domain, Arc::default()),
        });
        Self(changed.collect())
    }

    pub(crate) fn with(mut self, changed: &Self) -> Self {
        changed.0.iter().for_each(|(domain, settings)| self.set(*domain, settings.clone()));
        self
    }
}

fn encoded_bytes(value: &impl Serialize) -> usize {
    frame::encode(value).len()
}

#[cfg(test)]
mod tests {
    use gridvault_api::KeptPolicy;

    use super::*;

    #[test]
    fn a_delta_has_only_the_domains_that_have_changed() {
        let mut old = Domains::default();
        (0..1000).for_each(|number| old.change(Domain(number), &[DomainChange::QuotaBytes(Some(1))]).unwrap());
        let mut new = old.clone();
        for (number, quota) in [(3, Some(2)), (4, None), (5, Some(1)), (2000, Some(0))] {
            new.change(Domain(number), &[DomainChange::QuotaBytes(quota)]).unwrap();
        }
        let changed = new.changed_since(&old);
        assert_eq!(Vec::from_iter(changed.iter().map(|(domain, _)| domain.0)), [3, 4, 2000]);
        assert_eq!(old.with(&changed), new);
    }

    #[test]
    fn one_invalid_change_keeps_all_from_being_made() {
        let policy = Some(KeptPolicy { keep: Default::default(), timezone: "Europe/Atlantis".into(), together: false });
        let changes = [DomainChange::QuotaBytes(Some(1)), DomainChange::Policy { prefix: "db/".into(), policy }];
        let mut domains = Domains::default();
        assert!(domains.change(Domain(1), &changes).is_err());
        assert_eq!(domains, Domains::default());
    }
}
