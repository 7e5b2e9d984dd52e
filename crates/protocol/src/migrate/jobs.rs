//! How formats 10 and 11 noted a version in the record of jobs.

use gridvault_api::{Backup, Doubt, Root, Run};

use crate::state::{JobId, JobPart, Jobs, Roots};

/// `joint` is the name of the root's job, if a policy joined its key with others.
pub(super) fn part_of(root: &Root, joint: Option<&str>) -> Option<JobPart> {
    let is_a_record = root.key.is_reserved() || root.bytes == 0 && root.key.as_str().contains("/.reused-checkpoint/");
    if is_a_record || root.is_unfinished() || root.is_delete_marker() {
        return None;
    }
    let id = JobId { name: joint.unwrap_or(root.series.as_str()).into(), domain: root.domain, token: root.token };
    let (home, &Root { time_ms, version, began_ms, bytes, .. }) = (root.key.address(), root);
    let why = match root.facts.doubt {
        Some(Doubt::KeptChanging) => "is in doubt: files kept changing",
        Some(Doubt::MountMissing) => "is in doubt: a mount was missing",
        Some(Doubt::MountUnchecked) => "is in doubt: its mounts could not be checked",
        Some(Doubt::UntrustedPipe) => "is in doubt: its pipe may have been cut short",
        Some(_) => "is in doubt: its writer gave no reason",
        None if root.is_incomplete() => "is incomplete",
        None => {
            let backup =
                Backup { time_ms, version, began_ms, bytes, new_percent: root.facts.new_percent, ..Backup::default() };
            return Some(JobPart { backups: vec![backup], first_ms: began_ms, ..JobPart::blank(id, home) });
        }
    };
    Some(JobPart::of_run(
        id,
        home,
        Run { heard_ms: time_ms, failure: Some(format!("version {version} {why}")), began_ms },
    ))
}

/// Adds the jobs of those versions that are older than all that is recorded. Any later one has had its say.
pub(crate) fn recall_jobs(roots: &mut Roots) {
    let first_ms = roots.jobs.parts().map(|part| part.first_ms).min().unwrap_or(u64::MAX);
    let mut recalled = Jobs::default();
    let older = roots.live().filter(|root| root.time_ms < first_ms);
    older.filter_map(|root| part_of(root, None)).for_each(|part| recalled.add(part, u64::MAX));
    for part in recalled.parts() {
        if !roots.jobs.has(&part.id) {
            roots.jobs.add(JobPart::clone(part), u64::MAX);
        }
    }
    roots.jobs.are_recalled = true;
}
