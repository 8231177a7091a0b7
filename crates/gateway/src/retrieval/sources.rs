//! Other gateways, from which this one fetches the payloads that it lacks.
//!
//! None is trusted. Invariant: bytes leave here only if they have the digest that was asked for.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use futures_util::stream::FuturesUnordered;
use larkspur_builder::hash_payload;
use larkspur_http::Party;
use larkspur_http::ration::{Claim, Ration};
use larkspur_rollup::commitment::Commitment;
use reqwest::{StatusCode, Url};
use tokio::time::{Instant, timeout};

use crate::offer::root_cause;

/// The header of a get that a gateway makes of a source. That source then asks none of its own, so no get goes round in a circle.
pub const RELAYED_HEADER: &str = "larkspur-relayed";
/// How long a source may take before the next is asked too.
const HEDGE_AFTER: Duration = Duration::from_secs(1);
/// How long a source may take in all.
const TIMEOUT: Duration = Duration::from_secs(30);
/// How often the log says that a source is failing.
const WARN_EVERY: Duration = Duration::from_secs(60);

/// The gateways in `archive.sources`.
#[derive(Default)]
pub struct Sources {
    sources: Vec<Source>,
    /// The one that last delivered, which is asked first.
    preferred: AtomicUsize,
}

struct Source {
    url: Url,
    http: reqwest::Client,
    warned: parking_lot::Mutex<Option<Instant>>,
}

/// The memory for one fetch.
#[derive(Clone, Copy)]
pub(super) struct Allowance<'a> {
    /// What has been claimed already.
    pub claimed: usize,
    /// The longest answer that can be right.
    pub bytes_max: usize,
    /// Where a longer answer than was claimed for gets its memory, and on whose account.
    pub more: (&'a Ration, Party),
}

type Fetched = (Bytes, Option<Claim>);

impl Sources {
    /// The gateways at `urls`. An API key is the password in a URL.
    pub fn new(urls: &[String]) -> Result<Self, String> {
        let source = |text: &String| {
            let url = Url::parse(&format!("{}/", text.trim_end_matches('/'))).ok();
            let url = url.filter(|url| matches!(url.scheme(), "http" | "https"));
            let url = url.ok_or("expected URLs that start with http:// or https://")?;
            let mut http =
                reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
            // Plain HTTP must work on a system that has no certificates.
            if url.scheme() == "http" {
                http = http.tls_certs_only([]);
            }
            let http = http.build().map_err(|error| root_cause(&error))?;
            Ok(Source { url, http, warned: Default::default() })
        };
        Ok(Self {
            sources: urls.iter().map(source).collect::<Result<_, String>>()?,
            preferred: 0.into(),
        })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.sources.is_empty()
    }

    /// Asks one source after another for the payload of `commitment`. One that is slow holds up no other.
    pub(super) async fn fetch(
        &self,
        commitment: &Commitment,
        allowance: Allowance<'_>,
    ) -> Option<Fetched> {
        let (count, first) = (self.sources.len(), self.preferred.load(Ordering::Relaxed));
        let ask = |number: usize| async move {
            let answer = timeout(TIMEOUT, self.sources[number].fetch(commitment, allowance)).await;
            (number, answer.unwrap_or_else(|_| Err("it is too slow".into())))
        };
        let (mut asked, mut running) = (0, FuturesUnordered::new());
        loop {
            if asked < count {
                running.push(ask((first + asked) % count));
                asked += 1;
            }
            match timeout(HEDGE_AFTER, running.next()).await {
                Ok(Some((number, Ok(Some(fetched))))) => {
                    self.preferred.store(number, Ordering::Relaxed);
                    return Some(fetched);
                }
                Ok(Some((number, Err(cause)))) => self.sources[number].warn(&cause),
                Ok(Some((_, Ok(None)))) | Err(_) => {}
                Ok(None) => return None,
            }
        }
    }
}

impl Source {
    /// The payload of `commitment`, or `None` for a 404.
    async fn fetch(
        &self,
        commitment: &Commitment,
        allowance: Allowance<'_>,
    ) -> Result<Option<Fetched>, String> {
        let Allowance { claimed, bytes_max, more: (memory, party) } = allowance;
        let url = self.url.join(&format!("get/{commitment}")).expect("a commitment fits a path");
        let request = self.http.get(url).header(RELAYED_HEADER, "1");
        let mut answer = request.send().await.map_err(|error| root_cause(&error))?;
        let length = match (answer.status(), answer.content_length()) {
            (StatusCode::NOT_FOUND, _) => return Ok(None),
            // A proxy may have taken the length away.
            (StatusCode::OK, length) => {
                length.map_or(bytes_max, |length| bytes_max.min(length as usize))
            }
            (status, _) => return Err(format!("it answered {status}")),
        };
        let room =
            OptionFuture::from((length > claimed).then(|| memory.claim(party, length - claimed)))
                .await;
        let mut bytes = Vec::with_capacity(length);
        while let Some(chunk) = answer.chunk().await.map_err(|error| root_cause(&error))? {
            if bytes.len() + chunk.len() > length {
                return Err("it gave too many bytes".into());
            }
            bytes.extend_from_slice(&chunk);
        }
        let payload = hash_payload(bytes.into()).await;
        match payload.digest == commitment.digest() {
            true => Ok(Some((payload.bytes, room))),
            false => Err("it gave wrong bytes".into()),
        }
    }

    fn warn(&self, cause: &str) {
        let mut warned = self.warned.lock();
        if warned.is_none_or(|warned| warned.elapsed() > WARN_EVERY) {
            *warned = Some(Instant::now());
            let source = self.url.origin().ascii_serialization();
            tracing::warn!(source, cause, "a gateway in `archive.sources` did not give a payload");
        }
    }
}
