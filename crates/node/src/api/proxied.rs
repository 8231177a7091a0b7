//! Telling a call that a proxy has passed on from one that was made on this host.
//!
//! Both come from a loopback address. A proxy that leaves none of these signs, as one that only
//! copies TCP may, cannot be noticed.

use std::net::IpAddr;

use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{Version, header};

/// Whether `request` shows that a proxy has passed it on.
pub(super) fn is_proxied(request: &Request) -> bool {
    let headers = request.headers();
    let is_added_by_proxies = |name: &str| {
        matches!(name, "forwarded" | "via" | "x-real-ip") || name.starts_with("x-forwarded-")
    };
    // nginx's bare `proxy_pass` adds no such header, and rewrites `Host`. It asks HTTP/1.0 to close,
    // which a client has no need to do.
    let is_bare_nginx = request.version() == Version::HTTP_10
        && headers.get(header::CONNECTION).is_some_and(|value| value == "close");
    let host = headers.get(header::HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    is_bare_nginx
        || headers.keys().any(|name| is_added_by_proxies(name.as_str()))
        || host.is_some_and(|host| is_outside_name(host.host()))
}

/// Whether `host` is an address off loopback, or a name in a domain other than `localhost`.
fn is_outside_name(host: &str) -> bool {
    let host = host.trim_matches(['[', ']', '.']).to_ascii_lowercase();
    match host.parse::<IpAddr>() {
        Ok(address) => !address.to_canonical().is_loopback() && !address.is_unspecified(),
        Err(_) => host.contains('.') && !host.ends_with(".localhost"),
    }
}

#[cfg(test)]
mod tests {
    use axum::body::Body;

    use super::*;

    fn shows_proxy(version: Version, name: &str, value: &str) -> bool {
        let request = Request::builder().version(version).header(name, value);
        is_proxied(&request.body(Body::empty()).unwrap())
    }

    #[test]
    fn local_calls_show_no_proxy() {
        for host in ["127.0.0.1:3100", "[::1]:3100", "0.0.0.0", "localhost.", "da.LOCALHOST", "box"]
        {
            assert!(!shows_proxy(Version::HTTP_10, "Host", host), "{host}");
        }
        assert!(!shows_proxy(Version::HTTP_11, "Connection", "close"));
    }

    #[test]
    fn each_sign_shows_a_proxy() {
        for host in ["da.example", "localhost.example:80", "192.0.2.1", "[2001:db8::1]:443"] {
            assert!(shows_proxy(Version::HTTP_11, "Host", host), "{host}");
        }
        for name in ["Forwarded", "Via", "X-Real-IP", "X-Forwarded-For", "X-Forwarded-Proto"] {
            assert!(shows_proxy(Version::HTTP_11, name, "127.0.0.1"), "{name}");
        }
        assert!(shows_proxy(Version::HTTP_10, "Connection", "close"));
    }
}
