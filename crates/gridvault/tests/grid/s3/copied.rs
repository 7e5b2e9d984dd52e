//! Buckets that `gridvault sync` has copied to a second grid.

use super::Shell;
use crate::{harness::Grid, second_site::two_grids};

pub fn python(grid: &Grid, script: &str) {
    let start = "import boto3, os; s3 = boto3.client('s3', endpoint_url=os.environ['AWS_ENDPOINT_URL'])";
    let script = Vec::from_iter(script.lines().map(str::trim)).join("\n");
    Shell::new(grid).with("AWS_EC2_METADATA_DISABLED", "true").run(&format!("python3 - <<'E'\n{start}\n{script}\nE"));
}

#[test]
fn a_copied_bucket_has_its_settings_versions_tags_and_holds() {
    let (first, second) = two_grids();
    let sync = || first.run("--config from.toml sync --to to.toml").succeeds();
    first
        .shell(
            "set -e; gridvault token create from --role read >from.toml; export GRIDVAULT_CONFIG=second.toml
             gridvault token create to --role copy >to.toml; gridvault domain set default --copies-from from.toml",
        )
        .succeeds();
    python(
        &first,
        "s3.create_bucket(Bucket='vault', ObjectLockEnabledForBucket=True); s3.create_bucket(Bucket='plain')
         s3.put_object(Bucket='vault', Key='held', Body=b'1', Metadata={'a': 'b'}, ObjectLockLegalHoldStatus='ON')
         s3.put_object(Bucket='vault', Key='hidden', Body=b'2'); s3.delete_object(Bucket='vault', Key='hidden')
         s3.put_object(Bucket='plain', Key='o', Body=b'old')",
    );
    sync();
    python(
        &first,
        "s3.put_object_tagging(Bucket='vault', Key='held', Tagging={'TagSet': [{'Key': 'k', 'Value': 'v'}]})
         s3.put_object(Bucket='plain', Key='o', Body=b'new'); s3.put_object(Bucket='plain', Key='late', Body=b'1')
         s3.put_object(Bucket='vault', Key='late', Body=b'1')",
    );
    python(&second, "for bucket in 'plain', 'vault': s3.put_object(Bucket=bucket, Key='late', Body=b'22')");
    sync();
    second.run("rm vault/held").exits(77);
    python(
        &second,
        "assert s3.get_bucket_versioning(Bucket='vault')['Status'] == 'Enabled'
         assert s3.head_object(Bucket='vault', Key='held')['Metadata'] == {'a': 'b'}
         assert s3.get_object_tagging(Bucket='vault', Key='held')['TagSet'] == [{'Key': 'k', 'Value': 'v'}]
         assert [it['Key'] for it in s3.list_objects_v2(Bucket='vault')['Contents']] == ['held', 'late']
         pages = s3.get_paginator('list_object_versions').paginate(Bucket='vault', Prefix='late', MaxKeys=1)
         assert [(it['Size'], it['IsLatest']) for page in pages for it in page['Versions']] == [(2, True), (1, False)]
         s3.delete_object(Bucket='plain', Key='late')
         assert s3.get_object(Bucket='vault', Key='hidden', VersionId='1')['Body'].read() == b'2'
         s3.copy_object(Bucket='plain', Key='p', CopySource='plain/o'); s3.delete_object(Bucket='plain', Key='o')
         assert s3.get_object(Bucket='plain', Key='p')['Body'].read() == b'new'
         assert [it['Key'] for it in s3.list_objects_v2(Bucket='plain')['Contents']] == ['p']",
    );
}

#[test]
fn no_write_at_the_second_site_frees_the_copied_versions_of_a_bucket_with_versioning() {
    let (first, second) = two_grids();
    python(&second, "s3.create_bucket(Bucket='own')");
    python(
        &first,
        "names = 'folder', 'remade', 'own'
         for name in names: s3.create_bucket(Bucket=name)
         for name in names: s3.put_bucket_versioning(Bucket=name, VersioningConfiguration={'Status': 'Enabled'})
         for name in names * 2: s3.put_object(Bucket=name, Key='db/dump', Body=b'1')",
    );
    let syncs = "set -e; gridvault token create from --role read --domain default --prefix folder/db/ >from.toml
        gridvault --config second.toml token create to --role copy --domain default --prefix folder/db/ >to.toml
        for bucket in remade own; do gridvault sync $bucket --to second.toml; done
        for target in to second; do gridvault --config from.toml sync --to $target.toml; done";
    first.shell(syncs).succeeds();
    first.run("rm remade/db/dump").succeeds();
    python(&first, "s3.delete_bucket(Bucket='remade'); s3.create_bucket(Bucket='remade')");
    first.run("sync remade --to second.toml").succeeds();
    python(
        &second,
        "for name in 'folder', 'remade': assert s3.get_bucket_versioning(Bucket=name).get('Status') == 'Enabled', name
         s3.put_object(Bucket='own', Key='db/dump', Body=b'2'); s3.delete_object(Bucket='own', Key='db/dump')
         for id in '12': assert s3.get_object(Bucket='own', Key='db/dump', VersionId=id)['Body'].read() == b'1'",
    );

    first.run("sync remade --to second.toml --deletions").succeeds();
    python(&second, "assert s3.get_bucket_versioning(Bucket='remade')['Status'] == 'Enabled'");
}

#[test]
fn a_copy_with_a_retention_of_its_own_keeps_that_and_gets_its_originals_legal_hold_and_tags() {
    let (first, second) = two_grids();
    let on_object = |grid, code: &str| python(grid, &format!("it = dict(Bucket='books', Key='db'); {code}"));
    on_object(&first, "s3.create_bucket(Bucket='books', ObjectLockEnabledForBucket=True); s3.put_object(**it)");
    first.run("sync --to second.toml").succeeds();
    on_object(
        &second,
        "s3.put_object_retention(**it, Retention=dict(Mode='GOVERNANCE', RetainUntilDate='2999-01-01'))",
    );
    on_object(&first, "s3.put_object_tagging(**it, Tagging=dict(TagSet=[dict(Key='case', Value='17')]))");
    assert!(first.run("sync --to second.toml").succeeds().stderr.contains("updated 1"));
    on_object(&first, "s3.put_object_legal_hold(**it, LegalHold=dict(Status='ON'))");
    first.run("sync --to second.toml").succeeds();
    on_object(
        &second,
        "head = s3.head_object(**it); assert s3.get_object_tagging(**it)['TagSet']
         assert (head['ObjectLockLegalHoldStatus'], head['ObjectLockRetainUntilDate'].year) == ('ON', 2999)",
    );
    assert!(!first.run("sync --to second.toml").succeeds().stderr.contains("updated"));
}

#[test]
fn a_mirror_lifts_the_legal_holds_that_it_has_copied_and_no_others() {
    let (first, second) = two_grids();
    let sync = |options: &str| first.run(&format!("sync --to second.toml {options}")).succeeds();
    let set = |keys: &str, status: &str| {
        format!(
            "for key in '{keys}'.split(): s3.put_object_legal_hold(Bucket='books', Key=key, LegalHold=dict(Status='{status}'))"
        )
    };
    let all = "governed tagged held-before held-after";
    let held = || {
        let listed = second.run("ls --versions").succeeds().text();
        Vec::from_iter(all.split(' ').filter(|key| listed.contains(&format!("books/{key}  (copy)  (legal hold)"))))
    };
    python(
        &first,
        &format!(
            "s3.create_bucket(Bucket='books', ObjectLockEnabledForBucket=True)
             for key in '{all}'.split(): s3.put_object(Bucket='books', Key=key)"
        ),
    );
    sync("");
    let govern = "Retention=dict(Mode='GOVERNANCE', RetainUntilDate='2999-01-01')";
    python(&second, &format!("s3.put_object_retention(Bucket='books', Key='governed', {govern})"));
    python(&second, &set("held-before", "ON"));
    python(&first, &set(all, "ON"));
    sync("");
    python(
        &second,
        "s3.put_object_tagging(Bucket='books', Key='tagged', Tagging=dict(TagSet=[dict(Key='a', Value='')]))",
    );
    python(&second, &set("held-after", "ON"));
    python(&first, &set(all, "OFF"));
    sync("");
    let without_deletions = held();
    sync("--deletions");
    python(
        &second,
        &format!(
            "holds = [s3.head_object(Bucket='books', Key=key)['ObjectLockLegalHoldStatus'] for key in '{all}'.split()]
             assert holds == ['OFF', 'OFF', 'ON', 'ON'], holds"
        ),
    );
    assert_eq!((without_deletions.join(" "), held()), (all.into(), vec!["held-before", "held-after"]));
    assert!(second.run("ls").succeeds().text().contains("books/governed  (copy)  (hold until 2999-01-01T"));
    assert!(second.run("ls books/governed --json").succeeds().text().contains(r#""held_until":"2999-01-01T"#));
    assert!(!sync("--deletions").stderr.contains("updated"));
}

#[test]
fn what_the_second_site_asks_for_becomes_its_own_though_it_had_been_copied() {
    let (first, second) = two_grids();
    let govern = "s3.put_object_retention(Bucket='books', Key='a', Retention=dict(Mode='GOVERNANCE', RetainUntilDate='2999-01-01'))";
    let enable = "s3.put_bucket_versioning(Bucket='dumps', VersioningConfiguration=dict(Status='Enabled'))";
    python(
        &first,
        &format!(
            "s3.create_bucket(Bucket='books', ObjectLockEnabledForBucket=True); s3.put_object(Bucket='books', Key='a')
             s3.create_bucket(Bucket='dumps'); {govern}; {enable}
             rule = dict(Status='Enabled', Filter=dict(Prefix=''), NoncurrentVersionExpiration=dict(NoncurrentDays=1))
             s3.put_bucket_lifecycle_configuration(Bucket='dumps', LifecycleConfiguration=dict(Rules=[rule]))"
        ),
    );
    first.run("sync --to second.toml").succeeds();
    python(&second, &format!("{govern}; {enable}"));
    python(
        &first,
        "s3.put_object_retention(Bucket='books', Key='a', Retention={}, BypassGovernanceRetention=True)
         s3.put_bucket_versioning(Bucket='dumps', VersioningConfiguration=dict(Status='Suspended'))",
    );
    first.run("sync --to second.toml --deletions").succeeds();
    python(
        &second,
        "assert s3.get_bucket_versioning(Bucket='dumps')['Status'] == 'Enabled'
         assert s3.get_bucket_lifecycle_configuration(Bucket='dumps')['Rules'][0]['Status'] == 'Disabled'
         assert s3.head_object(Bucket='books', Key='a')['ObjectLockRetainUntilDate'].year == 2999",
    );
}

/// The second site's first write may come at any moment, so the bucket must be there even if it is empty.
#[test]
fn a_mirror_deletes_no_bucket_and_names_the_command_that_does() {
    let (first, second) = two_grids();
    let sync = || first.run("sync --to second.toml --deletions").succeeds().stderr;
    let enable = "s3.put_bucket_versioning(Bucket='books', VersioningConfiguration=dict(Status='Enabled'))";
    let (delete, create) = ("s3.delete_bucket(Bucket='books')", "s3.create_bucket(Bucket='books')");
    python(&first, &format!("{create}; {enable}; s3.create_bucket(Bucket='plain')"));
    assert!(!sync().contains("bucket"));
    for (change, versions) in [delete, create, delete, create].into_iter().zip(2..) {
        python(&first, change);
        let said = sync();
        python(&second, &"s3.put_object(Bucket='books', Key='a')\n".repeat(versions));
        assert_eq!(second.versions("books/a").len(), versions);
        assert_eq!(said.matches("has deleted the bucket books").count(), 1);
        second.run("rm books/a").succeeds();
    }
    python(&first, "s3.delete_bucket(Bucket='plain')");
    let said = sync();
    python(&second, "s3.head_bucket(Bucket='plain')");
    for command in said.split('`').skip(1).step_by(2) {
        first.shell(command).succeeds();
    }
    assert!(!sync().contains("bucket"));
    python(
        &second,
        "assert [it['Name'] for it in s3.list_buckets()['Buckets']] == ['books']
         assert 'Status' not in s3.get_bucket_versioning(Bucket='books')",
    );
}

#[test]
fn a_mirror_shows_a_deleted_object_again_only_if_its_source_does() {
    let (first, second) = two_grids();
    let sync = || first.run("sync --to second.toml --deletions").succeeds().stderr;
    let shows = |keys: &str| {
        python(
            &second,
            &format!("assert [it['Key'] for it in s3.list_objects_v2(Bucket='docs')['Contents']] == {keys}"),
        );
    };
    let purge = |key: &str, kinds: &str| {
        format!(
            "listed = s3.list_object_versions(Bucket='docs', Prefix='{key}')
             for it in sum((listed[kind] for kind in {kinds}), []): \
                 s3.delete_object(Bucket='docs', Key='{key}', VersionId=it['VersionId'])"
        )
    };
    python(
        &first,
        "s3.create_bucket(Bucket='docs')
         s3.put_bucket_versioning(Bucket='docs', VersioningConfiguration={'Status': 'Enabled'})
         for key in 'free', 'locked', 'rewritten', 'undone': \
             s3.put_object(Bucket='docs', Key=key); s3.delete_object(Bucket='docs', Key=key)
         s3.put_object(Bucket='docs', Key='rewritten')",
    );
    sync();
    second.shell("for key in locked rewritten; do gridvault lock docs/$key --version 1 --for 1d; done").succeeds();
    shows("['rewritten']");
    for key in ["free", "locked", "rewritten"] {
        python(&first, &purge(key, "['Versions', 'DeleteMarkers']"));
    }
    python(&first, &purge("undone", "['DeleteMarkers']"));
    for _ in 0..2 {
        let said = sync();
        shows("['undone']");
        assert!(said.contains("kept to hide deleted objects 2"), "{said}");
    }
    assert_eq!([second.versions("docs/free"), second.versions("docs/rewritten")], [vec![], vec![1, 2]]);
}

#[test]
fn a_mirror_deletes_no_bucket_that_has_a_held_copy() {
    let (first, second) = two_grids();
    let sync = || first.run("sync --to second.toml --deletions").succeeds();
    let hold = |status| format!("s3.put_object_legal_hold(Bucket='books', Key='a', LegalHold=dict(Status='{status}'))");
    python(
        &first,
        "s3.create_bucket(Bucket='books', ObjectLockEnabledForBucket=True); s3.put_object(Bucket='books', Key='a')",
    );
    sync();
    python(&second, &hold("ON"));
    python(&first, "s3.delete_object(Bucket='books', Key='a', VersionId='1'); s3.delete_bucket(Bucket='books')");
    sync();
    python(&second, &format!("s3.get_object(Bucket='books', Key='a'); {}", hold("OFF")));
    sync();
    python(&second, "assert 'Versions' not in s3.list_object_versions(Bucket='books')");
}

#[test]
fn deleting_the_copy_of_an_object_that_was_written_alone_uncovers_no_older_one() {
    let (first, second) = (Grid::up("--nodes 12"), Grid::up("--nodes 12"));
    std::fs::copy(second.path("grid/client.toml"), first.path("second.toml")).unwrap();
    first.token("nightly", "--role append");
    let (here, put) = (Shell::new(&first), "aws s3api put-object --bucket dumps --key db");
    here.run(&format!("aws s3 mb s3://dumps; export $(gridvault s3 env --config nightly.toml); {put}; {put}"));
    Shell::new(&second).run(&format!("aws s3 mb s3://dumps; {put}"));
    first.run("--config second.toml sync --to grid/client.toml").succeeds();
    here.run("aws s3 rm s3://dumps/db; grep 404 <(aws s3api head-object --bucket dumps --key db 2>&1)");
}

#[test]
fn a_page_of_versions_goes_on_after_a_late_copy_that_has_been_deleted() {
    let (first, second) = (Grid::up("--nodes 12"), Grid::up("--nodes 12"));
    std::fs::copy(second.path("grid/client.toml"), first.path("second.toml")).unwrap();
    let listed = Shell::new(&first).run(
        "for night in 1 2 3 4; do gridvault put dumps/db -- echo $night; done >&2
         gridvault sync --to second.toml >&2
         for night in 1 2 3; do gridvault rm dumps/db --version $night; done >&2
         gridvault --config second.toml sync --to grid/client.toml --again >&2
         page() { aws s3api list-object-versions --bucket dumps --max-keys 2 --no-paginate --output text \"$@\"; }
         marker=$(page --query NextVersionIdMarker)
         gridvault rm dumps/db --version 7 >&2
         page --key-marker db --version-id-marker $marker --query 'Versions[].VersionId'",
    );
    assert_eq!(listed, "6\t5\n");
}

/// The mirror lacks the source's newest marker, as it does if a lifecycle rule has made that.
#[test]
fn a_mirror_keeps_a_marker_whose_object_the_source_hides_behind_another() {
    let (first, second) = two_grids();
    python(
        &first,
        "s3.create_bucket(Bucket='docs')
         s3.put_bucket_versioning(Bucket='docs', VersioningConfiguration={'Status': 'Enabled'})
         for _ in range(2): s3.put_object(Bucket='docs', Key='a'); s3.delete_object(Bucket='docs', Key='a')",
    );
    first.run("sync --to second.toml").succeeds();
    second.run("rm docs/a --version 4").succeeds();
    for version in [2, 3] {
        first.run(&format!("rm docs/a --version {version}")).succeeds();
        first.run("sync --to second.toml --deletions").succeeds();
    }
    python(&second, "assert s3.list_objects_v2(Bucket='docs')['KeyCount'] == 0");
}

#[test]
fn rules_that_are_put_again_at_the_second_site_become_its_own() {
    let (first, second) = (Grid::up("--nodes 12"), Grid::up("--nodes 12"));
    std::fs::copy(second.path("grid/client.toml"), first.path("second.toml")).unwrap();
    let put = r#"aws s3api put-bucket-lifecycle-configuration --bucket dumps --lifecycle-configuration \
                     '{"Rules": [{"ID": "old", "Status": "Enabled", "Filter": {}, "Expiration": {"Days": 1}}]}'"#;
    Shell::new(&first).run(&format!("aws s3 mb s3://dumps; {put}"));
    first.run("sync --to second.toml").succeeds();
    let is_a_copy = || second.run("ls .gridvault/s3/buckets/ --json").succeeds().text().contains("copied");
    assert!(is_a_copy());
    Shell::new(&second).run(put);
    assert!(!is_a_copy());
}

#[test]
fn r25_a_copy_through_s3_is_as_unproved_as_its_source() {
    let grid = crate::harness::Grid::up("");
    super::Shell::new(&grid).run(
        "aws s3 mb s3://dumps; head -c 20000000 /dev/urandom >large; echo small >small
         for name in small large; do
             aws s3 cp $name s3://dumps/$name; cat $name | gridvault put dumps/cut-$name
             aws s3 cp --copy-props none s3://dumps/$name s3://dumps/whole-$name
             aws s3 cp --copy-props none s3://dumps/cut-$name s3://dumps/$name
         done
         gridvault expire dumps --keep-last 1",
    );
    for name in ["small", "large"] {
        let marks = |key: &str| {
            let versions = grid.run(&format!("ls dumps/{key} --versions --json")).json_lines();
            Vec::from_iter(versions.iter().map(|it| it["unproved"] == true))
        };
        assert_eq!([marks(name), marks(&format!("whole-{name}"))], [vec![false, true], vec![false]]);
    }
}
