//! An S3-compatible store, and the `AWS_*` variables that say how to reach it.
//!
//! The variables are checked at the start, since the library reports a slip in one late and obscurely,
//! or panics. No address is contacted that they do not name: without credentials, the library would
//! ask the instance metadata service.

mod answers;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{BackoffConfig, ClientOptions, RetryConfig};
use reqwest::Url;
use tokio::sync::OnceCell;

use crate::store::{Failure, REQUEST_TIMEOUT, Store};

const ENDPOINTS: [&str; 3] = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"];
/// Each source of credentials, as the variables that it needs.
const CREDENTIALS: [&[&str]; 5] = [
    &["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"],
    &["AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"],
    &["AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"],
    &["AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"],
    &["AWS_METADATA_ENDPOINT"],
];
const NO_CREDENTIALS: &str = "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_METADATA_ENDPOINT \
    for an instance's role; profiles and ~/.aws are not read, but `aws configure export-credentials \
    --format env` prints a profile's keys";

/// A prefix in a bucket.
#[derive(Clone)]
pub(super) struct S3 {
    as_written: Arc<Prefix>,
    /// Where earlier versions kept the archive, if that differs. They percent-encoded the prefix.
    encoded: Option<Arc<Prefix>>,
    is_encoded: Arc<OnceCell<bool>>,
}

struct Prefix {
    path: Path,
    /// It gives up within a second, since a get can turn to the custodians.
    reads: PrefixStore<AmazonS3>,
    /// It tries for 4 to 10 s. Some stores take one write a second for each name, and the gateways on
    /// an archive write the same names at the same moment.
    writes: PrefixStore<AmazonS3>,
}

impl S3 {
    /// The store at `path`, which is `BUCKET/PREFIX`, by the variables in `environment`.
    pub fn open(
        path: &str,
        environment: impl Iterator<Item = (String, String)>,
    ) -> Result<Self, Failure> {
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        if bucket.is_empty() || !bucket.bytes().all(is_plain) {
            return Err("expected s3://BUCKET/PREFIX, with a bucket's name".into());
        }
        // Each request has its own timeout, which depends on its length.
        let options = ClientOptions::new().with_timeout_disabled();
        let mut builder = AmazonS3Builder::new()
            .with_client_options(options)
            .with_http_connector(answers::Connector);
        for (name, value) in checked(environment)? {
            if let Ok(key) = name.to_ascii_lowercase().parse::<AmazonS3ConfigKey>() {
                builder = builder.with_config(key, value);
            }
        }
        let connect = |prefix: &Path, max_retries, backoff| {
            let retry = RetryConfig { max_retries, backoff, retry_timeout: REQUEST_TIMEOUT };
            let store = builder.clone().with_bucket_name(bucket).with_retry(retry).build();
            let store = store.map_err(|error| format!("an AWS_* variable is wrong: {error}"))?;
            Ok::<_, Failure>(PrefixStore::new(store, prefix.clone()))
        };
        let (init_backoff, max_backoff) = (Duration::from_millis(300), Duration::from_secs(1));
        let open = |path: Path| {
            Ok::<_, Failure>(Arc::new(Prefix {
                reads: connect(&path, 3, BackoffConfig::default())?,
                writes: connect(&path, 12, BackoffConfig { init_backoff, max_backoff, base: 2.0 })?,
                path,
            }))
        };
        let (parts, encoded) =
            (prefix.split('/').filter(|part| !part.is_empty()), Path::from(prefix));
        let as_written = Path::parse(Vec::from_iter(parts).join("/")).unwrap_or(encoded.clone());
        Ok(Self {
            encoded: (encoded != as_written).then(|| open(encoded)).transpose()?,
            as_written: open(as_written)?,
            is_encoded: Arc::default(),
        })
    }

    /// The prefix as it is written, unless an archive lies under its encoded form.
    async fn prefix(&self) -> Result<&Prefix, Failure> {
        let Some(encoded) = &self.encoded else { return Ok(&self.as_written) };
        let look = || async {
            let is_used = Store::list(&encoded.reads, "").try_next().await?.is_some();
            if is_used {
                let prefix = encoded.path.as_ref();
                tracing::warn!(
                    prefix,
                    "the archive lies under an encoded prefix: back that one up"
                );
            }
            Ok::<_, Failure>(is_used)
        };
        Ok(if *self.is_encoded.get_or_try_init(look).await? { encoded } else { &self.as_written })
    }
}

fn is_plain(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || b"-._:".contains(&byte)
}

/// The `AWS_*` variables that are not blank, without the space around them, as a file's last newline.
fn checked(
    environment: impl Iterator<Item = (String, String)>,
) -> Result<BTreeMap<String, String>, String> {
    let trimmed = environment.map(|(name, value)| (name, value.trim().to_owned()));
    let variables: BTreeMap<_, _> =
        trimmed.filter(|(name, value)| name.starts_with("AWS_") && !value.is_empty()).collect();
    for (name, value) in &variables {
        let is_region = name.ends_with("_REGION");
        if value.contains(char::is_control) || (is_region && !value.bytes().all(is_plain)) {
            return Err(format!("{name} has a character that it may not have"));
        }
    }
    let is_true = |name: &str| {
        let is_yes =
            |value: &String| ["1", "true", "on", "yes", "y"].contains(&&*value.to_lowercase());
        variables.get(name).is_some_and(is_yes)
    };
    if let Some((name, value)) = ENDPOINTS.iter().find_map(|name| variables.get_key_value(*name)) {
        let url = Url::parse(value).ok().filter(|_| value.contains("://") && !value.contains(' '));
        match url.as_ref().map(Url::scheme) {
            Some("https") => {}
            Some("http") if is_true("AWS_ALLOW_HTTP") => {}
            Some("http") => {
                return Err(format!("{name} has no TLS, which needs AWS_ALLOW_HTTP=true"));
            }
            _ => return Err(format!("{name} must be a URL that starts with https:// or http://")),
        }
    }
    let is_whole = |names: &&[&str]| names.iter().all(|name| variables.contains_key(*name));
    match CREDENTIALS.iter().any(is_whole) || is_true("AWS_SKIP_SIGNATURE") {
        true => Ok(variables),
        false => Err(NO_CREDENTIALS.into()),
    }
}

#[async_trait]
impl Store for S3 {
    async fn get(&self, name: &str) -> Result<Option<Bytes>, Failure> {
        Store::get(&self.prefix().await?.reads, name).await
    }

    async fn put(&self, name: &str, content: Bytes, may_replace: bool) -> Result<bool, Failure> {
        Store::put(&self.prefix().await?.writes, name, content, may_replace).await
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<String, Failure>> {
        let (store, folder) = (self.clone(), folder.to_owned());
        let names =
            async move { store.prefix().await.map(|prefix| Store::list(&prefix.reads, &folder)) };
        stream::once(names).try_flatten().boxed()
    }

    fn is_remote(&self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEYS: [(&str, &str); 2] =
        [("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "secret")];

    /// Why the variables are refused. To open a store sends nothing.
    fn refusal(variables: &[(&str, &str)]) -> String {
        let environment =
            variables.iter().map(|(name, value)| (name.to_string(), value.to_string()));
        S3::open("bucket/prefix", environment).err().map_or(String::new(), |why| why.to_string())
    }

    #[test]
    fn a_store_with_no_credentials_is_refused_before_the_library_can_look_for_some() {
        assert_eq!(refusal(&KEYS), "");
        let [id, _] = KEYS;
        let role = ("AWS_ROLE_ARN", "arn");
        for variables in [&[][..], &[("AWS_PROFILE", "me")], &[id, (KEYS[1].0, " ")], &[role]] {
            assert_eq!(refusal(variables), NO_CREDENTIALS, "{variables:?}");
        }
    }

    #[test]
    fn a_slip_in_a_variable_is_taken_or_named() {
        let slips = [
            ("AWS_ENDPOINT", "127.0.0.1:9000", "AWS_ENDPOINT must be a URL"),
            ("AWS_ENDPOINT_URL", "localhost:9000", "AWS_ENDPOINT_URL must be a URL"),
            ("AWS_ENDPOINT", "http://127.0.0.1:9000", "AWS_ALLOW_HTTP=true"),
            ("AWS_SESSION_TOKEN", "two\nlines", "AWS_SESSION_TOKEN has a character"),
            ("AWS_REGION", "us east", "AWS_REGION has a character"),
            ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "perhaps", "perhaps"),
        ];
        for (name, value, explanation) in slips {
            let refusal = refusal(&[KEYS[0], KEYS[1], (name, value)]);
            assert!(refusal.contains(explanation), "{name}: {refusal}");
        }
        let padded =
            [(KEYS[0].0, "id\r\n"), KEYS[1]].map(|(name, value)| (name.into(), value.into()));
        assert_eq!(checked(padded.into_iter()).unwrap()[KEYS[0].0], "id");
    }

    /// A store on loopback that gives this answer to everything, and has a page at `/page`.
    async fn answering(status: u16, body: &'static str) -> S3 {
        let status = reqwest::StatusCode::from_u16(status).unwrap();
        let routes = axum::Router::new()
            .route("/page", axum::routing::any(async || ([("etag", "1")], "Back soon.")))
            .fallback(move || async move { (status, [("location", "/page")], body) });
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        larkspur_runtime::tasks::errand(async move { axum::serve(listener, routes).await });
        store_at(&endpoint)
    }

    fn store_at(endpoint: &str) -> S3 {
        let variables = [KEYS[0], KEYS[1], ("AWS_ALLOW_HTTP", "true"), ("AWS_ENDPOINT", endpoint)];
        let environment =
            variables.iter().map(|(name, value)| (name.to_string(), value.to_string()));
        S3::open("bucket/prefix", environment).unwrap()
    }

    #[tokio::test]
    async fn a_conditional_write_is_repeated_after_a_reset() {
        for (status, is_written) in [(200, true), (412, false)] {
            let status = reqwest::StatusCode::from_u16(status).unwrap();
            let routes =
                axum::Router::new().fallback(move || async move { (status, [("etag", "1")]) });
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let store = store_at(&format!("http://{}", listener.local_addr().unwrap()));
            larkspur_runtime::tasks::errand(async move {
                // To close a socket with unread bytes resets its connection.
                let (first, _) = listener.accept().await?;
                first.peek(&mut [0]).await?;
                drop(first);
                axum::serve(listener, routes).await
            });
            assert_eq!(store.put("name", Bytes::new(), false).await.unwrap(), is_written);
        }
    }

    #[tokio::test]
    async fn a_redirect_is_no_write_and_no_object() {
        for status in [302, 303, 307] {
            let store = answering(status, "").await;
            let (written, read) =
                tokio::join!(store.put("name", Bytes::new(), true), store.get("name"));
            assert!(written.is_err() && read.is_err(), "{status}: {written:?}, {read:?}");
        }
    }

    #[tokio::test]
    async fn only_the_stores_own_404_means_that_an_object_is_missing() {
        let get = async |body| answering(404, body).await.get("name").await;
        assert_eq!(get("<Error><Code>NoSuchKey</Code></Error>").await.unwrap(), None);
        for body in ["<html>Not Found</html>", "<Error><Code>NoSuchBucket</Code></Error>", ""] {
            assert!(get(body).await.is_err(), "{body}");
        }
    }
}
