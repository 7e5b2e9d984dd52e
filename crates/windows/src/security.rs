//! Security descriptors: a file's owner, group and access list.

use std::{
    ffi::c_void,
    fs::File,
    io,
    os::windows::io::{AsRawHandle, OwnedHandle},
    path::Path,
    ptr::{null, null_mut},
    sync::LazyLock,
};

use windows_sys::{
    Wdk::System::SystemServices::RtlValidRelativeSecurityDescriptor,
    Win32::{
        Foundation::{ERROR_INSUFFICIENT_BUFFER, GENERIC_READ, GENERIC_WRITE, LocalFree},
        Security::{
            self as api,
            Authorization::{
                ConvertSecurityDescriptorToStringSecurityDescriptorW, ConvertSidToStringSidW,
                ConvertStringSecurityDescriptorToSecurityDescriptorW, SDDL_REVISION_1,
            },
            DACL_SECURITY_INFORMATION as LIST, GROUP_SECURITY_INFORMATION as GROUP,
            OWNER_SECURITY_INFORMATION as OWNER, SECURITY_ATTRIBUTES,
        },
        Storage::FileSystem::{
            CREATE_NEW, CreateDirectoryW, CreateFileW, FILE_FLAG_BACKUP_SEMANTICS, FILE_FLAG_OPEN_REPARSE_POINT,
            FILE_SHARE_DELETE, WRITE_DAC, WRITE_OWNER,
        },
        System::Threading::{GetCurrentProcess, OpenProcessToken},
    },
};

use crate::{check, files::verbatim, owned, wide};

/// The system and the administrators, who can take any file anyway.
const POWERS: [&str; 2] = ["SY", "BA"];

/// The file's descriptor in its self-relative form, without its audit list.
pub fn descriptor(file: &File) -> io::Result<Vec<u8>> {
    let (mut words, mut bytes) = (vec![0u32; 256], 0);
    loop {
        let (into, room) = (words.as_mut_ptr().cast(), size_of_val(&words[..]) as u32);
        // SAFETY: the handle is open, and no more than `room` is written.
        match check(unsafe {
            api::GetKernelObjectSecurity(file.as_raw_handle(), OWNER | GROUP | LIST, into, room, &mut bytes)
        }) {
            Err(error) if error.raw_os_error() == Some(ERROR_INSUFFICIENT_BUFFER as i32) && bytes > room => {
                words.resize(bytes.div_ceil(4) as usize, 0);
            }
            Err(error) => return Err(error),
            Ok(()) => {
                // SAFETY: the call has put a descriptor there.
                let bytes = unsafe { api::GetSecurityDescriptorLength(into) } as usize;
                return Ok(words.iter().flat_map(|word| word.to_le_bytes()).take(bytes).collect());
            }
        }
    }
}

/// An aligned copy of bytes that may be anything, if they are a descriptor with an access list.
fn checked(descriptor: &[u8]) -> io::Result<Vec<u32>> {
    let word = |bytes: &[u8]| bytes.iter().rev().fold(0, |word, &byte| word << 8 | u32::from(byte));
    let mut words = Vec::from_iter(descriptor.chunks(4).map(word));
    let (Ok(bytes @ 20..), start) = (u32::try_from(descriptor.len()), words.as_mut_ptr().cast()) else {
        return Err(io::ErrorKind::InvalidData.into());
    };
    // SAFETY: it reads no more than `bytes`.
    let is_valid = unsafe { RtlValidRelativeSecurityDescriptor(start, bytes, 0) };
    if is_valid { Ok(words) } else { Err(io::ErrorKind::InvalidData.into()) }
}

/// Sets the access list, and then the owner and the group if this user may give files away. Nothing under a directory changes.
pub fn set_descriptor(file: &File, descriptor: &[u8]) -> io::Result<()> {
    let mut words = checked(descriptor)?;
    // Its flags are the upper half of the first word. Windows keeps this one only if it is asked to.
    if (words[0] >> 16) as u16 & api::SE_DACL_AUTO_INHERITED != 0 {
        words[0] |= u32::from(api::SE_DACL_AUTO_INHERIT_REQ) << 16;
    }
    let start = words.as_mut_ptr().cast();
    // SAFETY: the handle is open, and the descriptor has been checked.
    let set = |parts| check(unsafe { api::SetKernelObjectSecurity(file.as_raw_handle(), parts, start) });
    set(OWNER | GROUP | LIST).or_else(|_| set(LIST))
}

/// Memory that the system has allocated.
struct Local(*mut c_void);

impl Drop for Local {
    fn drop(&mut self) {
        // SAFETY: it is null, or has come from `LocalAlloc` and is not used again.
        unsafe { LocalFree(self.0) };
    }
}

impl Local {
    /// # Safety
    ///
    /// It must hold UTF-16 that ends with a NUL.
    unsafe fn text(&self) -> String {
        // SAFETY: nothing is read beyond the NUL.
        let units = (0..).map(|place| unsafe { *self.0.cast::<u16>().add(place) }).take_while(|&unit| unit != 0);
        String::from_utf16_lossy(&Vec::from_iter(units))
    }

    fn parse(sddl: &str) -> io::Result<Self> {
        let (sddl, mut parsed) = (wide(sddl)?, Self(null_mut()));
        // SAFETY: the text ends with a NUL, and the size may be left out.
        check(unsafe {
            ConvertStringSecurityDescriptorToSecurityDescriptorW(
                sddl.as_ptr(),
                SDDL_REVISION_1,
                &mut parsed.0,
                null_mut(),
            )
        })?;
        Ok(parsed)
    }
}

/// # Safety
///
/// `descriptor` must point to a valid one.
unsafe fn sddl(descriptor: *mut c_void, parts: u32) -> io::Result<String> {
    let mut text = Local(null_mut());
    // SAFETY: the length may be left out, and the text ends with a NUL.
    unsafe {
        let into = (&raw mut text.0).cast();
        check(ConvertSecurityDescriptorToStringSecurityDescriptorW(
            descriptor,
            SDDL_REVISION_1,
            parts,
            into,
            null_mut(),
        ))?;
        Ok(text.text())
    }
}

fn own_token(rights: u32) -> io::Result<OwnedHandle> {
    let mut token = null_mut();
    // SAFETY: the handle that it gives is ours.
    unsafe { check(OpenProcessToken(GetCurrentProcess(), rights, &mut token)).and_then(|()| owned(token)) }
}

/// This process's user, as an access list's text names it.
fn user() -> io::Result<&'static str> {
    static USER: LazyLock<io::Result<String>> = LazyLock::new(|| {
        let (token, mut words, mut text) = (own_token(api::TOKEN_QUERY)?, [0usize; 64], Local(null_mut()));
        let (into, room) = (words.as_mut_ptr(), size_of_val(&words) as u32);
        // SAFETY: the words are aligned for a `TOKEN_USER`, and hold the id to which that points.
        unsafe {
            check(api::GetTokenInformation(token.as_raw_handle(), api::TokenUser, into.cast(), room, &mut 0))?;
            check(ConvertSidToStringSidW((*into.cast::<api::TOKEN_USER>()).User.Sid, (&raw mut text.0).cast()))?;
            // Some users have a short name there.
            Ok(sddl(Local::parse(&format!("O:{}", text.text()))?.0, OWNER)?.replacen("O:", "", 1))
        }
    });
    USER.as_deref().map_err(|error| io::Error::other(format!("cannot tell who runs this program: {error}")))
}

/// An access list for this user and the [`POWERS`] alone, which inherits nothing.
fn private(inheritance: &str) -> io::Result<Local> {
    let entries = [user()?].into_iter().chain(POWERS).map(|who| format!("(A;{inheritance};FA;;;{who})"));
    Local::parse(&format!("D:P{}", String::from_iter(entries)))
}

fn attributes(descriptor: Option<&Local>) -> SECURITY_ATTRIBUTES {
    let descriptor = descriptor.map_or(null_mut(), |it| it.0);
    SECURITY_ATTRIBUTES {
        nLength: size_of::<SECURITY_ATTRIBUTES>() as u32,
        lpSecurityDescriptor: descriptor,
        bInheritHandle: 0,
    }
}

/// Creates a file that nobody else can open before it is closed. It fails if anything answers to the name, even a link.
pub fn create_file(path: &Path, is_private: bool) -> io::Result<File> {
    let (path, descriptor) = (wide(verbatim(path)?)?, is_private.then(|| private("")).transpose()?);
    let (security, flags) =
        (attributes(descriptor.as_ref()), FILE_FLAG_BACKUP_SEMANTICS | FILE_FLAG_OPEN_REPARSE_POINT);
    let rights = GENERIC_READ | GENERIC_WRITE | if is_private { WRITE_DAC | WRITE_OWNER } else { 0 };
    // SAFETY: the name ends with a NUL, the descriptor outlives the call, and the handle is ours.
    let file = unsafe {
        owned(CreateFileW(path.as_ptr(), rights, FILE_SHARE_DELETE, &security, CREATE_NEW, flags, null_mut()))
    };
    Ok(file?.into())
}

/// What is made in a private one is private too.
pub fn create_directory(path: &Path, is_private: bool) -> io::Result<()> {
    let (path, descriptor) = (wide(verbatim(path)?)?, is_private.then(|| private("OICI")).transpose()?);
    // SAFETY: the name ends with a NUL, and the descriptor outlives the call.
    check(unsafe { CreateDirectoryW(path.as_ptr(), &attributes(descriptor.as_ref())) })
}

/// Whether it belongs to this user or the [`POWERS`], and allows nobody else anything.
pub fn is_private(file: &File) -> io::Result<bool> {
    let (mut words, user) = (checked(&descriptor(file)?)?, user()?);
    // SAFETY: the descriptor has been checked.
    let [owner, list] = [OWNER, LIST].map(|part| unsafe { sddl(words.as_mut_ptr().cast(), part) });
    let (owner, list, is_friend) = (owner?, list?, |who: &str| who == user || POWERS.contains(&who));
    // An entry is `(type;flags;rights;;;who)`.
    let is_harmless =
        |entry: &str| entry.starts_with("D;") || entry.trim_end_matches(')').split(';').nth(5).is_some_and(is_friend);
    Ok(owner.strip_prefix("O:").is_some_and(is_friend)
        && list.contains('(')
        && list.split('(').skip(1).all(is_harmless))
}

/// Lets this process read and write any file and set any owner, if its user is an administrator or a backup operator.
pub fn use_backup_privileges() {
    for name in ["SeBackupPrivilege", "SeRestorePrivilege"] {
        let enable = || {
            let (token, name) = (own_token(api::TOKEN_ADJUST_PRIVILEGES)?, wide(name)?);
            let mut wanted = api::TOKEN_PRIVILEGES { PrivilegeCount: 1, ..Default::default() };
            wanted.Privileges[0].Attributes = api::SE_PRIVILEGE_ENABLED;
            // SAFETY: the name ends with a NUL, the list has the one privilege that it counts, and no answer is asked for.
            unsafe {
                check(api::LookupPrivilegeValueW(null(), name.as_ptr(), &mut wanted.Privileges[0].Luid))?;
                check(api::AdjustTokenPrivileges(token.as_raw_handle(), 0, &wanted, 0, null_mut(), null_mut()))
            }
        };
        // Without them, each file that is out of reach has an error of its own.
        let _ = enable();
    }
}
