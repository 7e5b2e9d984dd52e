//! Buckets that `gridvault sync` has copied to a second grid.

use super::Shell;
use crate::second_site::two_grids;

#[test]
fn a_copied_bucket_has_its_settings_versions_tags_and_holds() {
    let (first, second) = two_grids();
    let sync = || first.run("--config from.toml sync --to to.toml").succeeds();
    let python = |grid, script: &str| {
        let start = "import boto3, os; s3 = boto3.client('s3', endpoint_url=os.environ['AWS_ENDPOINT_URL'])";
        let script = Vec::from_iter(script.lines().map(str::trim)).join("\n");
        Shell::new(grid)
            .with("AWS_EC2_METADATA_DISABLED", "true")
            .run(&format!("python3 - <<'E'\n{start}\n{script}\nE"));
    };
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
