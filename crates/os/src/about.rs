//! What any system tells of an open file, device or pipe.

use std::{fs::File, io};

#[derive(Clone, Copy, Debug, Default)]
pub struct About {
    pub is_file: bool,
    pub is_block_device: bool,
    /// Or a socket. It ends alike whether its writer has finished or died.
    pub is_pipe: bool,
    pub bytes: u64,
    /// The space that it takes, where holes can be found.
    pub allocated_bytes: u64,
    /// The times serve only to be compared.
    pub modified: (i64, i64),
    pub changed: (i64, i64),
    pub links: u64,
}

impl About {
    #[cfg(unix)]
    pub fn of(file: &File) -> io::Result<Self> {
        use std::os::unix::fs::{FileTypeExt, MetadataExt};
        let about = file.metadata()?;
        Ok(Self {
            is_file: about.is_file(),
            is_block_device: about.file_type().is_block_device(),
            is_pipe: about.file_type().is_fifo() || about.file_type().is_socket(),
            bytes: about.len(),
            allocated_bytes: about.blocks() * 512,
            modified: (about.mtime(), about.mtime_nsec()),
            changed: (about.ctime(), about.ctime_nsec()),
            links: about.nlink(),
        })
    }

    /// Fails for a disk or a volume.
    #[cfg(windows)]
    pub fn of(file: &File) -> io::Result<Self> {
        use gridvault_windows::files::{Marks, Type, type_of};
        let Marks { bytes, modified, changed, links, .. } = match type_of(file) {
            Type::OnADisk => Marks::of(file)?,
            other => return Ok(Self { is_pipe: other == Type::Pipe, ..Self::default() }),
        };
        let (modified, changed, links) = ((modified, 0), (changed, 0), links.into());
        Ok(Self { is_file: true, bytes, allocated_bytes: bytes, modified, changed, links, ..Self::default() })
    }
}
