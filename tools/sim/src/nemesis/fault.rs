//! The kinds of fault. Plans draw from them by position, so their order is part of what a seed means.

use crate::world::ProcessFault;

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Strike(ProcessFault),
    StrikeCoordinator,
    /// Waits for a step of some protocol, and strikes whoever takes it.
    Ambush,
    /// Like `Ambush`, but the whole grid loses power at that step.
    Blackout,
    Partition,
    FlakyNetwork,
    RegistryOutage,
    LostRegistry,
    WrongClock,
    SlowDisk,
    FullDisk,
    AddNodes,
    Drain,
    Harm(Harm),
    /// An ambush at one of the [`super::growth_steps`].
    AmbushGrowth,
    /// No container is filled for a while, so splits and moves stay unfinished.
    HeldFills,
    /// All disks are quick enough for direct writes, and some lose power between a write and its sync.
    TornDirectWrite,
    /// Too many disks are slow for any one to be blamed, and perhaps the network is too.
    GeneralStall,
    /// Checkpoints are blocked for a while, so logs grow to their limit. Then the power may fail just after a trim.
    HeldCheckpoints,
    /// The registry is restored from a snapshot of itself, or of a stray one.
    OldRegistry,
    /// A rebuild that nobody needs: perhaps forced, into a stray registry, or interrupted.
    CarelessRebuild,
    /// A second coordinator runs on a stray registry, and the network may give each of the two some of the nodes.
    SecondRegistry,
    /// Any number of nodes lack space or descriptors for a while.
    Shortage,
    /// Some nodes or coordinators get a core only now and then.
    Starvation,
    SlowRegistry,
}

#[derive(Clone, Copy, Debug)]
pub enum Harm {
    Rot,
    /// Some sectors fail every read until they are written again.
    BadSectors,
    Wipe,
    RollBack,
    FailingDisk,
    Destroy,
    /// An operator gives up a node (`node forget`), which then comes back.
    ForgetAndReturn,
}

impl Fault {
    pub const ALL: [Self; 24] = [
        Self::Strike(ProcessFault::Freeze),
        Self::Strike(ProcessFault::Kill),
        Self::Strike(ProcessFault::PowerOff),
        Self::StrikeCoordinator,
        Self::Ambush,
        Self::Ambush,
        Self::Ambush,
        Self::Blackout,
        Self::Partition,
        Self::FlakyNetwork,
        Self::RegistryOutage,
        Self::LostRegistry,
        Self::WrongClock,
        Self::SlowDisk,
        Self::FullDisk,
        Self::AddNodes,
        Self::Drain,
        Self::Harm(Harm::Rot),
        Self::Harm(Harm::BadSectors),
        Self::Harm(Harm::Wipe),
        Self::Harm(Harm::RollBack),
        Self::Harm(Harm::FailingDisk),
        Self::Harm(Harm::Destroy),
        Self::Harm(Harm::ForgetAndReturn),
    ];
}
