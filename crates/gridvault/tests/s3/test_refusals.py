"""What the endpoint does not understand, or cannot verify, it refuses. These requests are made by hand."""

import base64
import hashlib
import http.client
import os
import re
import urllib.parse
import zlib
from datetime import datetime, timedelta, timezone

from botocore.auth import HmacV1QueryAuth, S3SigV4Auth, S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from common import Case, connect, gridvault, new_token

TOMORROW = (datetime.now(timezone.utc) + timedelta(days=1)).strftime("%Y-%m-%dT%H:%M:%SZ")
LOCK = {"x-amz-object-lock-mode": "COMPLIANCE", "x-amz-object-lock-retain-until-date": TOMORROW}
TAGS = b"<Tagging><TagSet><Tag><Key>k</Key><Value>v</Value></Tag></TagSet></Tagging>"
DELETE = b"<Delete><Object><Key>a</Key></Object></Delete>"


def encoded(digest):
    return base64.b64encode(digest).decode()


class ByHand(Case):
    """Each test begins with the object `a`, in a bucket that has Object Lock."""

    bucket_options = {"ObjectLockEnabledForBucket": True}

    def setUp(self):
        super().setUp()
        self.put("a", b"precious")

    def send(self, line, body=b"", headers={}, signer="header", payload="UNSIGNED-PAYLOAD", unsigned=(), appended=""):
        """Returns the error's code, or "OK". The `unsigned` headers and the `appended` query are added after signing.

        A `body` that is a list is sent in those chunks, with no length.
        """
        method, path = line.split(" ")
        request = AWSRequest(method, f"{os.environ['AWS_ENDPOINT_URL']}/{self.bucket}{path}", headers)
        keys = Credentials(os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"])
        signers = {"header": S3SigV4Auth(keys, "s3", "any"), "v4": S3SigV4QueryAuth(keys, "s3", "any"), "v2": HmacV1QueryAuth(keys)}
        signers["header"].payload = lambda _: payload
        signers[signer].add_auth(request)
        url = urllib.parse.urlsplit(request.url + appended)
        connection = http.client.HTTPConnection(url.netloc, timeout=120)
        self.addCleanup(connection.close)
        connection.putrequest(method, f"{url.path}?{url.query}", skip_host="Host" in headers)
        is_chunked = isinstance(body, list)
        framing = ("Transfer-Encoding", "chunked") if is_chunked else ("Content-Length", len(body))
        # Version 2 has moved its headers into the query.
        for name, value in [*(request.headers.items() if signer != "v2" else []), *unsigned, framing]:
            connection.putheader(name, value)
        connection.endheaders(body, encode_chunked=is_chunked)
        reply = connection.getresponse()
        return "OK" if reply.status < 300 else re.search("<Code>(.*?)<", reply.read().decode())[1]

    def state(self):
        keys = [gridvault("ls", prefix + self.bucket, "--versions", "--json") for prefix in ["", ".gridvault/s3/buckets/", ".gridvault/s3/uploads/"]]
        return keys, self.call("get_object_tagging", "a")["TagSet"], self.call("head_object", "a").get("ObjectLockLegalHoldStatus")

    def assert_refused(self, code, requests, **more):
        """Each request is the arguments of `send`. None of them may change anything."""
        before = self.state()
        for request in requests:
            with self.subTest(request=request, **more):
                self.assertEqual(self.send(*request, **more), code)
        self.assertEqual(self.state(), before)


class WithoutALength(ByHand):
    def test_a_chunked_body_is_stored_whole(self):
        for chunks in [[], [b"a", b"bc"], [bytes(128 << 10)], [os.urandom(700_000) for _ in range(20)]]:
            data = b"".join(chunks)
            for how in [{}, {"signer": "v4"}, {"signer": "v2"}, {"payload": hashlib.sha256(data).hexdigest()}]:
                self.put("b", b"older")
                self.assertEqual(self.send("PUT /b", chunks, **how), "OK")
                self.assertEqual(self.get("b"), data)

    def test_a_chunked_body_must_match_its_signed_hash_and_its_md5(self):
        wrong = hashlib.sha256(b"").hexdigest()
        self.assert_refused("XAmzContentSHA256Mismatch", [("PUT /a", [b"new"])], payload=wrong)
        self.assert_refused("BadDigest", [("PUT /a", [b"new"], {"Content-MD5": encoded(bytes(16))})])


class RequestIds(Case):
    def test_each_reply_has_an_id_of_its_own_which_an_error_repeats(self):
        ids, bodies, s3 = [self.put("a")["ResponseMetadata"]["RequestId"] for _ in range(2)], [], connect()
        self.assertEqual(len(set(ids)), 2)
        s3.meta.events.register("after-call.s3", lambda http_response, **_: bodies.append(http_response))
        with self.refused("NoSuchKey"):
            self.call("get_object_tagging", "missing", by=s3)
        self.assertIn(f"<RequestId>{bodies[0].headers['x-amz-request-id']}</RequestId>", bodies[0].text)


class Unknown(ByHand):
    def test_an_unknown_subresource_or_parameter_is_refused(self):
        lines = ["PUT /a?encryption", "PUT /a?renameObject", "PUT /a?annotation", "PUT /a?partNumber=1", "PUT /a?uploadId=1", "PUT /a?versionId=1"]
        lines += ["PUT /a?x-id=CopyObject", "DELETE /a?annotation", "DELETE /a?retention", "DELETE /a?versionid=1", "GET /a?annotation"]
        lines += ["PUT ?abac", "DELETE ?metadataConfiguration", "GET ?abac", "GET ?encoding-type=hex", "DELETE /a?tagging&legal-hold"]
        for signer in ["header", "v4"]:
            self.assert_refused("NotImplemented", [(line,) for line in lines], signer=signer)
        self.assert_refused("NotImplemented", [("PUT /a",), ("DELETE /a",)], signer="v2", appended="&annotation")

    def test_an_unknown_header_or_condition_is_refused(self):
        past = "Mon, 01 Jan 2001 00:00:00 GMT"
        puts = {"x-amz-rename-source": "b", "x-amz-object-lock-event-hold": "ON", "x-amz-storage-class": "NONE", "If-Unmodified-Since": past, "Content-Range": "bytes 4-7/8"}
        deletes = {"If-None-Match": "*", "If-Unmodified-Since": past, "x-amz-if-match-size": "1", "x-amz-mfa": "1 2"}
        requests = [("PUT /a", b"half", {name: value}) for name, value in puts.items()]
        requests += [("DELETE /a", b"", {name: value}) for name, value in deletes.items()]
        requests += [("POST /a?uploads", b"", {"If-None-Match": "*"}), ("PUT /a?tagging", TAGS, {"If-Match": '"0"'}), ("GET /a", b"", {"If-Range": '"0"'})]
        self.assert_refused("NotImplemented", requests)
        self.assert_refused("InvalidArgument", [("DELETE /a", b"", {"If-Match": ""})])
        self.assert_refused("MaxMessageLengthExceeded", [("DELETE /a", DELETE), ("PUT /b", b"data", {"x-amz-copy-source": f"{self.bucket}/a"})])

    def test_an_unknown_part_of_a_document_is_refused(self):
        requests = [
            ("PUT ", b"<CreateBucketConfiguration><Tags><Tag><Key>k</Key><Value>v</Value></Tag></Tags></CreateBucketConfiguration>"),
            ("PUT ", b"<CreateBucketConfiguration><Bucket><Type>Directory</Type></Bucket></CreateBucketConfiguration>"),
            ("PUT /a?retention", b"<Retention><EventHold>ON</EventHold></Retention>"),
            ("PUT /a?tagging", TAGS.replace(b"Tag>", b"tag>")),
            ("POST ?delete", DELETE.replace(b"<Object>", b"<DryRun/><Object>")),
            ("POST ?delete", DELETE.replace(b">a<", b">a<![CDATA[.tmp]]><")),
        ]
        self.assert_refused("NotImplemented", requests)
        self.assert_refused("MalformedXML", [("PUT /a?retention", b"<Retention>COMPLIANCE</Retention>")])

    def test_what_the_sdks_send_unasked_is_accepted(self):
        headers = {"x-amz-user-agent": "js", "x-amz-api-version": "2006-03-01", "amz-sdk-request": "attempt=1", "x-amzn-trace-id": "1"}
        new = {"x-amz-acl": "private", "x-amz-storage-class": "STANDARD", "x-amz-sdk-checksum-algorithm": "CRC32"}
        self.assertEqual(self.send("PUT /b%26?x-id=PutObject", b"text", {**headers, **new}), "OK")
        self.assertEqual(self.send("GET /b%26?x-id=GetObject", b"", {**headers, "x-amz-te": "append-md5", "x-amz-checksum-mode": "ENABLED"}), "OK")
        self.assertEqual(self.send("GET /b%26?X-Amz-Content-Sha256=UNSIGNED-PAYLOAD&x-amz-checksum-mode=ENABLED", signer="v4"), "OK")
        document = b'\xef\xbb\xbf<?xml version="1.0"?>\n<Delete xmlns="x">\n <Quiet>true</Quiet><Object><Key>b&amp;</Key></Object>\n</Delete>\n'
        self.assertEqual(self.send("POST ?delete=", document, headers), "OK")
        with self.refused("NoSuchKey"):
            self.get("b&")

    def test_extras_that_s3_ignores_are_ignored(self):
        directive = {"x-amz-metadata-directive": "REPLACE"}
        requests = [("PUT /b", b"text", directive), ("POST /b?uploads=", b"", directive), ("GET ?list-type=2&metadata=true",)]
        requests += [("PUT /c?x-purpose=Snapshot", b"text"), ("GET /a?x-purpose=Snapshot",), ("GET ?prefix=a&x-purpose=Snapshot",)]
        self.assertEqual([self.send(*request) for request in requests], ["OK"] * len(requests))
        self.assertEqual((self.get("b"), self.get("c")), (b"text", b"text"))

    def test_an_empty_rule_removes_no_default_retention(self):
        rule = {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 1}}
        self.call("put_object_lock_configuration", ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", "Rule": rule})
        document = b"<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule/></ObjectLockConfiguration>"
        self.assert_refused("MalformedXML", [("PUT ?object-lock", document)])
        self.assertEqual(self.send("PUT ?object-lock", document.replace(b"<Rule/>", b"")), "OK")
        self.assertNotIn("Rule", self.call("get_object_lock_configuration")["ObjectLockConfiguration"])

    def test_the_expected_owner_is_checked(self):
        owner = self.call("get_bucket_acl")["Owner"]["ID"]
        wrong = {"x-amz-expected-bucket-owner": "111122223333"}
        source = {"x-amz-copy-source": f"{self.bucket}/a", "x-amz-source-expected-bucket-owner": "111122223333"}
        self.assert_refused("AccessDenied", [("PUT /a", b"", wrong), ("DELETE /a", b"", wrong), ("GET ", b"", wrong), ("PUT /b", b"", source)])
        self.copy("a", "b", ExpectedBucketOwner=owner, ExpectedSourceBucketOwner=owner)


class Names(ByHand):
    def test_a_plus_in_the_source_of_a_copy_is_a_space(self):
        self.put("a b", b"space")
        self.put("a+b", b"plus")
        for spelt, data in [("a+b", b"space"), ("a%20b", b"space"), ("a%2Bb", b"plus")]:
            source, upload = {"x-amz-copy-source": f"{self.bucket}/{spelt}"}, self.call("create_multipart_upload", "c")["UploadId"]
            self.assertEqual((self.send("PUT /c", b"", source), self.get("c")), ("OK", data))
            self.assertEqual(self.send(f"PUT /c?partNumber=1&uploadId={upload}", b"", source), "OK")
            self.assertEqual(self.call("list_parts", "c", UploadId=upload)["Parts"][0]["Size"], len(data))

    def test_a_dotted_host_that_the_endpoint_was_not_told_is_refused(self):
        made = f"made-{self.bucket}"
        self.s3.create_bucket(Bucket=made)
        begin_with_a_bucket = [f"{made}.s3.example.net", f"{self.bucket}.s3.example.net:7413", f"{made.upper()}.localhost."]
        hosts = [*begin_with_a_bucket, "typo.s3.example.net", "typo.localhost", "my.typo.EXAMPLE.net.:7413", "s3.example.net"]
        requests = [(line, b"", {"Host": host}) for host in hosts for line in ["PUT /a", "DELETE /a", "GET /a"]]
        self.assert_refused("InvalidRequest", requests)
        self.s3.create_bucket(Bucket="127")
        for host in [made, "localhost.:7413", "127.0.0.1"]:
            self.assertEqual(self.send("GET /a", b"", {"Host": host}), "OK", host)

    def test_a_region_that_cannot_be_verified_is_answered_with_one_that_can(self):
        self.assertEqual(self.get("a", by=connect({**os.environ, "AWS_REGION": "US"})), b"precious")

    def test_a_bucket_without_a_record_exists_for_a_token_whose_own_folder_is_empty(self):
        self.bucket += "-2"
        gridvault("put", f"{self.bucket}/db2/dump", data=b"backup")
        self.put("db1/dump", by=connect(new_token("--role", "write", "--domain", "default", "--prefix", f"{self.bucket}/db1/")[2]))

    def test_an_overwrite_uses_none_of_a_tokens_room_for_refusals(self):
        small = connect(new_token("--role", "write", "--domain", "default", "--room", "16KiB")[2])
        for _ in range(20):
            with self.refused("PreconditionFailed"):
                self.put("a", by=small, Metadata={"note": "x" * 1900}, Headers={"If-None-Match": "*"})

    def test_a_domain_that_requires_a_secret_takes_deletions_and_settings(self):
        owner = new_token("--role", "write", "--domain", self.bucket)
        gridvault("put", f"{self.bucket}/db", "--domain", self.bucket, data=b"plain")
        gridvault("domain", "set", self.bucket, "--require-secret")
        s3 = connect(owner[2])
        self.call("put_bucket_versioning", by=s3, VersioningConfiguration={"Status": "Enabled"})
        self.call("delete_object", "db", by=s3)
        for body in [b"", b"plain"]:
            with self.refused("AccessDenied"):
                self.put("db", body, by=s3)


class Presigned(ByHand):
    def test_a_header_in_the_query_acts_as_the_header_does(self):
        headers = {**LOCK, "X-Amz-Meta-Note": "a b"}
        query = urllib.parse.urlencode(headers, quote_via=urllib.parse.quote)
        for key, signer in [(f"v4?{query}", "v4"), (f"header?{query}", "header"), ("v2", "v2")]:
            self.assertEqual(self.send(f"PUT /{key}", b"text", headers if signer == "v2" else {}, signer), "OK")
            head = self.call("head_object", signer)
            self.assertEqual((head.get("ObjectLockMode"), head["Metadata"]), ("COMPLIANCE", {"note": "a b"}))
        self.assert_refused("NotImplemented", [("PUT /a?x-amz-server-side-encryption=AES256",)], signer="v4")
        self.assert_refused("BadDigest", [("PUT /a?x-amz-checksum-crc32=AAAAAA%3D%3D", b"text")], signer="v4")

    def test_nothing_can_be_added_to_what_was_signed(self):
        for signer in ["v2", "v4"]:
            self.assert_refused("SignatureDoesNotMatch", [("PUT /a",)], signer=signer, appended="&x-amz-object-lock-legal-hold=ON")
        self.assert_refused("InvalidArgument", [("PUT /a?x-amz-tagging=k",)], signer="v4", unsigned=[("x-amz-tagging", "other")])
        self.assert_refused("InvalidArgument", [("PUT /a",)], signer="v2", unsigned=[("x-amz-tagging", b"k=\xff")])


class Digests(ByHand):
    def test_every_digest_of_a_document_is_verified(self):
        documents = [
            ("PUT /a?tagging", TAGS),
            ("PUT /a?legal-hold", b"<LegalHold><Status>ON</Status></LegalHold>"),
            ("PUT /a?retention", f"<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>{TOMORROW}</RetainUntilDate></Retention>".encode()),
            ("PUT ?versioning", b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"),
            ("PUT ?object-lock", b"<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>"),
            ("POST ?delete", DELETE),
        ]
        digests = {
            "Content-MD5": lambda data: hashlib.md5(data).digest(),
            "x-amz-checksum-crc32": lambda data: zlib.crc32(data).to_bytes(4, "big"),
            "x-amz-checksum-sha256": lambda data: hashlib.sha256(data).digest(),
        }
        self.assert_refused("BadDigest", [(*document, {name: encoded(of(b"other"))}) for document in documents for name, of in digests.items()])
        self.assert_refused("XAmzContentSHA256Mismatch", documents, payload=hashlib.sha256(b"other").hexdigest())
        for line, body in documents:
            for name, of in digests.items():
                self.assertEqual(self.send(line, body, {name: encoded(of(body))}), "OK")

    def test_a_digest_that_would_not_be_verified_is_refused(self):
        names = [f"x-amz-checksum-{name}" for name in ["sha512", "md5", "xxhash64", "xxhash3", "xxhash128"]] + ["Content-Digest"]
        self.assert_refused("NotImplemented", [("PUT /a", b"text", {name: encoded(bytes(16))}) for name in names])
        right, wrong = encoded(hashlib.md5(b"text").digest()), encoded(bytes(16))
        self.assert_refused("InvalidArgument", [("PUT /a", b"text")], unsigned=[("Content-MD5", right), ("Content-MD5", wrong)])
        self.assert_refused("InvalidRequest", [("PUT /a", b"text", {"x-amz-content-sha256": "0" * 64})], signer="v2")

    def test_every_trailer_is_verified(self):
        headers = {"x-amz-decoded-content-length": "4", "x-amz-trailer": "x-amz-checksum-crc32"}
        right, wrong = b"x-amz-checksum-crc32:O4unxw==\r\n", b"x-amz-checksum-crc32:AAAAAA==\r\n"
        put = lambda trailers, **more: ("PUT /a", b"4\r\ntext\r\n0\r\n" + trailers + b"\r\n", {**headers, **more})
        chunked = {"payload": "STREAMING-UNSIGNED-PAYLOAD-TRAILER"}
        self.assert_refused("BadDigest", [put(right + wrong), put(wrong, **{"x-amz-checksum-crc32": "O4unxw=="})], **chunked)
        self.assert_refused("InvalidRequest", [put(right + b"x-amz-checksum-sha512:AAAA\r\n")], **chunked)
        # Without that payload, the framing would be stored as the data.
        self.assert_refused("InvalidRequest", [("PUT /a", b"4\r\ntext\r\n0\r\n\r\n", {"x-amz-decoded-content-length": "4"})])
