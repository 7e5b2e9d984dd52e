//! The one state of each slot, from which a supernode's health, its moving slots, and so `settled` and rolls all derive.

use super::HealthView;
use crate::{
    map::{Slot, Supernode},
    report::Survey,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotState {
    /// Its home has all of it, verified, and no other disk is needed for it.
    Whole,
    /// Two or more sound disks have all of it between them, so it needs no repair.
    Moving,
    /// Its home is away, or some of it must be rebuilt or verified.
    Short,
    /// Nothing is known against it, but the leader has not heard from its owner in this term.
    Unknown,
}

impl HealthView {
    pub fn slot_state(&self, supernode: &Supernode, index: usize) -> SlotState {
        let (slot, survey) = (&supernode.slots[index], self.survey(supernode));
        let is_alone = slot.previous_owners.iter().all(|holder| self.is_superseded(supernode, index, *holder));
        let has_no_gap = |survey: &Survey| survey.spreads.iter().all(|spread| spread[index].is_some());
        let is_late = |survey: &Survey| survey.unjoined.contains(&(index as u8)) && !self.is_behind(slot);
        let has_caught_up = survey.is_some_and(|survey| survey.caught_up[index]);
        if is_alone && has_caught_up {
            SlotState::Whole
        } else if has_caught_up
            || self.is_being_moved(slot)
            || (self.lacks_only_room(slot) && survey.is_some_and(has_no_gap))
        {
            SlotState::Moving
        } else if is_alone && survey.is_none_or(is_late) {
            SlotState::Unknown
        } else {
            SlotState::Short
        }
    }

    /// Whether the slot is in a planned move, whose source has whatever the new home lacks.
    pub(crate) fn is_being_moved(&self, slot: &Slot) -> bool {
        slot.absent_owner.is_none() && self.source_of(slot).is_some()
    }

    /// Whether the slot has a stand-in only because its home is full.
    pub(crate) fn lacks_only_room(&self, slot: &Slot) -> bool {
        slot.absent_owner
            .is_some_and(|home| self.lacks_room(home) && !self.holds_up_writes(home) && !self.is_ailing(home))
    }
}
