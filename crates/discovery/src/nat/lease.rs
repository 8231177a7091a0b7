//! The mappings that a router has granted, in whichever protocol it speaks.
//!
//! `igd-next` speaks UPnP, and `crab_nat` speaks NAT-PMP and PCP. Only the default gateway is asked
//! or believed. Each port is asked for under its own number first. A router may well send from that
//! number whatever it forwards, and discv5 lists a peer only if the two agree.

use std::error::Error;
use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU16;
use std::pin::pin;
use std::time::Duration;

use crab_nat::{
    InternetProtocol, PortMapping, PortMappingOptions, PortMappingType, TimeoutConfig, natpmp, pcp,
};
use igd_next::aio::Gateway;
use igd_next::aio::tokio::{Tokio, search_gateway};
use igd_next::{AddPortError, PortMappingProtocol, SearchOptions};
use tokio::net::UdpSocket;
use tokio::time::{sleep, timeout};

/// How long a mapping is asked for. It is all that a node that is killed leaves behind.
pub(super) const LIFETIME: Duration = Duration::from_secs(120);
/// How long one exchange with the router may take. A UPnP search lets the router wait for 3 s.
pub(super) const TIMEOUT: Duration = Duration::from_millis(3500);
/// The least time between two renewals of a PCP mapping (RFC 6887, 11.2.1).
const PCP_GAP: Duration = Duration::from_secs(4);
/// How long NAT-PMP is tried alone. It is preferred to PCP, since it tells the router's address as
/// often as it is asked.
const NAT_PMP_HEAD_START: Duration = Duration::from_millis(600);
/// The steps from a port's own number to the others that are tried, if another machine has it.
const PORT_STEPS: [u16; 8] = [0, 1000, 2000, 3000, 4000, 5000, 6000, 7000];
/// The schedule of RFC 6886, 3.1. [`TIMEOUT`] ends it after four tries, and the next look begins it
/// again.
const NAT_PMP_RETRIES: TimeoutConfig = TimeoutConfig {
    initial_timeout: Duration::from_millis(250),
    max_retries: 8,
    max_retry_timeout: None,
};
/// One try, as RFC 6887, 8.1.1 allows no second within 3 s.
const PCP_RETRIES: TimeoutConfig = TimeoutConfig {
    initial_timeout: Duration::from_secs(3),
    max_retries: 0,
    max_retry_timeout: None,
};

pub(super) type Fallible<T> = Result<T, Box<dyn Error + Send + Sync>>;

/// What a router has said.
#[derive(Clone, Debug)]
pub(super) struct Mapped {
    /// Its own address on the other side.
    pub ip: Ipv4Addr,
    /// The number that each port has there.
    pub ports: Vec<u16>,
    /// The protocol in which it has said so.
    pub protocol: &'static str,
}

/// The mappings of some ports in a router.
#[derive(Debug)]
pub(super) enum Lease {
    /// The router, and the public number of each port.
    Upnp(Box<Gateway<Tokio>>, Vec<u16>),
    /// NAT-PMP's mappings, or those of its successor PCP.
    Pmp(Vec<PortMapping>),
}

impl Lease {
    /// Maps `ports` in the first protocol in which the default gateway answers. All are tried at once,
    /// so a router that speaks none delays a start by one [`TIMEOUT`].
    pub async fn new(local: Ipv4Addr, ports: &[u16], nonce: pcp::Nonce) -> Fallible<Self> {
        let routes = std::fs::read_to_string("/proc/net/route")?;
        let gateway = default_gateway(&routes).ok_or("there is no default gateway")?;
        let by_pcp = async {
            sleep(NAT_PMP_HEAD_START).await;
            Self::by_pmp(gateway, ports, Some((local, nonce))).await
        };
        let upnp = tokio::select! {
            Some(lease) = attempt(Self::by_pmp(gateway, ports, None)) => return Ok(lease),
            Some(lease) = attempt(by_pcp) => return Ok(lease),
            Some(upnp) = attempt(search(gateway, local)) => upnp,
            else => return Err("the router has answered in no protocol".into()),
        };
        timeout(TIMEOUT, Self::by_upnp(upnp, local, ports)).await?
    }

    async fn by_upnp(router: Gateway<Tokio>, local: Ipv4Addr, ports: &[u16]) -> Fallible<Self> {
        let mut public = Vec::new();
        for &port in ports {
            let mut numbers = PORT_STEPS.iter().filter_map(|&step| port.checked_add(step));
            public.push(loop {
                let number = numbers.next().ok_or("every port that was tried is refused")?;
                if noted(forward(&router, number, local, port).await).is_some() {
                    break number;
                }
            });
        }
        Ok(Self::Upnp(Box::new(router), public))
    }

    /// Maps `ports` by PCP if it is given this machine's address and a nonce, and else by NAT-PMP.
    async fn by_pmp(
        gateway: Ipv4Addr,
        ports: &[u16],
        pcp_client: Option<(Ipv4Addr, pcp::Nonce)>,
    ) -> Fallible<Self> {
        let (gateway, udp, mut mappings) = (gateway.into(), InternetProtocol::Udp, Vec::new());
        for &port in ports {
            let port = NonZeroU16::new(port).ok_or("a port has no number")?;
            let options = |retries| PortMappingOptions {
                external_port: Some(port),
                lifetime_seconds: Some(LIFETIME.as_secs() as u32),
                timeout_config: Some(retries),
            };
            mappings.push(match pcp_client {
                None => natpmp::port_mapping(gateway, udp, port, options(NAT_PMP_RETRIES)).await?,
                Some((local, nonce)) => {
                    let request = pcp::BaseMapRequest::new(gateway, local.into(), udp, port);
                    pcp::port_mapping(request, Some(nonce), None, options(PCP_RETRIES)).await?
                }
            });
        }
        Ok(Self::Pmp(mappings))
    }

    /// The least time between two calls of [`Lease::refresh`].
    pub fn gap(&self) -> Duration {
        if self.is_pcp() { PCP_GAP } else { Duration::ZERO }
    }

    fn is_pcp(&self) -> bool {
        let Self::Pmp(mappings) = self else { return false };
        matches!(mappings[0].mapping_type(), PortMappingType::Pcp { .. })
    }

    /// Asks for the router's address, and renews the mappings unless that is still `renewed_for`.
    /// It also says whether it has renewed them.
    pub async fn refresh(
        &mut self,
        local: Ipv4Addr,
        ports: &[u16],
        renewed_for: Option<Ipv4Addr>,
    ) -> Fallible<(Mapped, bool)> {
        // PCP tells the address only together with a mapping.
        let must_renew = self.is_pcp() || Some(self.public_ip().await?) != renewed_for;
        if must_renew {
            self.renew(local, ports).await?;
        }
        let unchanged = renewed_for.filter(|_| !must_renew);
        let ip = if let Some(ip) = unchanged { ip } else { self.public_ip().await? };
        Ok((self.mapped(ip), must_renew))
    }

    /// What the router says of mappings that it has just granted.
    pub async fn describe(&self) -> Fallible<Mapped> {
        Ok(self.mapped(self.public_ip().await?))
    }

    async fn public_ip(&self) -> Fallible<Ipv4Addr> {
        let ip = match self {
            Self::Upnp(router, _) => router.get_external_ip().await?,
            Self::Pmp(mappings) => match mappings[0].mapping_type() {
                PortMappingType::Pcp { external_ip, .. } => external_ip.to_canonical(),
                PortMappingType::NatPmp => {
                    let gateway = mappings[0].gateway();
                    natpmp::external_address(gateway, Some(NAT_PMP_RETRIES)).await?.into()
                }
            },
        };
        match ip {
            IpAddr::V4(ip) if !ip.is_unspecified() => Ok(ip),
            _ => Err("the router has no IPv4 address".into()),
        }
    }

    async fn renew(&mut self, local: Ipv4Addr, ports: &[u16]) -> Fallible<()> {
        match self {
            Self::Upnp(router, public) => {
                for (&number, &port) in public.iter().zip(ports) {
                    forward(router, number, local, port).await?;
                }
            }
            Self::Pmp(mappings) => {
                for mapping in mappings {
                    mapping.renew().await?;
                }
            }
        }
        Ok(())
    }

    fn mapped(&self, ip: Ipv4Addr) -> Mapped {
        match self {
            Self::Upnp(_, public) => Mapped { ip, ports: public.clone(), protocol: "UPnP" },
            Self::Pmp(mappings) => {
                let ports = mappings.iter().map(|mapping| mapping.external_port().get()).collect();
                Mapped { ip, ports, protocol: if self.is_pcp() { "PCP" } else { "NAT-PMP" } }
            }
        }
    }

    /// Gives the mappings back.
    pub async fn release(self) -> Fallible<()> {
        match self {
            Self::Upnp(router, public) => {
                for number in public {
                    router.remove_port(PortMappingProtocol::UDP, number).await?;
                }
            }
            Self::Pmp(mappings) => {
                for mapping in mappings {
                    mapping.try_drop().await.map_err(|(error, _)| error)?;
                }
            }
        }
        Ok(())
    }
}

/// Finds the UPnP service of `gateway`, and of no other device.
///
/// `igd-next` believes whoever answers it, and `allowed_gateway_ips` besides. It makes an exception
/// of loopback. So the search is relayed from there, which leaves only the gateway.
async fn search(gateway: Ipv4Addr, local: Ipv4Addr) -> Fallible<Gateway<Tokio>> {
    let near = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let far = UdpSocket::bind((local, 0)).await?;
    let mut options = SearchOptions::default();
    let everybody = std::mem::replace(&mut options.broadcast_address, near.local_addr()?);
    options.bind_addr = (Ipv4Addr::LOCALHOST, 0).into();
    options.timeout = Some(TIMEOUT);
    options.allowed_gateway_ips = vec![gateway.into()];
    let mut searching = pin!(search_gateway(options));
    let (mut question, mut answer) = ([0; 1500], [0; 1500]);
    loop {
        tokio::select! {
            router = &mut searching => return Ok(router?),
            Ok((length, searcher)) = near.recv_from(&mut question) => {
                near.connect(searcher).await?;
                far.send_to(&question[..length], everybody).await?;
            }
            Ok(length) = far.recv(&mut answer) => drop(near.send(&answer[..length]).await),
        }
    }
}

/// Has a UPnP router forward its port `number` to `port` at `local`.
async fn forward(router: &Gateway<Tokio>, number: u16, local: Ipv4Addr, port: u16) -> Fallible<()> {
    let to = (local, port).into();
    let add = |lease_s| router.add_port(PortMappingProtocol::UDP, number, to, lease_s, "Larkspur");
    match add(LIFETIME.as_secs() as u32).await {
        Err(AddPortError::OnlyPermanentLeasesSupported) => Ok(add(0).await?),
        outcome => Ok(outcome?),
    }
}

/// The result of an exchange with the router, if it succeeds within [`TIMEOUT`].
pub(super) async fn attempt<T>(exchange: impl Future<Output = Fallible<T>>) -> Option<T> {
    noted(timeout(TIMEOUT, exchange).await.unwrap_or_else(|late| Err(late.into())))
}

/// The value, if there is one. An error goes to the log.
pub(super) fn noted<T>(outcome: Fallible<T>) -> Option<T> {
    outcome.inspect_err(|error| tracing::debug!(%error, "no port mapping")).ok()
}

/// The gateway of the cheapest default route in `table`, the text of `/proc/net/route`.
fn default_gateway(table: &str) -> Option<Ipv4Addr> {
    let default_route = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [_, "00000000", gateway, _, _, _, metric, "00000000", ..] => {
            Some((metric.parse::<u32>().ok()?, u32::from_str_radix(gateway, 16).ok()?))
        }
        _ => None,
    };
    let (_, gateway) = table.lines().filter_map(default_route).min()?;
    (gateway != 0).then(|| gateway.to_ne_bytes().into())
}
