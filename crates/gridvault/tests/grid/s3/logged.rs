//! What the audit log says of S3's requests.

use super::Shell;
use crate::harness::Grid;

#[test]
fn the_log_has_each_change_to_a_bucket_and_each_refused_deletion() {
    let grid = Grid::up("--nodes 12");
    grid.token("app", "--role write --domain acme");
    grid.token("other", "--role append --domain acme --prefix other/");
    grid.run("domain set acme --lock-for 1d").succeeds();
    Shell::new(&grid).run(
        r#"export $(gridvault s3 env --config app.toml)
           aws s3 mb s3://vault
           for night in 1 2; do aws s3api put-object --bucket vault --key db --body app.toml; done
           aws s3api put-bucket-versioning --bucket vault --versioning-configuration Status=Enabled
           export $(gridvault s3 env --config other.toml)
           grep AccessDenied <(aws s3 rm s3://vault/db 2>&1)
           grep AccessDenied <(aws s3api delete-objects --bucket vault --delete 'Objects=[{Key=mail}]' 2>&1)"#,
    );
    assert!(grid.run("domain rm acme --dry-run").succeeds().stderr.contains("delete 0 versions and leave 2"));
    grid.run("rm .gridvault/s3/buckets/vault").succeeds();
    grid.run("get vault/db --last-known").succeeds();

    let log = |token: &str| grid.run(&format!("log --by {token}")).succeeds().text();
    assert_eq!(log("app").matches("changed the settings of the bucket vault").count(), 2);
    assert!(!log("app").contains("failed to delete"));
    assert!(log("admin").contains("deleted .gridvault/s3/buckets/vault"));
    for (token, entry) in
        [("other", "to delete vault/db"), ("other", "to delete vault/mail"), ("admin", "read vault/db")]
    {
        crate::harness::wait_until(entry, || log(token).contains(entry));
    }
}
