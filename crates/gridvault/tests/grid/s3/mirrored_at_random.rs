//! Random runs of a mirror on real processes, for what the simulator's lack: domains and buckets that come and go.
//!
//! `GRIDVAULT_SITES_SEEDS` gives their number. Each key begins with the number of its domain at the first site.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::copied::python;
use crate::{harness::Grid, paired_domains::while_down, second_site::two_grids};

const STEPS: usize = 60;

/// The domain and the key of each version, by its id.
type Versions = BTreeMap<String, [String; 2]>;

/// Fails if a domain has two tenants' keys.
fn versions(grid: &Grid) -> Versions {
    let (mut all, mut tenants) = (Versions::new(), BTreeMap::new());
    for line in grid.run("ls --versions --json").json_lines() {
        let [id, domain, key] = ["id", "domain", "key"].map(|field| line[field].as_str().unwrap().to_owned());
        let tenant = key.split('/').next().unwrap().to_owned();
        assert_eq!(*tenants.entry(domain.clone()).or_insert(tenant.clone()), tenant, "{domain} has two tenants");
        all.insert(id, [domain, key]);
    }
    all
}

/// Returns the versions that are gone after `act`.
fn losses(grid: &Grid, act: impl FnOnce()) -> Versions {
    let mut before = versions(grid);
    act();
    let after = versions(grid);
    before.retain(|id, _| !after.contains_key(id));
    before
}

/// Returns whether it has succeeded. If not, it must have said why.
fn attempt(grid: &Grid, line: &str) -> bool {
    let outcome = grid.shell(&format!("gridvault {line} >/dev/null && echo done; true")).succeeds();
    println!("{line}: {}", outcome.stderr);
    assert!(
        !outcome.stdout.is_empty()
            || ["gridvault: cannot", "could not", "no domain"].iter().any(|it| outcome.stderr.contains(it))
    );
    !outcome.stdout.is_empty()
}

struct Mirror {
    first: Grid,
    second: Grid,
    dice: StdRng,
    /// What each site has deleted, in a past that no rollback has undone.
    deleted: [Versions; 2],
}

impl Mirror {
    fn live(&mut self) {
        let mut past = None;
        for step in 0..STEPS {
            let (first, domain) = (&self.first, ["acme", "beta"][self.dice.random_range(..2usize)]);
            match self.dice.random_range(..20u32) {
                0..=4 => {
                    first.run(&format!("token create t{step} --role read --domain {domain}")).succeeds();
                    let domains = first.run("domain list --json").json_lines();
                    let number = &domains.iter().find(|it| it["domain"] == domain).unwrap()["number"];
                    first.run(&format!("put --domain {domain} t-{number}/db -- echo {step}")).succeeds();
                }
                5..=6 => self.use_the_bucket(),
                7 => self.deleted[0].extend(losses(first, || _ = attempt(first, &format!("domain rm {domain}")))),
                8..=10 => {
                    let site = self.dice.random_range(..2usize);
                    let grid = [first, &self.second][site];
                    let expire = format!("expire '' --keep-last 1 --now --domain {domain}");
                    self.deleted[site].extend(losses(grid, || _ = attempt(grid, &expire)));
                }
                11..=15 => self.sync(),
                16..=17 => {
                    let back = "--config second.toml sync --to first.toml --deletions";
                    assert_eq!(losses(first, || _ = attempt(first, back)), Versions::new());
                }
                _ => match past.take() {
                    Some(deleted) => {
                        while_down(first, "rm -r grid/data; mv snapshot grid/data");
                        self.deleted[0] = deleted;
                    }
                    None => {
                        while_down(first, "cp -a grid/data snapshot");
                        past = Some(self.deleted[0].clone());
                    }
                },
            }
        }
    }

    /// Writes an object, perhaps into a bucket that has been made anew, with or without versioning.
    fn use_the_bucket(&mut self) {
        let first = &self.first;
        self.deleted[0].extend(losses(first, || {
            let mut script = vec!["s3.list_buckets()['Buckets'] or s3.create_bucket(Bucket='t-0')"];
            if self.dice.random_bool(0.4) {
                attempt(first, "rm t-0/object");
                script.push("s3.delete_bucket(Bucket='t-0'); s3.create_bucket(Bucket='t-0')");
            }
            if self.dice.random_bool(0.4) {
                script.push("s3.put_bucket_versioning(Bucket='t-0', VersioningConfiguration={'Status': 'Enabled'})");
            }
            python(first, &format!("{}\ns3.put_object(Bucket='t-0', Key='object', Body=b'1')", script.join("\n")));
        }));
    }

    fn sync(&self) {
        let mut has_succeeded = false;
        let lost = losses(&self.second, || has_succeeded = attempt(&self.first, "sync --to second.toml --deletions"));
        let [at_source, at_target] = [&self.first, &self.second].map(versions);
        for (id, [_, key]) in &lost {
            assert!(self.deleted[0].contains_key(id), "nobody has deleted the original of {id}");
            let has_key = |all: &Versions| all.values().any(|it| it[1] == *key);
            assert!(has_key(&at_target) || !has_key(&at_source), "the mirror has lost all of {key}");
        }
        let ids = |all: Versions| BTreeSet::from_iter(all.into_keys().filter(|id| !self.deleted[1].contains_key(id)));
        assert!(!has_succeeded || ids(at_source) == ids(at_target), "the mirror is not in step, and does not say so");
    }
}

#[test]
fn a_mirror_keeps_its_copies_and_its_tenants_apart_while_domains_and_buckets_come_and_go() {
    for seed in 0..std::env::var("GRIDVAULT_SITES_SEEDS").map_or(1, |count| count.parse().unwrap()) {
        println!("seed {seed}");
        let (first, second) = two_grids();
        let mut mirror = Mirror { first, second, dice: StdRng::seed_from_u64(seed), deleted: Default::default() };
        mirror.live();
        mirror.sync();
    }
}
