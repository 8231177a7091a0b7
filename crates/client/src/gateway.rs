//! The connection to one gateway, or to any other node.
//!
//! No server is trusted: an answer is bounded in time and length, and a redirect is not followed.

use std::io::{BufReader, Read};
use std::time::Duration;

use bytes::Bytes;
use larkspur_rollup::namespace::Namespace;
use larkspur_text::root_cause;
use reqwest::Certificate;
use reqwest::blocking::{RequestBuilder, Response};
use reqwest::redirect::Policy;
use serde::Deserialize;

use crate::download::Download;
use crate::error::ClientError;
use crate::race::{Progress, TIMEOUT};
use crate::stream::Stream;

/// How long a get or a put waits for its answer. A gateway waits up to half an hour for the chain's finality.
const ANSWER_TIMEOUT: Duration = Duration::from_mins(33);
/// The longest answer that is read, unless the caller's own commitment names a longer payload.
pub(crate) const ANSWER_BYTES_MAX: usize = 128 << 20;
const REFUSAL_BYTES_MAX: usize = 4096;

#[derive(Deserialize)]
struct Refusal {
    code: u16,
    message: String,
}

/// A connection to one gateway. [`Gateways`](crate::Gateways) makes the calls.
#[derive(Clone)]
pub struct Gateway {
    url: String,
    api_key: Option<String>,
    http: reqwest::blocking::Client,
    /// Gives each read of an answer the whole [`ANSWER_TIMEOUT`].
    patient: reqwest::blocking::Client,
}

impl std::fmt::Debug for Gateway {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Gateway({})", shown(&self.url))
    }
}

impl Gateway {
    /// A client of the node at `url`, such as `http://127.0.0.1:3100`. For `https` it trusts the
    /// certificates in the PEM text `authorities`, or else the system's.
    pub fn new(
        url: &str,
        api_key: Option<String>,
        authorities: Option<&[u8]>,
    ) -> Result<Self, ClientError> {
        let scheme = match url.contains("://") {
            true => "",
            // A key leaves this host in the clear only if the caller has asked for that.
            false if api_key.is_some() && !is_loopback(url) => "https://",
            false => "http://",
        };
        let url = format!("{scheme}{}", url.trim_end_matches('/'));
        let unusable = |error| ClientError::Unreachable(shown(&url), root_cause(&error));
        let client = || {
            let mut http = reqwest::blocking::Client::builder().no_proxy().redirect(Policy::none());
            // Plain HTTP must work on a system that has no certificates.
            if authorities.is_some() || !url.starts_with("https:") {
                let authorities = Certificate::from_pem_bundle(authorities.unwrap_or_default());
                http = http.tls_certs_only(authorities.map_err(unusable)?);
            }
            Ok::<_, ClientError>(http)
        };
        let http = client()?.build().map_err(unusable)?;
        let patient = client()?.timeout(ANSWER_TIMEOUT).build().map_err(unusable)?;
        Ok(Self { http, patient, url, api_key })
    }

    /// A client that takes any certificate, for the public routes of this machine's own node. A
    /// certificate seldom names the address at which that listens.
    pub fn of_own_node(url: String) -> Option<Self> {
        let http = reqwest::blocking::Client::builder().no_proxy().redirect(Policy::none());
        let http = http.tls_certs_only([]).tls_danger_accept_invalid_certs(true).build().ok()?;
        Some(Self { url, api_key: None, patient: http.clone(), http })
    }

    /// The answer to a GET of `path`, such as `/v1/node`. Nothing of it has been checked.
    pub fn fetch(&self, path: &str) -> Result<Bytes, ClientError> {
        self.fetch_within(TIMEOUT, path)
    }

    /// The same, unless it takes longer than `time`.
    pub fn fetch_within(&self, time: Duration, path: &str) -> Result<Bytes, ClientError> {
        // A request's timeout covers its whole answer. The client's would start again at each read.
        self.read(self.send(self.get(path).timeout(time))?, ANSWER_BYTES_MAX)
    }

    /// The error for an answer of this gateway that is not what was asked for.
    pub fn wrong(&self) -> ClientError {
        ClientError::Wrong(shown(&self.url))
    }

    pub(crate) fn unreachable(&self, cause: String) -> ClientError {
        ClientError::Unreachable(shown(&self.url), cause)
    }

    /// A long answer, which may take as long as it keeps coming and its `progress` is watched.
    pub(crate) fn download(
        &self,
        path: &str,
        bytes_max: usize,
        progress: &Progress,
    ) -> Result<Bytes, ClientError> {
        let answer = self.send(self.patient.get(format!("{}{path}", self.url)))?;
        progress.begin(answer.content_length());
        self.read(Download::new(answer, progress), bytes_max)
    }

    pub(crate) fn post(&self, path: &str, body: Bytes) -> Result<Bytes, ClientError> {
        let request =
            self.http.post(format!("{}{path}", self.url)).timeout(ANSWER_TIMEOUT).body(body);
        let answer = self.send(request.header("content-type", "application/octet-stream"))?;
        self.read(answer, ANSWER_BYTES_MAX)
    }

    /// Each read of a stream has the client's 30 s, and a gateway sends something every 15.
    pub(crate) fn stream(&self, namespace: Namespace, from: u64) -> Result<Stream, ClientError> {
        let request = self.get(&format!("/v1/namespaces/{namespace}/stream?from={from}"));
        Ok(Stream(BufReader::new(self.send(request)?)))
    }

    fn get(&self, path: &str) -> RequestBuilder {
        self.http.get(format!("{}{path}", self.url))
    }

    /// The beginning of an answer that is a success.
    fn send(&self, request: RequestBuilder) -> Result<Response, ClientError> {
        let request = self.api_key.iter().fold(request, RequestBuilder::bearer_auth);
        let answer = request.send().map_err(|error| self.unreachable(root_cause(&error)))?;
        let status = answer.status();
        if status.is_success() {
            return Ok(answer);
        }
        let body = self.read(answer, REFUSAL_BYTES_MAX).unwrap_or_default();
        Err(match (status.as_u16(), serde_json::from_slice(&body)) {
            (status, Ok(Refusal { code, message })) if code == status => {
                ClientError::Refused(status, message)
            }
            (404 | 410, _) => ClientError::Foreign(shown(&self.url)),
            (status, _) => ClientError::Refused(status, "refused".into()),
        })
    }

    fn read(&self, answer: impl Read, bytes_max: usize) -> Result<Bytes, ClientError> {
        let mut body = Vec::new();
        let read = answer.take(bytes_max as u64 + 1).read_to_end(&mut body);
        let length = read.map_err(|error| self.unreachable(root_cause(&error)))?;
        (length <= bytes_max).then(|| body.into()).ok_or_else(|| self.wrong())
    }
}

/// `url` as messages and logs give it: without its user and password, which may be an API key.
fn shown(url: &str) -> String {
    match (url.split_once("://"), url.rsplit_once('@')) {
        (Some((scheme, _)), Some((_, rest))) => format!("{scheme}://{rest}"),
        _ => url.into(),
    }
}

/// Whether `address`, a URL with no scheme, names this host.
fn is_loopback(address: &str) -> bool {
    let url = reqwest::Url::parse(&format!("http://{address}")).ok();
    url.as_ref().and_then(|url| url.host_str()).is_some_and(|host| {
        let ip = host.trim_matches(['[', ']']).parse::<std::net::IpAddr>();
        host == "localhost" || ip.is_ok_and(|ip| ip.is_loopback())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_with_no_scheme_gets_tls_if_a_key_would_leave_the_host() {
        let url = |address, key: Option<&str>| {
            Gateway::new(address, key.map(String::from), Some(&[])).unwrap().url
        };
        assert_eq!(url("gateway.example:3100", Some("key")), "https://gateway.example:3100");
        assert_eq!(url("gateway.example:3100", None), "http://gateway.example:3100");
        assert_eq!(url("http://192.0.2.1:3100", Some("key")), "http://192.0.2.1:3100");
        for address in ["localhost:3100", "127.0.0.1:3100", "[::1]:3100"] {
            assert_eq!(url(address, Some("key")), format!("http://{address}"));
        }
    }
}
