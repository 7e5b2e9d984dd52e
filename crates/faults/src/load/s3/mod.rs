//! Clients of the S3 endpoints. Each request goes to any endpoint, so none may rely on what another has seen.

mod guards;
mod http;
mod objects;
mod versions;

use gridvault_api::{Error, Result, Role};

use super::{Load, caller::Caller};
use crate::record::{Event, SECOND, Time, now};
use http::{Method, Request};

/// All clients move on to new keys this often. That keeps the writes that may yet land on any one key few.
const FOLDER_LASTS: Time = 5 * SECOND;

impl Load {
    fn plain_bucket(&self) -> String {
        format!("{}plain", self.aside)
    }

    fn locking_bucket(&self) -> String {
        format!("{}locking", self.aside)
    }

    pub(super) fn folder(&self) -> u64 {
        (now() - self.start) / FOLDER_LASTS
    }
}

impl Caller {
    pub async fn make_buckets(&mut self) -> Result<()> {
        let plain = Request::new(Method::Put, &self.load.plain_bucket());
        let locking = Request::new(Method::Put, &self.load.locking_bucket());
        self.insist_s3(&plain, &[]).await?;
        self.insist_s3(&locking.header("x-amz-bucket-object-lock-enabled", true), &[]).await.map(drop)
    }

    /// Reads every key that the clients shared once more, so that each history ends with what has lasted.
    pub async fn read_all_objects(&mut self, last_folder: u64) {
        const READERS: usize = 8;
        let start = now();
        let readers = (0..READERS).map(|first| {
            let mut reader = self.companion();
            async move {
                for folder in (first as u64..=last_folder).step_by(READERS) {
                    while reader.read_folder(folder).await.is_err() || reader.read_versions(folder).await.is_err() {
                        if !reader.has_time(start) {
                            return false;
                        }
                        reader.pause(100..500).await;
                    }
                }
                true
            }
        });
        let reached = futures::future::join_all(readers).await.into_iter().all(|is_read| is_read);
        self.note(start, Event::Goal { goal: "every object read through S3".into(), reached });
    }

    /// Tries what the present token must not do, which with no `role` in the bucket is anything.
    pub async fn trespass_s3(&mut self, who: &str, role: Option<Role>) {
        if self.load.endpoints.is_empty() {
            return;
        }
        let (bucket, object) = (self.load.plain_bucket(), objects::key(&self.load, self.load.folder(), 0));
        let mut tries = vec![("delete an object", Request::new(Method::Delete, &object))];
        if role != Some(Role::Append) {
            tries.push(("put an object", Request::new(Method::Put, &object).body(self.fresh_name())));
        }
        if role.is_none() {
            tries.push(("get an object", Request::new(Method::Get, &object)));
            tries.push(("list a bucket", Request::new(Method::Get, &bucket).query("max-keys", 1)));
        }
        for (act, request) in tries {
            let (start, reply) = (now(), self.ask_s3(&request, &[400, 403, 404]).await);
            let answer = reply.and_then(|reply| match reply.is_success() {
                true => Ok(()),
                false => Err(Error::Denied(reply.status.to_string())),
            });
            self.note(start, Event::Trespass { what: format!("{who} to {act}"), answer });
        }
    }
}
