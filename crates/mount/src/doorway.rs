//! Lets one more user into a mount, and keeps all others out.
//!
//! FUSE's `allow_other` admits everybody, and the kernel answers from its caches without asking. So every request that
//! names a node is checked, and the kernel may remember no name in the top folder: each path then leads through a request.

use std::{
    ffi::{OsStr, OsString},
    num::NonZero,
    time::{Duration, Instant},
};

use fuser::{Errno, Request};
use lru::LruCache;
use parking_lot::Mutex;
use rustix::process::geteuid;

use crate::tree::Node;

const NAMES: NonZero<usize> = NonZero::new(1024).unwrap();

pub struct Doorway {
    /// Without one, the kernel itself admits only the mount's user.
    pub guest: Option<u32>,
    /// What has been found in the top folder, and when. It stands in for the kernel's cache.
    found: Mutex<LruCache<OsString, (Instant, Node)>>,
}

impl Doorway {
    pub fn new(guest: Option<u32>) -> Self {
        Self { guest, found: LruCache::new(NAMES).into() }
    }

    pub fn admit(&self, request: &Request) -> Result<(), Errno> {
        let is_admitted = self.guest.is_none_or(|guest| [guest, geteuid().as_raw()].map(Some).contains(&request.uid()));
        is_admitted.then_some(()).ok_or(Errno::EACCES)
    }

    pub fn recall(&self, name: &OsStr, for_up_to: Duration) -> Option<Node> {
        self.found.lock().get(name).filter(|(when, _)| when.elapsed() < for_up_to).map(|(_, node)| node.clone())
    }

    pub fn note(&self, name: &OsStr, node: &Node) {
        self.found.lock().put(name.into(), (Instant::now(), node.clone()));
    }
}
