//! Asks an overlay which of its layers a file comes from.
//!
//! The first change to a file of a lower layer, even a rename, copies it to the upper one. It then has the birth time of
//! that copy, and `statx` cannot tell it from a new file. But the handle that identifies it stays that of the original.
//!
//! Unless the original has a second hard link: the copy is then a file of its own, and nothing tells where it came from.

use std::{
    ffi::OsStr,
    os::fd::{AsFd, AsRawFd},
};

use nix::{NixPath, libc};

use crate::FileSystem;

/// Asks for a handle that only identifies a file. Overlays give one since Linux 6.6.
const AT_HANDLE_FID: libc::c_int = 0x200;
const MAX_HANDLE_BYTES: usize = 128;
/// The kernel's `OVL_FILEID_V1`. An overlay also stores such handles on disk, so their layout is fixed.
const OVERLAY_HANDLE: libc::c_int = 0xf8;
/// Where such a handle has its flags, and the one that says that it is the upper layer's.
const FLAGS_OFFSET: usize = 6;
const IS_UPPER: u8 = 1 << 2;

/// The kernel's `file_handle`.
#[repr(C)]
struct Handle {
    length: libc::c_uint,
    kind: libc::c_int,
    bytes: [u8; MAX_HANDLE_BYTES],
}

/// Whether `name`, or `directory` itself if the name is empty, comes from a lower layer of an overlay, copied up or not.
/// `None` for an overlay that does not tell.
#[allow(unsafe_code)]
pub fn is_from_a_lower_layer(directory: impl AsFd, name: &OsStr) -> Option<bool> {
    if FileSystem::of(&directory) != FileSystem::Overlay {
        return Some(false);
    }
    let (mut handle, mut mount) = (Handle { length: MAX_HANDLE_BYTES as _, kind: 0, bytes: [0; _] }, 0 as libc::c_int);
    let (directory, flags) = (directory.as_fd().as_raw_fd(), libc::AT_EMPTY_PATH | AT_HANDLE_FID);
    // SAFETY: the name ends with a zero, and the handle has as much room as it says.
    let outcome = name.with_nix_path(|name| unsafe {
        libc::syscall(libc::SYS_name_to_handle_at, directory, name.as_ptr(), &raw mut handle, &raw mut mount, flags)
    });
    (outcome == Ok(0) && handle.kind == OVERLAY_HANDLE).then_some(handle.bytes[FLAGS_OFFSET] & IS_UPPER == 0)
}
