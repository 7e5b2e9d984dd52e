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

    /// Sorts versions of this domain into series, each with its policy's prefix. It leaves out those that have no policy.
    pub fn series<'a>(&self, roots: impl IntoIterator<Item = &'a Root>) -> Vec<(&str, Vec<Root>)> {
        let mut all = BTreeMap::<_, Vec<Root>>::new();
        for root in roots {
            if let Some((prefix, policy)) = self.policy_of(root) {
                all.entry((prefix, (!policy.together).then_some(&root.key))).or_default().push(root.clone());
            }
        }
        all.into_iter().map(|((prefix, _), series)| (prefix, series)).collect()
    }
}

impl KeptPolicy {
    /// Nobody watches the grid apply a policy, so it trusts nothing that `expire` must be told to trust.
    pub fn judge(&self, time: GridTime) -> Result<Judge> {
        let (trusts_dates, trusts_appends, reads_catalogs) = (false, false, false);
        Ok(Judge {
            policy: self.keep,
            now_ms: time.earliest_ms,
            zone: self.zone()?,
            trusts_dates,
            trusts_appends,
            reads_catalogs,
        })
    }
}
