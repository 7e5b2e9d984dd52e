//! The calls to Windows that a client needs, and the standard library lacks. On any other system this crate is empty.
//!
//! It has all of the client's unsafe code for Windows, and decides nothing.

#![cfg(windows)]
#![allow(unsafe_code)]

pub mod files;
pub mod machine;
pub mod processes;
pub mod security;

use std::{
    ffi::OsStr,
    io,
    os::windows::{
        ffi::OsStrExt,
        io::{FromRawHandle, OwnedHandle},
    },
};

use windows_sys::{
    Win32::Foundation::{HANDLE, INVALID_HANDLE_VALUE},
    core::BOOL,
};

fn check(outcome: BOOL) -> io::Result<()> {
    if outcome == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// Ends with a NUL, and is refused if it has another.
fn wide(text: impl AsRef<OsStr>) -> io::Result<Vec<u16>> {
    let units = Vec::from_iter(text.as_ref().encode_wide());
    if units.contains(&0) { Err(io::ErrorKind::InvalidFilename.into()) } else { Ok([&units[..], &[0]].concat()) }
}

fn until_nul(units: &[u16]) -> String {
    String::from_utf16_lossy(units.split(|&unit| unit == 0).next().unwrap_or_default())
}

/// # Safety
///
/// `handle` must be what the last call to the system has returned, and be the caller's to close.
unsafe fn owned(handle: HANDLE) -> io::Result<OwnedHandle> {
    check((!handle.is_null() && handle != INVALID_HANDLE_VALUE).into())?;
    // SAFETY: it is open, and nothing else owns it.
    Ok(unsafe { OwnedHandle::from_raw_handle(handle) })
}
