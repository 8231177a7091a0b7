//! Turns a configuration into who may use each TCP port.
//!
//! A port with no keys serves anybody. That is allowed on loopback, and elsewhere only with
//! `open = true`, so that nobody gives the blobs away by forgetting a line.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_wire::PublicKey;
use tokio_rustls::TlsAcceptor;

use super::config::{Builder, Gateway, Http};
use super::files;
use crate::api::access::ApiKeys;
use crate::bundle::Gateways;
use crate::error::InvalidSetting;
use crate::gateway::Quota;
use crate::listener::tls::acceptor_from_files;

/// The TLS of the HTTP port, if it has any.
pub(super) fn tls(http: &Http) -> Result<Option<TlsAcceptor>, InvalidSetting> {
    let tls = http.tls.as_ref().map(|it| acceptor_from_files(&it.certificate_file, &it.key_file));
    tls.transpose().map_err(|error| InvalidSetting::new("http.tls", error))
}

/// The API keys of a gateway's clients.
pub(super) fn api_keys(gateway: &Gateway, http: &Http) -> Result<ApiKeys, InvalidSetting> {
    if gateway.enabled && gateway.clients.is_empty() {
        may_be_open("gateway.clients", http.listen, gateway.open)?;
    }
    let mut keys = ApiKeys::default();
    for (index, client) in gateway.clients.iter().enumerate() {
        let wrong = |key, problem: &dyn std::fmt::Display| {
            InvalidSetting::new(&format!("gateway.clients[{index}].{key}"), problem)
        };
        let key = files::read_secret(&client.key_file).map_err(|it| wrong("key_file", &it))?;
        if client.quota_mib_per_hour.is_some_and(|mib| !(0.001..=1e9).contains(&mib)) {
            return Err(wrong("quota_mib_per_hour", &"must be from 0.001 to 1000000000"));
        }
        let quota = |mib| Quota::new((mib * f64::from(1 << 20)) as u64, Duration::from_hours(1));
        if !keys.add(&key, &client.name, client.quota_mib_per_hour.map(quota)) {
            return Err(wrong("key_file", &"an earlier client has the same key"));
        }
    }
    Ok(keys)
}

/// The gateways whose offers a builder takes at `address`.
pub(super) fn gateways(builder: &Builder, address: SocketAddr) -> Result<Gateways, InvalidSetting> {
    if builder.gateways.is_empty() {
        return may_be_open("builder.gateways", address, builder.open).map(|()| Gateways::Any);
    }
    Ok(Gateways::Only(builder.gateways.iter().map(|key| PublicKey(key.0)).collect()))
}

fn may_be_open(list: &str, address: SocketAddr, is_open: bool) -> Result<(), InvalidSetting> {
    if is_open || address.ip().is_loopback() {
        return Ok(());
    }
    let problem = format!("is empty, so anybody who reaches {address} could fill the blobs");
    Err(InvalidSetting::new(list, problem + "; list some, or set `open = true` beside it"))
}
