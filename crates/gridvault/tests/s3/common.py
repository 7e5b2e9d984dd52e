"""What the S3 tests share. They take a grid from GRIDVAULT (the program), GRIDVAULT_CONFIG and the lines of s3.env."""

import contextlib
import json
import os
import subprocess
import unittest
import uuid

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

MIB = 1 << 20


def connect(env=os.environ, **config):
    """With no retries, so that none hides a failure."""
    client = boto3.session.Session().client(
        "s3",
        endpoint_url=env["AWS_ENDPOINT_URL"],
        aws_access_key_id=env["AWS_ACCESS_KEY_ID"],
        aws_secret_access_key=env["AWS_SECRET_ACCESS_KEY"],
        region_name=env["AWS_REGION"],
        verify=env.get("AWS_CA_BUNDLE"),
        config=Config(retries={"total_max_attempts": 1}, max_pool_connections=32, read_timeout=300, **config),
    )

    # Debian's boto3 is older than conditional writes, so any call may be given `Headers`.
    def take(params, context, **_):
        context["extra"] = params.pop("Headers", {})

    def add(params, context, **_):
        params["headers"].update(context["extra"])

    client.meta.events.register("provide-client-params.s3", take)
    client.meta.events.register("before-call.s3", add)
    return client


def run(*arguments, data=None):
    return subprocess.run([os.environ["GRIDVAULT"], *arguments], input=data, capture_output=True)


def gridvault(*arguments, data=None):
    done = run(*arguments, data=data)
    assert done.returncode == 0, done.stderr
    return done.stdout


def roots(prefix):
    return [json.loads(line) for line in gridvault("ls", prefix, "--versions", "--json").splitlines()]


def new_token(*flags):
    """Its name, its configuration's path, and its environment."""
    name = uuid.uuid4().hex
    with open(f"{name}.toml", "wb", opener=lambda path, mode: os.open(path, mode, 0o600)) as file:
        file.write(gridvault("token", "create", name, *flags))
    lines = gridvault("s3", "env", "--config", file.name).decode().splitlines()
    return name, file.name, {**os.environ, **dict(line.split("=", 1) for line in lines)}


class Case(unittest.TestCase):
    """Each test has a bucket of its own, which these methods fill in."""

    bucket_options = {}

    @classmethod
    def setUpClass(cls):
        cls.s3 = connect()

    def setUp(self):
        self.bucket = uuid.uuid4().hex
        self.s3.create_bucket(Bucket=self.bucket, **self.bucket_options)

    def call(self, operation, key=None, by=None, **more):
        return getattr(by or self.s3, operation)(Bucket=self.bucket, **({"Key": key} if key else {}), **more)

    def put(self, key, body=b"", **more):
        return self.call("put_object", key, Body=body, **more)

    def get(self, key, **more):
        return self.call("get_object", key, **more)["Body"].read()

    def copy(self, source, key, **more):
        return self.call("copy_object", key, CopySource={"Bucket": self.bucket, "Key": source}, **more)

    def pages(self, operation, size, **more):
        return self.s3.get_paginator(operation).paginate(Bucket=self.bucket, PaginationConfig={"PageSize": size}, **more)

    def keep_versions(self, status="Enabled"):
        self.call("put_bucket_versioning", VersioningConfiguration={"Status": status})

    @contextlib.contextmanager
    def refused(self, code):
        with self.assertRaises(ClientError) as caught:
            yield
        self.assertEqual(caught.exception.response["Error"]["Code"], code, caught.exception)
