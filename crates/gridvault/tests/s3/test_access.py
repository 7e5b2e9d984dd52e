import datetime
import hashlib
import io
import os
import socket
import urllib.error
import urllib.parse
import urllib.request

from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from common import MIB, Case, connect, gridvault, new_token, roots, run


class Tokens(Case):
    def test_a_wrong_or_revoked_key_opens_nothing(self):
        with self.refused("SignatureDoesNotMatch"):
            connect({**os.environ, "AWS_SECRET_ACCESS_KEY": "wrong"}).list_buckets()
        with self.refused("InvalidAccessKeyId"):
            connect({**os.environ, "AWS_ACCESS_KEY_ID": "AKIAWRONG"}).list_buckets()
        name, _, env = new_token("--role", "write")
        self.put("a", by=(writer := connect(env)))
        gridvault("token", "revoke", name)
        for operation, key in [("get_object", "a"), ("put_object", "a"), ("create_multipart_upload", "a"), ("get_bucket_versioning", None)]:
            with self.refused("AccessDenied"):
                self.call(operation, key, by=writer)

    def test_a_reader_changes_nothing(self):
        reader = connect(new_token("--role", "read")[2])
        self.put("a", b"text")
        self.assertEqual(self.get("a", by=reader), b"text")
        changes = ["put_object", "delete_object", "delete_object_tagging", "create_multipart_upload"]
        for operation, key in [(change, "a") for change in changes] + [("create_bucket", None), ("delete_bucket", None)]:
            with self.refused("AccessDenied"):
                self.call(operation, key, by=reader)

    def test_an_appender_destroys_nothing(self):
        _, config, env = new_token("--role", "append")
        appender, data = connect(env), os.urandom(9 * MIB)
        self.put("a", b"first")
        appender.upload_fileobj(io.BytesIO(data), self.bucket, "a")
        self.assertEqual((self.get("a"), [root["bytes"] for root in roots(self.bucket)]), (data, [5, len(data)]))
        with self.refused("AccessDenied"):
            self.call("delete_object", "a", by=appender)
        with self.refused("AccessDenied"):
            self.call("put_bucket_versioning", by=appender, VersioningConfiguration={"Status": "Suspended"})
        self.assertEqual(run("put", f".gridvault/s3/buckets/{self.bucket}", "--config", config, data=b"").returncode, 77)

    def test_an_appender_spoils_no_upload_of_another(self):
        owner, other = (connect(new_token("--role", "append")[2]) for _ in range(2))
        upload = {"UploadId": self.call("create_multipart_upload", "a", by=owner)["UploadId"]}
        parts = {"Parts": [{"PartNumber": 1, "ETag": self.call("upload_part", "a", by=owner, PartNumber=1, **upload)["ETag"]}]}
        for operation, more in [("upload_part", {"PartNumber": 1}), ("complete_multipart_upload", {"MultipartUpload": parts}), ("abort_multipart_upload", {})]:
            with self.refused("AccessDenied"):
                self.call(operation, "a", by=other, **upload, **more)
        self.call("abort_multipart_upload", "a", by=owner, **upload)

    def test_a_prefix_confines(self):
        tenant = connect(new_token("--role", "write", "--domain", "default", "--prefix", f"{self.bucket}/own/")[2])
        self.put("other")
        self.call("create_multipart_upload", "other")
        self.call("create_bucket", by=tenant)
        self.put("own/a", by=tenant)
        self.assertEqual([bucket["Name"] for bucket in tenant.list_buckets()["Buckets"]], [self.bucket])
        self.assertEqual([it["Key"] for it in self.call("list_objects_v2", by=tenant)["Contents"]], ["own/a"])
        self.assertNotIn("Uploads", self.call("list_multipart_uploads", by=tenant))
        for operation in ["get_object", "put_object", "delete_object"]:
            with self.refused("AccessDenied"):
                self.call(operation, "other", by=tenant)
        with self.refused("AccessDenied"):
            self.copy("other", "own/b", by=tenant)

    def test_each_domain_has_buckets_of_its_own(self):
        tenant = connect(new_token("--role", "write", "--domain", self.bucket)[2])
        self.put("a", b"ours")
        self.assertEqual(tenant.list_buckets()["Buckets"], [])
        with self.refused("NoSuchBucket"):
            self.get("a", by=tenant)
        self.call("create_bucket", by=tenant)
        tenant.upload_fileobj(io.BytesIO(bytes(9 * MIB)), self.bucket, "a")
        self.assertEqual((self.get("a"), self.get("a", by=tenant)), (b"ours", bytes(9 * MIB)))

    def test_a_presigned_url_allows_only_what_was_signed(self):
        self.put("secret", b"secret")
        s3, where = connect(signature_version="s3v4"), {"Bucket": self.bucket, "Key": "a"}
        upload = s3.generate_presigned_url("put_object", where)
        urllib.request.urlopen(urllib.request.Request(upload, b"text", method="PUT"))
        for wrong in [
            urllib.request.Request(upload, headers={"x-amz-copy-source": f"{self.bucket}/secret"}, method="PUT"),
            urllib.request.Request(upload, method="DELETE"),
            s3.generate_presigned_url("get_object", where).replace("/a?", "/secret?"),
            upload.split("?")[0],
        ]:
            with self.assertRaises(urllib.error.HTTPError) as caught:
                urllib.request.urlopen(wrong)
            self.assertEqual(caught.exception.code, 403)
        self.assertEqual(self.get("a"), b"text")


class Locks(Case):
    bucket_options = {"ObjectLockEnabledForBucket": True}

    def test_a_version_is_never_without_the_hold_that_it_was_written_with(self):
        # Its room takes one request, so a second would be refused.
        cramped = connect(new_token("--role", "write", "--room", "100")[2])
        version = self.put("a", by=cramped, ObjectLockLegalHoldStatus="ON")["VersionId"]
        self.assertEqual(self.call("get_object_legal_hold", "a")["LegalHold"]["Status"], "ON")
        with self.refused("AccessDenied"):
            self.call("delete_object", "a", VersionId=version)

    def test_an_append_token_retains_only_its_own_versions_and_sets_no_legal_hold(self):
        appender = connect(new_token("--role", "append")[2])
        until = datetime.datetime.now(datetime.UTC) + datetime.timedelta(1)
        self.put("theirs")
        for mode in ["GOVERNANCE", "COMPLIANCE"]:
            retention = {"Mode": mode, "RetainUntilDate": until}
            with self.refused("AccessDenied"):
                self.call("put_object_retention", "theirs", by=appender, Retention=retention)
            self.put("own", by=appender)
            self.call("put_object_retention", "own", by=appender, Retention=retention)
        with self.refused("AccessDenied"):
            self.call("put_object_legal_hold", "own", by=appender, LegalHold={"Status": "ON"})
        with self.refused("AccessDenied"):
            self.put("held", by=appender, ObjectLockLegalHoldStatus="ON")

    def test_no_retention_outlasts_the_longest_lock_of_the_token_that_sets_it(self):
        writer = connect(new_token("--role", "write", "--longest-lock", "2d")[2])
        soon, late = (datetime.datetime.now(datetime.UTC) + datetime.timedelta(days) for days in [1, 3])
        self.put("a", by=writer, ObjectLockMode="GOVERNANCE", ObjectLockRetainUntilDate=soon)
        for mode in ["GOVERNANCE", "COMPLIANCE"]:
            default = {"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": mode, "Years": 100}}}
            retention = {"ObjectLockMode": mode, "ObjectLockRetainUntilDate": late}
            for operation, key, more in [
                ("put_object_lock_configuration", None, {"ObjectLockConfiguration": default}),
                ("put_object", "b", retention),
                ("put_object", "b", {**retention, "ObjectLockLegalHoldStatus": "ON"}),
                ("put_object_retention", "a", {"Retention": {"Mode": mode, "RetainUntilDate": late}}),
            ]:
                with self.subTest(operation, mode=mode), self.refused("AccessDenied"):
                    self.call(operation, key, by=writer, **more)
        self.assertEqual(len(roots(self.bucket)), 1)


class Hostile(Case):
    def open(self):
        url = urllib.parse.urlsplit(os.environ["AWS_ENDPOINT_URL"])
        return self.enterContext(socket.create_connection((url.hostname, url.port), timeout=120))

    def send(self, payload, body, **headers):
        """A signed PUT with whatever body. Returns the reply's status, if there is a reply."""
        headers = {"Content-Length": len(body), **headers}
        request = AWSRequest("PUT", f"{os.environ['AWS_ENDPOINT_URL']}/{self.bucket}/a", {name: str(it) for name, it in headers.items()})
        signer = S3SigV4Auth(Credentials(os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"]), "s3", "us-east-1")
        signer.payload = lambda _: payload
        signer.add_auth(request)
        lines = [f"PUT /{self.bucket}/a HTTP/1.1", f"Host: {urllib.parse.urlsplit(request.url).netloc}"]
        lines += [f"{name}: {value}" for name, value in request.headers.items()]
        connection = self.open()
        try:
            connection.sendall("\r\n".join(lines + ["", ""]).encode() + body)
            if len(body) < headers["Content-Length"]:
                connection.shutdown(socket.SHUT_WR)
            return connection.recv(12)[9:].decode()
        except ConnectionError:
            return ""

    def test_a_body_that_is_not_what_was_promised_makes_no_object(self):
        def chunked(body, length=4):
            headers = {"x-amz-decoded-content-length": length, "x-amz-trailer": "x-amz-checksum-crc32", "Content-Encoding": "aws-chunked"}
            return self.send("STREAMING-UNSIGNED-PAYLOAD-TRAILER", body, **headers)

        trailer = b"0\r\nx-amz-checksum-crc32:O4unxw==\r\n\r\n"
        self.assertEqual(self.send(hashlib.sha256(b"signed").hexdigest(), b"forged"), "400")
        self.assertIn(self.send("UNSIGNED-PAYLOAD", b"half", **{"Content-Length": 8}), ["400", ""])
        self.assertIn(self.send("UNSIGNED-PAYLOAD", b"", **{"Content-Length": 6 << 30}), ["400", ""])
        for body, length in [(b"4\r\ntext\r\n", 4), (b"4\r\nbent\r\n" + trailer, 4), (b"4\r\ntext\r\n" + trailer, 3), (b"4\r\ntext\r\n" + trailer, 5)]:
            self.assertEqual(chunked(body, length), "400")
        self.assertIn(chunked(b"ffffffff\r\n" + bytes(20 * MIB)), ["400", ""])
        self.assertEqual(roots(self.bucket), [])
        self.assertEqual((chunked(b"4\r\ntext\r\n" + trailer), self.get("a")), ("200", b"text"))

    def test_a_revocation_ends_the_requests_whose_bodies_are_awaited(self):
        name, _, env = new_token("--role", "write")
        signer = S3SigV4Auth(Credentials(env["AWS_ACCESS_KEY_ID"], env["AWS_SECRET_ACCESS_KEY"]), "s3", "us-east-1")
        signer.payload = lambda _: "UNSIGNED-PAYLOAD"
        url, replies = env["AWS_ENDPOINT_URL"], []
        for method, path in [("PUT", f"/{self.bucket}/slow"), ("POST", f"/{self.bucket}?delete")]:
            signer.add_auth(request := AWSRequest(method, url + path, {"Content-Length": str(2 * MIB)}))
            lines = [f"{method} {path} HTTP/1.1", f"Host: {urllib.parse.urlsplit(url).netloc}", "Expect: 100-continue"]
            lines += [f"{name}: {value}" for name, value in request.headers.items()]
            (connection := self.open()).sendall("\r\n".join(lines + ["", ""]).encode())
            replies.append(reply := connection.makefile("rb"))
            self.assertEqual((reply.readline()[9:12], reply.readline()), (b"100", b"\r\n"))
        gridvault("token", "revoke", name)
        self.assertEqual([reply.readline()[9:12] for reply in replies], [b"403", b"403"])

    def test_garbage_and_dawdlers_harm_nobody(self):
        for number in range(300):
            self.open().sendall([b"", b"GET / HTTP/1.1\r\nHost", os.urandom(3000)][number % 3])
        url = urllib.parse.urlsplit(self.s3.generate_presigned_url("put_object", {"Bucket": self.bucket, "Key": "slow"}))
        for _ in range(100):
            self.open().sendall(f"PUT {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Length: {1 << 30}\r\n\r\nx".encode())
        self.put("a", data := os.urandom(9 * MIB), by=connect())
        self.assertEqual(self.get("a"), data)
