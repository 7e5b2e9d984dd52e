//! Walks the keys under a prefix, with keys that contain the delimiter rolled up into common prefixes.

use std::collections::VecDeque;

use gridvault_api::{Key, ListRequest, MAX_KEY_BYTES, MAX_LISTED, Root, Version};

use crate::{Client, Result};

/// Every page is requested from every node, so a shorter page would save little.
const SHORTEST_PAGE: usize = 16;

#[expect(clippy::large_enum_variant, reason = "nearly all entries are roots")]
pub enum Entry {
    Root(Root),
    /// A common prefix: the start of some keys, up to and including the delimiter.
    Folder(String),
}

impl Entry {
    pub fn key(&self) -> &str {
        match self {
            Self::Root(root) => root.key.as_str(),
            Self::Folder(folder) => folder,
        }
    }
}

pub struct Walk<'a> {
    client: &'a Client,
    request: ListRequest,
    delimiter: &'a str,
    /// A key's name ends at the last occurrence of this character. The rest is not searched for the delimiter.
    name_end: Option<char>,
    /// A filter. A root that it rejects is skipped, and does not make its folder appear either.
    shows: &'a (dyn Fn(&Root) -> bool + Sync),
    page: VecDeque<Root>,
    more: bool,
    /// The last folder that was returned, or that the walk began in.
    folder: Option<String>,
    /// How many entries the present page has yielded.
    yielded: usize,
}

impl<'a> Walk<'a> {
    /// `wanted` is a guess at how many entries will be asked for.
    pub fn new(client: &'a Client, prefix: String, delimiter: &'a str, wanted: usize) -> Self {
        // No key can begin with a prefix that is too long or contains NUL.
        let more = prefix.len() <= MAX_KEY_BYTES && !prefix.contains('\0');
        let request = ListRequest { prefix, limit: wanted.clamp(1, MAX_LISTED) as u32, ..ListRequest::default() };
        Self {
            client,
            request,
            delimiter,
            name_end: None,
            shows: &|_| true,
            page: VecDeque::new(),
            more,
            folder: None,
            yielded: 0,
        }
    }

    pub fn all_versions(mut self) -> Self {
        self.request.all_versions = true;
        self
    }

    /// See [`ListRequest::partial`].
    pub fn partial(mut self) -> Self {
        self.request.partial = true;
        self
    }

    pub fn names_ending_at(self, end: char) -> Self {
        Self { name_end: Some(end), ..self }
    }

    pub fn showing(self, shows: &'a (dyn Fn(&Root) -> bool + Sync)) -> Self {
        Self { shows, ..self }
    }

    /// Begins after the given version of `key`, or after the folder that contains the key.
    pub fn after(mut self, key: &str, version: Version) -> Self {
        self.folder = self.folder_of(key).map(str::to_owned);
        self.request.after = nearest_key(key).map(|key| (key, version));
        self
    }

    pub async fn next(&mut self) -> Result<Option<Entry>> {
        loop {
            let Some(root) = self.page.pop_front() else {
                if !self.more {
                    return Ok(None);
                }
                self.fetch_page().await?;
                continue;
            };
            if self.is_in_last_folder(root.key.as_str()) || !(self.shows)(&root) {
                continue;
            }
            self.yielded += 1;
            self.folder = self.folder_of(root.key.as_str()).map(str::to_owned);
            return Ok(Some(self.folder.clone().map_or(Entry::Root(root), Entry::Folder)));
        }
    }

    async fn fetch_page(&mut self) -> Result<()> {
        let last = self.request.after.as_ref().map(|(key, _)| key.clone());
        let beyond = self.folder.as_ref().and_then(|folder| nearest_key(&format!("{folder}{}", char::MAX)));
        let limit = self.request.limit as usize;
        let limit = if beyond > last {
            // Skip the rest of the folder. Shorten the page if folders are large, since most of it would be thrown
            // away.
            (self.request.after, self.request.after_domain) = (beyond.map(|key| (key, Version::default())), None);
            if self.yielded == 1 { limit / 4 } else { limit * 2 }
        } else if last.is_some() && self.yielded < limit {
            limit * 4
        } else {
            limit
        };
        self.request.limit = limit.clamp(SHORTEST_PAGE, MAX_LISTED) as u32;
        let page = self.client.list_page(&self.request).await?;
        page.roots.last().into_iter().for_each(|last| self.request.resume_after(last));
        (self.more, self.yielded) = (page.more && !page.roots.is_empty(), 0);
        self.page = page.roots.into();
        Ok(())
    }

    fn is_in_last_folder(&self, key: &str) -> bool {
        self.folder.as_ref().is_some_and(|folder| key.starts_with(folder))
    }

    fn folder_of<'k>(&self, key: &'k str) -> Option<&'k str> {
        let name = self.name_end.and_then(|end| key.rsplit_once(end)).map_or(key, |(name, _)| name);
        let rest = name.strip_prefix(&self.request.prefix).filter(|_| !self.delimiter.is_empty())?;
        Some(&key[..self.request.prefix.len() + rest.find(self.delimiter)? + self.delimiter.len()])
    }
}

/// The last key that does not sort after `text`.
fn nearest_key(text: &str) -> Option<Key> {
    let text = text.split('\0').next()?;
    text[..text.floor_char_boundary(MAX_KEY_BYTES)].parse().ok()
}
