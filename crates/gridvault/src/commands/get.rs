//! `gridvault get`: restores a backup, or a byte range of it, to a file, a block device or stdout.

mod claim;
#[cfg_attr(target_os = "linux", path = "get/linux.rs")]
#[cfg_attr(windows, path = "get/windows.rs")]
pub mod system;

use std::{
    fs::{self, File},
    ops::Range,
    path::{Path, PathBuf},
    str::FromStr,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use gridvault_api::Key;
use gridvault_client::Download;
use gridvault_os::stalls::watched;
use tokio::{runtime::Handle, task::spawn_blocking};

use self::system::{
    absolute, follow_links, is_block_device, open_device, partial_file, publish, start_flushing, sync_name,
    take_over_access,
};
use super::{
    console::{self, found, named, note, pace},
    in_place,
    signals::interruption,
    sparse::{Destination, SparseWriter},
    stalls::{touch, unless_stalled},
    target::{DomainArg, LastKnownArg, VersionArg},
};
use crate::{connect::GridArgs, stdio};

/// These paths are written in place. Even if stdout is a file, other programs may write to it before and after us, so
/// it must not be replaced.
const NAMES_OF_STDOUT: [&str; 4] = ["-", "/dev/stdout", "/dev/fd/1", "/proc/self/fd/1"];
pub const FLUSH_EVERY_BYTES: u64 = 16 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// The backup's name
    key: Key,
    /// A block device, or a file, which is sparse on Linux, and appears only when it is complete [default: stdout]
    file: Option<PathBuf>,
    #[command(flatten)]
    version: VersionArg,
    /// Only bytes A to B, both included and counted from 0, as in HTTP; `A-` is all from A, and `-N` the last N
    #[arg(long, value_name = "A-B", allow_hyphen_values = true)]
    range: Option<ByteRange>,
    /// Write into FILE as it is, and fetch only what differs from it. So a `get` that was interrupted goes on where it was.
    /// Until it has ended, FILE is neither the old nor the new content
    #[arg(long, requires = "file", conflicts_with = "range")]
    in_place: bool,
    #[command(flatten)]
    last_known: LastKnownArg,
    #[command(flatten)]
    domain: DomainArg,
}

pub async fn run(grid: &GridArgs, args: Args) -> anyhow::Result<()> {
    let scope = args.domain.connect_to_read(grid, &args.key, &args.version, args.last_known.last_known).await?;
    let client = &scope.client.for_a_lone_restore();
    let started = Instant::now();
    let root = args.last_known.look_up(&scope, &args.key, &args.version).await?;
    scope.check_seal(&root)?;
    if gridvault_directory::is_directory(&root) {
        bail!("{} is a directory; `gridvault restore` restores it", named(&root));
    }
    let range = args.range.map_or(Ok(0..root.bytes), |range| range.within(root.bytes))?;
    let bytes = range.end - range.start;
    let (download, timeout) = (|| client.get(&root, range.clone()), client.options().timeout);
    let file = args.file.filter(|path| !NAMES_OF_STDOUT.iter().any(|name| path == *name));
    let _lock = match &file {
        Some(path) => claim::claim(path, args.in_place, &client.open(&root), range.clone(), timeout)
            .await
            .with_context(|| format!("cannot restore {} to {}", named(&root), path.display()))?,
        None => None,
    };
    let restored = match file {
        Some(path) if args.in_place => in_place::restore(client.open(&root), bytes, &path, timeout).await,
        None if args.in_place => bail!("--in-place needs a file or a block device, and not stdout"),
        Some(path) => to_file(download(), bytes, &path, timeout).await.map(|()| 0),
        None => copy(download(), bytes, stdio::stdout()?, Destination::Stream).await.map(|_| 0),
    };
    let found = found(restored.with_context(|| format!("cannot restore {}", named(&root)))?);
    note(format_args!("Restored {}: {}{found}", named(&root), pace(bytes, started.elapsed())));
    ensure!(!root.is_incomplete(), "{} lacks something that its writer could not read", named(&root));
    Ok(())
}

async fn to_file(download: Download, bytes: u64, path: &Path, timeout: Duration) -> anyhow::Result<()> {
    let cannot_write = || format!("cannot write {}", path.display());
    let owned = path.to_owned();
    let old = touch(path, timeout, || Ok(fs::metadata(owned).ok())).await?;
    if old.as_ref().is_some_and(is_block_device) {
        return to_device(download, bytes, path).await.with_context(cannot_write);
    }
    if old.as_ref().is_some_and(|old| !old.is_file()) || cfg!(windows) && path.as_os_str().eq_ignore_ascii_case("NUL") {
        // A character device or a pipe is written in place, and not replaced.
        let file = File::options().write(true).open(path).with_context(cannot_write)?;
        return copy(download, bytes, file, Destination::Stream).await.map(drop);
    }
    ensure!(
        !path.to_string_lossy().ends_with(std::path::is_separator),
        "{} names a directory, and not a file",
        path.display()
    );
    // A link that the kernel has not followed may have been planted, so it is not followed here either.
    if let (None, Ok(lost)) = (&old, fs::read_link(path)) {
        bail!("{} is a link to {}, which cannot be found; name that file itself", path.display(), lost.display());
    }
    // If the path is a symbolic link, replace the file that it points to.
    let target = absolute(path).with_context(cannot_write)?;
    let target = if old.is_some() { follow_links(target).with_context(cannot_write)? } else { target };
    let folder = target.parent().with_context(cannot_write)?;
    let interruption = interruption()?;
    let (file, partial) = partial_file(folder, old.is_some()).with_context(cannot_write)?;
    gridvault_os::expect_length(&file, bytes).with_context(cannot_write)?;
    if let Some(old) = &old {
        take_over_access(&file, &target, old);
    }
    let file = tokio::select! {
        file = unless_stalled(path, timeout, copy(download, bytes, file, Destination::NewFile)) => file?,
        // Returning removes the partial file, if it has a name.
        why = interruption => return Err(why),
    };
    // Sync before the rename, or a power cut could leave the new name without its data.
    file.sync_all().with_context(cannot_write)?;
    publish(&file, partial, folder, &target).and_then(|()| sync_name(&file, folder)).with_context(cannot_write)
}

/// Overwrites the first `bytes` of a block device, and leaves the rest of it as it is.
async fn to_device(download: Download, bytes: u64, path: &Path) -> anyhow::Result<()> {
    let device = open_device(File::options().write(true), path, bytes)?;
    Ok(copy(download, bytes, device, Destination::Device).await?.sync_all()?)
}

fn temporary_names() -> tempfile::Builder<'static, 'static> {
    let mut builder = tempfile::Builder::new();
    builder.prefix(".gridvault-").suffix(".partial");
    builder
}

async fn copy(mut download: Download, bytes: u64, file: File, destination: Destination) -> anyhow::Result<File> {
    console::widen_pipe(&file);
    let runtime = Handle::current();
    let bar = console::bar(Some(bytes));
    let copying = spawn_blocking(move || {
        let (mut writer, mut flushed) = (SparseWriter::new(file, destination), 0);
        while let Some(pieces) = runtime.block_on(download.next_pieces())? {
            watched("", || writer.write(&pieces)).context("cannot write it out")?;
            let written = writer.position;
            bar.set_position(written);
            if destination != Destination::Stream && written - flushed >= FLUSH_EVERY_BYTES {
                start_flushing(&writer.file, std::mem::replace(&mut flushed, written)..written);
            }
        }
        let file = writer.finish().context("cannot write it out")?;
        gridvault_os::check_written(&file).context("cannot write it out").map(|()| file)
    });
    copying.await?
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ByteRange {
    Between { first: u64, last: u64 },
    Last(u64),
}

impl FromStr for ByteRange {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const EXPECTED: &str = "expected two byte offsets such as 0-1023";
        let number = |text: &str| text.parse::<u64>().map_err(|_| EXPECTED);
        match text.split_once('-').ok_or(EXPECTED)? {
            ("", count) => Ok(Self::Last(number(count)?)),
            (first, "") => Ok(Self::Between { first: number(first)?, last: u64::MAX }),
            (first, last) if number(first)? > number(last)? => Err("the range ends before it starts"),
            (first, last) => Ok(Self::Between { first: number(first)?, last: number(last)? }),
        }
    }
}

impl ByteRange {
    fn within(self, bytes: u64) -> anyhow::Result<Range<u64>> {
        match self {
            Self::Between { first, .. } if first >= bytes => {
                bail!("the range starts at byte {first}, but the backup has only {bytes} bytes")
            }
            Self::Between { first, last } => Ok(first..last.saturating_add(1).min(bytes)),
            Self::Last(count) => Ok(bytes.saturating_sub(count)..bytes),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_mean_what_they_do_in_http() {
        let within_100 = |text: &str| text.parse::<ByteRange>().ok()?.within(100).ok();
        for (text, range) in [("0-0", 0..1), ("10-19", 10..20), ("90-500", 90..100), ("99-", 99..100), ("-3", 97..100)]
        {
            assert_eq!(within_100(text), Some(range), "{text}");
        }
        for text in ["", "-", "5", "5-4", "a-b", "1-2-3", "100-200"] {
            assert_eq!(within_100(text), None, "{text}");
        }
    }
}
