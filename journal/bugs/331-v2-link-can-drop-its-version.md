# v2-link-can-drop-its-version

*2027-01-05*

**How it showed.** The holder of a version 2 link to one version moved `&versionId=1` into the file's name, and read the
newest version.

**Cause.** Version 2 signs the decoded parameters joined by `&`, so two queries have one signature.

**Fix.** A version 2 request is refused if a value holds `&` and then the name of a signed parameter.

**Test.** `test_a_version_2_link_keeps_its_version` in `crates/gridvault/tests/s3/limits.py`.

**Cost.** A file name such as `a&acl` needs version 4. `R&D` does not.

## Attacked

The reverse still worked. If a program signs a file name `x&versionId=1` that its user chose, the user could unfold it
and read that version. The result is byte for byte the link that boto3 makes for that version with a file name, so a
version 2 link with both `versionId` and a `response-*` parameter is now refused. That costs those links, which need
version 4; the error says so. Either parameter alone works. The test is `test_a_version_2_link_gains_no_version`.

A file name can still be unfolded into another `response-*` parameter. That reads no other data, and a name together
with a type is too common to refuse.
