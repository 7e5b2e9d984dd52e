//! `gridvault put --nbd` and `--export-with`: stores a disk that an NBD server exports.

use std::{ffi::OsString, sync::Arc};

use anyhow::{Context, anyhow};
use gridvault_api::{Key, Version};
use gridvault_client::{Bitmaps, Client, Disk, FullRead, PutOptions, ReadTwice, Stored, Unchecked};
use gridvault_grpc::ClientConfig;
use gridvault_nbd::Export;

use super::{
    console::{self, named, note, shown},
    hook::{Hook, Ready},
    put::show,
};

#[derive(clap::Args)]
#[group(skip)]
pub struct ExportArgs {
    /// Store the disk that an NBD server exports, such as nbd://host/vda or nbd+unix:///vda?socket=/run/backup.sock
    // Skips a disk's holes. Off by default, since it needs an NBD server and libnbd (journal 112). Use it for a disk that
    // is exported already: 10 TiB of holes took 25 s (journal 111).
    #[arg(long, value_name = "URI", conflicts_with_all = ["file", "command"])]
    nbd: Option<String>,
    /// Store a disk, and read only what has changed. HOOK exports it: `qemu IMAGE`, `libvirt MACHINE DISK`, or a program
    /// of your own and its arguments
    // With 1% of a disk changed, in writes of 64 KiB, a bitmap had 3.9% of it read, for 1/4.5 of the CPU of a full read
    // (journal 111). Off by default only because the disk must be named. Use it for all qcow2 disks (journal 1122).
    #[arg(long, value_name = "HOOK", num_args = 1.., conflicts_with_all = ["file", "command", "nbd", "base_version"])]
    export_with: Vec<OsString>,
}

/// A disk that has been stored.
pub struct StoredDisk {
    pub stored: Stored,
    pub read_bytes: u64,
    /// What must fail the command all the same, once the version has been reported.
    pub trouble: Option<anyhow::Error>,
}

impl ExportArgs {
    pub fn names_a_disk(&self) -> bool {
        self.nbd.is_some() || !self.export_with.is_empty()
    }

    pub async fn put(
        &self,
        client: &Client,
        config: &ClientConfig,
        key: &Key,
        read_all: bool,
        options: PutOptions,
    ) -> anyhow::Result<StoredDisk> {
        let putting = match &self.nbd {
            Some(uri) => put_whole(client, key, uri, options).await,
            None => put_with_hook(client, config, key, &self.export_with, read_all, options).await,
        };
        putting.with_context(|| format!("cannot store {}", shown(key)))
    }
}

async fn put_whole(client: &Client, key: &Key, uri: &str, mut options: PutOptions) -> anyhow::Result<StoredDisk> {
    let export = Arc::new(connect(client, uri, None).await?);
    // An export that is read-only may show a device that is in use.
    let disk = Arc::new(ReadTwice::new(export.clone()));
    options.last_check = Some(disk.clone());
    let (bar, progress) = (console::bar(Some(export.bytes())), options.progress.clone());
    let stored = console::showing(bar, |bar| show(bar, &progress), client.put_disk(key, &*disk, options)).await?;
    Ok(StoredDisk { stored, read_bytes: export.read_bytes(), trouble: None })
}

async fn put_with_hook(
    client: &Client,
    config: &ClientConfig,
    key: &Key,
    hook: &[OsString],
    read_all: bool,
    options: PutOptions,
) -> anyhow::Result<StoredDisk> {
    // A hook removes the stale bitmaps with this prefix, and so leaves those of a backup to another grid alone. Those of
    // a standby are the first site's own.
    let home = config.standby.as_ref().filter(|_| config.is_at_standby).map(|home| &home.token);
    let grid = home.or(config.token.as_ref()).and_then(|token| token.stated_grid());
    let prefix = format!("gridvault-{:016x}-", grid.unwrap_or(0));
    let (base, token) = (options.base.as_ref().unwrap_or(key), config.grant().map(|grant| grant.serial));
    let mut bitmaps = client.name_bitmaps(prefix.clone(), base, token).await?;
    bitmaps.read_all = read_all;

    let mut hook = Hook::start(hook, &prefix, &bitmaps)?;
    let put = async { put_changes(client, key, hook.until_ready().await?, bitmaps, options).await }.await;
    match (hook.finish(put.is_ok()), put) {
        (Ok(()), put) => put,
        (Err(failure), Ok(put)) => {
            let failure = failure.context(format!("{} is stored, but its export may be left", named(&put.stored.root)));
            Ok(StoredDisk { trouble: put.trouble.or(Some(failure)), ..put })
        }
        (Err(failure), Err(error)) => Err(error.context(failure)),
    }
}

async fn put_changes(
    client: &Client,
    key: &Key,
    Ready { uri, backing }: Ready,
    mut bitmaps: Bitmaps,
    options: PutOptions,
) -> anyhow::Result<StoredDisk> {
    // NBD cannot tell a disk's own bitmap from that of its backing file. The hook's word says that it has ruled that out.
    let export = connect(client, &uri, bitmaps.old_name().filter(|_| backing.is_some()).as_deref()).await?;
    bitmaps.backing = backing.clone().unwrap_or_default();
    if backing.is_none() {
        note(
            "warning: the hook prints no word for the disk's backing files, so its bitmap may be theirs and is not used",
        );
    } else if export.bitmap().is_some() && bitmaps.is_check_due() && !bitmaps.read_all {
        note("Comparing the whole disk with its last version, as every seventh backup does.");
    }
    let (bar, progress) = (console::bar(Some(export.bytes())), options.progress.clone());
    let (own_bar, unchecked, mut suspects) = (bar.clone(), bitmaps.unchecked(), None);
    let warn = |why: FullRead| {
        own_bar.suspend(|| note(format_args!("warning: the whole disk is read: {why}")));
        suspects = unchecked.filter(|_| matches!(why, FullRead::Unmarked(_)));
    };
    let putting = client.put_changes(key, &export, bitmaps, options, warn);
    let stored = console::showing(bar, |bar| show(bar, &progress), putting).await;
    let trouble = suspects.map(missed_writes);
    match (stored, trouble) {
        (Ok(stored), trouble) => Ok(StoredDisk { stored, read_bytes: export.read_bytes(), trouble }),
        (Err(error), trouble) => Err(trouble.into_iter().fold(error.into(), anyhow::Error::context)),
    }
}

fn missed_writes(Unchecked { count, first, last }: Unchecked) -> anyhow::Error {
    let name = |(key, version): (Key, Version)| format!("{} version {version}", shown(&key));
    let (versions, first, last) = (console::count(count.into(), "earlier version"), name(first), name(last));
    anyhow!(
        "a bitmap has missed writes, so {versions} may be wrong, from {first} to {last}; \
         find out what has cleared or disabled it"
    )
}

async fn connect(client: &Client, uri: &str, bitmap: Option<&str>) -> anyhow::Result<Export> {
    Export::connect(uri, bitmap, client.options().timeout).await.with_context(|| format!("cannot open {uri}"))
}
