//! What S3 writes while the nodes' clocks are set back is not old for that.

use super::{Second, Shell};
use crate::{expiring::grid_with_a_time_server, harness::wait_until};

#[test]
fn a_default_retention_in_governance_mode_counts_from_the_guarded_time() {
    let grid = grid_with_a_time_server("now");
    let (_serving, shell) = Second::start(&grid, "");
    shell.run(
        r#"aws s3api create-bucket --bucket vault --object-lock-enabled-for-bucket
           aws s3api put-object-lock-configuration --bucket vault --object-lock-configuration \
               'ObjectLockEnabled=Enabled,Rule={DefaultRetention={Mode=GOVERNANCE,Days=7}}'
           ./clock '10 days ago'; aws s3api put-object --bucket vault --key ledger; ./clock now"#,
    );
    grid.run("rm vault/ledger").exits(77);
}

#[test]
fn an_upload_that_began_while_the_clocks_were_back_is_not_swept() {
    let grid = grid_with_a_time_server("now");
    let (_serving, shell) = Second::start(&grid, "");
    let uploads = |shell: &Shell| shell.run("aws s3api list-multipart-uploads --bucket vault");
    // A sweep ends with the parts that have no upload.
    shell.run(
        r#"aws s3 mb s3://vault
           ./clock '10 days ago'; aws s3api create-multipart-upload --bucket vault --key image; ./clock '5 days ago'
           gridvault put $'.gridvault/s3/parts/vault/orphan\001'"$(printf %032d 0)/00001" -- echo part"#,
    );
    // While the clocks are back, no time passes for an upload that is dated rightly.
    let _hasty = Second::start(&grid, "--abandon-after 4s");
    wait_until("a sweep has ended", || !grid.run("ls .gridvault/s3/parts/").text().contains("orphan"));
    assert!(uploads(&shell).contains("image"));
}
