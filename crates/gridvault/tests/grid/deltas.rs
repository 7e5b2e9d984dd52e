//! Deltas, as the real program writes them.

use crate::odd_files::assert_prints;

/// `night COMMAND...` changes nearly every leaf of `dir/data`, backs it up, and says how much that has sent.
const NIGHTS: &str = r#"
        mkdir dir; head -c 8M /dev/urandom >dir/data
        night() {
            for page in $(seq 0 10 2040); do printf %05d $RANDOM | dd of=dir/data bs=4K seek=$page conv=notrunc status=none; done
            sent=$(gridvault "$@" --json | grep -o '"sent_bytes": *[0-9]*' | tr -dc 0-9)
            if [ $sent -lt 800000 ]; then echo little; elif [ $sent -gt 8000000 ]; then echo all; else echo $sent; fi
        }
"#;

#[test]
fn a_stream_gets_deltas_unless_an_option_asks_for_whole_leaves() {
    let script = r#"
        for option in '' '' --whole '' '' --replace '' '' --read-all; do
            night put db dir/data $option; gridvault get db | cmp - dir/data
        done"#;
    assert_prints(&format!("{NIGHTS}{script}"), "all little all all little all all little all");
}

#[test]
fn a_whole_backup_of_a_sealed_directory_keeps_no_delta_of_an_unchanged_file() {
    let script = r#"
        gridvault secret create key >/dev/null
        for number in 1 2 3; do night backup files dir --secret key; done
        gridvault restore files out --secret key; cmp out/data dir/data
        gridvault backup files dir --secret key
        seq() { :; }; night backup files dir --secret key --whole"#;
    assert_prints(&format!("{NIGHTS}{script}"), "all little little all");
}
