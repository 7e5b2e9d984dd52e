//! Which machine this is, and for how long it has run.

use std::{io, ptr::null_mut, time::Duration};

use windows_sys::Win32::System::{
    Registry::{HKEY_LOCAL_MACHINE, RRF_RT_REG_SZ, RegGetValueW},
    SystemInformation::{ComputerNamePhysicalDnsHostname, GetComputerNameExW, GetTickCount64},
};

use crate::{check, until_nul, wide};

pub fn name() -> io::Result<String> {
    let mut name = [0; 256];
    let mut room = name.len() as u32;
    // SAFETY: no more than `room` units are written.
    check(unsafe { GetComputerNameExW(ComputerNamePhysicalDnsHostname, name.as_mut_ptr(), &mut room) })?;
    Ok(until_nul(&name))
}

/// What Windows drew when it was installed.
pub fn id() -> io::Result<String> {
    let (key, value, mut id) = (wide(r"SOFTWARE\Microsoft\Cryptography")?, wide("MachineGuid")?, [0u16; 128]);
    let (mut room, into) = (size_of_val(&id) as u32, id.as_mut_ptr().cast());
    // SAFETY: both names end with a NUL, and no more than `room` is written.
    match unsafe {
        RegGetValueW(HKEY_LOCAL_MACHINE, key.as_ptr(), value.as_ptr(), RRF_RT_REG_SZ, null_mut(), into, &mut room)
    } {
        0 => Ok(until_nul(&id)),
        code => Err(io::Error::from_raw_os_error(code as i32)),
    }
}

pub fn since_boot() -> Duration {
    // SAFETY: it takes nothing, and cannot fail.
    Duration::from_millis(unsafe { GetTickCount64() })
}
