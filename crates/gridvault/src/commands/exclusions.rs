//! `--exclude` and `--exclude-from`. A later pattern overrides an earlier one, so the two keep the order they were given in.

use std::{
    collections::BTreeMap,
    fs::File,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context;
use clap::{ArgMatches, Args, Command, FromArgMatches};
use gridvault_directory::{Exclusions, Pattern};

use super::{console::note, stalls::touch};

#[derive(Args)]
struct ExclusionFlags {
    /// Leave out what matches, as in .gitignore: `*.o`, `/build`, `cache/`, `!keep.o`. It may begin with DIR's absolute path
    // Nothing is excluded by default, since what is left out cannot be restored. Use this or `--exclude-from` to save
    // the time and space of files that can be made again (journal 245). The gain was not measured.
    #[arg(long, value_name = "PATTERN")]
    exclude: Vec<String>,
    /// Read patterns from this file, as if it were a .gitignore in DIR
    #[arg(long, value_name = "FILE", alias = "exclude-file")]
    exclude_from: Vec<PathBuf>,
}

enum Source {
    Typed(String),
    List(PathBuf),
}

pub struct ExclusionArgs(Vec<Source>);

impl Args for ExclusionArgs {
    fn augment_args(command: Command) -> Command {
        ExclusionFlags::augment_args(command)
    }

    fn augment_args_for_update(command: Command) -> Command {
        ExclusionFlags::augment_args_for_update(command)
    }
}

impl FromArgMatches for ExclusionArgs {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let flags = ExclusionFlags::from_arg_matches(matches)?;
        let places = |flag| matches.indices_of(flag).into_iter().flatten();
        let typed = places("exclude").zip(flags.exclude.into_iter().map(Source::Typed));
        let lists = places("exclude_from").zip(flags.exclude_from.into_iter().map(Source::List));
        Ok(Self(BTreeMap::from_iter(typed.chain(lists)).into_values().collect()))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|given| *self = given)
    }
}

impl ExclusionArgs {
    pub async fn read(&self, top: &Path, timeout: Duration) -> anyhow::Result<Exclusions> {
        let mut patterns = Vec::new();
        for source in &self.0 {
            match source {
                Source::Typed(text) => patterns.push(Pattern::typed(text)),
                Source::List(path) => {
                    let file = path.clone();
                    let list = touch(path, timeout, || Ok(File::open(file).and_then(gridvault_tls::read_small)?)).await;
                    let list = list.with_context(|| format!("cannot read {}", path.display()))?;
                    patterns.extend(Pattern::list(&path.to_string_lossy(), &list)?);
                }
            }
        }
        let owned = top.to_owned();
        touch(top, timeout, move || Ok(Exclusions::new(&owned, patterns)?)).await
    }
}

/// Lists are often made for many trees, so all their idle patterns get one line.
pub fn report_unused<'a>(patterns: impl Iterator<Item = &'a Pattern>, what: &str) {
    let (listed, typed): (Vec<_>, Vec<_>) = patterns.partition(|pattern| pattern.line.is_some());
    typed.iter().for_each(|pattern| note(format_args!("warning: {pattern} {what}")));
    match listed[..] {
        [] => {}
        [only] => note(format_args!("warning: {only} {what}")),
        [first, ..] => note(format_args!("warning: {first}, and {} more, {what}", listed.len() - 1)),
    }
}
