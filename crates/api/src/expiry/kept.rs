//! Which of a domain's policies a version falls under, and which versions it is judged with.

use std::collections::BTreeMap;

use super::{Judge, Policy};
use crate::{Completeness, DomainSettings, GridTime, KeptPolicy, Kind, Result, Root, is_under};

impl DomainSettings {
    /// The policy with the longest prefix that has the root's key, unless that keeps everything. S3's objects are left to
    /// their buckets' rules.
    pub fn policy_of(&self, root: &Root) -> Option<(&str, &KeptPolicy)> {
        let is_subject = matches!(root.facts.kind, Kind::Stream | Kind::Directory)
            && root.facts.completeness != Completeness::Unfinished
            && !root.is_a_record();
        let (prefix, policy) =
            self.policies.iter().rfind(|(prefix, _)| is_subject && is_under(root.key.as_str(), prefix))?;
        (policy.keep != Policy::default()).then_some((prefix, policy))
    }

    /// Sorts versions of this domain into series, each with its policy's prefix. It leaves out those that have no policy,
    /// except the delete markers of keys that have one: they say which backups S3 has deleted.
    pub fn series<'a>(&self, roots: impl IntoIterator<Item = &'a Root>) -> Vec<(&str, Vec<Root>)> {
        let (mut all, mut names, mut markers) = (BTreeMap::<_, Vec<Root>>::new(), BTreeMap::new(), Vec::new());
        for root in roots {
            markers.extend(root.is_delete_marker().then_some(root));
            if let Some((prefix, policy)) = self.policy_of(root) {
                let name = (prefix, (!policy.together).then_some(&root.key));
                names.insert(&root.key, name);
                all.entry(name).or_default().push(root.clone());
            }
        }
        for marker in markers {
            names.get(&marker.key).inspect(|name| all.entry(**name).or_default().push(marker.clone()));
        }
        all.into_iter().map(|((prefix, _), series)| (prefix, series)).collect()
    }
}

impl KeptPolicy {
    /// Nobody watches the grid apply a policy, so it trusts nothing that `expire` must be told to trust.
    pub fn judge(&self, time: GridTime) -> Result<Judge> {
        let (trusts_dates, trusts_appends, trusts_unproved, reads_catalogs) = (false, false, false, false);
        Ok(Judge {
            policy: self.keep,
            now_ms: time.earliest_ms,
            zone: self.zone()?,
            trusts_dates,
            trusts_appends,
            trusts_unproved,
            reads_catalogs,
            deletes_markers: false,
            together: self.together,
        })
    }
}
