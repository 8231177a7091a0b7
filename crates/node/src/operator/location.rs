//! Keeping a member's machine, its node state and its record told of where the member is.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use larkspur_chain_view::location::{Location, Source};
use larkspur_chain_view::state::NodeState;
use larkspur_discovery::nat::{LOOK_EVERY, LOOK_EVERY_IN_A_SLOT, Locator, Port, Settings};
use larkspur_discovery::{Sockets, record};
use larkspur_protocol::Input;
use larkspur_runtime::{InputSender, LocalAddresses, system_time};
use tokio::runtime::Runtime;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::config::Config;
use crate::error::InvalidSetting;

/// How long a stop waits for the router.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

/// `address`, or else `0.0.0.0` for `[::]` on a system that has no IPv6 at all.
pub(super) fn bindable(address: SocketAddr) -> SocketAddr {
    let lacks_ipv6 = || {
        let error = UdpSocket::bind((address.ip(), 0)).err();
        error.as_ref().and_then(io::Error::raw_os_error) == Some(libc::EAFNOSUPPORT)
    };
    match address.ip() {
        IpAddr::V6(ip) if ip.is_unspecified() && lacks_ipv6() => {
            (Ipv4Addr::UNSPECIFIED, address.port()).into()
        }
        _ => address,
    }
}

/// Binds discovery's sockets, if it is to run.
pub(super) fn discovery_sockets(config: &Config) -> Result<Option<Sockets>, InvalidSetting> {
    let Some(listen) = config.discovery.address() else { return Ok(None) };
    let unusable = |error| InvalidSetting::new("discovery.listen", format!("{listen}: {error}"));
    Ok(Some(Sockets::bind(bindable(listen)).map_err(unusable)?.reaching(boot_addresses(config)?)))
}

fn boot_addresses(config: &Config) -> Result<Vec<SocketAddr>, InvalidSetting> {
    let records = config.discovery.boot_records()?;
    Ok(records.iter().flat_map(|boot| record::discovery(boot).iter()).collect())
}

/// A locator for a member whose protocol socket is at `bound`, and whose discovery has that port.
pub(super) fn locator(
    config: &Config,
    bound: SocketAddr,
    discovery_port: Option<u16>,
    maps_ports: bool,
    secret: &[u8; 32],
) -> Result<Locator, InvalidSetting> {
    let protocol = Port { local: bound.port(), public: config.link.public_port };
    let discovery =
        discovery_port.map(|local| Port { local, public: config.discovery.public_port });
    let ports = [protocol].into_iter().chain(discovery).collect();
    let (listen, public_ip) = (bound.ip(), config.link.public_ip);
    let boot = boot_addresses(config)?.iter().map(SocketAddr::ip).collect();
    Ok(Locator::new(Settings { listen, public_ip, ports, boot, maps_ports }, secret))
}

/// A locator that is shared between the task that [follows](follow) it and the end of the process.
pub(super) type SharedLocator = Arc<Mutex<Locator>>;

/// Gives the router its mappings back when it is dropped, however the member ends. Some routers
/// grant only permanent ones.
pub(super) struct Mappings(pub SharedLocator, pub &'static Runtime);

impl Drop for Mappings {
    fn drop(&mut self) {
        let release = async { self.0.lock().await.release().await };
        _ = self.1.block_on(async { timeout(RELEASE_TIMEOUT, release).await });
    }
}

/// Looks for changes of address for as long as the machine runs, and passes them on, to its socket's
/// `sources` too. A member that `must_be_sure` of its address keeps the last one while it has no other.
pub(super) async fn follow(
    locator: SharedLocator,
    must_be_sure: bool,
    sources: LocalAddresses,
    state: NodeState,
    send_input: InputSender,
) {
    let mut looked_at = Instant::now();
    loop {
        sleep(LOOK_EVERY_IN_A_SLOT).await;
        let is_deciding = state.read(|snapshot| snapshot.schedule.is_deciding(system_time()));
        if !is_deciding && looked_at.elapsed() < LOOK_EVERY {
            continue;
        }
        looked_at = Instant::now();
        let mut location = locator.lock().await.locate().await;
        let before = state.read(|snapshot| snapshot.location);
        if must_be_sure && !location.protocol.are_sure() {
            location = Location { local: location.local, ..before };
        }
        if location != before {
            sources.set(location.local);
            announce(&state, location);
            if send_input(Input::Addresses(location.protocol)).is_err() {
                return;
            }
        }
    }
}

/// Puts `location` in the log and in the node state.
pub(super) fn announce(state: &NodeState, location: Location) {
    let addresses = location.protocol.to_string();
    match location.source {
        Source::Operator => {}
        Source::Interface => {
            tracing::info!(addresses, "the network interface has a public address")
        }
        Source::Router(by) => tracing::info!(addresses, by, "the router has mapped the ports"),
        Source::SecondNat(_) | Source::Nobody => {
            tracing::warn!(addresses, "{}", super::checkup::advice(&location, None));
        }
    }
    state.update(|snapshot| snapshot.location = location);
}

/// The address at which a reader on this machine reaches the protocol's port, and is answered from.
pub(super) fn from_this_host(link: &super::config::Link) -> SocketAddr {
    let ip = Some(link.listen.ip()).filter(|ip| !ip.is_unspecified());
    SocketAddr::new(ip.unwrap_or([127, 0, 0, 1].into()), link.listen.port())
}
