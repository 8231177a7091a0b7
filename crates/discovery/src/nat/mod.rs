//! Finding out where peers can reach this machine, and noticing when that changes.
//!
//! In each IP family that the node listens on, the first of these that gives an address counts:
//!
//! | [`Source`] | When |
//! |---|---|
//! | the operator | `public_ip` is set, or `listen` has an IP address |
//! | the network interface | the stable address on the route to the boot nodes is public, as any global IPv6 address is |
//! | the router | it maps the ports by UPnP, NAT-PMP or PCP, and its own address is public |
//! | nobody | The IP address is left unspecified, and each peer finds it out for itself. |
//!
//! Invariant: nothing here listens to a peer, since most of them may lie.

mod lease;
mod router;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use larkspur_chain_view::location::{Location, Source};
use larkspur_runtime::{is_local, route_source};
use larkspur_wire::{Addresses, is_public};

use self::router::Router;

/// How often to look again. Each look is at most one request to the router.
pub const LOOK_EVERY: Duration = Duration::from_secs(2);
/// The same while a slot is being decided. Until a node has noticed that it has moved, it loses
/// what is sent to its old address, so this is well under a round trip.
pub const LOOK_EVERY_IN_A_SLOT: Duration = Duration::from_millis(150);

/// Addresses that stand for the Internet where no boot node does. Only their routes are looked up. The first
/// of each family is for documentation, so a host may have a null route for it.
const ANYWHERE: [IpAddr; 4] = [
    IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)),
    IpAddr::V4(Ipv4Addr::new(1, 0, 0, 0)),
    IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1)),
    IpAddr::V6(Ipv6Addr::new(0x2000, 0, 0, 0, 0, 0, 0, 0)),
];

/// One UDP port of this machine.
#[derive(Clone, Copy, Debug)]
pub struct Port {
    /// Its number here.
    pub local: u16,
    /// The number under which the operator has forwarded it for IPv4, if that is another.
    pub public: Option<u16>,
}

/// What a [`Locator`] is told by the operator.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The IP address that the protocol's socket is bound to. `[::]` stands for both families.
    pub listen: IpAddr,
    /// The public IP address, if the operator has named one.
    pub public_ip: Option<IpAddr>,
    /// The protocol's port, and then discovery's if it runs.
    pub ports: Vec<Port>,
    /// The addresses of the boot nodes. The route to them shows which interface faces the network.
    pub boot: Vec<IpAddr>,
    /// Whether to ask the router to map them.
    pub maps_ports: bool,
}

/// Finds this machine's [`Location`], and keeps its ports mapped.
#[derive(Debug)]
pub struct Locator {
    settings: Settings,
    router: Router,
}

/// An IP address, the numbers that the ports have there, and who says so.
type Found = (IpAddr, Vec<u16>, Source);

impl Locator {
    /// `secret` is the node's own. The router knows it by a number that is derived from that.
    pub fn new(settings: Settings, secret: &[u8; 32]) -> Self {
        let ports = settings.ports.iter().map(|port| port.local).collect();
        Self { router: Router::new(ports, secret), settings }
    }

    /// Looks where this machine is now. It takes a few seconds if a router does not answer.
    pub async fn locate(&mut self) -> Location {
        let found: Vec<Found> = self.in_ipv4().await.into_iter().chain(self.in_ipv6()).collect();
        let port = |index: usize| {
            let address = |(ip, ports, _): &Found| Some(SocketAddr::new(*ip, *ports.get(index)?));
            found.iter().filter_map(address).collect()
        };
        let source = found.first().map_or(Source::Nobody, |&(.., source)| source);
        let (protocol, listen): (Addresses, _) =
            (port(0), SocketAddr::new(self.settings.listen, 0));
        // A socket that is bound to one address takes answers nowhere else.
        let local = [listen].into_iter().chain(protocol.iter()).filter(|it| is_local(it.ip()));
        Location { protocol, discovery: port(1), local: local.collect(), source }
    }

    /// Gives the router its mappings back, and asks for no more.
    pub async fn release(&mut self) {
        self.settings.maps_ports = false;
        self.router.release().await;
    }

    async fn in_ipv4(&mut self) -> Option<Found> {
        let Settings { listen, ports, maps_ports, .. } = &self.settings;
        if listen.is_ipv6() && !listen.is_unspecified() {
            return None;
        }
        let forwarded = ports.iter().map(|port| port.public.unwrap_or(port.local)).collect();
        if let Some(ip) = self.configured(IpAddr::is_ipv4) {
            return Some((ip, forwarded, Source::Operator));
        }
        let IpAddr::V4(local) = self.outgoing_ip(IpAddr::is_ipv4)? else {
            return None;
        };
        if is_public(local.into()) {
            return Some((local.into(), forwarded, Source::Interface));
        }
        let unknown = Ipv4Addr::UNSPECIFIED.into();
        Some(match if *maps_ports { self.router.map(local).await } else { None } {
            Some(it) if is_public(it.ip.into()) => {
                (it.ip.into(), it.ports, Source::Router(it.protocol))
            }
            Some(it) => (unknown, it.ports, Source::SecondNat(it.ip)),
            None => (unknown, forwarded, Source::Nobody),
        })
    }

    fn in_ipv6(&self) -> Option<Found> {
        if self.settings.listen.is_ipv4() {
            return None;
        }
        let ports = self.settings.ports.iter().map(|port| port.local).collect();
        if let Some(ip) = self.configured(IpAddr::is_ipv6) {
            return Some((ip, ports, Source::Operator));
        }
        let local = self.outgoing_ip(IpAddr::is_ipv6)?;
        is_public(local).then_some((local, ports, Source::Interface))
    }

    /// The address of one family that this machine sends from: to a public boot node, or else to the Internet,
    /// or else to a boot node in a private network.
    fn outgoing_ip(&self, is_of_family: fn(&IpAddr) -> bool) -> Option<IpAddr> {
        let remote = self.settings.boot.iter().copied().filter(|&ip| !is_local(ip));
        let (public, private) = (remote.clone().filter(|&ip| is_public(ip)), remote);
        let landmarks = public.chain(ANYWHERE).chain(private);
        landmarks.filter(is_of_family).find_map(|ip| route_source(ip).ok())
    }

    /// The operator's address of one family.
    fn configured(&self, is_of_family: fn(&IpAddr) -> bool) -> Option<IpAddr> {
        let Settings { listen, public_ip, .. } = self.settings;
        public_ip.into_iter().chain([listen]).find(|ip| is_of_family(ip) && !ip.is_unspecified())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_operators_word_is_taken_and_a_forwarded_port_has_its_other_number() {
        let ports =
            vec![Port { local: 9300, public: Some(40000) }, Port { local: 9301, public: None }];
        let (listen, public_ip) = ([0; 4].into(), Some([192, 0, 2, 7].into()));
        let settings = Settings { listen, public_ip, ports, boot: Vec::new(), maps_ports: false };
        let Location { protocol, discovery, source, .. } =
            Locator::new(settings, &[0; 32]).locate().await;
        assert_eq!(format!("{protocol}, {discovery}"), "192.0.2.7:40000, 192.0.2.7:9301");
        assert_eq!(source, Source::Operator);
    }

    #[test]
    fn a_carriers_address_is_not_public() {
        for (ip, expected) in [("100.64.0.1", false), ("100.128.0.1", true), ("192.0.0.2", false)] {
            assert_eq!(is_public(ip.parse().unwrap()), expected, "{ip}");
        }
    }
}
