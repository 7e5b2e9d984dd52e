import base64
import hashlib
import io
import json
import os
import tempfile
import zlib

from common import MIB, Case, connect, gridvault, new_token, roots


class Multipart(Case):
    def begin(self, key, **more):
        return self.call("create_multipart_upload", key, **more)["UploadId"]

    def send(self, key, upload, number, data, **more):
        reply = self.call("upload_part", key, UploadId=upload, PartNumber=number, Body=data, **more)
        return {"PartNumber": number, "ETag": reply["ETag"]}

    def complete(self, key, upload, parts, **more):
        return self.call("complete_multipart_upload", key, UploadId=upload, MultipartUpload={"Parts": parts}, **more)

    def leftovers(self):
        return roots(f".gridvault/s3/uploads/{self.bucket}") + roots(f".gridvault/s3/parts/{self.bucket}")

    def test_parts_join_into_the_tree_of_one_put_so_shifted_data_deduplicates(self):
        data = os.urandom(27 * MIB)
        self.s3.upload_fileobj(io.BytesIO(data), self.bucket, "a")
        self.assertEqual(gridvault("get", f"{self.bucket}/a"), data)
        self.assertEqual(self.leftovers(), [])
        # Without a base, a bundle is not found if its least hash was a leaf at the edge of a part.
        base = ("--base", f"{self.bucket}/a")
        shifted = json.loads(gridvault("put", f"{self.bucket}/b", *base, "--json", data=b"shift" + data))
        self.assertLess(shifted["new_bytes"], 2 * MIB)
        self.s3.copy({"Bucket": self.bucket, "Key": "b"}, self.bucket, "c")
        self.assertEqual(self.get("c"), b"shift" + data)

    def test_attributes_list_the_parts_page_by_page(self):
        upload, sizes = self.begin("a", Tagging="a=b"), [5 * MIB, 5 * MIB, 3]
        made = self.complete("a", upload, [self.send("a", upload, number, bytes(size)) for number, size in enumerate(sizes, 1)])
        parts = [{"PartNumber": number, "Size": size} for number, size in enumerate(sizes, 1)]

        def page(**more):
            found = self.call("get_object_attributes", "a", ObjectAttributes=["ObjectParts"], **more)["ObjectParts"]
            return found["TotalPartsCount"], found.get("Parts"), found.get("IsTruncated"), found.get("NextPartNumberMarker")

        self.assertEqual(page(), (3, parts, False, 3))
        self.assertEqual(page(MaxParts=2), (3, parts[:2], True, 2))
        self.assertEqual(page(MaxParts=2, PartNumberMarker=2), (3, parts[2:], False, 3))
        self.assertEqual(page(PartNumberMarker=2**31 - 1), (3, None, False, None))
        self.assertEqual(self.call("get_object_attributes", "a", ObjectAttributes=["ETag"])["ETag"], made["ETag"].strip('"'))
        self.assertEqual(self.call("head_object", "a")["ResponseMetadata"]["HTTPHeaders"]["x-amz-tagging-count"], "1")

    def test_each_part_keeps_its_checksum_also_in_a_copy(self):
        upload, pieces = self.begin("a", ChecksumAlgorithm="SHA256"), [os.urandom(5 * MIB), b"end"]
        sums = [base64.b64encode(hashlib.sha256(piece).digest()).decode() for piece in pieces]
        self.complete("a", upload, [self.send("a", upload, n + 1, pieces[n], ChecksumSHA256=sums[n]) for n in range(2)])
        self.copy("a", "b")
        for key in "ab":
            parts = self.call("get_object_attributes", key, ObjectAttributes=["ObjectParts"])["ObjectParts"]["Parts"]
            self.assertEqual([part["ChecksumSHA256"] for part in parts], sums)
            for n in range(2):
                part = self.call("get_object", key, PartNumber=n + 1, ChecksumMode="ENABLED")
                self.assertEqual((part["ChecksumSHA256"], part["Body"].read()), (sums[n], pieces[n]))
                self.assertEqual(part["ResponseMetadata"]["HTTPHeaders"]["x-amz-checksum-type"], "COMPOSITE")
        self.assertNotIn("ChecksumSHA256", self.call("head_object", "a", Range="bytes=0-1", ChecksumMode="ENABLED"))

    def test_an_upload_step_by_step(self):
        first, last = os.urandom(5 * MIB), b"end"
        upload = self.begin("a", Metadata={"m": "1"})
        stale, unused = self.send("a", upload, 2, b"sent again"), self.send("a", upload, 5, b"not chosen")
        parts = [self.send("a", upload, 2, first), self.send("a", upload, 7, last)]
        listed = [part["PartNumber"] for page in self.pages("list_parts", 2, Key="a", UploadId=upload) for part in page["Parts"]]
        self.assertEqual(listed, [2, 5, 7])
        self.assertNotIn("Contents", self.call("list_objects_v2"))
        for code, wrong in [("InvalidPartOrder", parts[::-1]), ("InvalidPart", [stale]), ("EntityTooSmall", [unused, parts[1]])]:
            with self.refused(code):
                self.complete("a", upload, wrong)
        etag = hashlib.md5(hashlib.md5(first).digest() + hashlib.md5(last).digest()).hexdigest()
        for _ in range(2):
            self.assertEqual(self.complete("a", upload, parts, Headers={"If-None-Match": "*"})["ETag"], f'"{etag}-2"')
        with self.refused("NoSuchUpload"):
            self.complete("a", upload, [parts[0], unused])
        reply = self.call("get_object", "a", PartNumber=2)
        self.assertEqual((reply["Body"].read(), reply["PartsCount"], reply["Metadata"]), (last, 2, {"m": "1"}))
        self.assertEqual((self.get("a"), self.leftovers()), (first + last, []))

    def test_an_upload_has_at_most_10000_parts(self):
        upload = self.begin("a")
        last = self.send("a", upload, 10_000, b"last")
        with self.refused("InvalidArgument"):
            self.send("a", upload, 10_001, b"too many")
        self.complete("a", upload, [last])
        self.assertEqual(self.get("a"), b"last")

    def test_a_part_after_the_last_that_is_chosen_is_not_in_the_object(self):
        upload = self.begin("a")
        first, _ = self.send("a", upload, 1, b"chosen"), self.send("a", upload, 2, b"not chosen")
        self.complete("a", upload, [first])
        self.assertEqual(self.get("a"), b"chosen")
        with self.refused("NoSuchUpload"):
            self.call("list_parts", "a", UploadId=upload)

    def test_with_exact_placement_the_parts_are_found_without_a_base(self):
        _, config, environment = new_token("--role", "write", "--domain", self.bucket)
        gridvault("domain", "set", self.bucket, "--placement", "exact")
        tenant, data = connect(environment), os.urandom(40 * MIB)
        self.call("create_bucket", by=tenant)
        tenant.upload_fileobj(io.BytesIO(data), self.bucket, "a")
        shifted = json.loads(gridvault("put", "unrelated", "--config", config, "--json", data=b"shift" + data))
        self.assertLess(shifted["new_bytes"], 2 * MIB)

    def test_checksums_of_parts_and_of_the_whole(self):
        pieces = [os.urandom(5 * MIB), b"end"]
        crc = lambda data: zlib.crc32(data).to_bytes(4, "big")
        composite = base64.b64encode(crc(b"".join(map(crc, pieces)))).decode() + "-2"
        for kind, expected in [("COMPOSITE", composite), ("FULL_OBJECT", base64.b64encode(crc(b"".join(pieces))).decode())]:
            upload = self.begin("a", ChecksumAlgorithm="CRC32", Headers={"x-amz-checksum-type": kind})
            parts = [self.send("a", upload, at + 1, piece, ChecksumAlgorithm="CRC32") for at, piece in enumerate(pieces)]
            with self.refused("BadDigest"):
                self.complete("a", upload, parts, ChecksumCRC32="AAAAAA==")
            self.assertEqual(self.complete("a", upload, parts)["ChecksumCRC32"], expected)
            self.assertEqual(self.get("a", ChecksumMode="ENABLED"), b"".join(pieces))

    def test_all_that_a_completion_claims_is_verified(self):
        upload = self.begin("a")
        parts = [self.send("a", upload, 1, b"text", ChecksumAlgorithm="CRC32")]
        with self.refused("InvalidPart"):
            self.complete("a", upload, [{**parts[0], "ChecksumSHA1": base64.b64encode(bytes(20)).decode()}])
        with self.refused("InvalidRequest"):
            self.complete("a", upload, parts, Headers={"x-amz-checksum-type": "COMPOSITE"})
        self.complete("a", upload, parts, ChecksumCRC32="O4unxw==")
        with self.refused("NoSuchUpload"):
            self.complete("a", upload, parts, ChecksumCRC32="AAAAAA==")

    def test_a_copied_part_has_at_most_5_gib(self):
        def copy(source, key, upload, number=1, **more):
            source = {"Bucket": self.bucket, "Key": source}
            reply = self.call("upload_part_copy", key, UploadId=upload, PartNumber=number, CopySource=source, **more)
            return {"PartNumber": number, "ETag": reply["CopyPartResult"]["ETag"]}

        with tempfile.NamedTemporaryFile() as sparse:
            sparse.truncate(6 << 30)
            gridvault("put", f"{self.bucket}/4", sparse.name)
        upload = self.begin("a")
        copy("4", "a", upload, CopySourceRange=f"bytes=1-{5 << 30}")
        for more in [{}, {"CopySourceRange": f"bytes=0-{5 << 30}"}]:
            with self.refused("EntityTooLarge"):
                copy("4", "a", upload, **more)

    def test_the_etag_of_a_copied_part_is_its_md5(self):
        data = os.urandom(MIB)
        self.put("object", data)
        gridvault("put", f"{self.bucket}/backup", data=data)
        upload = self.begin("a")
        for source in ["object", "backup"]:
            for more, part in [({}, data), ({"CopySourceRange": "bytes=5-99999"}, data[5:100000])]:
                reply = self.call("upload_part_copy", "a", UploadId=upload, PartNumber=1, CopySource=f"{self.bucket}/{source}", **more)
                self.assertEqual(reply["CopyPartResult"]["ETag"], f'"{hashlib.md5(part).hexdigest()}"')

    def test_a_conditional_completion_is_refused_if_the_object_has_changed_since_the_upload_began(self):
        for header, change in [("If-None-Match", lambda: self.call("delete_object", "a")), ("If-Match", lambda: self.put("a", b"old"))]:
            etag = self.put("a", b"old")["ETag"]
            condition = {header: etag if header == "If-Match" else "*"}
            upload = self.begin("a")
            parts = [self.send("a", upload, 1, b"new")]
            change()
            before = roots(self.bucket)
            with self.refused("ConditionalRequestConflict"):
                self.complete("a", upload, parts, Headers=condition)
            self.assertEqual(roots(self.bucket), before)
            upload = self.begin("a")
            self.complete("a", upload, [self.send("a", upload, 1, b"new")], Headers=condition)
            self.assertEqual(self.get("a"), b"new")

    def test_uploads_are_listed_and_aborted(self):
        uploads = sorted((key, self.begin(key)) for key in ["a", "a", "a/b", "c"])
        listed = [(it["Key"], it["UploadId"]) for page in self.pages("list_multipart_uploads", 1) for it in page["Uploads"]]
        self.assertEqual(listed, uploads)
        self.assertEqual(self.call("list_multipart_uploads", Delimiter="/")["CommonPrefixes"], [{"Prefix": "a/"}])
        # Every upload's id has one, and no name does.
        self.assertEqual(len(self.call("list_multipart_uploads", Delimiter="0").get("Uploads", [])), 4)
        key, upload = uploads[0]
        self.send(key, upload, 1, b"data")
        self.call("abort_multipart_upload", key, UploadId=upload)
        with self.refused("NoSuchUpload"):
            self.send(key, upload, 1, b"data")
        self.assertEqual(len(self.leftovers()), 3)
        self.call("delete_bucket")
        self.assertEqual(self.leftovers(), [])
