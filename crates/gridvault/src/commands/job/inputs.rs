//! What a job hands to its backup on stdin: the client's configuration, and then the secret. Their files may be pipes, and
//! the passphrase may have been typed, so only the job reads those.

use std::io::{self, BufRead};

use anyhow::ensure;
use gridvault_grpc::ClientConfig;
use gridvault_seal::{Secret, SecretFile};

pub fn text(config: &ClientConfig, secret: Option<&Secret>) -> io::Result<String> {
    let config = ClientConfig { secret: None, ..config.clone() }.text()?;
    Ok(format!("{config}\0{}\0", secret.map(|it| SecretFile::of(it).text()).unwrap_or_default()))
}

pub fn config() -> anyhow::Result<ClientConfig> {
    Ok(ClientConfig::parse(&next_part()?)?)
}

/// Call this after [`config`].
pub fn secret() -> anyhow::Result<Option<Secret>> {
    let text = next_part()?;
    Ok(if text.is_empty() { None } else { Some(SecretFile::read(text.as_bytes())?.open(None)?) })
}

fn next_part() -> anyhow::Result<String> {
    let mut part = Vec::new();
    io::stdin().lock().read_until(0, &mut part)?;
    ensure!(part.pop() == Some(0), "the job has ended before its backup began");
    Ok(String::from_utf8(part)?)
}
