//! Signs S3 requests, and sends each once.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use data_encoding::{BASE64, HEXLOWER};
use gridvault_api::{Error, Result, Token, Version};
use md5::{Digest, Md5};
use rand::prelude::*;
use reqwest::header::HeaderMap;
pub use rusty_s3::Method;
use serde::de::DeserializeOwned;

use crate::{
    load::caller::Caller,
    record::{Content, Event, Id, Outcome, now},
};

/// An endpoint may try for 50 s. Its callers do not wait for that, so some of their writes land long after.
const CALL_LIMIT: Duration = Duration::from_secs(15);
const SIGNED_FOR_SECONDS: u64 = 3600;

pub struct Request {
    method: Method,
    /// The bucket, and perhaps a slash and the object.
    path: String,
    query: BTreeMap<&'static str, String>,
    headers: BTreeMap<&'static str, String>,
    body: Bytes,
}

pub struct Reply {
    pub status: u16,
    headers: HeaderMap,
    pub body: Bytes,
}

pub fn md5(bytes: &[u8]) -> [u8; 16] {
    Md5::digest(bytes).into()
}

pub fn etag_of(bytes: &[u8]) -> String {
    HEXLOWER.encode(&md5(bytes))
}

pub fn etag_id(etag: &str) -> Id {
    Id::of(etag.trim_matches('"').as_bytes())
}

pub fn content(etag: &str, body: &[u8]) -> Content {
    Content { etag: etag_id(etag), body: Id::of(body) }
}

impl Request {
    pub fn new(method: Method, path: &str) -> Self {
        Self { method, path: path.into(), query: BTreeMap::new(), headers: BTreeMap::new(), body: Bytes::new() }
    }

    pub fn query(mut self, name: &'static str, value: impl ToString) -> Self {
        self.query.insert(name, value.to_string());
        self
    }

    pub fn header(mut self, name: &'static str, value: impl ToString) -> Self {
        self.headers.insert(name, value.to_string());
        self
    }

    pub fn body(self, body: impl Into<Bytes>) -> Self {
        let body = body.into();
        Self { body: body.clone(), ..self }.header("content-md5", BASE64.encode(&md5(&body)))
    }

    async fn send(&self, http: &reqwest::Client, endpoint: &str, token: &Token) -> anyhow::Result<Reply> {
        let url = rusty_s3::signing::sign(
            &jiff::Timestamp::now(),
            self.method,
            format!("http://{endpoint}/{}", self.path).parse()?,
            &token.id,
            token.secret.expose(),
            None,
            "us-east-1",
            SIGNED_FOR_SECONDS,
            self.query.iter().map(|(name, value)| (*name, value.as_str())),
            self.headers.iter().map(|(name, value)| (*name, value.as_str())),
        );
        let mut request = http.request(self.method.to_str().parse()?, url).timeout(CALL_LIMIT);
        if self.method == Method::Put || self.method == Method::Post {
            request = request.header("content-length", self.body.len()).body(self.body.clone());
        }
        let response = self.headers.iter().fold(request, |request, (name, value)| request.header(*name, value));
        let response = response.send().await.map_err(reqwest::Error::without_url)?;
        let (status, headers) = (response.status().as_u16(), response.headers().clone());
        let reply = Reply { status, headers, body: response.bytes().await.map_err(reqwest::Error::without_url)? };
        // A copy or a completion may fail after it has said 200.
        let failed_late = status == 200 && self.method != Method::Get && reply.text().contains("<Error>");
        Ok(if failed_late { Reply { status: 500, ..reply } } else { reply })
    }
}

impl Reply {
    pub fn is_success(&self) -> bool {
        (200..300).contains(&self.status)
    }

    pub fn text(&self) -> String {
        String::from_utf8_lossy(&self.body).into()
    }

    /// Empty if there is none.
    pub fn header(&self, name: &str) -> &str {
        self.headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
    }

    pub fn version(&self) -> Option<Version> {
        self.header("x-amz-version-id").parse().ok().map(Version)
    }

    pub fn outcome(&self) -> Outcome {
        if self.is_success() { Outcome::Done } else { Outcome::Refused }
    }

    pub fn content(&self) -> Option<Content> {
        self.is_success().then(|| content(self.header("etag"), &self.body))
    }

    /// What a client of S3 is meant to try again.
    fn is_retryable(&self) -> bool {
        matches!(self.status, 500 | 503 | 507) || self.text().contains("<Code>ConditionalRequestConflict<")
    }
}

impl Caller {
    /// Asks any endpoint. Succeeds if the reply is a success, or has one of the `foreseen` statuses.
    pub async fn ask_s3(&mut self, request: &Request, foreseen: &[u16]) -> Result<Reply> {
        let (start, load) = (now(), self.load.clone());
        let (Some(endpoint), Some(token)) = (load.endpoints.choose(&mut self.dice), &self.account.token) else {
            return Err(Error::Invalid("S3 needs an endpoint and a token".into()));
        };
        let describe = |reply: &Reply| format!("{} {}", reply.status, reply.text());
        let error = match request.send(&load.http, endpoint, token).await {
            Ok(reply) if reply.is_success() || foreseen.contains(&reply.status) => return Ok(reply),
            Ok(reply) if reply.is_retryable() => Error::Unavailable(describe(&reply)),
            Ok(reply) => Error::Invalid(describe(&reply)),
            Err(error) => Error::Unavailable(format!("{error:#}")),
        };
        let what = format!("{} {} {:?}", request.method, request.path, request.query);
        load.recorder.add(start, &self.name, endpoint, Event::S3Failure { what, error: error.clone() });
        Err(error)
    }

    /// For a request that can be repeated without harm. It tries as long as the grid may take to heal.
    pub async fn insist_s3(&mut self, request: &Request, foreseen: &[u16]) -> Result<Reply> {
        let start = now();
        loop {
            match self.ask_s3(request, foreseen).await {
                Err(error) if error.is_retryable() && self.has_time(start) => self.pause(100..500).await,
                answer => return answer,
            }
        }
    }

    pub fn parse_s3<T: DeserializeOwned>(&self, reply: &Reply) -> Result<T> {
        quick_xml::de::from_str(&reply.text()).map_err(|error| self.malformed(&format!("{error}: {}", reply.text())))
    }

    /// Records a reply that no client could use.
    pub fn malformed(&self, what: &str) -> Error {
        let error = Error::Invalid("the reply is malformed".into());
        self.note(now(), Event::S3Failure { what: what.into(), error: error.clone() });
        error
    }
}
