//! `ListObjects`, `ListObjectsV2` and `ListObjectVersions`.

use std::collections::{BTreeSet, VecDeque};

use base64_simd::URL_SAFE_NO_PAD as BASE64;
use gridvault_api::{Behind, Key, ListRequest, MAX_LISTED, Role, Root, Version};
use gridvault_client::walk::{Entry, Walk};
use s3s::{S3Result, dto, dto::*, s3_error};

use crate::{
    bucket,
    caller::Caller,
    errors::InS3Terms,
    is_delete_marker, names,
    object::{NULL, Object, parse_version, read::length},
    record::modified,
};

/// A page ends early once its entries take this much, so that it fits in the memory that its request has reserved.
const PAGE_BYTES: usize = 896 << 10;
/// The most that an entry takes in a reply, apart from its name.
const ENTRY_BYTES: usize = 512;

/// What is left of a page.
pub struct Room {
    entries: usize,
    bytes: usize,
    is_encoded: bool,
}

impl Room {
    /// Takes room for an entry, unless the page is full.
    pub fn take(&mut self, key: &str) -> bool {
        if self.entries == 0 || self.bytes == 0 {
            return false;
        }
        let written = |byte: u8| match byte {
            _ if byte.is_ascii_alphanumeric() || b"/-_.".contains(&byte) => 1,
            _ if self.is_encoded => 3,
            b'"' | b'\'' | b'&' | b'<' | b'>' | ..b' ' => 6,
            _ => 1,
        };
        self.bytes = self.bytes.saturating_sub(ENTRY_BYTES + key.bytes().map(written).sum::<usize>());
        self.entries -= 1;
        true
    }
}

/// The parameters that all listings share, including how keys are encoded in the reply.
pub struct Query {
    /// The prefix of the bucket's keys: its name and a slash.
    bucket: String,
    prefix: String,
    delimiter: String,
    most: usize,
    encoding: Option<EncodingType>,
}

impl Query {
    pub fn new(
        caller: &Caller,
        bucket: &str,
        (prefix, delimiter): (Option<String>, Option<String>),
        most: Option<i32>,
        encoding: Option<EncodingType>,
    ) -> S3Result<Self> {
        let most = most.map_or(Ok(MAX_LISTED), usize::try_from);
        let most = most.map_err(|_| s3_error!(InvalidArgument, "the size of a page cannot be negative"))?;
        let (prefix, delimiter) = (prefix.unwrap_or_default(), delimiter.unwrap_or_default());
        let query = Self { bucket: format!("{bucket}/"), prefix, delimiter, most: most.min(MAX_LISTED), encoding };
        // A listing that is wider than the token's prefix is allowed, and shows only the keys within that prefix.
        caller.may(Role::Read, &caller.narrowed(query.key(&query.prefix)))?;
        Ok(query)
    }

    pub fn room(&self) -> Room {
        Room { entries: self.most, bytes: PAGE_BYTES, is_encoded: self.encoding.is_some() }
    }

    pub fn key(&self, name: &str) -> String {
        format!("{}{name}", self.bucket)
    }

    /// Walks the keys that consist of `home` and then the key of a matching object.
    pub fn walk<'a>(&'a self, client: &'a gridvault_client::Client, home: &str) -> Walk<'a> {
        Walk::new(client, format!("{home}{}", self.key(&self.prefix)), &self.delimiter, self.most + 1)
    }

    pub fn name<'k>(&self, key: &'k str) -> &'k str {
        key.strip_prefix(&self.bucket).unwrap_or(key)
    }

    /// XML cannot carry every character, so a client may ask for names to be encoded as in a URL.
    pub fn encoded(&self, name: &str) -> Option<String> {
        Some(match self.encoding {
            Some(_) => urlencoding::encode(name).replace("%2F", "/"),
            None => name.to_owned(),
        })
    }

    pub fn folder(&self, key: &str) -> CommonPrefix {
        CommonPrefix { prefix: self.encoded(self.name(key)) }
    }

    /// The prefix, the delimiter, the size of the page and the encoding, as a reply repeats them.
    pub fn echo(&self) -> (Option<String>, Option<String>, Option<i32>, Option<EncodingType>) {
        let delimiter = self.encoded(&self.delimiter).filter(|delimiter| !delimiter.is_empty());
        (self.encoded(&self.prefix), delimiter, Some(self.most as i32), self.encoding.clone())
    }
}

#[derive(Default)]
struct Page {
    objects: Vec<dto::Object>,
    folders: Vec<CommonPrefix>,
    /// The name of the last entry, if more follow.
    next: Option<String>,
}

async fn page(caller: &Caller, bucket: &str, query: &Query, after: &str, owner: Option<Owner>) -> S3Result<Page> {
    let walk = query.walk(&caller.client, "").after(&query.key(after), Version::default());
    let is_shown = |root: &Root| !is_delete_marker(root) || root.is_contested();
    let (mut walk, mut page, mut last) = (walk.showing(&is_shown), Page::default(), None);
    let mut room = query.room();
    while let Some(entry) = walk.next().await.s3()? {
        if !room.take(entry.key()) {
            page.next = last.as_deref().map(|key| query.name(key).to_owned());
            break;
        }
        match entry {
            Entry::Folder(folder) => page.folders.push(query.folder(last.insert(folder))),
            Entry::Root(root) => {
                let object = Object::from(root);
                let checksum = object.description.checksum.as_ref();
                page.objects.push(dto::Object {
                    key: query.encoded(query.name(last.insert(object.root.key.to_string()))),
                    size: Some(length(object.root.bytes)),
                    // One key must not fail a bucket's listing. No client takes this tag for that of what it has.
                    e_tag: Some(if object.root.is_contested() {
                        ETag::Strong("contested".into())
                    } else {
                        object.etag()
                    }),
                    last_modified: Some(modified(&object.root)),
                    storage_class: Some(ObjectStorageClass::from_static(ObjectStorageClass::STANDARD)),
                    checksum_algorithm: checksum.map(|checksum| vec![checksum.algorithm.name()]),
                    checksum_type: checksum.map(|checksum| checksum.kind()),
                    owner: owner.clone(),
                    restore_status: None,
                });
            }
        }
    }
    bucket::confirm(caller, bucket, last.is_some()).await?;
    Ok(page)
}

pub async fn objects(caller: &Caller, input: ListObjectsInput) -> S3Result<ListObjectsOutput> {
    let query =
        Query::new(caller, &input.bucket, (input.prefix, input.delimiter), input.max_keys, input.encoding_type)?;
    let marker = input.marker.unwrap_or_default();
    let page = page(caller, &input.bucket, &query, &marker, Some(caller.owner())).await?;
    let (prefix, delimiter, max_keys, encoding_type) = query.echo();
    Ok(ListObjectsOutput {
        name: Some(input.bucket),
        marker: query.encoded(&marker),
        is_truncated: Some(page.next.is_some()),
        next_marker: page.next.and_then(|next| query.encoded(&next)),
        contents: Some(page.objects),
        common_prefixes: Some(page.folders),
        prefix,
        delimiter,
        max_keys,
        encoding_type,
        ..Default::default()
    })
}

pub async fn objects_v2(caller: &Caller, input: ListObjectsV2Input) -> S3Result<ListObjectsV2Output> {
    let query =
        Query::new(caller, &input.bucket, (input.prefix, input.delimiter), input.max_keys, input.encoding_type)?;
    let after = match input.continuation_token.as_ref().filter(|token| !token.is_empty()) {
        Some(token) => (BASE64.decode_to_vec(token).ok().and_then(|name| String::from_utf8(name).ok()))
            .ok_or_else(|| s3_error!(InvalidArgument, "that is not a continuation token"))?,
        None => input.start_after.clone().unwrap_or_default(),
    };
    let owner = (input.fetch_owner == Some(true)).then(|| caller.owner());
    let page = page(caller, &input.bucket, &query, &after, owner).await?;
    let (prefix, delimiter, max_keys, encoding_type) = query.echo();
    Ok(ListObjectsV2Output {
        name: Some(input.bucket),
        start_after: input.start_after.and_then(|name| query.encoded(&name)),
        continuation_token: input.continuation_token,
        key_count: Some((page.objects.len() + page.folders.len()) as i32),
        is_truncated: Some(page.next.is_some()),
        next_continuation_token: page.next.map(|next| BASE64.encode_to_string(next)),
        contents: Some(page.objects),
        common_prefixes: Some(page.folders),
        prefix,
        delimiter,
        max_keys,
        encoding_type,
        ..Default::default()
    })
}

/// One key's versions. They are gathered and reversed, because the grid lists the oldest first and S3 the newest.
#[derive(Default)]
struct History {
    /// The newest of the versions that are still to be listed, up to about a page of them.
    versions: VecDeque<Object>,
    /// The [`gridvault_api::Root::order`] of the newest, unless that is contested.
    latest: Option<(Behind, Version)>,
    /// How many were written with the id "null". If an older release has left several, each goes by its number.
    nulls: usize,
    /// The grids to which they were first written.
    grids: BTreeSet<Option<u64>>,
}

impl History {
    async fn latest_of(caller: &Caller, key: &Key) -> S3Result<Option<(Behind, Version)>> {
        let newest = caller.client.look_up(key, None).await.if_found()?;
        Ok(newest.filter(|root| !root.is_contested()).map(|root| root.order()))
    }

    /// Over `most` of the versions before this one, or all of them, without reading the others. `None` if one of them was
    /// written as "null", since what it is called depends on the others, or if one is a late copy.
    async fn below(caller: &Caller, key: &Key, version: Version, most: usize) -> S3Result<Option<Self>> {
        let mut history = Self { latest: Self::latest_of(caller, key).await?, ..Self::default() };
        while history.versions.len() <= most {
            let request = ListRequest {
                prefix: key.to_string(),
                all_versions: true,
                for_one_key: true,
                older_than: Some(history.versions.front().map_or(version, |oldest| oldest.root.version)),
                limit: (most + 1 - history.versions.len()) as u32,
                ..ListRequest::default()
            };
            let older = caller.client.list_page(&request).await.s3()?.roots;
            if older.is_empty() {
                break;
            }
            if older.iter().any(|root| root.behind.is_some()) {
                return Ok(None);
            }
            older.into_iter().rev().for_each(|root| history.versions.push_front(root.into()));
        }
        Ok(Some(history).filter(|it| !it.versions.iter().any(|object| object.description.is_null())))
    }
}

/// Where the next page begins, even if this version is deleted before that. So it is a number and never "null", and that of
/// a late copy is followed by its place.
fn marker_of(root: &Root) -> String {
    let place = root.behind.map(|Behind { version, rank }| format!(".{version}.{rank}"));
    format!("{}{}", root.version, place.unwrap_or_default())
}

/// The [`Root::order`] in the marker of a late copy.
fn place_in(marker: &str) -> S3Result<(Behind, Version)> {
    match marker.split('.').map(str::parse).collect::<Result<Vec<u64>, _>>().as_deref() {
        Ok(&[own, version, rank]) => Ok((Behind { version: Version(version), rank }, Version(own))),
        _ => Err(s3_error!(InvalidArgument, "that is not a version's marker")),
    }
}

struct VersionPage {
    room: Room,
    versions: Vec<ObjectVersion>,
    markers: Vec<DeleteMarkerEntry>,
    folders: Vec<CommonPrefix>,
    /// The last entry's key, and the [`marker_of`] its version.
    last: Option<(String, Option<String>)>,
    is_truncated: bool,
}

impl VersionPage {
    fn new(room: Room) -> Self {
        Self { room, versions: Vec::new(), markers: Vec::new(), folders: Vec::new(), last: None, is_truncated: false }
    }

    fn make_room(&mut self, query: &Query, key: &str, version: Option<String>) -> bool {
        self.is_truncated = !self.room.take(key);
        if !self.is_truncated {
            self.last = Some((query.name(key).to_owned(), version));
        }
        !self.is_truncated
    }

    fn add(&mut self, query: &Query, history: History, owner: &Owner) {
        for object in history.versions.into_iter().rev() {
            let root = &object.root;
            if !self.make_room(query, root.key.as_str(), Some(marker_of(root))) {
                return;
            }
            let version_id = Some(if history.nulls > 1 { root.version.to_string() } else { object.version_id() });
            let (key, is_latest) =
                (query.encoded(query.name(root.key.as_str())), Some(Some(root.order()) == history.latest));
            let (last_modified, owner) = (Some(modified(root)), Some(owner.clone()));
            if object.description.is_delete_marker {
                self.markers.push(DeleteMarkerEntry { is_latest, key, last_modified, owner, version_id });
                continue;
            }
            self.versions.push(ObjectVersion {
                e_tag: Some(object.etag()),
                size: Some(length(root.bytes)),
                storage_class: Some(ObjectVersionStorageClass::from_static(ObjectVersionStorageClass::STANDARD)),
                is_latest,
                key,
                last_modified,
                owner,
                version_id,
                ..Default::default()
            });
        }
    }
}

pub async fn versions(caller: &Caller, input: ListObjectVersionsInput) -> S3Result<ListObjectVersionsOutput> {
    let query =
        Query::new(caller, &input.bucket, (input.prefix, input.delimiter), input.max_keys, input.encoding_type)?;
    let marker = input.key_marker.unwrap_or_default();
    // For the marker's own key, only the versions below this one are still to be listed.
    let below = match input.version_id_marker.as_deref().filter(|_| !marker.is_empty()) {
        None | Some("") => None,
        Some(NULL) => {
            Object::null_version(caller, &names::object(&input.bucket, &marker)?).await?.map(|it| it.root.order())
        }
        Some(late) if late.contains('.') => Some(place_in(late)?),
        Some(number) => {
            let (key, version) = (names::object(&input.bucket, &marker)?, parse_version(number)?);
            let marked = caller.client.look_up(&key, Some(version)).await.if_found()?;
            Some(marked.unwrap_or(Root { version, ..Root::blank(key) }).order())
        }
    };
    let (marked, mut page) = (query.key(&marker), VersionPage::new(query.room()));
    let is_in_no_folder = |rest: &str| query.delimiter.is_empty() || !rest.contains(&query.delimiter);
    let rest = match below.filter(|_| marker.strip_prefix(&query.prefix).is_some_and(is_in_no_folder)) {
        // The grid can tell a late copy's place only while that exists.
        Some((behind, version)) if behind.version != version => None,
        Some((_, version)) => {
            History::below(caller, &names::object(&input.bucket, &marker)?, version, query.most).await?
        }
        None => Some(History::default()),
    };
    let after = Version(if rest.is_some() { u64::MAX } else { 0 });
    page.add(&query, rest.unwrap_or_default(), &caller.owner());
    let mut walk = query.walk(&caller.client, "").all_versions().after(&marked, after);
    let (mut history, mut key) = (History::default(), None);
    while !page.is_truncated {
        let entry = walk.next().await.s3()?;
        if !matches!(&entry, Some(Entry::Root(root)) if key.as_ref() == Some(&root.key)) {
            if let Some(key) = key.as_ref().filter(|_| history.grids.len() > 1) {
                history.latest = History::latest_of(caller, key).await?;
            }
            page.add(&query, std::mem::take(&mut history), &caller.owner());
        }
        match entry.filter(|_| !page.is_truncated) {
            None => break,
            Some(Entry::Folder(folder)) => {
                if page.make_room(&query, &folder, None) {
                    page.folders.push(query.folder(&folder));
                }
            }
            Some(Entry::Root(root)) => {
                let (order, object) = (root.order(), Object::from(root));
                (key, history.latest) = (Some(object.root.key.clone()), history.latest.max(Some(order)));
                history.grids.insert(object.root.first_grid());
                history.nulls += usize::from(object.description.is_null());
                if object.root.key.as_str() != marked || Some(order) < below {
                    let place = history.versions.partition_point(|other| other.root.order() < order);
                    history.versions.insert(place, object);
                }
                if history.versions.len() > query.most + 1 {
                    history.versions.pop_front();
                }
            }
        }
    }
    bucket::confirm(caller, &input.bucket, page.last.is_some()).await?;
    let (next_key, next_version) = page.last.filter(|_| page.is_truncated).unzip();
    let (prefix, delimiter, max_keys, encoding_type) = query.echo();
    Ok(ListObjectVersionsOutput {
        name: Some(input.bucket),
        key_marker: query.encoded(&marker),
        version_id_marker: Some(input.version_id_marker.unwrap_or_default()),
        is_truncated: Some(next_key.is_some()),
        next_key_marker: next_key.and_then(|name| query.encoded(&name)),
        next_version_id_marker: next_version.flatten(),
        versions: Some(page.versions),
        delete_markers: Some(page.markers),
        common_prefixes: Some(page.folders),
        prefix,
        delimiter,
        max_keys,
        encoding_type,
        ..Default::default()
    })
}
