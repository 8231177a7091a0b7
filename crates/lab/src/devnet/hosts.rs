//! Which host runs whom, and on which port.
//!
//! A hosts file has a line for each host: `NAME[:PORT] [WEIGHT]`. Nodes are dealt out in proportion
//! to the weights, which are 1 unless given, and each host gets its share of every kind of node,
//! and of each of the first committees.
//! The builders run on the first host. They need it to themselves in a large run, so with eight
//! hosts or more its weight is 0 unless given.
//!
//! A host takes a block of ports, from 10000 unless `PORT` is given: one for its chain service
//! (TCP) and its gateway (UDP), and then one for each of its members. Lines that name one address
//! get blocks in a row.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::io;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, TcpListener, ToSocketAddrs};

use crate::population::{Population, Who};

/// The first port of a host's block. It is clear of the well-known services, with room for 6,000
/// nodes below the ports that systems and firewalls tend to keep for outgoing connections.
const FIRST_PORT: u16 = 10_000;
/// From this many hosts on, one can be spared for the builders.
const BUILDERS_APART_HOSTS_MIN: usize = 8;

/// What is wrong with a list of hosts.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HostsError {
    /// A line cannot be read.
    #[error("line {0} of the hosts file is not NAME[:PORT] [WEIGHT]")]
    Syntax(usize),
    /// A name cannot be resolved.
    #[error("the host {0} has no IPv4 address")]
    Unknown(String),
    /// No host takes any nodes.
    #[error("the hosts file has no host with a weight above 0")]
    Empty,
    /// This host is not in the list.
    #[error("there is no host {index}: the hosts file has {count}, numbered from 0")]
    Index {
        /// The place asked for.
        index: usize,
        /// The length of the list.
        count: usize,
    },
    /// A block of ports does not fit.
    #[error("the host {0} has too few ports for its nodes")]
    Ports(Ipv4Addr),
}

/// The hosts of a run.
#[derive(Clone, Debug)]
pub struct Hosts(Vec<Line>);

#[derive(Clone, Copy, Debug)]
struct Line {
    ip: Ipv4Addr,
    port: Option<u16>,
    weight: Option<u16>,
}

impl Hosts {
    /// Reads the text of a hosts file, and resolves its names. `#` starts a comment.
    pub fn parse(text: &str) -> Result<Self, HostsError> {
        let lines = text.lines().map(|line| line.split('#').next().unwrap_or_default().trim());
        let lines = (1..).zip(lines).filter(|(_, line)| !line.is_empty());
        lines.map(|(number, line)| Line::parse(number, line)).collect::<Result<_, _>>().map(Self)
    }

    /// One host, at a loopback address that no other devnet has. The listener holds the claim.
    pub(super) fn claim_loopback() -> io::Result<(Self, TcpListener)> {
        let [_, _, high, low] = std::process::id().to_be_bytes();
        let claim = |attempt: u8| {
            let ip = Ipv4Addr::new(127, high, low, 2 + attempt);
            let port = FIRST_PORT + u16::from(attempt);
            let line = Line { ip, port: Some(port), weight: None };
            TcpListener::bind((ip, port)).map(|listener| (Self(vec![line]), listener))
        };
        (1..32).fold(claim(0), |claimed, attempt| claimed.or_else(|_| claim(attempt)))
    }

    /// The host of each node, if a devnet had `count` equal ones for its nodes.
    pub(crate) fn of_nodes(population: &Population, count: usize) -> Vec<usize> {
        let hosts =
            Self(vec![Line { ip: Ipv4Addr::LOCALHOST, port: None, weight: Some(1) }; count]);
        let mut host_of = vec![0; population.members() as usize];
        for (host, hand) in hosts.deal(population).into_iter().flatten().enumerate() {
            hand.iter().filter_map(|who| who.node()).for_each(|node| host_of[node as usize] = host);
        }
        host_of
    }

    /// How many hosts there are.
    pub(super) fn count(&self) -> usize {
        self.0.len()
    }

    fn weight(&self, host: usize) -> u64 {
        let for_builders = host == 0 && self.count() >= BUILDERS_APART_HOSTS_MIN;
        self.0[host].weight.map_or(u64::from(!for_builders), u64::from)
    }

    /// The load on `host` of so many nodes, for its weight.
    fn load(&self, host: usize, nodes: usize) -> u64 {
        ((nodes as u64) << 20) / self.weight(host)
    }

    /// Everybody, host by host.
    fn deal(&self, population: &Population) -> Result<Vec<Vec<Who>>, HostsError> {
        let kind = |node| (node >= population.nodes(), !population.is_honest(node));
        let mut nodes: Vec<u32> = (0..population.members()).collect();
        nodes.sort_by_key(|&node| kind(node));
        let mut places = BTreeMap::<_, VecDeque<usize>>::new();
        for (&node, host) in nodes.iter().zip(self.places(nodes.len())?) {
            places.entry(kind(node)).or_default().push_back(host);
        }

        // A member that streams takes in ten times another node's packets, and by chance some hosts
        // would have four times their share of members. So members choose their places first.
        let mut slots_of = BTreeMap::<u32, BTreeSet<usize>>::new();
        let mut members_on = Vec::new();
        for (slot, committee) in population.first_committees().enumerate() {
            committee
                .into_iter()
                .for_each(|node| _ = slots_of.entry(node).or_default().insert(slot));
            members_on.push(vec![0; self.count()]);
        }
        let mut members: Vec<_> = slots_of.into_iter().collect();
        members.sort_by_key(|(node, slots)| (kind(*node), Reverse(slots.len())));
        let mut host_of = BTreeMap::new();
        for (node, slots) in members {
            let free = places.get_mut(&kind(node)).expect("every node has a place");
            let load =
                |host| slots.iter().map(|&slot| self.load(host, members_on[slot][host] + 1)).max();
            let best = (0..free.len()).min_by_key(|&place| load(free[place]));
            let host = best.and_then(|place| free.remove(place)).expect("every node has a place");
            slots.iter().for_each(|&slot| members_on[slot][host] += 1);
            host_of.insert(node, host);
        }

        let mut hands = vec![Vec::new(); self.count()];
        hands[0].extend((0..population.builders()).map(Who::Builder));
        for node in nodes {
            let host = host_of.remove(&node).or_else(|| places.get_mut(&kind(node))?.pop_front());
            hands[host.expect("every node has a place")].push(Who::Node(node));
        }
        Ok(hands)
    }

    /// The hosts of `count` places. Each is on the host that will then be least loaded.
    fn places(&self, count: usize) -> Result<Vec<usize>, HostsError> {
        let place = |host, nth| Reverse((self.load(host, nth), host, nth));
        let takers = (0..self.count()).filter(|&host| self.weight(host) > 0);
        let mut next: BinaryHeap<_> = takers.map(|host| place(host, 1)).collect();
        let take = |_| {
            let Reverse((_, host, nth)) = next.pop().ok_or(HostsError::Empty)?;
            next.push(place(host, nth + 1));
            Ok(host)
        };
        (0..count).map(take).collect()
    }
}

impl Line {
    fn parse(number: usize, line: &str) -> Result<Self, HostsError> {
        let whole = |text: Option<&str>| {
            text.map(str::parse).transpose().map_err(|_| HostsError::Syntax(number))
        };
        let (host, weight) = match line.split_once(char::is_whitespace) {
            Some((host, weight)) => (host, Some(weight.trim())),
            None => (line, None),
        };
        let (name, port) = host.split_once(':').map_or((host, None), |(a, b)| (a, Some(b)));
        let (port, weight) = (whole(port)?, whole(weight)?);
        let ipv4 = |address| if let SocketAddr::V4(v4) = address { Some(*v4.ip()) } else { None };
        // A system often lists its own name under a loopback address too, which others cannot use.
        let found = (name, 0).to_socket_addrs().into_iter().flatten().filter_map(ipv4);
        let ip = found.min_by_key(Ipv4Addr::is_loopback);
        Ok(Self { ip: ip.ok_or_else(|| HostsError::Unknown(name.into()))?, port, weight })
    }
}

/// Where everybody is, as one host sees it.
#[derive(Debug)]
pub(super) struct Layout {
    addresses: BTreeMap<Who, SocketAddrV4>,
    /// The nodes and builders that this host runs.
    pub(super) here: Vec<Who>,
    /// Where this host's chain service listens. That is always on loopback.
    pub(super) chain: SocketAddrV4,
    /// Where the other nodes reach this host's gateway.
    pub(super) gateway: SocketAddrV4,
    /// Where the first host's chain service, which decides for all, takes the others' votes.
    pub(super) decider: SocketAddrV4,
}

impl Layout {
    pub(super) fn new(
        hosts: &Hosts,
        index: usize,
        population: &Population,
    ) -> Result<Self, HostsError> {
        let (mut addresses, mut free_ports, mut own) = (BTreeMap::new(), BTreeMap::new(), None);
        for (host, (line, mut hand)) in hosts.0.iter().zip(hosts.deal(population)?).enumerate() {
            let free = free_ports.entry(line.ip).or_insert(FIRST_PORT);
            let first = line.port.unwrap_or(*free);
            let end = usize::from(first) + 1 + hand.len();
            *free = end.try_into().map_err(|_| HostsError::Ports(line.ip))?;
            let block = (first + 1..*free).map(|port| SocketAddrV4::new(line.ip, port));
            addresses.extend(hand.iter().copied().zip(block));
            if host == index {
                hand.retain(|&who| !matches!(who, Who::Node(node) if node >= population.nodes()));
                let ip = if line.ip.is_loopback() { line.ip } else { Ipv4Addr::LOCALHOST };
                own = Some((hand, SocketAddrV4::new(ip, first), SocketAddrV4::new(line.ip, first)));
            }
        }
        let (here, chain, gateway) =
            own.ok_or(HostsError::Index { index, count: hosts.count() })?;
        let decider = SocketAddrV4::new(hosts.0[0].ip, hosts.0[0].port.unwrap_or(FIRST_PORT));
        Ok(Self { addresses, here, chain, gateway, decider })
    }

    /// The address of a member or a builder.
    pub(super) fn address(&self, who: Who) -> SocketAddr {
        self.addresses[&who].into()
    }

    /// The nodes that this host runs.
    pub(super) fn nodes(&self) -> impl Iterator<Item = u32> {
        self.here.iter().filter_map(|who| who.node())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;
    use crate::world::World;

    fn layouts(hosts: &str) -> (Population, Vec<Layout>) {
        let text = "network.nodes = 1000\nviews.stale = 0.1\n[[malicious]]\nshare = 0.6";
        let population =
            Population::new(Scenario::parse(text).unwrap(), World::built_in()).unwrap();
        let hosts = Hosts::parse(hosts).unwrap();
        let layouts =
            (0..hosts.count()).map(|it| Layout::new(&hosts, it, &population).unwrap()).collect();
        (population, layouts)
    }

    #[test]
    fn each_host_gets_its_weight_of_nodes_and_of_honest_ones() {
        let (population, layouts) = layouts("10.0.0.1 0\n\n10.0.0.2 # small\n10.0.0.3:4000 3");
        let honest =
            |layout: &Layout| layout.nodes().filter(|&it| population.is_honest(it)).count();
        let shares: Vec<_> = layouts.iter().map(|it| (it.nodes().count(), honest(it))).collect();
        assert_eq!(shares, [(0, 0), (250, 100), (750, 300)]);
        assert_eq!(layouts[0].here, [Who::Builder(0)]);
        assert_eq!(layouts[0].address(layouts[2].here[0]).to_string(), "10.0.0.3:4001");
    }

    #[test]
    fn hosts_on_one_address_never_share_a_port_and_the_first_of_many_has_only_builders() {
        let (_, layouts) = layouts(&"127.0.0.1\n".repeat(8));
        let chains = layouts.iter().map(|layout| &layout.chain);
        let all: BTreeSet<_> = layouts[3].addresses.values().chain(chains).collect();
        assert_eq!(all.len(), 1100 + 1 + 8);
        assert_eq!(layouts[0].nodes().count(), 0);
    }

    #[test]
    fn no_host_has_more_than_its_share_of_any_committee() {
        let scenario = Scenario::parse("[[malicious]]\nshare = 0.6").unwrap();
        let population = Population::new(scenario, World::built_in()).unwrap();
        let hands = Hosts::parse(&"10.0.0.1\n".repeat(241)).unwrap().deal(&population).unwrap();
        for committee in population.first_committees() {
            for hand in &hands {
                let members = hand
                    .iter()
                    .filter_map(|who| who.node())
                    .filter(|node| committee.contains(node));
                let honest = members.clone().filter(|&node| population.is_honest(node));
                assert!(members.count() <= 2 && honest.count() <= 1);
            }
        }
    }

    #[test]
    fn a_wrong_line_is_named() {
        assert_eq!(Hosts::parse("10.0.0.1\n10.0.0.2 many").unwrap_err(), HostsError::Syntax(2));
    }
}
