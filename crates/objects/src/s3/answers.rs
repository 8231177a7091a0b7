//! Telling a store's own answers from those that a proxy gives in its place.
//!
//! The library follows redirects, and takes any 404 for a missing object. A status page would then pass
//! for a write or for an object's content, and an outage for an empty archive.

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use reqwest::{Method, StatusCode, Url};
use tower_http::follow_redirect::RequestUri;

/// Connects as the library does, and has a proxy's answers fail as a 502.
#[derive(Debug)]
pub(super) struct Connector;

#[derive(Debug)]
struct Checked(HttpClient);

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Checked(ReqwestConnector::default().connect(options)?)))
    }
}

#[async_trait]
impl HttpService for Checked {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let asked = Url::parse(&request.uri().to_string());
        let is_write = request.method() == Method::PUT;
        let response = self.0.execute(request).await.map_err(|error| match error.kind() {
            // MinIO closes a connection after a 412, which resets the next request on it. The library
            // repeats a conditional write only after the second kind of error. A repeat is safe: if
            // the first write got through, the caller hears that the object exists, and reads it.
            HttpErrorKind::Interrupted if is_write => HttpError::new(HttpErrorKind::Request, error),
            _ => error,
        });
        let (mut head, mut body) = response?.into_parts();
        let answered = head.extensions.get().map(|RequestUri(uri)| Url::parse(&uri.to_string()));
        if answered.is_some_and(|answered| answered != asked) {
            head.status = StatusCode::BAD_GATEWAY;
            body =
                String::from("the request was redirected, which an archive does not allow").into();
        } else if head.status == StatusCode::NOT_FOUND {
            let text = body.bytes().await?;
            if !String::from_utf8_lossy(&text).contains("<Code>NoSuchKey</Code>") {
                head.status = StatusCode::BAD_GATEWAY;
            }
            body = text.into();
        }
        Ok(HttpResponse::from_parts(head, body))
    }
}
