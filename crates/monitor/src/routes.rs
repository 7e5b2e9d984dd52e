//! The monitoring port's HTTP routes, and which of them need a token.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use gridvault_api::{Error, Grant, Status};
use gridvault_protocol::trend::Span;
use http_body_util::Full;
use hyper::{
    Method, Response, StatusCode,
    header::{self, HeaderValue},
    http::request::Parts,
};
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::timeout;

use crate::{
    Backups, Readings, Subject,
    kept::Kept,
    metrics,
    plot::{Growth, Plot},
    service::{self, Service},
};

const TEXT: &str = "text/plain; charset=utf-8";
const JSON: &str = "application/json";
const SCRIPT: &str = "text/javascript; charset=utf-8";
const METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// A content security policy, so that the page can neither load from nor send to any other origin.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
/// How long a status is cached, so that many viewers do not multiply the load on the grid.
const STATUS_LASTS: Duration = Duration::from_secs(1);
/// Metrics are needed most when supernodes do not answer, so a scrape waits only briefly for the jobs.
const JOBS_TIMEOUT: Duration = Duration::from_secs(3);

const FILES: [(&str, &str, &str); 12] = [
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/icon.svg", "image/svg+xml", include_str!("../page/icon.svg")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../page/style.css")),
    ("/night.css", "text/css; charset=utf-8", include_str!("../page/night.css")),
    ("/main.js", SCRIPT, include_str!("../page/main.js")),
    ("/night.js", SCRIPT, include_str!("../page/night.js")),
    ("/nodes.js", SCRIPT, include_str!("../page/nodes.js")),
    ("/parts.js", SCRIPT, include_str!("../page/parts.js")),
    ("/plots.js", SCRIPT, include_str!("../page/plots.js")),
    ("/summary.js", SCRIPT, include_str!("../page/summary.js")),
    ("/tree.js", SCRIPT, include_str!("../page/tree.js")),
    ("/versions.js", SCRIPT, include_str!("../page/versions.js")),
];

type Answer = Result<(&'static str, Bytes), Refusal>;

struct Refusal(StatusCode, String);

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        let code =
            if matches!(error, Error::Denied(_)) { StatusCode::UNAUTHORIZED } else { StatusCode::SERVICE_UNAVAILABLE };
        Self(code, error.to_string())
    }
}

pub struct Routes {
    subject: Arc<dyn Subject>,
    status: Kept<Result<Status, Error>>,
    service: Service,
}

impl Routes {
    pub fn new(subject: Arc<dyn Subject>) -> Self {
        Self { subject, status: Kept::default(), service: Service::default() }
    }

    /// Answers one request. `is_exposed` means that the connection is unencrypted and comes from another machine.
    pub async fn answer(&self, request: &Parts, is_exposed: bool) -> Response<Full<Bytes>> {
        let (code, (kind, body)) = match self.route(request, is_exposed).await {
            Ok(found) => (StatusCode::OK, found),
            Err(Refusal(code, why)) => (code, (TEXT, format!("{why}\n").into())),
        };
        let mut response = Response::new(Full::new(body));
        *response.status_mut() = code;
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-store"),
        ];
        let challenge = (code == StatusCode::UNAUTHORIZED).then_some((header::WWW_AUTHENTICATE, "Bearer"));
        let headers = headers.into_iter().chain(challenge);
        response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
        response
    }

    async fn route(&self, request: &Parts, is_exposed: bool) -> Answer {
        if request.method != Method::GET && request.method != Method::HEAD {
            return Err(Refusal(StatusCode::METHOD_NOT_ALLOWED, "nothing can be changed from here".into()));
        }
        let path = request.uri.path();
        match path {
            "/healthz" => return Ok((TEXT, "alive\n".into())),
            "/readyz" => {
                self.subject.readiness().map_err(|why| Refusal(StatusCode::SERVICE_UNAVAILABLE, why.into()))?;
                return Ok((TEXT, "ready\n".into()));
            }
            // Refuse even the page's files, or the page would ask for a token and send it in the clear.
            _ if is_exposed => return Err(Refusal(StatusCode::FORBIDDEN, "use https:// from another machine".into())),
            _ => {}
        }
        if let Some((_, kind, text)) = FILES.into_iter().find(|(name, ..)| *name == path) {
            return Ok((kind, text.into()));
        }
        self.subject.admit(token(request)).await?;
        let viewer = || self.backups()?.grant(token(request)).map_err(Refusal::from);
        match path {
            "/metrics" => self.metrics(viewer).await,
            "/api/jobs" => json(&self.service.jobs(self.backups()?, viewer()?, query(request)?).await?),
            "/api/tenants" => json(&self.service.tenants(self.backups()?, viewer()?, query(request)?).await?),
            "/api/versions" => json(&service::versions(self.backups()?, viewer()?, query(request)?).await?),
            "/api/growth" => self.growth().await,
            "/api/status" => json(&shown(self.status().await?.shown_to(&viewer()?))),
            "/api/trend/minutes" => self.trend(Span::Minutes).await,
            "/api/trend/hours" => self.trend(Span::Hours).await,
            "/api/trend/days" => self.trend(Span::Days).await,
            _ => Err(Refusal(StatusCode::NOT_FOUND, "there is no such page".into())),
        }
    }

    fn backups(&self) -> Result<&dyn Backups, Refusal> {
        self.subject.backups().ok_or_else(|| Refusal(StatusCode::NOT_FOUND, "this process shows no backups".into()))
    }

    async fn metrics(&self, viewer: impl Fn() -> Result<Grant, Refusal>) -> Answer {
        let (mut readings, mut last_night) = (self.subject.readings().await?, None);
        if let Readings::Active(_, domains) = &mut readings {
            let viewer = viewer()?;
            domains.retain(|domain| viewer.watched().sees(domain.number));
            let jobs = timeout(JOBS_TIMEOUT, self.service.last_night(self.backups()?, &viewer)).await;
            last_night = jobs.ok().and_then(Result::ok);
        }
        Ok((METRICS, metrics::encode(readings, last_night, self.subject.readiness().is_ok()).map_err(failure)?.into()))
    }

    async fn status(&self) -> Result<Status, Error> {
        self.status.get(STATUS_LASTS, self.subject.status()).await
    }

    /// By the longest span that has enough samples.
    async fn growth(&self) -> Answer {
        for span in [Span::Days, Span::Hours, Span::Minutes] {
            if let Some(growth) = Growth::of(&self.subject.recall(span).await?) {
                return json(&growth);
            }
        }
        json(&None::<Growth>)
    }

    async fn trend(&self, span: Span) -> Answer {
        json(&Plot::new(span, &self.subject.recall(span).await?))
    }
}

/// The status as the page gets it.
fn shown(status: Status) -> impl Serialize {
    #[derive(Serialize)]
    struct Shown {
        usable_bytes: u64,
        #[serde(flatten)]
        status: Status,
    }
    Shown { usable_bytes: status.usable_bytes(), status }
}

fn token(request: &Parts) -> Option<&str> {
    let (scheme, token) = request.headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
}

fn query<T: DeserializeOwned>(request: &Parts) -> Result<T, Refusal> {
    let parsed = serde_urlencoded::from_str(request.uri.query().unwrap_or_default());
    parsed.map_err(|error| Refusal(StatusCode::BAD_REQUEST, error.to_string()))
}

fn json(value: &impl Serialize) -> Answer {
    Ok((JSON, serde_json::to_vec(value).map_err(failure)?.into()))
}

fn failure(error: impl ToString) -> Refusal {
    Refusal(StatusCode::INTERNAL_SERVER_ERROR, error.to_string())
}
