use gridvault_api::{Facts, Key, Root};

use super::*;

const HOUR_MS: u64 = 3_600_000;
const MIB: u64 = 1 << 20;

fn backup(key: &str, hour: u64, bytes: u64, new_percent: u8) -> JobPart {
    let (time_ms, facts) = (hour * HOUR_MS, Facts { new_percent: Some(new_percent), ..Facts::default() });
    JobPart::of_root(&Root { time_ms, began_ms: time_ms - 60_000, bytes, facts, ..Root::blank(key.parse().unwrap()) })
}

fn report(began_ms: u64, heard_ms: u64, failure: Option<&str>) -> JobPart {
    let JobPart { id, home, .. } = backup("db", 1, 0, 0);
    JobPart::of_run(id, home, Run { heard_ms, failure: failure.map(Into::into), began_ms })
}

/// The jobs of a token that is expected every 26 hours.
fn judged(now_ms: u64, parts: &[JobPart]) -> Vec<Job> {
    let judge = Judge {
        now_ms,
        tokens: &[Issued { grant: Grant::founder(), domain: None, created_ms: 0, revoked: false }],
        expectations: &[(Serial(0), Expectation { every: Some(Duration::from_secs(26 * 3600)), set_ms: 1 })].into(),
        domain_names: &BTreeMap::new(),
        settings: &Domains::default(),
        sites: &Sites::default(),
    };
    judge.judge(parts).jobs
}

#[test]
fn keys_that_differ_only_in_whole_dates_are_one_job() {
    for (key, job) in [
        ("db1/etc", "db1/etc"),
        ("db-17/2027-01-03.sql", "db-17/*.sql"),
        ("vm/101/2027-01-04T03:17:00Z", "vm/101/*Z"),
        ("dump_2027-01-04_0317.gz", "dump_*_0317.gz"),
        ("2027-01-04-17/etc", "*-17/etc"),
        ("täglich/20270104/may", "täglich/*/may"),
        ("acct/2000000001", "acct/2000000001"),
    ] {
        assert_eq!(key.parse::<Key>().unwrap().job_name(), job);
    }
}

#[test]
fn the_keys_of_a_stated_series_are_one_job_whose_prefix_covers_them_all() {
    let in_series = |key: &str, hour| {
        let part = backup(key, hour, MIB, 0);
        JobPart { id: crate::state::JobId { name: "db".into(), ..part.id.clone() }, ..part }
    };
    let shown =
        |parts: &[JobPart]| Vec::from_iter(judged(9 * HOUR_MS, parts).into_iter().map(|it| (it.prefix, it.is_stated)));
    assert_eq!(shown(&[in_series("db", 1)]), [("db".into(), false)]);
    for keys in [["db", "shop/0317"], ["shop/0317", "db"], ["db/1", "db/2"]] {
        assert_eq!(shown(&[in_series(keys[0], 1), in_series(keys[1], 2)]), [("".into(), true)]);
    }
}

#[test]
fn only_a_sudden_change_is_flagged() {
    let flag = |nights: &[(u64, u8)]| {
        let parts = (1..).zip(nights).map(|(night, (bytes, new))| backup("db", night, *bytes, *new));
        judged(9 * HOUR_MS, &Vec::from_iter(parts))[0].flag
    };
    assert_eq!(flag(&[(MIB, 100)]), None);
    assert_eq!(flag(&[(MIB, 100), (MIB, 100)]), Some(Flag::AllNew));
    assert_eq!(flag(&[(MIB, 100), (MIB, 100), (MIB, 100)]), None);
    assert_eq!(flag(&[(MIB, 100), (MIB, 72), (MIB, 85)]), None);
    assert_eq!(flag(&[(MIB, 100), (MIB, 3), (MIB, 85)]), Some(Flag::AllNew));
    assert_eq!(flag(&[(900, 100), (900, 0), (900, 100)]), None);
    assert_eq!(flag(&[(MIB, 100), (MIB / 2, 0)]), None);
    assert_eq!(flag(&[(MIB, 100), (MIB / 3, 0)]), Some(Flag::FarSmaller));
}

#[test]
fn the_order_and_repetition_of_news_change_nothing() {
    let at = 10 * HOUR_MS;
    let story = [
        (report(at - 900_000, at - 897_000, None), JobState::Running),
        (report(at - 900_000, at - 890_000, Some("no dump")), JobState::Failed),
        (report(at - 60_000, at - 57_000, None), JobState::Running),
        (backup("db", 10, MIB, 100), JobState::Done),
        (report(at - 60_000, at + 1, None), JobState::Done),
        (report(at - 60_000, at + 2, Some("the snapshot stays")), JobState::Failed),
    ];
    for (told, (latest, state)) in (1..).zip(&story) {
        let mut parts = Vec::from_iter(story[..told].iter().map(|(part, _)| part.clone()));
        let in_order = judged(latest.heard_ms(), &parts);
        assert_eq!(in_order[0].state, *state);
        for dice in blake3::hash(&[told as u8]).as_bytes().chunks(2) {
            parts.insert(usize::from(dice[0]) % told, parts[usize::from(dice[1]) % told].clone());
            parts.reverse();
            assert_eq!(judged(latest.heard_ms(), &parts), in_order);
        }
    }
}

#[test]
fn neither_reports_nor_a_backup_from_the_future_put_off_being_overdue() {
    let now_ms = 40 * HOUR_MS;
    for noise in [report(now_ms - 1, now_ms, None), backup("db", 9000, MIB, 0)] {
        assert!(judged(now_ms, &[backup("db", 10, MIB, 0), noise])[0].overdue);
    }
    assert!(judged(now_ms, &[backup("db", 9000, MIB, 0)])[0].overdue);
    assert!(!judged(now_ms, &[backup("db", 9000, MIB, 0), backup("db", 39, MIB, 0)])[0].overdue);
}
