//! Turns a configuration into who may use each TCP port.
//!
//! A port with no keys serves anybody. That needs `open = true`, so that nobody gives the blobs away
//! by forgetting a line. A gateway needs it even on loopback, where a proxy's calls look like any
//! others. Keys are taken without TLS only on loopback, or with `plaintext = true`.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use larkspur_builder::{Gateways, OfferServer};
use larkspur_gateway::Quota;
use larkspur_http::tls::Certificate;
use larkspur_wire::PublicKey;
use parking_lot::RwLock;
use tokio_rustls::TlsAcceptor;

use super::config::{Builder, Chain, Config, Gateway, Http, Tls};
use super::{files, reload};
use crate::api::access::ApiKeys;
use crate::error::InvalidSetting;

/// The TLS of the HTTP port, if it has any. A reload takes up a renewed certificate.
pub(super) fn tls(config: &Config) -> Result<Option<TlsAcceptor>, InvalidSetting> {
    const KEY: &str = "http.tls";
    let read = |files: &Tls| {
        files::unexposed(&files.key_file)
            .and_then(|key| Certificate::read(&files.certificate_file, key))
            .map_err(|error| InvalidSetting::new(KEY, error))
    };
    let Some(files) = &config.http.tls else { return Ok(None) };
    let certificate = Arc::new(read(files)?);
    let acceptor = certificate.clone().acceptor();
    reload::register(config, KEY, move |new| {
        let files = new.http.tls.as_ref();
        let files = files.ok_or(InvalidSetting::new(KEY, "can be turned off only by a restart"))?;
        read(files).map(|renewed| certificate.replace(renewed))
    });
    Ok(Some(acceptor))
}

/// The API keys of a gateway's clients. A reload takes up those that the configuration then lists.
pub(super) fn api_keys(config: &Config) -> Result<Arc<RwLock<ApiKeys>>, InvalidSetting> {
    let Gateway { enabled, clients, open, .. } = &config.gateway;
    if *enabled && clients.is_empty() {
        may_be_open("gateway.clients", config.http.listen, *open)?;
    }
    let keys = Arc::new(RwLock::new(read_api_keys(&config.gateway, &config.http)?));
    if config.gateway.enabled {
        // The port stays as it is, and so does the rule on whether keys may cross it.
        let (keys, http) = (keys.clone(), config.http.clone());
        reload::register(config, "gateway.clients", move |new| {
            let gateway = Gateway { enabled: true, ..new.gateway.clone() };
            // No key at all is no mistake here: it lets nobody in who was not before.
            let listed = read_api_keys(&gateway, &http).inspect_err(|_| {
                // A mistake in one entry must not keep a leaked key in force.
                let kept = Vec::from_iter(gateway.clients.iter().map(|client| {
                    (client.name.as_str(), files::read_secret(&client.key_file).ok())
                }));
                keys.write().retain(&kept);
            })?;
            keys.write().replace(listed);
            Ok(())
        });
    }
    Ok(keys)
}

fn read_api_keys(gateway: &Gateway, http: &Http) -> Result<ApiKeys, InvalidSetting> {
    let is_private = http.tls.is_some() || http.listen.ip().is_loopback();
    if gateway.enabled && !gateway.clients.is_empty() && !is_private && !http.plaintext {
        let problem = format!(
            "is missing, so API keys would reach {} in the clear; give a certificate, or listen on \
             loopback, or set `http.plaintext = true` if a proxy ends TLS or the network is private",
            http.listen
        );
        return Err(InvalidSetting::new("http.tls", problem));
    }
    let mut keys = ApiKeys::new(gateway.open);
    for (index, client) in gateway.clients.iter().enumerate() {
        let wrong = |key, problem: &dyn std::fmt::Display| {
            InvalidSetting::new(&format!("gateway.clients[{index}].{key}"), problem)
        };
        let key = files::unexposed(&client.key_file)
            .and_then(files::read_secret)
            .map_err(|it| wrong("key_file", &it))?;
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

/// Fails if every user has access to a secret of `config`. A file that cannot be seen passes, since
/// it may be for the service's eyes only.
pub(super) fn check_secrets(config: &Config) -> Result<(), InvalidSetting> {
    let mut secrets = Vec::new();
    if let Chain::JwtSecretFile(file) = &config.chain {
        secrets.push(("chain.jwt_secret_file", file));
    }
    secrets.extend(config.http.tls.iter().map(|tls| ("http.tls", &tls.key_file)));
    let clients = config.gateway.clients.iter();
    secrets.extend(clients.map(|client| ("gateway.clients", &client.key_file)));
    for (key, file) in secrets.into_iter().filter(|(_, file)| file.exists()) {
        files::unexposed(file).map_err(|error| InvalidSetting::new(key, error))?;
    }
    Ok(())
}

/// The gateways whose offers a builder takes at `address`.
pub(super) fn gateways(builder: &Builder, address: SocketAddr) -> Result<Gateways, InvalidSetting> {
    if builder.gateways.is_empty() {
        let is_open = builder.open || address.ip().is_loopback();
        return may_be_open("builder.gateways", address, is_open).map(|()| Gateways::Any);
    }
    Ok(listed(builder))
}

fn listed(builder: &Builder) -> Gateways {
    Gateways::Only(builder.gateways.iter().map(|key| PublicKey(key.0)).collect())
}

/// Has SIGHUP give `offers` the gateways that the configuration then lists. It never opens the port to
/// anybody, so a list that is emptied admits nobody.
pub(super) fn reload_gateways(config: &Config, offers: Arc<OfferServer>) {
    // The port stays where it is, and so does the rule on whether it may be open.
    let address = config.link.listen;
    reload::register(config, "builder.gateways", move |new| {
        let stays_open =
            offers.is_open() && matches!(gateways(&new.builder, address), Ok(Gateways::Any));
        if !stays_open {
            offers.set_gateways(listed(&new.builder));
        }
        Ok(())
    });
}

fn may_be_open(list: &str, address: SocketAddr, is_open: bool) -> Result<(), InvalidSetting> {
    if is_open {
        return Ok(());
    }
    let table = list.split('.').next().unwrap_or_default();
    let problem = format!(
        "is empty, so anybody who reaches {address} could fill the blobs; list some, or set \
         `{table}.open = true`"
    );
    Err(InvalidSetting::new(list, problem))
}
