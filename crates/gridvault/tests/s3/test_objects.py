import base64
import hashlib
import os
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

from common import MIB, Case, ClientError, gridvault, roots


class Buckets(Case):
    def test_a_bucket_goes_only_when_it_is_empty(self):
        self.assertIn(self.bucket, [bucket["Name"] for bucket in self.s3.list_buckets()["Buckets"]])
        self.put("a")
        with self.refused("BucketNotEmpty"):
            self.call("delete_bucket")
        self.call("delete_object", "a")
        self.call("delete_bucket")
        for operation, key in [("put_object", "a"), ("get_object", "a"), ("list_objects_v2", None), ("delete_bucket", None)]:
            with self.refused("NoSuchBucket"):
                self.call(operation, key)
        with self.refused("NoSuchBucket"):
            self.put("a", bytes(20 * MIB))

    def test_objects_are_keys_both_ways(self):
        data = os.urandom(3 * MIB)
        self.put("a/b", data)
        self.assertEqual(gridvault("get", f"{self.bucket}/a/b"), data)
        self.assertEqual([root["key"] for root in roots(self.bucket)], [f"{self.bucket}/a/b"])
        self.bucket += "-never-made"
        gridvault("put", f"{self.bucket}/c", data=data)
        self.assertEqual(self.get("c"), data)
        self.assertIn(self.bucket, [bucket["Name"] for bucket in self.s3.list_buckets()["Buckets"]])
        self.put("d", b"too")

    def test_what_is_not_supported_says_so(self):
        with self.refused("NotImplemented"):
            self.call("put_bucket_policy", Policy="{}")
        with self.refused("NoSuchBucketPolicy"):
            self.call("get_bucket_policy")
        for more in [{"ServerSideEncryption": "AES256"}, {"ACL": "public-read"}]:
            with self.refused("NotImplemented"):
                self.put("a", b"secret", **more)
        self.assertEqual(roots(self.bucket), [])


class Objects(Case):
    def test_objects_of_every_size_and_name_come_back(self):
        names = ["a", "dir/", "a//b", "a b+c%20&?#=", "größe/日本", "../up", "x" * 1024]
        for name, size in zip(names, [0, 1, 100_000, MIB, MIB + 1, 9 * MIB, 7]):
            data = os.urandom(size)
            self.assertEqual(self.put(name, data)["ETag"], f'"{hashlib.md5(data).hexdigest()}"')
            self.assertEqual(self.get(name), data)
        self.assertEqual([it["Key"] for it in self.call("list_objects_v2")["Contents"]], sorted(names))
        with self.refused("NoSuchKey"):
            self.get("b")
        with self.refused("KeyTooLongError"):
            self.put("x" * 1025)

    def test_an_overwrite_leaves_one_version(self):
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda number: self.put("a", b"%d" % number), range(4)))
        self.put("a", b"last")
        self.assertEqual((self.get("a"), len(roots(self.bucket))), (b"last", 1))

    def test_ranges(self):
        data = os.urandom(MIB)
        self.put("a", data)
        for spelt, part in [("0-0", data[:1]), ("70000-900000", data[70000:900001]), ("5-", data[5:]), ("-9", data[-9:]), ("9-99999999", data[9:])]:
            self.assertEqual(self.get("a", Range=f"bytes={spelt}"), part)
        reply = self.call("get_object", "a", Range="bytes=1-2")
        self.assertEqual((reply["ResponseMetadata"]["HTTPStatusCode"], reply["ContentRange"]), (206, f"bytes 1-2/{MIB}"))
        with self.refused("InvalidRange"):
            self.get("a", Range=f"bytes={MIB}-")
        self.assertEqual(self.get("a", Range="bytes=1-0"), data)
        for more, status in [({}, 200), ({"PartNumber": 1}, 206), ({"Range": "bytes=1-2"}, 206)]:
            self.assertEqual(self.call("head_object", "a", **more)["ResponseMetadata"]["HTTPStatusCode"], status)

    def test_headers_that_are_not_ascii_are_kept(self):
        given = {"ContentDisposition": 'attachment; filename="résumé.pdf"', "CacheControl": "ü", "ContentLanguage": "日本語"}
        self.put("put", b"text", ChecksumAlgorithm="CRC32", **given)
        self.copy("put", "copied", MetadataDirective="REPLACE", **given)
        upload = self.call("create_multipart_upload", "joined", **given)["UploadId"]
        part = {"PartNumber": 1, "ETag": self.call("upload_part", "joined", UploadId=upload, PartNumber=1)["ETag"]}
        self.call("complete_multipart_upload", "joined", UploadId=upload, MultipartUpload={"Parts": [part]})
        for key in ["put", "copied", "joined"]:
            head = self.call("head_object", key)
            # Python reads every header as Latin-1.
            self.assertEqual({name: head[name].encode("latin-1").decode() for name in given}, given)

    def test_a_null_version_is_named_once_its_bucket_has_versioning(self):
        self.put("a")
        self.assertNotIn("VersionId", self.call("get_object", "a"))
        for status in ["Enabled", "Suspended"]:
            self.keep_versions(status)
            for operation in ["get_object", "head_object", "get_object_tagging"]:
                self.assertEqual(self.call(operation, "a")["VersionId"], "null")
            self.assertEqual(self.copy("a", "b")["CopySourceVersionId"], "null")

    def test_headers_and_tags_are_kept_and_copied(self):
        given = {"ContentType": "text/plain", "CacheControl": "no-cache", "ContentEncoding": "gzip", "Metadata": {"a": "b c"}}
        self.put("a", b"text", Tagging="k=v", **given)
        self.copy("a", "same")
        self.copy("a", "a", MetadataDirective="REPLACE", Metadata={"new": "1"})
        head = self.call("head_object", "same")
        self.assertEqual({name: head[name] for name in given}, given)
        self.assertEqual(self.call("head_object", "a")["Metadata"], {"new": "1"})
        self.assertEqual(self.call("get_object", "same", ResponseContentType="a/b")["ContentType"], "a/b")
        self.assertEqual(self.call("get_object_tagging", "same")["TagSet"], [{"Key": "k", "Value": "v"}])
        self.call("delete_object_tagging", "same")
        self.assertEqual((self.call("get_object_tagging", "same")["TagSet"], self.get("same")), ([], b"text"))
        with self.refused("InvalidRequest"):
            self.copy("a", "a")
        with self.refused("MetadataTooLarge"):
            self.put("a", Metadata={"a": "b" * 9000})

    def test_a_copy_is_the_same_tree(self):
        self.put("a", os.urandom(2 * MIB))
        self.copy("a", "b")
        self.assertEqual(len({root["address"] for root in roots(self.bucket)}), 1)
        with self.refused("PreconditionFailed"):
            self.copy("a", "c", CopySourceIfMatch='"other"')

    def test_checksums_are_checked_and_kept(self):
        data = os.urandom(2 * MIB + 5)
        for algorithm in ["CRC32", "SHA1", "SHA256"]:
            field = f"Checksum{algorithm}"
            stored = self.put("a", data, ChecksumAlgorithm=algorithm)[field]
            reply = self.call("get_object", "a", ChecksumMode="ENABLED")
            self.assertEqual((reply[field], reply["Body"].read(), reply.get("ContentEncoding")), (stored, data, None))
        self.assertEqual(base64.b64decode(stored), hashlib.sha256(data).digest())
        for wrong in [{"ChecksumSHA256": stored}, {"ContentMD5": base64.b64encode(bytes(16)).decode()}]:
            with self.refused("BadDigest"):
                self.put("a", b"other", **wrong)
        self.assertEqual(self.get("a"), data)

    def test_conditional_reads(self):
        etag = self.put("a", b"text")["ETag"]
        modified = self.call("head_object", "a")["LastModified"]
        self.assertEqual(self.get("a", IfMatch=etag, IfUnmodifiedSince=modified), b"text")
        for code, condition in [("304", {"IfNoneMatch": etag}), ("304", {"IfModifiedSince": modified}), ("PreconditionFailed", {"IfMatch": '"0"'})]:
            with self.refused(code):
                self.get("a", **condition)
        self.assertEqual(self.get("a", IfModifiedSince=modified + timedelta(days=1)), b"text")
        self.copy("a", "b", CopySourceIfModifiedSince=modified + timedelta(days=1))

    def test_of_writers_that_race_on_a_condition_exactly_one_wins(self):
        def attempt(body, headers):
            try:
                return body, self.put("lock", body, Headers=headers)["ETag"]
            except ClientError as error:
                self.assertEqual(error.response["Error"]["Code"], "PreconditionFailed")

        with self.refused("NoSuchKey"):
            self.put("lock", Headers={"If-Match": '"0"'})
        headers = {"If-None-Match": "*"}
        for turn in range(4):
            if turn == 2:
                self.keep_versions()
            with ThreadPoolExecutor(12) as pool:
                [(body, etag)] = filter(None, pool.map(attempt, [os.urandom(9) for _ in range(12)], [headers] * 12))
            self.assertEqual(self.get("lock"), body)
            headers = {"If-Match": etag}
        with self.refused("PreconditionFailed"):
            self.call("delete_object", "lock", Headers={"If-Match": '"0"'})
        self.call("delete_object", "lock", Headers=headers)
        self.put("lock", Headers={"If-None-Match": "*"})

    def test_a_conditional_write_never_outlives_a_deletion_that_raced_it(self):
        def replace(etag):
            try:
                self.put("a", b"new", Headers={"If-Match": etag})
            except ClientError as error:
                self.assertEqual(error.response["Error"]["Code"], "NoSuchKey")

        with ThreadPoolExecutor(2) as pool:
            for turn in range(60):
                writing = pool.submit(replace, self.put("a", b"old")["ETag"])
                # The window is short, and lies at another moment on every machine.
                time.sleep(turn / 2000)
                self.call("delete_object", "a")
                writing.result()
                with self.refused("NoSuchKey"):
                    self.get("a")

    def test_a_batch_of_deletions(self):
        for name in "abc":
            self.put(name)
        reply = self.call("delete_objects", Delete={"Objects": [{"Key": name} for name in "abz"]})
        self.assertEqual([it["Key"] for it in reply["Deleted"]], list("abz"))
        self.assertEqual([root["key"] for root in roots(self.bucket)], [f"{self.bucket}/c"])

    def test_presigned_urls(self):
        where = {"Bucket": self.bucket, "Key": "a b"}
        upload = self.s3.generate_presigned_url("put_object", {**where, "ContentType": "a/b"})
        urllib.request.urlopen(urllib.request.Request(upload, b"text", {"Content-Type": "a/b"}, method="PUT"))
        self.assertEqual(urllib.request.urlopen(self.s3.generate_presigned_url("get_object", where)).read(), b"text")


class Listings(Case):
    def test_a_carriage_return_survives_every_document_and_data_is_left_alone(self):
        name = "Icon\r"
        self.put(name, b"<a>\r</a>", ContentType="application/xml", Tagging="a=b%0D")
        self.assertEqual(self.get(name), b"<a>\r</a>")
        self.assertEqual(self.call("get_object_tagging", name)["TagSet"], [{"Key": "a", "Value": "b\r"}])
        self.assertEqual(self.call("create_multipart_upload", name)["Key"], name)
        self.assertEqual([it["Key"] for it in self.call("list_multipart_uploads")["Uploads"]], [name])
        self.assertEqual(self.call("delete_objects", Delete={"Objects": [{"Key": name}]})["Deleted"], [{"Key": name}])
        self.assertEqual(roots(self.bucket), [])

    def test_a_key_that_xml_cannot_hold_spoils_no_document(self):
        for name in ["bell\x07", "last\uffff"]:
            upload = {"UploadId": self.call("create_multipart_upload", name)["UploadId"]}
            part = {"PartNumber": 1, "ETag": self.call("upload_part", name, PartNumber=1, Body=b"a", **upload)["ETag"]}
            self.assertEqual(len(self.call("list_parts", name, **upload)["Parts"]), 1)
            with self.refused("InvalidArgument"):
                self.call("list_multipart_uploads")
            self.assertEqual(len(self.call("list_multipart_uploads", EncodingType="url")["Uploads"]), 1)
            self.call("complete_multipart_upload", name, MultipartUpload={"Parts": [part]}, **upload)
            self.assertEqual([it["Key"] for it in self.call("list_objects_v2")["Contents"]], [name])
            self.assertEqual(self.get(name), b"a")
            self.call("delete_object", name)
            with self.refused("NoSuchKey"):
                self.get(name)

    def test_every_way_of_paging_agrees_with_the_plain_definition(self):
        names = ["a", "a.", "a/", "a/b", "a/b/c", "a0", "b+c/d e", "c/\U0010ffff/z", "c/\U0010ffffz", "d\x01"]
        names = sorted(names + [f"big/{number:02}/x" for number in range(40)] + ["z"], key=str.encode)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(self.put, names))
        for prefix, delimiter in [("", ""), ("", "/"), ("a", "/"), ("a/", "/"), ("big/", "/"), ("", "g/1"), ("no", "/")]:
            expected = []
            for name in filter(lambda name: name.startswith(prefix), names):
                start, found, _ = name[len(prefix):].partition(delimiter or "\0")
                if (entry := prefix + start + found) not in expected:
                    expected.append(entry)
            for operation, size in [("list_objects", 3), ("list_objects_v2", 1), ("list_objects_v2", 1000), ("list_object_versions", 4)]:
                listed = []
                for page in self.pages(operation, size, Prefix=prefix, Delimiter=delimiter):
                    entries = [it["Key"] for it in page.get("Contents", []) + page.get("Versions", [])]
                    entries += [it["Prefix"] for it in page.get("CommonPrefixes", [])]
                    self.assertLessEqual(len(entries), size)
                    listed += sorted(entries, key=str.encode)
                self.assertEqual(listed, expected, (operation, size, prefix, delimiter))
        self.assertEqual([it["Key"] for it in self.call("list_objects_v2", StartAfter="d")["Contents"]], names[-2:])
        self.assertEqual(self.call("list_objects_v2", MaxKeys=0)["KeyCount"], 0)
