//! The client's cache, as the real program keeps it.

use crate::odd_files::assert_prints;

/// `night KEY` stores `data` with one more line, and checks it. `secret` stands for that of each file of the cache.
const NIGHTS: &str = r#"
        head -c 6M /dev/urandom >data; mkdir home; export HOME=$PWD/home; unset XDG_CACHE_HOME; cache=home/.cache/gridvault-fingerprints
        night() { echo more >>data; gridvault put "$@" data; gridvault get $1 | cmp - data; }
        count() { find home -name '*.gridvault-*' | wc -l; }
        secret() { head -qc 32 $cache/*-cache | cksum; }
        after() { before=$(secret); eval "$1"; night db; [ "$(secret)" = "$before" ] && echo kept || echo new; }
"#;

#[test]
fn a_cache_that_is_copied_damaged_or_open_to_others_gets_a_new_secret() {
    let script = r#"
        night db; after true
        after 'mv home old; cp -a old home'
        after 'chmod o+r $cache/*-cache'
        after 'chown 1234 $cache/*-cache'
        after 'truncate -s 40 $cache/*-cache'
        after 'truncate -s 2000 $cache/*-cache'
        after 'echo clone >id; mount --bind id /proc/sys/kernel/hostname'"#;
    assert_prints(&format!("{NIGHTS}{script}"), "kept new new new new kept new");
}

#[test]
fn the_cache_stays_small() {
    let script = r#"
        mount -t tmpfs -o size=20M none home
        night db --read-all; count
        night db/2027-01-03; night db/2027-01-04; count
        night mail; count
        touch -d '32 days ago' $cache/*-cache; night web; count
        gridvault put failed -- sh -c 'cat data; exit 1' || count
        large=$cache/$(printf %064d 0).gridvault-cache
        head -c 3M /dev/zero >$large; touch -d yesterday $large; night mail; count
        head -c 19M /dev/zero >home/filler; night mail; count"#;
    assert_prints(&format!("{NIGHTS}{script}"), "0 4 8 4 4 8 0");
}

#[test]
fn backups_work_at_the_same_time_and_without_a_home_and_leave_the_cache_out() {
    let script = r#"
        for copy in 1 2 3 4; do gridvault put db data & pids+=($!); done
        for pid in ${pids[@]}; do wait $pid; done
        night db; count
        touch home/letter; gridvault backup home home; gridvault restore home out; find out -mindepth 1 | sort
        HOME=$PWD/nowhere night db; test -e nowhere || echo none
        mount --bind -o ro home home; night db"#;
    assert_prints(&format!("{NIGHTS}{script}"), "4 out/.cache out/letter none");
}

#[test]
fn other_files_in_the_folder_are_backed_up_and_never_deleted() {
    let script = r#"
        night db; touch -d '2 years ago' $cache/notes.gridvault-draft; night db
        (ulimit -f 1; gridvault put db data 2>/dev/null)
        gridvault backup home home; gridvault restore home out; ls out/.cache/*"#;
    assert_prints(&format!("{NIGHTS}{script}"), "CACHEDIR.TAG notes.gridvault-draft");
}
