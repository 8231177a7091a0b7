//! The sections of the configuration file, and the values that its keys can take.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use discv5::Enr;
use larkspur_nitro::Rollup;
use larkspur_protocol::LinkRates;
use larkspur_relay::{Address, Ethereum};
use larkspur_rollup::frames::OP_NODE_FRAME_BYTES_MAX;
use larkspur_text::json::Hex;
use larkspur_text::secret::SecretUrl;
use serde::{Deserialize, Deserializer, Serialize, de};

use crate::api::frame_order::{FrameOrder, Watch};
use crate::api::limits::{OP_NODE_INPUT_BYTES_MAX, OpRules};
use crate::error::InvalidSetting;

const NO_ADDRESS: &str = "the record has no IP address or no UDP port; its node must know its own \
    address, so set `link.public_ip` there and take its new record";

/// The port that rollups expect a gateway on.
pub const HTTP_PORT: u16 = 3100;

/// The values of `confirm`, which [`larkspur_protocol::Confirm`] explains.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Confirm {
    /// Only when asked.
    ///
    /// A member then saves the download of a full blob after each `unproven`, which did not speed up
    /// the next slot: its p99 was 2,717 ms against 2,719 (simulated). It is off because the member
    /// would never find out whether the blob was there. Turn it on only where that traffic cannot be
    /// afforded. See `journal/holding.md`.
    Never,
    /// As a member that was `unproven`.
    #[default]
    AsNeeded,
    /// In every slot.
    ///
    /// The node then knows of every blob that it is there, whatever its verdict rested on. That
    /// gain was not measured. It is off because each full blob costs a download of 32 MiB, about 8
    /// s of a 50 Mbit/s link (simulated), and an hour on disk. Turn it on for an exchange or a
    /// bridge. See `journal/holding.md`.
    Always,
}

impl From<Confirm> for larkspur_protocol::Confirm {
    fn from(confirm: Confirm) -> Self {
        match confirm {
            Confirm::Never => Self::Never,
            Confirm::AsNeeded => Self::AsNeeded,
            Confirm::Always => Self::Always,
        }
    }
}

/// The source of slots. A node has exactly one.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Chain {
    /// A development chain at this address.
    Dev(SocketAddr),
    /// A consensus client that knows the secret in this file.
    JwtSecretFile(PathBuf),
}

/// The table `[link]`: the protocol's UDP socket and its bandwidth.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Link {
    /// The protocol's UDP address, where `[::]` is both IP families. A builder also takes payloads on this TCP address.
    pub listen: SocketAddr,
    /// The address at which peers reach this machine, if neither it nor its router can tell.
    pub public_ip: Option<IpAddr>,
    /// The number under which the port is forwarded by hand for IPv4, if that is another.
    pub public_port: Option<u16>,
    /// Whether a node behind a NAT asks its router to forward its ports.
    pub map_ports: bool,
    /// The most that the node sends, in Mbit/s.
    pub up_mbit: f64,
    /// What the link can receive, in Mbit/s.
    pub down_mbit: f64,
}

impl Default for Link {
    fn default() -> Self {
        Self {
            listen: (Ipv6Addr::UNSPECIFIED, 9300).into(),
            public_ip: None,
            public_port: None,
            map_ports: true,
            up_mbit: 25.0,
            down_mbit: 50.0,
        }
    }
}

impl Link {
    pub(crate) fn rates(&self) -> LinkRates {
        LinkRates { up_bits_per_s: bits(self.up_mbit), down_bits_per_s: bits(self.down_mbit) }
    }
}

pub(crate) fn bits(mbit: f64) -> u64 {
    (mbit * 1e6) as u64
}

/// The table `[discovery]`: how the node finds its peers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Discovery {
    /// The UDP address of discv5. With neither this nor `boot`, it does not run.
    pub listen: Option<SocketAddr>,
    /// The number under which that port is forwarded by hand for IPv4, if that is another.
    pub public_port: Option<u16>,
    /// The signed records of some nodes to start from.
    pub boot: Vec<String>,
    /// A JSON list of peers whose addresses the operator vouches for.
    pub peers_file: Option<PathBuf>,
}

impl Discovery {
    /// Where discv5 listens, if it runs.
    pub(crate) fn address(&self) -> Option<SocketAddr> {
        let default = (Ipv6Addr::UNSPECIFIED, 9301).into();
        self.listen.or((!self.boot.is_empty()).then_some(default))
    }

    pub(crate) fn boot_records(&self) -> Result<Vec<Enr>, InvalidSetting> {
        let parse = |(index, text): (usize, &String)| {
            let wrong = |problem| InvalidSetting::new(&format!("discovery.boot[{index}]"), problem);
            let record: Enr = text.trim().parse().map_err(wrong)?;
            if record.udp4_socket().is_none() && record.udp6_socket().is_none() {
                return Err(wrong(NO_ADDRESS.into()));
            }
            Ok(record)
        };
        self.boot.iter().enumerate().map(parse).collect()
    }
}

/// The table `[http]`: the port for health, metrics, the chain interface and the gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Http {
    /// The TCP address at which HTTP is served.
    pub listen: SocketAddr,
    /// The port's certificate. With one, the port speaks only TLS.
    pub tls: Option<Tls>,
    /// Whether API keys may cross the network without TLS: to `listen`, or in a URL that is called.
    ///
    /// The gateway then needs no certificate. It is off because anybody on the path can read a key and
    /// spend its quota. Turn it on behind a proxy that ends TLS, or on a network that you trust. See
    /// `journal/safe-defaults.md`.
    pub plaintext: bool,
}

/// The table `[http.tls]`: the HTTP port's certificate.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    /// The certificate and its chain, in PEM.
    pub certificate_file: PathBuf,
    /// The certificate's secret key, in PEM.
    pub key_file: PathBuf,
}

impl Default for Http {
    fn default() -> Self {
        Self { listen: ([127, 0, 0, 1], HTTP_PORT).into(), tls: None, plaintext: false }
    }
}

/// The table `[gateway]`: how rollups' puts and gets are served, and to whom.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Gateway {
    /// Whether a node serves puts and gets too.
    ///
    /// Rollups then need no process besides this one. That gain was not measured. It is off because
    /// a gateway needs an archive that only grows, and bandwidth beyond `link`. Turn it on if a
    /// rollup is to use this node. See `journal/archive.md`.
    pub enabled: bool,
    /// The URLs of nodes that tell a gateway which is not a validator where the custodians are.
    pub nodes: Vec<SecretUrl>,
    /// The bandwidth that the gateway's reads from custodians share, on top of the node's. See [`read_mbit`](super::Config::read_mbit).
    pub read_mbit: Option<f64>,
    /// How long clients will wait for a put. One that would take longer is refused at once.
    pub patience_s: u64,
    /// The memory for payloads. By default it is twelve blobs of at least 32 MiB. No payload is longer than a twelfth of it.
    pub memory_mib: Option<u32>,
    /// The longest payload that is taken under a Keccak commitment.
    pub keccak_bytes_max: usize,
    /// The most data in a frame that is taken from an OP Stack batcher. Other payloads have no such limit.
    pub frame_bytes_max: usize,
    /// Whether one client may have several puts of OP Stack frames in flight.
    ///
    /// A batcher can then put more than one frame in a slot, which carries 83 kB/s (derived). It is off
    /// because op-batcher posts commitments in the order of its threads, and op-node drops those that
    /// are out of order. Turn it on only for a fork that orders them. See `journal/order-of-puts.md`.
    pub concurrent_frames: bool,
    /// With this table, a frame is confirmed only once what precedes it is on L1.
    ///
    /// A concurrent op-batcher then posts in order. It is off because it needs two more nodes, serves
    /// one rollup, and is slower than one request at a time. Turn it on if you do not control the
    /// batcher's settings. See `journal/order-of-puts.md`.
    pub op_stack: Option<OpStack>,
    /// Whether to serve anybody, with no API key. A gateway needs this or `clients`, even on loopback.
    ///
    /// Clients then need no secret. That gain was not measured. It is off because anybody who
    /// reaches the port could fill the blobs and the archive. Turn it on only behind something else
    /// that decides who may call. See `journal/overload.md`.
    pub open: bool,
    /// The holders of API keys. If there are any, nobody else is served.
    pub clients: Vec<Client>,
    /// With this table, the gateway also serves Arbitrum Nitro's `daprovider` API at `/nitro`.
    ///
    /// A Nitro chain can then post a certificate of at most 661 bytes to Ethereum in place of each
    /// batch. It is off because it needs a deployed contract, a trusted Ethereum node and an archive
    /// of every payload, and has not been run against Nitro itself. Turn it on for each gateway that
    /// a Nitro node uses. See `journal/nitro.md`.
    pub nitro: Option<Nitro>,
}

impl Default for Gateway {
    fn default() -> Self {
        Self {
            enabled: false,
            nodes: Vec::new(),
            read_mbit: None,
            patience_s: larkspur_gateway::DEFAULT_PATIENCE.as_secs(),
            memory_mib: None,
            keccak_bytes_max: OP_NODE_INPUT_BYTES_MAX,
            frame_bytes_max: OP_NODE_FRAME_BYTES_MAX,
            concurrent_frames: false,
            op_stack: None,
            open: false,
            clients: Vec::new(),
            nitro: None,
        }
    }
}

impl Gateway {
    /// The rules for an OP Stack batcher's puts.
    pub(crate) fn op_rules(&self) -> Result<OpRules, InvalidSetting> {
        let watch = self.op_stack.as_ref().map(OpStack::connect).transpose()?;
        let put_timeout = Duration::from_secs(self.patience_s);
        Ok(OpRules {
            keccak_bytes_max: self.keccak_bytes_max,
            frame_bytes_max: self.frame_bytes_max,
            frame_order: FrameOrder::new(watch, self.concurrent_frames, put_timeout),
        })
    }
}

/// The table `[gateway.op_stack]`: where a gateway sees what its rollup's batcher has posted.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OpStack {
    /// The URL of an L1 node's JSON-RPC.
    pub ethereum: SecretUrl,
    /// The URL of the JSON-RPC of the op-node that the batcher follows.
    pub op_node: SecretUrl,
    /// The account from which the batcher posts.
    pub batcher: Address,
}

impl OpStack {
    fn connect(&self) -> Result<Watch, InvalidSetting> {
        let ethereum = Ethereum::for_whole_blocks(self.ethereum.expose())
            .map_err(|error| InvalidSetting::new("gateway.op_stack.ethereum", error))?;
        let op_node = Ethereum::new(self.op_node.expose())
            .map_err(|error| InvalidSetting::new("gateway.op_stack.op_node", error))?;
        Ok(Watch::new(ethereum, op_node, self.batcher))
    }
}

/// The table `[gateway.nitro]`: where a Nitro chain's certificates are judged.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Nitro {
    /// The URL of an Ethereum node's JSON-RPC.
    pub ethereum: SecretUrl,
    /// The address of the chain's bridge, which leads to the contract that its prover asks.
    pub bridge: Address,
    /// Keys that have been removed. They are still read, so that the error can say what to do.
    #[serde(default, skip_serializing, deserialize_with = "refuse_contracts")]
    #[serde(alias = "earlier", alias = "depth")]
    pub contract: (),
}

fn refuse_contracts<'de, D: Deserializer<'de>>(_: D) -> Result<(), D::Error> {
    Err(de::Error::custom(
        "has been removed. Give the chain's prover the contract of `larkspurd settlement deploy-validator`, \
        and then replace `contract`, `earlier` and `depth` with `bridge`, the address of the rollup's bridge. \
        contracts/README.md has the steps",
    ))
}

impl Nitro {
    /// A client of the chain's contracts.
    pub(crate) fn connect(&self) -> Result<Rollup, InvalidSetting> {
        let ethereum = Ethereum::new(self.ethereum.expose())
            .map_err(|error| InvalidSetting::new("gateway.nitro.ethereum", error))?;
        Ok(Rollup::new(ethereum, self.bridge))
    }
}

/// One of `gateway.clients`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Client {
    /// The client's name in the log.
    pub name: String,
    /// The file with the client's API key: 32 secret bytes, in hex.
    pub key_file: PathBuf,
    /// How many MiB the client may put in an hour. By default there is no limit.
    pub quota_mib_per_hour: Option<f64>,
}

/// The table `[builder]`: whose payloads a builder takes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Builder {
    /// The public keys of the gateways that may offer payloads. If there are any, no other may.
    pub gateways: Vec<Hex<32>>,
    /// Whether to take anybody's offers, though `link.listen` is not on loopback.
    ///
    /// New gateways then need not be listed. That gain was not measured. It is off because keys are
    /// free, so a stranger could take any share of the blobs. Turn it on only for a test network,
    /// or behind a firewall. See `journal/overload.md`.
    pub open: bool,
    /// The memory for payloads that wait or are on their way in. By default it is 14 blobs.
    pub memory_mib: Option<u32>,
}

/// The table `[log]`: what is written to standard error.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Log {
    /// The lowest level that is logged.
    pub level: LogLevel,
    /// Whether each line is a JSON object.
    ///
    /// A program can then read the fields without parsing sentences. That gain was not measured,
    /// and no journal entry weighs it. It is off because people read plain lines more easily. Turn
    /// it on if the log goes to a collector.
    pub json: bool,
}

/// How much is logged.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogLevel {
    /// Only failures that cost a vote or data.
    Error,
    /// Errors, and whatever else an operator should look into.
    Warn,
    /// Warnings, and a line or two for each slot.
    #[default]
    Info,
    /// Everything, including each failed read, offer and look-up.
    Debug,
}
