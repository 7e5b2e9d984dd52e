//! A tiny night, which shows that the model still runs, and still sees what it counts.

use std::path::Path;

use clap::Parser;

use crate::{args::Args, night, runtime, simulate};

fn args(step: &str, file: &Path, more: &str) -> Args {
    let tiny = "--nodes 16 --disks-per-node 1 --largest 256 --versions 2 --horizon 10".split(' ');
    let words = ["full_night", step, file.to_str().unwrap()].into_iter().chain(tiny).chain(more.split_whitespace());
    Args::parse_from(words)
}

#[test]
fn a_tiny_night_bears_its_offer_and_is_counted() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("grid");
    let run = |more| {
        let args = args("night", &file, more);
        runtime(&args).block_on(simulate(args, night::run))
    };
    let earlier = args("prepare", &file, "");
    runtime(&earlier).block_on(simulate(earlier, night::prepare)).unwrap();

    let night = run("--seconds 20 --rate 20 --small-lasts 2 --full 85 --settle 5 --restores 1000 --events gc@2,kill@5")
        .unwrap();
    assert_eq!(night.seen.failed, 0);
    assert!(night.seen.taken > 20_000_000 * 16 * 20 * 8 / 10, "{} bytes", night.seen.taken);
    assert!(night.terms_ended > 0);
    let counted = [
        ("arm: write journal", ""),
        ("batch:", "data"),
        ("batch:", "a root or its deletion"),
        ("call:", "Append"),
        ("gateway:", "commit"),
    ];
    for name in counted {
        assert!(night.sums.of(name) > 0, "{name:?}");
    }
    assert!(run("--more-small 2").is_err_and(|error| error.contains("prepared with these options")));
}
