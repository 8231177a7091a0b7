//! A source that is reached at a URL.

use async_trait::async_trait;
use bytes::Bytes;
use reqwest::{StatusCode, Url};

use super::Source;
use crate::retrieval::parts::{PART_BYTES_MAX, Part};
use larkspur_text::root_cause;

pub(super) struct HttpSource {
    url: Url,
    http: reqwest::Client,
}

impl HttpSource {
    pub fn new(text: &str) -> Result<Self, String> {
        let url = Url::parse(&format!("{}/", text.trim_end_matches('/'))).ok();
        let url = url.filter(|url| matches!(url.scheme(), "http" | "https"));
        let url = url.ok_or("expected URLs that start with http:// or https://")?;
        let mut http =
            reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
        // Plain HTTP must work on a system that has no certificates.
        if url.scheme() == "http" {
            http = http.tls_certs_only([]);
        }
        Ok(Self { url, http: http.build().map_err(|error| root_cause(&error))? })
    }
}

#[async_trait]
impl Source for HttpSource {
    async fn part(&self, slot: u64, part: Part) -> Result<Option<Bytes>, String> {
        let url = self.url.join(&format!("v1/history/{slot}/{part}")).expect("they fit a path");
        let mut answer = self.http.get(url).send().await.map_err(|error| root_cause(&error))?;
        match answer.status() {
            StatusCode::OK => {}
            StatusCode::NO_CONTENT => return Ok(None),
            status => return Err(format!("it answered {status}")),
        }
        let declared = answer.content_length().unwrap_or(0) as usize;
        let mut bytes = Vec::with_capacity(declared.min(PART_BYTES_MAX));
        while let Some(chunk) = answer.chunk().await.map_err(|error| root_cause(&error))? {
            if bytes.len() + chunk.len() > PART_BYTES_MAX {
                return Err("it gave too many bytes".into());
            }
            bytes.extend_from_slice(&chunk);
        }
        Ok(Some(bytes.into()))
    }

    fn name(&self) -> String {
        self.url.origin().ascii_serialization()
    }
}
