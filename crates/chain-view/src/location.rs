//! Where peers can reach this machine, and who says so.

use std::net::Ipv4Addr;

use larkspur_wire::Addresses;

/// Who has said what this machine's address is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Source {
    /// The operator, in the configuration.
    Operator,
    /// The network interface, whose address is public.
    Interface,
    /// The router, by the protocol that is named.
    Router(&'static str),
    /// Nobody: the router has mapped the ports, but has this private address itself.
    SecondNat(Ipv4Addr),
    /// Nobody: no router has answered.
    #[default]
    Nobody,
}

/// Where peers can reach this machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Location {
    /// The addresses of the protocol's port.
    pub protocol: Addresses,
    /// The addresses of discovery's port, if it runs.
    pub discovery: Addresses,
    /// Those of the protocol's addresses that are on this machine's interfaces now, or else the one that it
    /// listens on. It sends from these.
    pub local: Addresses,
    /// Where the protocol's first address comes from. That is the IPv4 one, if there is one.
    pub source: Source,
}
