//! The allow-list: all that a request for each operation may contain. Anything else is refused before it is acted on.
//!
//! `s3s` skips what it does not know, so without this list `PUT /bucket/key?encryption` would run as a `PutObject`.
//! Add a name here only together with the code that honours it. Names are separated by white space.

/// What a request for one operation may contain, besides its signature and [`EVERY_REQUEST`].
pub struct Allowed {
    parameters: &'static str,
    headers: &'static [&'static str],
    pub body: Body,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Body {
    Empty,
    /// An XML document, with the paths of the elements that it may have below its root.
    Xml(&'static str),
    /// An object's data, which [`crate::body`] checks as it arrives.
    Data,
}

impl Allowed {
    /// `None` for an operation that is not implemented.
    pub fn for_operation(name: &str) -> Option<Self> {
        use Body::{Data, Empty, Xml};
        let (parameters, headers, body): (_, &[_], _) = match name {
            "ListBuckets" => ("prefix max-buckets continuation-token bucket-region", &[], Empty),
            "CreateBucket" => ("", &[NEW_BUCKET], Xml("LocationConstraint")),
            "HeadBucket" | "DeleteBucket" => ("", &[], Empty),
            "GetBucketAcl" => ("acl", &[], Empty),
            "GetBucketCors" => ("cors", &[], Empty),
            "GetBucketEncryption" => ("encryption", &[], Empty),
            "GetBucketLifecycleConfiguration" | "DeleteBucketLifecycle" => ("lifecycle", &[], Empty),
            "PutBucketLifecycleConfiguration" => ("lifecycle", &[TRANSITIONS], Xml(LIFECYCLE_XML)),
            "GetBucketLocation" => ("location", &[], Empty),
            "GetBucketPolicy" => ("policy", &[], Empty),
            "GetBucketTagging" => ("tagging", &[], Empty),
            "GetBucketVersioning" => ("versioning", &[], Empty),
            "PutBucketVersioning" => ("versioning", &[], Xml("Status MfaDelete")),
            "GetObjectLockConfiguration" => ("object-lock", &[], Empty),
            "PutObjectLockConfiguration" => ("object-lock", &[], Xml(LOCK_CONFIGURATION_XML)),

            "ListObjects" => ("prefix delimiter encoding-type max-keys marker", &[LISTING], Empty),
            "ListObjectsV2" => (
                // `metadata` asks MinIO for more than S3 lists. S3 ignores it, and clients cope.
                "list-type prefix delimiter encoding-type max-keys start-after continuation-token fetch-owner metadata",
                &[LISTING],
                Empty,
            ),
            "ListObjectVersions" => {
                ("versions prefix delimiter encoding-type max-keys key-marker version-id-marker", &[LISTING], Empty)
            }

            "PutObject" => ("", &[NEW_OBJECT, WRITE_CONDITIONS, CHECKSUM_CHOICE, CHUNKED], Data),
            "CopyObject" => ("", &[NEW_OBJECT, WRITE_CONDITIONS, COPY_SOURCE, COPY_OPTIONS], Empty),
            "HeadObject" => ("versionId partNumber", &[READ], Empty),
            "GetObject" => (
                "versionId partNumber response-cache-control response-content-disposition response-content-encoding
                 response-content-language response-content-type response-expires",
                &[READ],
                Empty,
            ),
            "GetObjectAttributes" => ("attributes versionId", &[ATTRIBUTES], Empty),
            "GetObjectAcl" => ("acl versionId", &[], Empty),
            "DeleteObject" => ("versionId", &["if-match", BYPASS], Empty),
            "DeleteObjects" => ("delete", &[BYPASS], Xml("Quiet Object/Key Object/VersionId Object/ETag")),
            "GetObjectTagging" | "DeleteObjectTagging" => ("tagging versionId", &[], Empty),
            "PutObjectTagging" => ("tagging versionId", &[], Xml("TagSet/Tag/Key TagSet/Tag/Value")),
            "GetObjectRetention" => ("retention versionId", &[], Empty),
            "PutObjectRetention" => ("retention versionId", &[BYPASS], Xml("Mode RetainUntilDate")),
            "GetObjectLegalHold" => ("legal-hold versionId", &[], Empty),
            "PutObjectLegalHold" => ("legal-hold versionId", &[], Xml("Status")),

            "CreateMultipartUpload" => ("uploads", &[NEW_OBJECT, CHECKSUM_CHOICE], Empty),
            "UploadPart" => ("uploadId partNumber", &[CHECKSUM_CHOICE, CHUNKED], Data),
            "UploadPartCopy" => ("uploadId partNumber", &[COPY_SOURCE, "x-amz-copy-source-range"], Empty),
            "CompleteMultipartUpload" => {
                ("uploadId", &[WRITE_CONDITIONS, CHECKSUM_CHOICE, "x-amz-mp-object-size"], Xml(PARTS_XML))
            }
            "AbortMultipartUpload" => ("uploadId", &[], Empty),
            "ListParts" => ("uploadId max-parts part-number-marker", &[], Empty),
            "ListMultipartUploads" => {
                ("uploads prefix delimiter encoding-type max-uploads key-marker upload-id-marker", &[], Empty)
            }
            _ => return None,
        };
        Some(Self { parameters, headers, body })
    }

    pub fn has_parameter(&self, name: &str) -> bool {
        // S3 keeps parameters that begin with `x-` for its access log, and ignores them.
        name.starts_with("x-") || lists(self.parameters, name)
    }

    pub fn has_header(&self, name: &str) -> bool {
        EVERY_REQUEST.iter().chain(self.headers).any(|names| lists(names, name))
    }
}

/// The headers that can change a request's meaning, and so must be on the allow-list. All others belong to HTTP or to
/// proxies, and are ignored.
const SCREENED_HEADERS: &str =
    "x-amz-* if-* range content-range transfer-encoding content-md5 digest content-digest repr-digest";

const EVERY_REQUEST: [&str; 3] = [
    "x-amz-date x-amz-expected-bucket-owner transfer-encoding",
    // Checksums, which are verified whatever the body is.
    "x-amz-content-sha256 content-md5 x-amz-sdk-checksum-algorithm x-amz-checksum-crc32 x-amz-checksum-crc32c
     x-amz-checksum-crc64nvme x-amz-checksum-sha1 x-amz-checksum-sha256",
    // These headers request nothing: they describe the client, or say what it would accept.
    "x-amz-user-agent x-amz-api-version x-amz-te x-amz-request-payer",
];
const NEW_BUCKET: &str = "x-amz-bucket-object-lock-enabled x-amz-acl x-amz-object-ownership x-amz-bucket-namespace";
/// The directive means something only to a copy, but s3fs sends it with every upload.
const NEW_OBJECT: &str = "x-amz-meta-* x-amz-tagging x-amz-website-redirect-location x-amz-acl x-amz-storage-class
    x-amz-object-lock-mode x-amz-object-lock-retain-until-date x-amz-object-lock-legal-hold x-amz-metadata-directive";
const WRITE_CONDITIONS: &str = "if-match if-none-match";
const CHECKSUM_CHOICE: &str = "x-amz-checksum-algorithm x-amz-checksum-type";
const CHUNKED: &str = "x-amz-decoded-content-length x-amz-trailer";
const COPY_SOURCE: &str = "x-amz-copy-source x-amz-source-expected-bucket-owner x-amz-copy-source-if-match
    x-amz-copy-source-if-none-match x-amz-copy-source-if-modified-since x-amz-copy-source-if-unmodified-since";
const COPY_OPTIONS: &str = "x-amz-tagging-directive x-amz-object-annotation-directive x-amz-checksum-algorithm";
const READ: &str = "range if-match if-none-match if-modified-since if-unmodified-since x-amz-checksum-mode";
const ATTRIBUTES: &str = "x-amz-object-attributes x-amz-max-parts x-amz-part-number-marker";
const LISTING: &str = "x-amz-optional-object-attributes";
const BYPASS: &str = "x-amz-bypass-governance-retention";
/// Terraform always sends it. It bears only on transitions, which no rule can have.
const TRANSITIONS: &str = "x-amz-transition-default-minimum-object-size";

const LIFECYCLE_XML: &str = "Rule/ID Rule/Status Rule/Prefix Rule/Filter/Prefix Rule/Expiration/Days
    Rule/Expiration/ExpiredObjectDeleteMarker Rule/NoncurrentVersionExpiration/NoncurrentDays
    Rule/NoncurrentVersionExpiration/NewerNoncurrentVersions Rule/AbortIncompleteMultipartUpload/DaysAfterInitiation";
const LOCK_CONFIGURATION_XML: &str =
    "ObjectLockEnabled Rule/DefaultRetention/Mode Rule/DefaultRetention/Days Rule/DefaultRetention/Years";
const PARTS_XML: &str = "Part/PartNumber Part/ETag
    Part/ChecksumCRC32 Part/ChecksumCRC32C Part/ChecksumCRC64NVME Part/ChecksumSHA1 Part/ChecksumSHA256";

/// The supported values of a header or a parameter. `None` if the operation's own code validates them.
fn values_of(name: &str) -> Option<&'static str> {
    Some(match name {
        // A domain owns all that is in its buckets, and nobody else has access.
        "x-amz-acl" => "private bucket-owner-full-control bucket-owner-read",
        "x-amz-object-ownership" => "BucketOwnerEnforced BucketOwnerPreferred ObjectWriter",
        // `STANDARD`, which every object gets, is as durable and as quick to read as any of these.
        "x-amz-storage-class" => {
            "STANDARD REDUCED_REDUNDANCY STANDARD_IA ONEZONE_IA INTELLIGENT_TIERING GLACIER GLACIER_IR DEEP_ARCHIVE"
        }
        // No object has annotations, or a restore status.
        "x-amz-object-annotation-directive" => "COPY EXCLUDE",
        "x-amz-optional-object-attributes" => "RestoreStatus",
        "x-amz-object-attributes" => "ETag Checksum ObjectParts StorageClass ObjectSize",
        "x-amz-bucket-namespace" => "global",
        "x-amz-checksum-mode" => "ENABLED",
        "transfer-encoding" => "chunked",
        "encoding-type" => "url",
        "bucket-region" => crate::REGION,
        _ => return None,
    })
}

pub fn is_screened_header(name: &str) -> bool {
    lists(SCREENED_HEADERS, name)
}

/// Checks each item of a comma-separated value. An empty value is allowed, since rclone sends an empty `x-amz-acl`.
pub fn is_allowed_value(name: &str, value: &str) -> bool {
    let mut items = value.split(',').map(str::trim).filter(|item| !item.is_empty());
    values_of(name).is_none_or(|values| {
        items.all(|item| values.split_ascii_whitespace().any(|allowed| allowed.eq_ignore_ascii_case(item)))
    })
}

/// Whether `names` contains `name`. A listed name that ends in `*` matches as a prefix.
pub fn lists(names: &str, name: &str) -> bool {
    let matches = |listed: &str| listed.strip_suffix('*').map_or(listed == name, |start| name.starts_with(start));
    names.split_ascii_whitespace().any(matches)
}
