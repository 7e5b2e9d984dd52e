"""Attacks on the signatures, memory and connections of an endpoint that has `--memory 64MiB --dns-name s3.test`.

They need it to themselves, and its process id in ENDPOINT_PID. They run with TLS and without.
"""

import contextlib
import http.client
import os
import re
import signal
import socket
import ssl
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from botocore.auth import HmacV1QueryAuth, S3SigV4Auth, S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from common import MIB, Case, gridvault, new_token

URL, PID = urllib.parse.urlsplit(os.environ["AWS_ENDPOINT_URL"]), int(os.environ["ENDPOINT_PID"])
TLS = URL.scheme == "https" and ssl.create_default_context(cafile=os.environ["AWS_CA_BUNDLE"])


def reply(connection, method="GET"):
    """The error's code, or else the body."""
    response = http.client.HTTPResponse(connection, method=method)
    response.begin()
    body = response.read()
    return body if response.status < 300 else re.search(b"<Code>(.*?)<", body)[1].decode()


class Raw(Case):
    """Requests are a method, a target and a list of headers. They name the bucket in their host."""

    def sign(self, method, target, headers={}, signer=S3SigV4Auth, env=os.environ, host=None):
        host, path = host or f"{self.bucket}.s3.test", target.split("?")[0]
        request = AWSRequest(method, f"https://{host}{target}", {**headers, "Host": host}, auth_path=f"/{self.bucket}{path}")
        keys = Credentials(env["AWS_ACCESS_KEY_ID"], env["AWS_SECRET_ACCESS_KEY"])
        signer = signer(keys) if signer is HmacV1QueryAuth else signer(keys, "s3", "any")
        signer.payload = lambda _: "UNSIGNED-PAYLOAD"
        signer.add_auth(request)
        return method, request.url.removeprefix(f"https://{host}"), list(request.headers.items())

    def open(self):
        connection = socket.socket()
        # With this, the kernel takes little of a reply that is not read.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        connection.settimeout(120)
        connection.connect((URL.hostname, URL.port))
        return self.enterContext(TLS.wrap_socket(connection, server_hostname=URL.hostname) if TLS else connection)

    def send(self, method, target, headers, body=b"", connection=None):
        lines = [f"{method} {target} HTTP/1.1", *(f"{name}: {value}" for name, value in headers), f"Content-Length: {len(body)}"]
        connection = connection or self.open()
        connection.sendall("\r\n".join(lines + ["", ""]).encode("latin-1") + body)
        return connection

    def ask(self, *request, **more):
        return reply(self.send(*request, **more), request[0])


class Signatures(Raw):
    def test_no_header_passes_as_signed_that_is_not(self):
        self.put("secret", b"secret")
        method, target, headers = self.sign("PUT", "/a")
        for old, new, code in [
            ("SignedHeaders=", "SignedHeaders=xSignedHeaders=x-amz-copy-source;", "AccessDenied"),
            ("x-amz-date,", "x-amz-date;zSignedHeaders=x-amz-copy-source;x-amz-date,", "AccessDenied"),
            ("AWS4-HMAC-SHA256", "AWS4-SignedHeaders=x-amz-copy-source;x-amz-date,", "InvalidRequest"),
            ("x-amz-date,", "x-amz-date,SignedHeaders=x-amz-copy-source,", "AuthorizationHeaderMalformed"),
        ]:
            with self.subTest(new):
                forged = [(name, value.replace(old, new)) for name, value in headers]
                self.assertEqual(self.ask(method, target, [*forged, ("x-amz-copy-source", f"{self.bucket}/secret")]), code)
        self.assertEqual((self.ask(method, target, headers, b"text"), self.get("a")), (b"", b"text"))

    def test_each_signed_header_is_listed_once_and_is_there(self):
        for signer, listed in [(S3SigV4Auth, "SignedHeaders=host"), (S3SigV4QueryAuth, "X-Amz-SignedHeaders=host")]:
            method, target, headers = self.sign("GET", "/", signer=signer)
            self.assertIn(b"ListBucketResult", self.ask(method, target, headers))
            for names in ["host;host", "absent;host", "Host;host", "accept"]:
                edit = lambda text: text.replace(listed, listed.replace("host", names))
                with self.subTest(listed, names=names):
                    forged = [(name, edit(value)) for name, value in headers]
                    self.assertEqual(self.ask(method, edit(target), [*forged, ("Accept", "*/*")]), "AccessDenied")

    def test_a_version_2_link_keeps_its_version(self):
        self.keep_versions()
        version = self.put("a", b"published")["VersionId"]
        self.put("a", b"draft")
        named, versioned = "response-content-disposition=R%26D", f"versionId={version}"
        self.assertEqual(self.ask(*self.sign("GET", f"/a?{named}", signer=HmacV1QueryAuth)), b"draft")
        self.assertEqual(self.ask(*self.sign("GET", f"/a?{versioned}", signer=HmacV1QueryAuth)), b"published")
        self.assertEqual(self.ask(*self.sign("GET", f"/a?{named}&{versioned}", signer=S3SigV4QueryAuth)), b"published")
        method, target, headers = self.sign("GET", f"/a?{named}&{versioned}", signer=HmacV1QueryAuth)
        self.assertEqual(self.ask(method, target.replace("&versionId=", "%26versionId%3D"), headers), "AccessDenied")

    def test_a_version_2_link_gains_no_version(self):
        self.keep_versions()
        version = self.put("a", b"withdrawn")["VersionId"]
        self.put("a", b"published")
        for parameter in ["response-content-disposition", "response-content-type"]:
            method, target, headers = self.sign("GET", f"/a?{parameter}=x%26versionId%3D{version}", signer=HmacV1QueryAuth)
            self.assertEqual(self.ask(method, target.replace("%26versionId%3D", "&versionId="), headers), "AccessDenied")

    def test_a_version_2_link_gains_no_header(self):
        self.put("a", b"text")
        method, target, headers = self.sign("GET", "/a?response-content-disposition=x%26response-content-type%3Da", signer=HmacV1QueryAuth)
        both = lambda target: target.replace("%26response-content-type%3D", "&response-content-type=")
        self.assertEqual(self.ask(method, both(target), headers), "AccessDenied")
        self.assertEqual(self.ask(*self.sign("GET", both(target.split("&AWS")[0]), signer=S3SigV4QueryAuth)), b"text")

    def test_no_header_has_two_readings(self):
        form = "multipart/form-data; boundary=b"
        self.assertEqual(self.ask("POST", f"/{self.bucket}", [("Host", "h"), ("Content-Type", form)]), "NotImplemented")
        self.assertEqual(self.ask("POST", f"/{self.bucket}", [("Host", "h"), ("Content-Type", "\xff"), ("Content-Type", form)]), "InvalidArgument")
        method, target, headers = self.sign("PUT", "/a", {"Cache-Control": "private"}, S3SigV4QueryAuth)
        for decoy in [("Host", "\xff"), ("Cache-Control", "\xff"), ("Authorization", "AWS4-HMAC-SHA256 ")]:
            with self.subTest(decoy):
                self.assertEqual(self.ask(method, target, [*headers, decoy]), "InvalidArgument")

    def test_an_error_quotes_no_long_field(self):
        self.assertEqual(self.ask("GET", "/", [("Host", '"' * 100_000 + "\xc3\xa4")]), "RequestHeaderSectionTooLarge")

    def test_every_spelling_of_a_host_names_its_bucket(self):
        self.put("folder/a", b"text")
        for host in [f"{self.bucket}.S3.Test", f"{self.bucket.upper()}.s3.test.:1"]:
            self.assertEqual(self.ask(*self.sign("GET", "/folder/a", host=host)), b"text")

    def test_a_host_under_another_name_reaches_no_bucket(self):
        self.put("a", b"text")
        for method in ["DELETE", "PUT", "GET"]:
            self.assertEqual(self.ask(*self.sign(method, f"/{self.bucket}/a", host="other.alias.test")), "InvalidRequest")
        for host in ["s3.test", "S3.test.:1", "localhost:1", "127.0.0.1", "[::1]", "[::ffff:127.0.0.1]"]:
            self.assertEqual(self.ask(*self.sign("GET", f"/{self.bucket}/a", host=host)), b"text")


class Memory(Raw):
    def leave_unread(self, request, most):
        """Sends the request on one connection after another, until one has to wait. Returns how many were answered."""
        for answered in range(most):
            connection = self.send(*request)
            connection.settimeout(3)
            try:
                if connection.recv(12) != b"HTTP/1.1 200":
                    return answered
            except TimeoutError:
                return answered
        return most

    def test_a_reply_counts_until_it_is_read(self):
        names = [f"{number:03}" + "&" * 1020 for number in range(400)]
        list(ThreadPoolExecutor(8).map(self.put, names))
        self.put("data", os.urandom(MIB // 2))
        for target in ["/?list-type=2", "/data"]:
            with self.subTest(target):
                # A token has 48 MiB.
                self.assertLess(self.leave_unread(self.sign("GET", target), 120), 100)
            self.doCleanups()
        self.assertLess(len(self.ask(*self.sign("GET", "/?list-type=2"))), MIB)
        for operation, entries in [("list_objects_v2", "Contents"), ("list_object_versions", "Versions")]:
            self.assertEqual([it["Key"] for page in self.pages(operation, 1000) for it in page[entries]], [*names, "data"])

    def test_no_request_waits_for_memory_while_it_holds_some(self):
        self.put("a", b"text")
        copy, requests = {"x-amz-copy-source": f"{self.bucket}/a"}, {"copies": [], "parts": [], "completions": []}
        for key in map(str, range(60)):
            upload = self.call("create_multipart_upload", key)["UploadId"]
            etag = self.call("upload_part", key, UploadId=upload, PartNumber=1)["ETag"]
            parts = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
            requests["copies"].append((*self.sign("PUT", f"/{key}", copy), b""))
            requests["parts"].append((*self.sign("PUT", f"/{key}?partNumber=2&uploadId={upload}", copy), b""))
            requests["completions"].append((*self.sign("POST", f"/{key}?uploadId={upload}"), parts.encode()))
        for kind, burst in requests.items():
            connections = [self.send(*self.sign("HEAD", "/a")) for _ in burst]
            self.assertEqual({reply(connection, "HEAD") for connection in connections}, {b""})
            # So that they arrive together.
            os.kill(PID, signal.SIGSTOP)
            try:
                for request, connection in zip(burst, connections):
                    self.send(*request, connection=connection)
            finally:
                os.kill(PID, signal.SIGCONT)
            with self.subTest(kind):
                self.assertEqual([it for it in map(reply, connections) if "<ETag>" not in str(it)], [])


class Connections(Raw):
    def test_a_revoked_token_keeps_no_connection(self):
        self.put("large", os.urandom(16 * MIB))
        name, _, env = new_token("--role", "read")
        request = self.sign("DELETE", "/", env=env)
        busy, download = self.open(), self.open()
        # It takes over the connection of another token, as it would behind a proxy.
        self.ask(*self.sign("HEAD", "/large"), connection=download)
        self.assertEqual(self.send(*self.sign("GET", "/large", env=env), connection=download).recv(12), b"HTTP/1.1 200")
        self.assertEqual(self.ask(*request, connection=busy), "AccessDenied")
        gridvault("token", "revoke", name)

        def is_open(connection):
            ours = f"{connection.getsockname()[1]:04X}"
            with open("/proc/net/tcp") as sockets:
                return bool(re.search(f":{URL.port:04X} \\w+:{ours} 01 ", sockets.read()))

        # Well before a connection would be closed for taking no data.
        deadline = time.monotonic() + 100
        while is_open(busy) or is_open(download):
            self.assertLess(time.monotonic(), deadline)
            with contextlib.suppress(OSError):
                self.ask(*request, connection=busy)
            time.sleep(0.1)
        self.assertEqual(self.ask(*request, connection=(new := self.open())), "AccessDenied")
        self.assertEqual(new.recv(1), b"")

    def test_requests_that_are_not_signed_keep_no_connection_open(self):
        self.ask(*self.sign("GET", "/"), connection=(connection := self.open()))
        self.assertEqual(self.ask("GET", "/", [("Host", "h")], connection=connection), "AccessDenied")
        with self.assertRaises(OSError):
            self.ask("GET", "/", [("Host", "h")], connection=connection)
