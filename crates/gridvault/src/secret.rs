//! `gridvault secret`, and how the other commands find a tenant's secret.

use std::{
    fs::File,
    io::IsTerminal,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, bail, ensure};
use gridvault_api::Error;
use gridvault_client::Sealing;
use gridvault_grpc::ClientConfig;
use gridvault_seal::{BadFile, Passphrase, Secret, SecretFile};
use gridvault_tls::{read_small, write_new_secret, write_secret};

use crate::{
    commands::console::{keep_stdout_private, note, print},
    connect::GridArgs,
};

const WARNING: &str =
    "# Whoever has this can read the backups that it seals. Without it nobody can, so keep a copy elsewhere.";

#[derive(clap::Args, Clone, Debug, Default)]
#[command(next_help_heading = "Secrets")]
pub struct SecretArgs {
    /// Seal new backups with this secret, and read only those that it has sealed [default: `secret` in the configuration]
    #[arg(long, global = true, env = "GRIDVAULT_SECRET_FILE", value_name = "FILE")]
    secret: Option<PathBuf>,
    /// The file that holds the secret's passphrase [default: ask on the terminal]
    #[arg(long, global = true, env = "GRIDVAULT_PASSPHRASE_FILE", value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
    /// With a secret, also read versions that are not sealed. Nothing shows who wrote those. Without one, store
    /// plain text although the last version is sealed
    // Off by default, since a grid could then pass off whatever it likes. Set it to read backups that are older than the
    // secret (journal 1201).
    #[arg(long, global = true)]
    pub unsealed: bool,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a new secret. With --passphrase-file, it can be used only with that passphrase
    Create {
        /// Where to write it. An existing file is never replaced
        file: PathBuf,
        /// Neither compress nor store deltas, so that lengths do not let a grid confirm a file that it already knows
        // Off by default, since most data then takes two to four times the space. Set it where the grid must not learn
        // which well-known files a tenant has (journal 1141).
        #[arg(long)]
        no_compression: bool,
    },
    /// Set, change or remove a secret's passphrase. No backup changes, and older copies of the file still work
    Passphrase {
        /// [default: --secret]
        file: Option<PathBuf>,
        /// The file that holds the new passphrase [default: ask on the terminal]
        #[arg(long, value_name = "FILE")]
        new_passphrase_file: Option<PathBuf>,
        /// Leave the secret without a passphrase
        #[arg(long, conflicts_with = "new_passphrase_file")]
        remove: bool,
    },
    /// Print a copy for paper. Typed into a file, it is the secret, and needs no passphrase
    Print {
        /// [default: --secret]
        file: Option<PathBuf>,
    },
}

impl Command {
    pub fn run(self, grid: &GridArgs) -> anyhow::Result<()> {
        let args = &grid.secret;
        let find = |file: Option<PathBuf>| match file.or(args.secret.clone()) {
            Some(path) => Ok(path),
            None => grid.config().ok().and_then(|config| config.secret).context("name the secret's file"),
        };
        match self {
            Self::Create { file, no_compression } => {
                let passphrase = args.passphrase_file.as_deref().map(read_passphrase).transpose()?;
                let secret = Secret::new(rand::random(), !no_compression);
                write_new_secret(&file, text(&secret, passphrase))?;
                note(format_args!(
                    "Made the secret {} in {}. Without it its backups are lost, so keep a copy elsewhere: `gridvault secret \
                     print` makes one for paper.",
                    secret.short_name(),
                    file.display()
                ));
            }
            Self::Passphrase { file, new_passphrase_file, remove } => {
                let path = find(file)?;
                let secret = args.open(&path)?;
                let passphrase = match new_passphrase_file {
                    Some(path) => Some(read_passphrase(&path)?),
                    None => (!remove).then(ask_for_a_new_passphrase).transpose()?,
                };
                write_secret(&path.canonicalize()?, text(&secret, passphrase))?;
                note(format_args!("{} has {} passphrase", path.display(), if remove { "no" } else { "its new" }));
            }
            Self::Print { file } => {
                let secret = args.open(&find(file)?)?;
                keep_stdout_private();
                print(text(&secret, None).trim_end())?;
            }
        }
        Ok(())
    }
}

fn text(secret: &Secret, passphrase: Option<Passphrase>) -> String {
    let file = passphrase.map_or(SecretFile::of(secret), |it| SecretFile::locked(secret, &it, rand::random()));
    format!(
        "{WARNING}\n# Its name is {}. Lines that begin with # need not be copied.\n{}",
        secret.short_name(),
        file.text()
    )
}

impl SecretArgs {
    pub fn files(&self) -> impl Iterator<Item = PathBuf> {
        self.secret.iter().chain(&self.passphrase_file).cloned()
    }

    /// Call this only once: the files may be pipes, and it may ask for the passphrase.
    pub async fn sealing(&self, config: &ClientConfig, grid: &GridArgs) -> anyhow::Result<Option<Sealing>> {
        let secret = match self.secret.as_ref().or(config.secret.as_ref()) {
            _ if grid.in_job => crate::commands::job::inputs::secret()?,
            Some(path) => {
                let (args, file) = (self.clone(), path.clone());
                Some(crate::commands::stalls::touch(path, grid.timeout(), move || Ok(args.open(&file)?)).await?)
            }
            None if self.passphrase_file.is_none() => None,
            None => bail!(Error::Denied("a passphrase is given, but no secret; name its file with --secret".into())),
        };
        let token = config.grant().map(|grant| grant.serial);
        Ok(secret.map(|secret| Sealing { secret: Arc::new(secret), token, reads_unsealed: self.unsealed }))
    }

    fn open(&self, path: &Path) -> Result<Secret, Error> {
        let open = || {
            let file = SecretFile::read(&read_small(File::open(path)?)?)?;
            let passphrase = match &self.passphrase_file {
                _ if !file.has_passphrase() => None,
                Some(path) => Some(read_passphrase(path)?),
                None => ask(&format!("Passphrase of {}: ", path.display()))?.as_deref().map(typed).transpose()?,
            };
            anyhow::Ok(gridvault_os::stalls::unwatched(|| file.open(passphrase.as_ref()))?)
        };
        open().map_err(|why| Error::Denied(format!("cannot use the secret in {}: {why:#}", path.display())))
    }
}

fn read_passphrase(path: &Path) -> anyhow::Result<Passphrase> {
    let read = || anyhow::Ok(Passphrase::read(&read_small(File::open(path)?)?)?);
    crate::commands::stalls::patient_with_a_pipe(path, read)
        .with_context(|| format!("cannot read a passphrase from {}", path.display()))
}

/// `None` if nobody is there to ask. It does not touch stdin, which may be the backup.
fn ask(prompt: &str) -> std::io::Result<Option<String>> {
    std::io::stderr()
        .is_terminal()
        .then(|| gridvault_os::stalls::unwatched(|| rpassword::prompt_password(prompt)))
        .transpose()
}

fn typed(text: &str) -> Result<Passphrase, BadFile> {
    Passphrase::read(text.as_bytes())
}

fn ask_for_a_new_passphrase() -> anyhow::Result<Passphrase> {
    let Some(first) = ask("New passphrase: ")? else { bail!("pass --new-passphrase-file, or --remove") };
    ensure!(ask("The same again: ")?.as_ref() == Some(&first), "the two differ, so nothing is changed");
    Ok(typed(&first)?)
}
