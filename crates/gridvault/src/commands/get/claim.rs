//! Refuses a target that was plainly not meant, before anything is written, and keeps machines away from any other.

use std::{
    fs::{self, File},
    io::Read,
    ops::Range,
    path::Path,
    time::Duration,
};

use anyhow::bail;
use gridvault_client::TreeReader;

use super::system::{is_block_device, lock};
use crate::commands::stalls::touch;

/// Where each kind of image has its mark.
const MARKS: [(&str, usize, &[u8]); 7] = [
    ("qcow2", 0, b"QFI\xfb"),
    ("QED", 0, b"QED\0"),
    ("VDI", 64, b"\x7f\x10\xda\xbe"),
    ("VHD", 0, b"conectix"),
    ("VHDX", 0, b"vhdxfile"),
    ("VMDK", 0, b"KDMV"),
    ("VMDK", 0, b"# Disk DescriptorFile"),
];
const HEAD_BYTES: u64 = 68;

/// For a `get` of this range of a version to `path`. Returns what holds the target's lock, if it exists and may be read.
pub async fn claim(
    path: &Path,
    is_in_place: bool,
    version: &TreeReader,
    range: Range<u64>,
    timeout: Duration,
) -> anyhow::Result<Option<File>> {
    let path_owned = path.to_owned();
    let look = move || {
        let about = fs::metadata(&path_owned).ok().filter(|it| it.is_file() || is_block_device(it));
        let Some((about, file)) = about.and_then(|about| Some((about, File::open(&path_owned).ok()?))) else {
            return Ok((None, None));
        };
        let mut head = Vec::new();
        // A target that cannot be read is what a restore is for.
        let _ = (&file).take(HEAD_BYTES).read_to_end(&mut head);
        Ok((lock(file, is_in_place || !about.is_file())?, image_format(&head)))
    };
    let (held, format) = touch(path, timeout, look).await?;
    if let Some(format) = format
        && image_format(&version.get_in_memory(range.start..range.end.min(range.start + HEAD_BYTES)).await?).is_none()
    {
        bail!(
            "it is a {format} image and the version is none, so nothing is written; restore to a new file, and run \
             `qemu-img convert` on that, or remove the image first"
        );
    }
    Ok(held)
}

fn image_format(head: &[u8]) -> Option<&'static str> {
    MARKS.iter().find(|(_, at, mark)| head.get(*at..).is_some_and(|rest| rest.starts_with(mark))).map(|it| it.0)
}
