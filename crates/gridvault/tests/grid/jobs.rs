//! Jobs: a backup with scripts before and after it, as the package's timer runs it.

use std::fs;

use crate::{
    harness::{Grid, Signal, send, wait_until},
    odd_files::assert_prints,
};

pub const RECIPES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/jobs");

#[test]
fn the_last_script_runs_however_a_job_ends_and_the_grid_hears_of_each_failure() {
    let grid = Grid::up("--nodes 12");
    grid.run("token create web --role append --prefix web/ --domain default --expect-every 1d --out web.toml")
        .succeeds();
    let write = |text: &str| {
        fs::write(grid.path("job.toml"), format!("after = 'touch cleaned; test ! -e dirt'\n{text}")).unwrap()
    };
    let line = "--config web.toml job job.toml";
    let has_ended_with = |words: &str| {
        fs::remove_file(grid.path("cleaned")).unwrap();
        let record = grid.run("overdue --all --json").text();
        assert!(record.contains(words), "{record}");
    };
    for (text, code, words) in [
        (r#"run = ["put", "web/a", "--", "echo", "1"]"#, 0, "web/a"),
        ("before = 'false | cat; true'\nrun = ['put', 'web/b', '--', 'echo', '1']", 1, "`before` has failed"),
        (r#"run = ["backup", "web/c", "nowhere"]"#, 1, "cannot store nowhere"),
        (r#"run = ["put", "web/d", "--", "sh", "-c", "kill -9 $PPID"]"#, 1, "SIGKILL"),
        ("stop_after = '1s'\nrun = ['put', 'web/e', '--', 'sleep', '600']", 1, "stop_after"),
        ("before = 'touch dirt'\nrun = ['put', 'web/f', '--', 'echo', '1']", 1, "is stored, but `after` has failed"),
        ("before = 'rm dirt'\nrun = ['put', 'other', '--', 'echo', '1']", 77, ""),
    ] {
        write(text);
        let said = grid.run(line).exits(code).stderr;
        assert_eq!(said.matches("gridvault: ").count(), usize::from(code != 0), "{said}");
        has_ended_with(words);
    }
    grid.run("token create desk --role read --domain default --out desk.toml").succeeds();
    for config in ["web.toml", "desk.toml"] {
        let listed = grid.run(&format!("--config {config} ls web/ --json")).json_lines();
        assert_eq!(Vec::from_iter(listed.iter().map(|root| &root["token"])), ["web", "web"]);
    }

    write("before = 'touch begun; sleep 600'\nrun = ['put', 'web/g', '--', 'echo', '1']");
    let mut job = grid.command(line).spawn();
    wait_until("it has begun", || grid.path("begun").exists());
    assert!(grid.run(line).exits(1).text().contains("still running") && !grid.path("cleaned").exists());
    send(job.id(), Signal::SIGTERM);
    assert_eq!(job.wait().unwrap().code(), Some(1));
    has_ended_with("told to stop");

    let lingering = r#"(trap "sleep 1; touch ended" TERM; touch trapped; for _ in {1..600}; do sleep 1; done); true"#;
    write(&format!("before = '{lingering}'\nrun = ['put', 'web/h', '--', 'echo', '1']"));
    let mut job = grid.command(line).spawn();
    wait_until("it has begun", || grid.path("trapped").exists());
    send(job.id(), Signal::SIGTERM);
    wait_until("the last script has run", || grid.path("cleaned").exists());
    assert!(grid.path("ended").exists() && !job.wait().unwrap().success());
    has_ended_with("web/h");

    for (text, words) in [
        ("run = ['rm', 'web/a']", "must begin with"),
        ("run = ['backup', 'web/a', '.', '--exlude', 'x']", "--exclude"),
        ("run = ['put', 'web/a']", "no stdin"),
        ("run = ['put', 'web/a', '-']", "no stdin"),
        ("run = ['backup', 'web/{hostname}', '.']", "only {host}"),
        ("run = ['backup', 'web/$(hostname)', '.']", "only {host}"),
        ("run = 'backup web/a .'", "sequence"),
        ("run = ['backup', 'web/a', '.']\nbefor = 'true'", "befor"),
        ("run = ['backup', 'web/a', '.']\nstop_after = 'soon'", "stop_after"),
    ] {
        write(text);
        let said = grid.run(line).exits(1).text();
        assert!(said.contains(words) && !grid.path("cleaned").exists(), "{said}");
    }
    assert!(grid.run("job /dev/zero").exits(1).text().contains("1 MiB"));
}

/// A test cannot count on a kernel with the device mapper. So these scripts stand in for LVM, and the file system, its
/// freezing and its mounting are real.
#[test]
fn the_recipe_for_lvm_stores_one_moment_and_leaves_no_snapshot() {
    let script = r#"
        mkdir bin vg0; new_ext4 data; echo monday | tee data/{ledger,old} >&2
        tool() { printf '#!/bin/sh -e\n%s\n' "$2" >bin/$1; chmod +x bin/$1; }
        tool lvs 'test -e $1'; tool lvremove 'rm $2'
        tool lvcreate 'test ! -e vg0/$5; fsfreeze -f data; cp data.img vg0/$5; fsfreeze -u data; echo later >>data/ledger'
        sed "s|/dev/vg0|$PWD/vg0|; s|/run/|$PWD/|g" $recipe >job.toml; touch vg0/data-backup
        for _ in 1 2; do
            PATH=$PWD/bin:$PATH gridvault job job.toml 2>&1 | grep -oP 'read \K\d+'; restored $(hostname)/data ledger
        done
        ls vg0 gridvault-snapshots/data | grep -v : || :"#;
    assert_prints(&format!("recipe={RECIPES}/lvm.toml{script}"), "2 monday 1 monday later");
}

#[test]
fn a_job_whose_file_is_replaced_does_not_run_twice() {
    let grid = Grid::up("--nodes 12");
    let text =
        "before = 'echo run >>runs; until test -e go; do sleep 0.1; done'\nrun = ['put', 'db', '--', 'echo', '1']";
    fs::write(grid.path("job.toml"), text).unwrap();
    let mut first = grid.command("job job.toml").spawn();
    wait_until("it has begun", || grid.path("runs").exists());
    fs::write(grid.path("other.toml"), "run = ['put', 'db', '--', 'echo', '2']").unwrap();
    grid.run("job other.toml").succeeds();
    fs::rename(grid.path("other.toml"), grid.path("job.toml")).unwrap();
    let second = grid.shell("gridvault job $PWD/job.toml");
    fs::write(grid.path("go"), "").unwrap();
    assert!(first.wait().unwrap().success() && second.exits(1).text().contains("still running"));
    grid.run("job job.toml").succeeds();
}

#[test]
fn no_signal_and_no_closed_output_cuts_the_last_script_short() {
    let grid = Grid::up("--nodes 12");
    let text = "run = ['put', 'db', '--', 'sh', '-c', 'touch begun; exec sleep 600']
        after = 'touch cleaning; until test -e go; do sleep 0.1; done; seq 100000; touch cleaned'";
    fs::write(grid.path("job.toml"), text).unwrap();
    let mut job = grid.command("job job.toml").logging_to(fs::File::create(grid.path("said")).unwrap()).spawn();
    wait_until("it has begun", || grid.path("begun").exists());
    send(job.id(), Signal::SIGQUIT);
    wait_until("the last script runs", || grid.path("cleaning").exists());
    send(job.id(), Signal::SIGTERM);
    wait_until("it has heard", || fs::read_to_string(grid.path("said")).unwrap().contains("`after`"));
    drop(job.stdout.take());
    fs::write(grid.path("go"), "").unwrap();
    assert!(!job.wait().unwrap().success() && grid.path("cleaned").exists());
}

#[test]
fn a_job_means_the_same_with_crlf_and_with_its_inputs_in_pipes() {
    let script = r#"
        gridvault secret create secret --passphrase-file <(echo words); echo stale >dump
        printf '%s\r\n' 'before = """' 'echo fresh >dump' '"""' 'run = ["put", "db", "dump"]' >job.toml
        gridvault job job.toml; gridvault get db
        gridvault --config <(cat $GRIDVAULT_CONFIG) --secret secret --passphrase-file <(echo words) job <(cat job.toml)
        gridvault --secret secret --passphrase-file <(echo words) get db"#;
    assert_prints(script, "fresh fresh");
}

#[test]
fn a_secret_that_cannot_be_opened_and_a_mistake_in_a_job_are_reported() {
    let script = r#"
        echo 'run = ["put", "a", "--", "echo", "1"]' >a.toml; echo 'run = ["backup", "d", ".", "--exlude", "x"]' >d.toml
        for line in 'job a.toml' 'put b -- echo 1' 'backup c .'; do gridvault --secret gone $line || echo $?; done
        gridvault job d.toml || echo $?
        gridvault overdue --all | grep -w failed | grep -cE 'the secret|a mistake'"#;
    assert_prints(script, "77 77 77 1 4");
}

#[test]
fn a_job_is_reported_whatever_else_is_wrong_with_its_file_or_its_domain() {
    let script = r#"
        gridvault token create web --role append --domain acme --out web.toml; mkdir in; touch in/file
        job() { gridvault --config web.toml job job.toml || echo $?; }
        printf '# M\xfcller\nrun = ["backup", "latin", "in"]\n' >job.toml; job
        printf 'before = systemctl stop shop\nrun = [\n"backup", "unquoted", "in"]\n' >job.toml; job
        echo 'run = ["backup", "mistyped", "in", "--domain", "acmee"]' >job.toml; job
        gridvault --config web.toml put by-hand --domain acmee -- echo 1 || echo $?
        echo 'run = ["backup", "wide", "in"]' | iconv -t UTF-16 >job.toml; job
        gridvault overdue --all | grep -w failed | grep -owE 'latin|unquoted|mistyped|by-hand|wide' | sort -u | wc -l"#;
    assert_prints(script, "1 1 77 77 4");
}

#[test]
fn an_administrators_job_with_a_wrong_domain_is_a_problem_at_once() {
    let script = r#"
        for name in acme other; do gridvault token create $name --role append --domain $name >&2; done
        gridvault token create operator --role admin --out operator.toml
        job() { echo "run = ['put', 'db', '--domain', '$1', '--', 'date']" >db.toml; gridvault --config operator.toml job db.toml; }
        job acme; job other; gridvault overdue --problems >&2
        job acne || echo $?; gridvault overdue --problems >said || echo $?; grep -w failed said | grep -c acne"#;
    assert_prints(script, "1 1 1");
}

#[test]
fn the_last_script_of_a_killed_job_keeps_the_next_run_out_and_its_services_do_not() {
    let grid = Grid::up("--nodes 12");
    let text = "run = ['put', 'db', '--', 'echo', '1']
        after = 'mkdir once || exit 0; while test -e job.toml; do sleep 0.1; done &>/dev/null & until test -e go; do sleep 0.1; done'";
    fs::write(grid.path("job.toml"), text).unwrap();
    fs::hard_link(grid.path("job.toml"), grid.path("link.toml")).unwrap();
    let mut job = grid.command("job job.toml").spawn();
    wait_until("the last script runs", || grid.path("once").exists());
    job.kill().and_then(|()| job.wait()).unwrap();
    // Neither by another name of its file, nor by another file of its name.
    let by_file = grid.run("job link.toml");
    let by_name = grid.shell("cp job.toml copy; mv copy job.toml; gridvault job job.toml");
    fs::write(grid.path("go"), "").unwrap();
    assert!([by_file, by_name].into_iter().all(|next| next.exits(1).stderr.contains("still running")));
    wait_until("the last script has ended", || grid.run("job job.toml").code == Some(0));
    grid.run("job link.toml").succeeds();
}

#[test]
fn what_a_first_script_leaves_running_keeps_the_next_run_out_only_if_its_job_was_killed() {
    let grid = Grid::up("--nodes 12");
    let text = "run = ['put', 'db', '--', 'echo', '1']
        before = '''while test -e lingering; do sleep 0.1; done &>/dev/null &
            if mkdir once; then sh -c 'touch dumping; while test -e dumping; do sleep 0.1; done'; true; fi'''";
    fs::write(grid.path("job.toml"), text).unwrap();
    let mut job = grid.command("job job.toml").spawn();
    wait_until("the dump runs", || grid.path("dumping").exists());
    job.kill().and_then(|()| job.wait()).unwrap();
    assert!(grid.run("job job.toml").exits(1).stderr.contains("still running"));
    fs::remove_file(grid.path("dumping")).unwrap();
    wait_until("the dump has ended", || grid.run("job job.toml").code == Some(0));
    grid.shell("touch lingering; gridvault job job.toml && gridvault job job.toml").succeeds();
}

#[test]
fn a_step_is_stopped_with_the_process_groups_that_it_has_made() {
    assert_is_stopped_under("timeout 600");
}

#[test]
fn a_step_is_stopped_with_the_sessions_that_it_has_begun() {
    assert_is_stopped_under("setsid --fork --wait");
}

fn assert_is_stopped_under(wrapper: &str) {
    let grid = Grid::up("--nodes 12");
    let text = format!(
        r#"before = "{wrapper} flock held sh -c 'touch begun; exec sleep 600'; true"
        run = ["put", "db", "--", "echo", "1"]
        after = "flock -n held touch alone""#
    );
    fs::write(grid.path("job.toml"), text).unwrap();
    let mut job = grid.command("job job.toml").spawn();
    wait_until("it has begun", || grid.path("begun").exists());
    send(job.id(), Signal::SIGTERM);
    assert!(!job.wait().unwrap().success() && grid.path("alone").exists());
}

#[test]
fn the_last_script_outlives_a_job_that_is_killed() {
    let grid = Grid::up("--nodes 12");
    let text = "run = ['put', 'db', '--', 'echo', '1']
        after = 'touch cleaning; until test -e go; do sleep 0.1; done; touch cleaned'";
    fs::write(grid.path("job.toml"), text).unwrap();
    let mut job = grid.command("job job.toml").spawn();
    wait_until("the last script runs", || grid.path("cleaning").exists());
    send(job.id(), Signal::SIGKILL);
    job.wait().unwrap();
    fs::write(grid.path("go"), "").unwrap();
    wait_until("it has finished", || grid.path("cleaned").exists());
}
