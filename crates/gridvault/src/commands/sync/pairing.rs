//! Which domain of the target belongs to a domain of the source (R23).
//!
//! A name says little, since it may be lost, or pass to another tenant. A domain's identity is its salt, which also tells
//! its grid and its number there.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::bail;
use gridvault_api::DEFAULT_DOMAIN;
use gridvault_block::{Domain, Salt};

#[derive(Clone, Debug, PartialEq)]
pub struct Identity {
    /// `None` if its grid has given the name up or lost it, or cannot tell it just now.
    pub name: Option<String>,
    pub number: Domain,
    /// Its own, and then those of the domains of which it may hold copies.
    pub salts: Vec<Salt>,
    /// The salt of the domain whose copy it states that it is.
    pub follows: Option<Salt>,
}

impl Identity {
    /// A new copy follows its source before it has that salt.
    fn known_by(&self) -> Vec<Salt> {
        self.salts.iter().copied().chain(self.follows.filter(|salt| !self.salts.contains(salt))).collect()
    }
}

/// The domains of one grid that a token sees.
pub struct Domains {
    /// The salt from which the grid derives those of its domains.
    pub salt: Salt,
    /// Whether the grid can store whose copy a domain is, and the token can ask.
    pub has_followers: bool,
    all: Vec<Identity>,
    /// Places in `all`.
    by_name: BTreeMap<String, usize>,
    by_salt: BTreeSet<([u8; 16], usize)>,
}

#[derive(Debug, PartialEq)]
pub enum Partner<'a> {
    /// One of the two takes copies of the other, or both of a third. Or both are their grids' default domains.
    Kin(&'a Identity),
    /// The source holds copies of the target's domain with this number, which has no name.
    Nameless(Domain),
    /// It has the name, and neither takes copies yet nor follows another.
    Namesake(&'a Identity),
    Missing,
}

impl Domains {
    pub fn new(salt: Salt, all: impl IntoIterator<Item = Identity>) -> Self {
        let mut domains =
            Self { salt, has_followers: false, all: Vec::new(), by_name: BTreeMap::new(), by_salt: BTreeSet::new() };
        all.into_iter().for_each(|domain| domains.add(domain));
        domains
    }

    pub fn add(&mut self, domain: Identity) {
        self.by_name.extend(domain.name.clone().map(|name| (name, self.all.len())));
        self.by_salt.extend(domain.known_by().iter().map(|salt| (salt.0, self.all.len())));
        self.all.push(domain);
    }

    pub fn all(&self) -> &[Identity] {
        &self.all
    }

    pub fn named(&self, name: &str) -> Option<&Identity> {
        self.by_name.get(name).map(|place| &self.all[*place])
    }

    /// The domains that have any of these salts.
    pub fn having(&self, salts: &[Salt]) -> Vec<&Identity> {
        let places =
            salts.iter().flat_map(|salt| self.by_salt.range((salt.0, 0)..=(salt.0, usize::MAX))).map(|it| it.1);
        BTreeSet::from_iter(places).into_iter().map(|place| &self.all[place]).collect()
    }

    /// Adds this grid's domains that are known only because `other` holds copies of them.
    pub fn add_those_copied_to(&mut self, other: &Self) {
        let mut numbers = BTreeSet::from_iter(self.all.iter().map(|it| it.number));
        for &salt in other.all.iter().flat_map(|it| &it.salts[1..]) {
            if let Some(number) = self.salt.domain_with(salt).filter(|number| numbers.insert(*number)) {
                self.add(Identity { name: None, number, salts: vec![salt], follows: None });
            }
        }
    }

    /// Finds the partner of another grid's domain. If there is none yet, it is to have this `name`.
    pub fn partner_of(&self, source: &Identity, name: &str) -> anyhow::Result<Partner<'_>> {
        if let Some(holder) = self.having(&source.salts[..1]).first() {
            return Ok(Partner::Kin(holder));
        }
        let kin = self.having(&source.known_by());
        let own = Vec::from_iter(source.salts.iter().filter_map(|salt| self.salt.domain_with(*salt)));
        let are_default = name == DEFAULT_DOMAIN && source.number == Domain::SHARED;
        Ok(match (&kin[..], &own[..], self.named(name)) {
            (_, _, Some(namesake)) if are_default || kin.contains(&namesake) => Partner::Kin(namesake),
            ([only], [] | [_], _) => Partner::Kin(only),
            ([], [number], None) => Partner::Nameless(*number),
            ([], [], None) => Partner::Missing,
            ([], [], Some(namesake)) if namesake.known_by().len() == 1 => Partner::Namesake(namesake),
            ([], [], Some(_)) => bail!(name_is_taken(name)),
            ([], [_], Some(_)) => bail!(
                "it holds copies of a domain that has no name at the target any more, and {name} is another domain \
                 there. `gridvault domain set NEW --copies-from CONFIG` at the target names the former, where CONFIG has \
                 a token of the source's domain"
            ),
            _ => bail!("it holds copies of several of the target's domains; sync with a `copy` token of each"),
        })
    }
}

pub fn name_is_taken(name: &str) -> String {
    format!(
        "the target's domain {name} is another one, and may be another tenant's. At the target, choose a domain for the \
         copies with `gridvault domain set D --copies-from CONFIG`, where CONFIG has a token of the source's domain"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Salt = Salt([1; 16]);
    const SECOND: Salt = Salt([2; 16]);

    /// The first of `salts` is its own.
    fn domain(name: &str, salts: &[(Salt, u32)]) -> Identity {
        let all = salts.iter().map(|(grid, number)| grid.of_domain(Domain(*number))).collect();
        Identity { name: Some(name.into()), number: Domain(salts[0].1), salts: all, follows: None }
    }

    #[test]
    fn a_name_counts_only_where_no_identity_speaks() {
        let all = vec![
            domain("default", &[(SECOND, 0), (Salt([3; 16]), 0)]),
            domain("acme", &[(SECOND, 1), (FIRST, 1)]),
            domain("ready", &[(SECOND, 2)]),
        ];
        let mut target = Domains::new(SECOND, all.clone());
        target
            .add(Identity { follows: Some(Salt([3; 16]).of_domain(Domain(7))), ..domain("promised", &[(SECOND, 7)]) });
        for (name, salts, partner) in [
            ("default", &[(FIRST, 0), (SECOND, 2)][..], Some(Partner::Kin(&all[0]))),
            ("renamed", &[(FIRST, 1)], Some(Partner::Kin(&all[1]))),
            ("acme", &[(FIRST, 2)], None),
            ("ready", &[(FIRST, 2)], Some(Partner::Namesake(&all[2]))),
            ("acme", &[(FIRST, 2), (SECOND, 2)], Some(Partner::Kin(&all[2]))),
            ("promised", &[(FIRST, 2)], None),
            ("new", &[(FIRST, 2)], Some(Partner::Missing)),
            ("lost", &[(FIRST, 2), (SECOND, 9)], Some(Partner::Nameless(Domain(9)))),
            ("ready", &[(FIRST, 2), (SECOND, 9)], None),
            ("vault", &[(FIRST, 2), (SECOND, 1), (SECOND, 2)], None),
        ] {
            assert_eq!(target.partner_of(&domain(name, salts), name).ok(), partner, "{name} {salts:?}");
        }
    }
}
