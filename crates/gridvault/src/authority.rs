//! `gridvault authority`: the grid's certificate authority, and credentials for its machines. Works offline.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use clap::Subcommand;
use gridvault_api::{Grant, Token};
use gridvault_grpc::ClientConfig;
use gridvault_tls::{Authority, Subject, write_secret};

use crate::{commands::console::note, connect, daemon::node::GATEWAY_LISTEN};

#[derive(Subcommand)]
pub enum Command {
    /// Create a new grid's certificate authority and a client's configuration without a token. Keep both off the nodes
    Create {
        /// The folder in which to keep the authority
        folder: PathBuf,
        /// Where a node will listen for clients, to go into FOLDER/client.toml. Name at least four
        #[arg(long = "gateway", value_name = "HOST:PORT", value_delimiter = ',', default_value = GATEWAY_LISTEN)]
        gateways: Vec<String>,
    },
    /// Issue the credentials of one machine, for its node, its coordinator or its etcd member
    Issue {
        /// The authority's folder
        folder: PathBuf,
        /// The machine's name
        name: String,
        /// Another name or address by which browsers, etcd or S3 clients reach the machine; may be repeated
        #[arg(long = "host", value_name = "HOST", value_delimiter = ',')]
        hosts: Vec<String>,
        /// Issue credentials for etcd, which leave out the key that signs tokens
        // Off by default, since Gridvault's daemons need that key. Turn it on for etcd's members, so that their
        // credentials can make no token. Nothing was measured, and there is no journal entry.
        #[arg(long)]
        etcd: bool,
        /// The folder to write the credentials to [default: ./NAME]
        #[arg(long, value_name = "FOLDER")]
        out: Option<PathBuf>,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Create { folder, gateways } => {
                let path = folder.join("client.toml");
                ensure!(
                    Authority::exists(&folder) || !path.exists(),
                    "{} exists, and may be the only way into another grid; name another folder",
                    path.display()
                );
                let warning = connect::too_few(&gateways);
                write_secret(&path, config(&Authority::create(&folder)?, None, gateways).text()?)?;
                let path = path.display();
                note(format_args!(
                    "Made the authority, and {path}, to which `gridvault coordinator form` adds a token."
                ));
                warning.inspect(|warning| note(format_args!("In that file, {warning}")));
                note(format_args!("Next, for each machine: gridvault authority issue {} NAME", folder.display()));
            }
            Self::Issue { folder, name, mut hosts, etcd, out } => {
                let out = out.unwrap_or_else(|| Path::new(&name).into());
                hosts.push(name.clone());
                let subject = if etcd { Subject::Etcd } else { Subject::Member };
                Authority::open(&folder)?.issue(&name, &hosts, subject, &out)?;
                note(format_args!(
                    "Made {}. Move it to {name}, where only the daemon's user may read it.",
                    out.display()
                ));
            }
        }
        Ok(())
    }
}

pub fn config(authority: &Authority, token: Option<Token>, gateways: Vec<String>) -> ClientConfig {
    ClientConfig {
        gateways,
        discover: true,
        token,
        authority: Some(authority.certificate().to_owned()),
        limit: None,
        threads: None,
        secret: None,
        standby: None,
        is_at_standby: false,
    }
}

/// The configuration with which the authority itself is let into any of its grids.
pub fn own_config(authority: &Authority, gateways: Vec<String>) -> ClientConfig {
    config(authority, Some(authority.token_key().sign(&Grant::authority())), gateways)
}
