//! The life cycle of a disk: it is serving, read-only for a reason, or absent. [`Life::after`] makes every change.
//!
//! Each mount begins as `Serving`. Once a mount has stopped, only a new mount changes a file again, and it first recovers
//! as after a crash. That is because a failed sync may drop its dirty pages and let the next sync succeed.

use std::io::{self, ErrorKind};

use super::{FileName, is_resource_exhaustion, space::is_lack_of_space};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Life {
    Serving,
    /// The disk serves what it has, and takes no blocks.
    ReadOnly(Reason),
    /// The folder has never been mounted, so the grid hears of no disk.
    Absent(Reason),
}

/// Why a disk is not serving. Each reason has one way out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// The file system is full. The disk stays a peer, since small commits go to the journal's overflow. It serves again,
    /// under the same mount, once there is space (R13).
    Full,
    /// Nothing is known against the device: the node ran short of something, or the drive is not there. It is mounted again.
    Passing,
    /// The disk needs a part of this file that it cannot read. It is mounted again once it can, or without that part once
    /// enough other disks work (R11).
    Unreadable(FileName),
    /// A write to the device has failed, or the disk is not this node's to use. That counts until the node restarts.
    Lasting,
}

#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// The file system has no space for a commit, and the disk has an overflow.
    Filled,
    /// All that was in the overflow is durable in its files.
    Drained,
    /// A change has failed, or none may be made any more.
    Stopped(Reason),
    NotMounted(Reason),
}

impl Life {
    /// A disk that has not been tried yet.
    pub const UNTRIED: Self = Self::Absent(Reason::Passing);

    pub fn after(self, event: Event) -> Self {
        match (self, event) {
            (Self::Serving, Event::Filled) => Self::ReadOnly(Reason::Full),
            (Self::ReadOnly(Reason::Full), Event::Drained) => Self::Serving,
            (Self::Serving | Self::ReadOnly(Reason::Full), Event::Stopped(reason)) => Self::ReadOnly(reason),
            (Self::Absent(_), Event::NotMounted(reason)) => Self::Absent(reason),
            // A mount that has stopped keeps its first reason, and serves reads until another mount succeeds.
            _ => self,
        }
    }

    /// Why the disk needs a new mount, if it does.
    pub fn stopped(self) -> Option<Reason> {
        match self {
            Self::Serving | Self::ReadOnly(Reason::Full) => None,
            Self::ReadOnly(reason) | Self::Absent(reason) => Some(reason),
        }
    }

    /// The file that has made the disk read-only, if any.
    pub fn unreadable(self) -> Option<FileName> {
        if let Self::ReadOnly(Reason::Unreadable(file)) = self { Some(file) } else { None }
    }

    /// Whether the disk may have promised or stored more than it shows.
    pub fn may_hide_commits(self) -> bool {
        self.unreadable().is_some_and(FileName::is_on_no_other_disk)
    }
}

impl Reason {
    pub fn for_failed_change(error: &io::Error) -> Self {
        if is_lack_of_space(error) || is_resource_exhaustion(error) { Self::Passing } else { Self::Lasting }
    }

    pub fn for_failed_mount(error: &io::Error) -> Self {
        use ErrorKind::{DirectoryNotEmpty, NotConnected, NotFound, PermissionDenied, ResourceBusy, WouldBlock};
        match error.kind() {
            NotFound | NotConnected | DirectoryNotEmpty | PermissionDenied | ResourceBusy => Self::Passing,
            WouldBlock => Self::Unreadable(FileName::Identity),
            _ => Self::for_failed_change(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STOPS: [Reason; 3] = [Reason::Passing, Reason::Unreadable(FileName::Map), Reason::Lasting];

    fn histories() -> impl Iterator<Item = Vec<Event>> {
        let events = [&[Event::Filled, Event::Drained][..], &STOPS.map(Event::Stopped), &STOPS.map(Event::NotMounted)];
        let (events, count) = (events.concat(), events.concat().len());
        (0..count.pow(5)).map(move |choice| (0..5).map(|place| events[choice / count.pow(place) % count]).collect())
    }

    #[test]
    fn a_mount_stays_stopped_for_its_first_reason_and_is_never_absent() {
        for history in histories() {
            let first =
                history.iter().find_map(|it| if let Event::Stopped(reason) = it { Some(*reason) } else { None });
            let life = history.iter().copied().fold(Life::Serving, Life::after);
            assert!(life.stopped() == first && !matches!(life, Life::Absent(_)), "{history:?}");
        }
    }

    #[test]
    fn nothing_but_a_mount_brings_an_absent_disk_in() {
        for history in histories() {
            assert!(matches!(history.iter().copied().fold(Life::UNTRIED, Life::after), Life::Absent(_)), "{history:?}");
        }
    }
}
