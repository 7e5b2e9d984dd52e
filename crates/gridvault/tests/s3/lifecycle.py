"""The steps of tests/grid/s3/lifecycle.rs, which moves the grid's clocks between them."""

import os
import time
import unittest

import boto3
from botocore.exceptions import ClientError

s3 = boto3.client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"])


def rule(prefix, status="Enabled", **actions):
    return {"Filter": {"Prefix": prefix}, "Status": status, **actions}


RULES = {
    "plain": [
        rule("tmp/", ID="tmp", Expiration={"Days": 3}, AbortIncompleteMultipartUpload={"DaysAfterInitiation": 2}),
        rule("", "Disabled", Expiration={"Days": 1}),
        rule("", Expiration={"Days": 30}),
    ],
    "versioned": [
        rule("", NoncurrentVersionExpiration={"NoncurrentDays": 2}, Expiration={"ExpiredObjectDeleteMarker": True}),
        rule("tmp/", Expiration={"Days": 3}),
    ],
}


def configure(bucket, rules):
    s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": rules})


def contents(bucket):
    listed = s3.list_object_versions(Bucket=bucket)
    return [[each["Key"] for each in listed.get(kind, [])] for kind in ("Versions", "DeleteMarkers")]


class Steps(unittest.TestCase):
    def refused(self, code, call, *arguments, **named):
        with self.assertRaises(ClientError) as caught:
            call(*arguments, **named)
        self.assertEqual(caught.exception.response["Error"]["Code"], code)

    def comes_to(self, bucket, expected):
        deadline = time.monotonic() + 120
        while contents(bucket) != expected and time.monotonic() < deadline:
            time.sleep(0.2)
        self.assertEqual(contents(bucket), expected)

    def test_set_up(self):
        for bucket in ("plain", "versioned", "reborn"):
            s3.create_bucket(Bucket=bucket)
        s3.put_bucket_versioning(Bucket="versioned", VersioningConfiguration={"Status": "Enabled"})
        for bucket, rules in RULES.items():
            configure(bucket, rules)
            self.assertEqual(s3.get_bucket_lifecycle_configuration(Bucket=bucket)["Rules"], rules)
            for number, key in enumerate(("live", "live", "pruned", "tmp/old")):
                s3.put_object(Bucket=bucket, Key=key, Body=b"%d" % number)
            for key in ("pruned", "zero"):
                s3.delete_object(Bucket=bucket, Key=key)

        day = {"Expiration": {"Days": 1}}
        for code, rules in (
            ("InvalidArgument", [rule("", Expiration={"Days": 0})]),
            ("InvalidArgument", [rule("", ID="twice", **day)] * 2),
            ("InvalidRequest", [rule("")]),
            ("InvalidRequest", [rule("p" * 1000, **day)] * 8),
            ("NotImplemented", [rule("", Transitions=[{"Days": 1, "StorageClass": "GLACIER"}])]),
            ("NotImplemented", [rule("", **day) | {"Filter": {"Tag": {"Key": "a", "Value": "b"}}}]),
        ):
            self.refused(code, configure, "plain", rules)
        for end in (s3.delete_bucket_lifecycle, s3.delete_bucket):
            configure("reborn", [rule("", **day) | {"Filter": {}}])
            end(Bucket="reborn")
            s3.create_bucket(Bucket="reborn")
            self.refused("NoSuchLifecycleConfiguration", s3.get_bucket_lifecycle_configuration, Bucket="reborn")

    def test_append_token(self):
        self.refused("AccessDenied", configure, "plain", RULES["versioned"])
        self.refused("AccessDenied", s3.delete_bucket_lifecycle, Bucket="plain")

    def test_no_time_has_passed(self):
        # Only the marker that hides nothing goes, and it is the last that a pass comes to.
        self.comes_to("versioned", [["live", "live", "pruned", "tmp/old"], ["pruned"]])
        self.assertEqual(contents("plain"), [["live", "tmp/old"], []])

    def test_ten_days_have_passed(self):
        self.comes_to("versioned", [["live", "tmp/old"], ["tmp/old"]])
        self.comes_to("plain", [["live"], []])
        self.refused("NoSuchKey", s3.get_object, Bucket="versioned", Key="tmp/old")
        self.assertEqual(s3.get_object(Bucket="versioned", Key="live")["Body"].read(), b"1")

    def test_an_object_is_to_expire(self):
        s3.create_bucket(Bucket="mirrored")
        s3.put_bucket_versioning(Bucket="mirrored", VersioningConfiguration={"Status": "Enabled"})
        configure("mirrored", [rule("", Expiration={"Days": 3})])
        s3.put_object(Bucket="mirrored", Key="object", Body=b"old")

    def test_another_is_written(self):
        s3.put_object(Bucket="mirrored", Key="another", Body=b"later")

    def test_the_object_is_overwritten(self):
        s3.put_object(Bucket="mirrored", Key="object", Body=b"later")

    def test_only_the_original_expires(self):
        self.comes_to("mirrored", [["another", "object"], ["object"]])

    def test_the_later_writes_are_current(self):
        for key in ("another", "object"):
            self.assertEqual(s3.get_object(Bucket="mirrored", Key=key)["Body"].read(), b"later")
