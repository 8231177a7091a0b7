//! Who may use a gateway: the holders of its API keys, or anybody if it has none and `gateway.open` is set.
//!
//! A key travels as a bearer token, or as the password of basic authentication. The second form
//! is for clients that take only a URL, as the OP Stack's do: `https://rollup:KEY@host`. A client
//! can also sign a [token](jwt) with its key, as Nitro does with its JWT secret.

use std::collections::HashMap;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use larkspur_gateway::{Client, Quota};
use larkspur_http::http::{Caller, Problem};
use larkspur_http::uploads::drain;
use larkspur_http::{Party, Pass};
use larkspur_runtime::system_time;
use larkspur_text::json::Hex;
use parking_lot::RwLock;

use super::jwt;

/// Tells apart clients that share an address on an open gateway.
const CLIENT_HEADER: &str = "larkspur-client";

/// A gateway's clients, by the hash of their API key, so that a look-up's time betrays no key.
#[derive(Default)]
pub(crate) struct ApiKeys {
    clients: HashMap<Party, (Client, Pass)>,
    /// The pass of those who come while it is open.
    keyless: Pass,
    /// The keys themselves. A token does not say which has signed it, so each is tried.
    secrets: Vec<[u8; 32]>,
    /// Whether anybody is served. A reload never sets it: to revoke the last key must not let everybody in.
    is_open: bool,
}

impl ApiKeys {
    /// No keys yet. `is_open` is the setting `gateway.open`.
    pub fn new(is_open: bool) -> Self {
        Self { is_open, ..Self::default() }
    }

    /// Lets the holder of `key` in. False if the key is somebody else's already.
    pub fn add(&mut self, key: &[u8; 32], name: &str, quota: Option<Quota>) -> bool {
        let client = Client { party: holder(key), name: name.into(), quota: quota.map(Arc::new) };
        self.is_open = false;
        self.secrets.push(*key);
        self.clients.insert(client.party, (client, Pass::default())).is_none()
    }

    /// Lets in only the holders of the `new` keys, and closes the connections of all others.
    /// A quota that keeps its size keeps what has been spent.
    pub fn replace(&mut self, mut new: Self) {
        for (party, (client, pass)) in &mut new.clients {
            let Some((old, old_pass)) = self.clients.remove(party) else { continue };
            *pass = old_pass;
            let size = |client: &Client| client.quota.as_ref().map(|quota| quota.bytes());
            if size(&old) == size(client) {
                client.quota = old.quota;
            }
        }
        if !(self.is_open && new.is_open) {
            *self = Self { is_open: false, ..new };
        }
    }

    /// Revokes every key but the `listed` ones. A client whose key is unknown is matched by its name.
    pub fn retain(&mut self, listed: &[(&str, Option<[u8; 32]>)]) {
        self.clients.retain(|party, (client, _)| {
            let is_listed = listed.iter().any(|(name, key)| {
                key.as_ref().map_or(client.name == *name, |key| holder(key) == *party)
            });
            if !is_listed {
                tracing::info!(client = client.name, "an API key is revoked");
            }
            is_listed
        });
        self.secrets.retain(|key| self.clients.contains_key(&holder(key)));
    }

    /// Lets in the client that has made `request`, and tells its connection whose it is.
    fn admit(&self, caller: &Caller, request: &Request) -> Result<Client, Problem> {
        let text = |name| request.headers().get(name).and_then(|value| value.to_str().ok());
        if !self.is_open {
            let client =
                text(header::AUTHORIZATION.as_str()).and_then(|shown| self.identify(shown));
            let message = "this call needs one of the gateway's API keys";
            let (client, pass) =
                client.ok_or_else(|| Problem::new(StatusCode::UNAUTHORIZED, message))?;
            caller.connection.identify(client.party, pass);
            return Ok(client.clone());
        }
        let name = text(CLIENT_HEADER).unwrap_or_default().into();
        let party = Party::at(caller.connection.peer);
        caller.connection.identify(party, &self.keyless);
        Ok(Client { party, name, quota: None })
    }

    /// The client whose key or token is in this value of an `Authorization` header.
    fn identify(&self, authorization: &str) -> Option<&(Client, Pass)> {
        let now_unix_s = system_time().0 as f64 / 1e6;
        let has_signed = |key: &[u8; 32]| jwt::check(key, authorization, now_unix_s).is_ok();
        let key =
            key_in(authorization).or_else(|| self.secrets.iter().copied().find(has_signed))?;
        self.clients.get(&holder(&key))
    }
}

/// Refuses a request without a right key, and adds its [`Client`] to the extensions of any other.
pub(super) async fn authorise(
    State(keys): State<Arc<RwLock<ApiKeys>>>,
    Extension(caller): Extension<Caller>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let client = keys.read().admit(&caller, &request);
    let client = match client {
        Ok(client) => client,
        Err(problem) => return Err(drain(request.into_body(), problem).await),
    };
    request.extensions_mut().insert(client);
    Ok(next.run(request).await)
}

fn holder(key: &[u8; 32]) -> Party {
    Party::Key(blake3::hash(key).into())
}

/// The key in the value of an `Authorization` header.
fn key_in(authorization: &str) -> Option<[u8; 32]> {
    let (scheme, token) = authorization.split_once(' ')?;
    let key = match scheme.to_ascii_lowercase().as_str() {
        "bearer" => token.into(),
        "basic" => {
            String::from_utf8(STANDARD.decode(token).ok()?).ok()?.split_once(':')?.1.to_owned()
        }
        _ => return None,
    };
    format!("0x{}", key.trim_start_matches("0x")).parse().ok().map(|Hex(key)| key)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_a_bearer_token_or_a_password() {
        let key = Hex([7; 32]);
        let basic = format!("Basic {}", STANDARD.encode(format!("rollup:{key}")));
        assert_eq!([key_in(&format!("Bearer {key}")), key_in(&basic)], [Some(key.0); 2]);
        assert_eq!(["Bearer", "Bearer 0x07", "Basic !", "Digest 7"].map(key_in), [None; 4]);
    }
}
