//! Derived receipts, homes, hints and turns.

use gridvault_api::AdmitOutcome::{self, Granted, Queued};
use gridvault_block::Domain;

use super::*;

impl Record {
    fn derive(&mut self, epoch: u64, answer: Result<Option<Vec<Held>>>) -> &mut Self {
        self.add(Event::Derive { receipt: Held { id: TOP, epoch }, children: vec![LEAF], answer })
    }

    fn bases(&mut self, prefix: &str, bases: Vec<(SeenRoot, Domain)>) -> &mut Self {
        self.add(Event::Bases { key: "led".into(), prefix: prefix.into(), domain: Domain(7), answer: Ok(bases) })
    }

    fn admit(&mut self, times: usize, outcome: AdmitOutcome) -> &mut Self {
        (0..times).fold(self, |record, _| record.add(Event::Admit { first: Some(LEAF), answer: Ok(outcome) }))
    }
}

fn derived(id: Id, epoch: u64) -> Result<Option<Vec<Held>>> {
    Ok(Some(vec![Held { id, epoch }]))
}

#[test]
fn a_derived_receipt_is_for_the_child_and_of_its_sources_epoch() {
    let broken = |answer| Record::new().derive(EPOCH, answer).broken();
    assert_eq!(broken(derived(LEAF, EPOCH)), []);
    assert_eq!(broken(Ok(None)), []);
    assert_eq!(broken(Err(timed_out())), []);
    assert_eq!(broken(derived(LEAF, EPOCH + 1)), [Rule::Receipts]);
    assert_eq!(broken(derived(LEAF, EPOCH - 1)), [Rule::Receipts]);
    assert_eq!(broken(derived(TOP, EPOCH)), [Rule::Answers]);
    assert_eq!(broken(Ok(Some(Vec::new()))), [Rule::Answers]);
    assert_eq!(broken(Err(Error::Invalid("no".into()))), [Rule::Errors]);
}

#[test]
fn a_derivation_is_refused_as_expired_only_once_its_receipt_is() {
    let broken = |epoch| Record::new().derive(EPOCH, Err(Error::Expired)).write(Id(9), &[], epoch).broken();
    assert_eq!(broken(EPOCH), [Rule::Receipts]);
    assert_eq!(broken(EPOCH + 2), []);
}

#[test]
fn a_derived_receipt_keeps_its_block_after_the_base_is_deleted() {
    let broken = |answer| {
        let mut record = Record::new();
        record.delete(1, Ok(())).derive(EPOCH + 3, answer).read(LEAF, Err(not_found()));
        record.write(Id(9), &[], EPOCH + 4).broken()
    };
    assert_eq!(broken(Ok(None)), []);
    assert_eq!(broken(derived(LEAF, EPOCH + 3)), [Rule::Kept]);
}

#[test]
fn a_block_at_one_home_is_no_hit_at_another() {
    let twin = Id(LEAF.0 | 1 << 48);
    let hit = Event::Query { ids: vec![twin], answer: Ok(vec![Some(Held { id: twin, epoch: EPOCH })]) };
    assert_eq!(Record::new().add(hit.clone()).broken(), [Rule::Answers]);
    assert_eq!(Record::new().write(twin, &[], EPOCH).add(hit).broken(), []);
}

#[test]
fn bases_are_real_few_and_within_the_tokens_reach() {
    let broken = |prefix, bases| Record::new().bases(prefix, bases).broken();
    assert_eq!(broken("led", vec![(root(1), Domain(7))]), []);
    assert_eq!(broken("other/", vec![(root(1), Domain(7))]), [Rule::Access]);
    assert_eq!(broken("", vec![(root(1), Domain(8))]), [Rule::Access]);
    assert_eq!(broken("", vec![(root(1), Domain(7)); 5]), [Rule::Answers]);
    assert_eq!(broken("", vec![(root(2), Domain(7))]), [Rule::Roots]);
    assert_eq!(broken("", vec![(SeenRoot { top: LEAF, ..root(1) }, Domain(7))]), [Rule::Roots]);
}

#[test]
fn a_write_is_not_queued_without_end() {
    assert_eq!(Record::new().admit(14, Queued).admit(1, Granted).admit(14, Queued).broken(), []);
    assert_eq!(Record::new().admit(17, Queued).broken(), [Rule::Served]);
    assert_eq!(Record::new().admit(17, Queued).broken_under("10 30 headless [no writes]"), [Rule::Complete]);
}
