//! HTTP/1.1 on the shared accept loop, with TLS or without, and the form of its errors.

use std::fmt::Display;
use std::io;
use std::net::TcpListener;
use std::time::Duration;

use axum::extract::Request;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json, Router};
use futures_util::FutureExt;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use larkspur_wire::PublicKey;
use serde_json::json;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsAcceptor;

use super::accept::{self, Connection};
use super::tls;

/// The most that a connection buffers, which also bounds the head of a request.
const BUFFER_BYTES_MAX: usize = 32 << 10;
/// When a client should try again, if nothing better is known.
const RETRY_AFTER: Duration = Duration::from_secs(4);

/// A refusal, as the client sees it: a status, and JSON of the form `{code, message}`.
#[derive(Debug)]
pub struct Problem {
    status: StatusCode,
    message: String,
    retry_after: Duration,
}

/// The message of a [`Problem`], among the extensions of its response.
#[derive(Clone, Debug)]
pub struct Message(pub String);

impl Problem {
    /// A problem with this `status`.
    pub fn new(status: StatusCode, message: impl Display) -> Self {
        Self { status, message: message.to_string(), retry_after: RETRY_AFTER }
    }

    /// A problem with the status 400.
    pub fn bad_request(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    /// Sets the `Retry-After` of a 429 or a 503.
    pub fn retry_after(self, retry_after: Duration) -> Self {
        Self { retry_after, ..self }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let Self { status, message, retry_after } = self;
        let body = Json(json!({ "code": status.as_u16(), "message": message }));
        let advice = match status {
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                Some([(header::RETRY_AFTER, retry_after.as_secs_f64().ceil().to_string())])
            }
            StatusCode::UNAUTHORIZED => Some([(header::WWW_AUTHENTICATE, "Bearer".into())]),
            _ => None,
        };
        (status, advice, Extension(Message(message)), body).into_response()
    }
}

/// Who sent a request. Every request has one among its extensions.
#[derive(Clone)]
pub struct Caller {
    /// The connection that it came on.
    pub connection: Connection,
    /// The key that the client proved to hold in the TLS handshake.
    pub key: Option<PublicKey>,
}

/// Serves `routes` until `closing`, and then until the requests in progress have been answered.
pub async fn serve(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    routes: Router,
    closing: impl Future<Output = ()> + Send + 'static,
) -> io::Result<()> {
    // A 404 tells a rollup that its data is gone, so a wrong path must not look like one.
    let routes = routes
        .fallback(async || Problem::bad_request("this node has no such route; see /openapi.yaml"))
        .method_not_allowed_fallback(async || {
            Problem::new(StatusCode::METHOD_NOT_ALLOWED, "this route has no such method")
        })
        .with_state(());
    let closing = closing.shared();
    accept::serve(listener, closing.clone(), |stream, connection| {
        let (tls, routes, closing) = (tls.clone(), routes.clone(), closing.clone());
        async move {
            let mut caller = Caller { connection, key: None };
            let Some(tls) = tls else {
                return converse(stream, caller, routes, closing).await;
            };
            let Ok(stream) = tls.accept(stream).await else { return };
            let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
            caller.key = certificate.and_then(tls::key_of);
            converse(stream, caller, routes, closing).await;
        }
    })
    .await
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    caller: Caller,
    routes: Router,
    closing: impl Future<Output = ()>,
) {
    let routes = TowerToHyperService::new(routes);
    let service = service_fn(move |mut request: Request<_>| {
        request.extensions_mut().insert(caller.clone());
        let (connection, response) = (caller.connection.clone(), routes.call(request));
        async move {
            connection.begin_request().await;
            response.await.map(|mut response| {
                // A cache may otherwise repeat a 404, or the health of a node that has died.
                let rule = response.headers_mut().entry(header::CACHE_CONTROL);
                rule.or_insert(HeaderValue::from_static("no-store"));
                response
            })
        }
    });
    let mut http = http1::Builder::new();
    let mut conversation = Box::pin(
        http.max_buf_size(BUFFER_BYTES_MAX).serve_connection(TokioIo::new(stream), service),
    );
    tokio::select! {
        _ = conversation.as_mut() => {}
        () = closing => {
            conversation.as_mut().graceful_shutdown();
            _ = conversation.await;
        }
    }
}

/// Reads a request's body. An error names the field that is wrong.
pub fn parse_json<T: serde::de::DeserializeOwned>(body: &[u8]) -> Result<T, Problem> {
    larkspur_text::json::from_json(body).map_err(Problem::bad_request)
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn no_cache_may_keep_an_answer_unless_its_route_says_so() {
        let routes = Router::new()
            .route("/health", get(async || "ready"))
            .route("/get", get(async || Problem::new(StatusCode::NOT_FOUND, "not yet")))
            .route("/stream", get(async || [(header::CACHE_CONTROL, "no-cache")]));
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        listener.set_nonblocking(true).unwrap();
        larkspur_runtime::tasks::errand(serve(listener, None, routes, std::future::pending()));
        for (path, rule) in [("/health", "no-store"), ("/get", "no-store"), ("/stream", "no-cache")]
        {
            let (mut stream, mut answer) =
                (tokio::net::TcpStream::connect(address).await.unwrap(), String::new());
            let request = format!("GET {path} HTTP/1.1\r\nhost: x\r\nconnection: close\r\n\r\n");
            stream.write_all(request.as_bytes()).await.unwrap();
            stream.read_to_string(&mut answer).await.unwrap();
            assert!(answer.contains(&format!("cache-control: {rule}\r\n")), "{answer}");
        }
    }
}
