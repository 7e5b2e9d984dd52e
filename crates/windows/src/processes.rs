//! Ends a process with all that it has started, and keeps two processes from doing the same.

use std::{
    io,
    os::windows::io::{AsRawHandle, BorrowedHandle, OwnedHandle},
    ptr::null,
};

use windows_sys::Win32::{
    Foundation::{ERROR_ACCESS_DENIED, ERROR_ALREADY_EXISTS, SetLastError},
    System::{JobObjects as api, Threading::CreateMutexW},
};

use crate::{check, owned, wide};

/// A process and those that it starts from now on. They are killed when this is dropped, or this process ends in any way.
pub struct Family(OwnedHandle);

impl Family {
    pub fn of(process: BorrowedHandle) -> io::Result<Self> {
        // SAFETY: it needs neither attributes nor a name, and the handle is ours.
        let family = Self(unsafe { owned(api::CreateJobObjectW(null(), null())) }?);
        family.limit(api::JOB_OBJECT_LIMIT_KILL_ON_JOB_CLOSE)?;
        // SAFETY: both handles are open.
        check(unsafe { api::AssignProcessToJobObject(family.0.as_raw_handle(), process.as_raw_handle()) })?;
        Ok(family)
    }

    /// Unlike a drop, this gives them an exit code that tells of a failure.
    pub fn kill(self) -> io::Result<()> {
        // SAFETY: the handle is open.
        check(unsafe { api::TerminateJobObject(self.0.as_raw_handle(), 1) })
    }

    /// Lets them run on.
    pub fn release(self) -> io::Result<()> {
        self.limit(0)
    }

    fn limit(&self, flags: u32) -> io::Result<()> {
        let mut limits = api::JOBOBJECT_EXTENDED_LIMIT_INFORMATION::default();
        limits.BasicLimitInformation.LimitFlags = flags;
        let (class, from) = (api::JobObjectExtendedLimitInformation, (&raw const limits).cast());
        // SAFETY: the handle is open, and the structure is that of the class.
        check(unsafe { api::SetInformationJobObject(self.0.as_raw_handle(), class, from, size_of_val(&limits) as u32) })
    }
}

/// Takes a name among all sessions of this machine, until the handle is closed. `None` if another process has it.
pub fn claim(name: &str) -> io::Result<Option<OwnedHandle>> {
    let name = wide(format!(r"Global\{name}"))?;
    // SAFETY: the name ends with a NUL, and the handle is ours.
    let made = unsafe {
        SetLastError(0);
        owned(CreateMutexW(null(), 0, name.as_ptr()))
    };
    match io::Error::last_os_error().raw_os_error().unwrap_or(0) as u32 {
        // Another user's cannot be opened.
        ERROR_ALREADY_EXISTS | ERROR_ACCESS_DENIED => Ok(None),
        _ => made.map(Some),
    }
}
