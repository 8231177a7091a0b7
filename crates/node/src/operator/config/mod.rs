//! The one configuration file of a node, a builder or a gateway. `deploy/node.toml` documents every
//! key.

mod secrets;
mod sections;

use std::path::{Path, PathBuf};
use std::time::Duration;

use larkspur_gateway::ArchiveConfig;
use larkspur_gateway::retrieval::custodians::read_mbit_min;
use larkspur_protocol::NodeSettings;
use larkspur_text::json::{Hex, NetworkJson, RetiredSilence};
use larkspur_wire::{Network, Timing, Validator};
use serde::{Deserialize, Serialize};

pub use self::sections::*;
use super::key::{self, KeyError};
use crate::error::InvalidSetting;

const ON_DENIAL_ADVICE: &str = "has been removed, so delete this line. A member that is denied now \
    always fetches the whole blob, and a builder makes its blobs small enough for that: see \
    `holdable_bytes` in deploy/node.toml";

/// Why a configuration file was refused.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The file cannot be read.
    #[error(transparent)]
    Unreadable(#[from] std::io::Error),
    /// The file is not TOML. This has the line and the problem.
    #[error("line {0}: {1}")]
    Syntax(usize, String),
    /// A key is missing from the top level.
    #[error("{0}")]
    Incomplete(String),
    /// A key that names a secret's file has the secret itself.
    #[error(
        "a key that ends in `_file` has 64 hex digits; put that secret in a file, and name the file"
    )]
    PastedSecret,
    /// A key is unknown, or has a wrong value.
    #[error(transparent)]
    Key(#[from] InvalidSetting),
}

/// Everything that an operator sets.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The file that this was read from, which a reload reads again.
    #[serde(skip)]
    pub file: Option<PathBuf>,
    /// The file with this process's secret key.
    pub key_file: PathBuf,
    /// The file with the password of that key, unless it has none or systemd provides it.
    pub key_password_file: Option<PathBuf>,
    /// The number that the chain has given this process's key. A gateway needs none.
    pub validator: Option<u32>,
    /// The validator's public key, if its secret half is not in `key_file`. The consensus client then
    /// signs the votes. It is unset by default, because that takes a client which can, and a chain that
    /// names network keys. Set it wherever the key also guards stake. See `journal/network-keys.md`.
    pub validator_key: Option<Hex<32>>,
    /// Files with further secret keys, which validator sets may name as this process's network key.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub network_key_files: Vec<PathBuf>,
    /// Files with further secret keys that the node may sign for settlement with. It registers the last.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub signer_key_files: Vec<PathBuf>,
    /// Where a node keeps its verdicts and its custody.
    #[serde(default = "default_data_dir")]
    pub data_dir: PathBuf,
    /// For how many seconds a node keeps and serves its lines of a blob, if that is less than
    /// `network.custody_s`. Only tests have a use for it.
    pub custody_s: Option<u64>,
    /// A key that has been removed. It is still read, so that the error can say what to do.
    #[serde(default, skip_serializing)]
    pub on_denial: Option<String>,
    /// A retired key, which a file may still have if it turns silence off.
    #[serde(default, skip_serializing)]
    pub silence: RetiredSilence,
    /// A retired key, which has no effect.
    #[serde(default, skip_serializing)]
    pub randomness_lead_s: Option<u32>,
    /// In which slots a node fetches the whole blob after its verdict, without being asked.
    #[serde(default)]
    pub confirm: Confirm,
    /// The largest blob that a member can fetch whole before the deadline. A builder falls back to
    /// this size while full blobs are denied. With 0 a node fetches none, and a builder takes the default.
    pub holdable_bytes: Option<usize>,
    /// What all nodes agree on.
    pub network: NetworkJson,
    /// Where slots come from.
    pub chain: Chain,
    /// The UDP socket and its bandwidth.
    #[serde(default)]
    pub link: Link,
    /// How peers are found.
    #[serde(default)]
    pub discovery: Discovery,
    /// The HTTP interface.
    #[serde(default)]
    pub http: Http,
    /// The gateway for rollups.
    #[serde(default)]
    pub gateway: Gateway,
    /// A gateway's archive.
    #[serde(default)]
    pub archive: ArchiveConfig,
    /// A builder's offer port.
    #[serde(default)]
    pub builder: Builder,
    /// The log on standard error.
    #[serde(default)]
    pub log: Log,
}

fn default_data_dir() -> PathBuf {
    "data".into()
}

impl Config {
    /// A configuration with every default.
    pub fn new(
        key_file: PathBuf,
        validator: Option<Validator>,
        net: Network,
        chain: Chain,
    ) -> Self {
        let (link, discovery, http, gateway, archive, builder, log) = Default::default();
        let (data_dir, network) = (default_data_dir(), net.into());
        Self {
            file: None,
            key_file,
            key_password_file: None,
            validator: validator.map(|number| number.0),
            validator_key: None,
            network_key_files: Vec::new(),
            signer_key_files: Vec::new(),
            data_dir,
            custody_s: None,
            on_denial: None,
            silence: RetiredSilence,
            randomness_lead_s: None,
            confirm: Confirm::default(),
            holdable_bytes: None,
            network,
            chain,
            link,
            discovery,
            http,
            gateway,
            archive,
            builder,
            log,
        }
    }

    /// Reads a file. The paths in it are relative to its folder.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config = Self::parse(&larkspur_text::file::read(path)?)?;
        config.file = Some(path.into());
        let folder = path.parent().unwrap_or(Path::new(""));
        let jwt =
            if let Chain::JwtSecretFile(file) = &mut config.chain { Some(file) } else { None };
        let others = jwt.into_iter().chain(&mut config.discovery.peers_file);
        let others =
            others.chain(&mut config.key_password_file).chain(&mut config.network_key_files);
        let others = others.chain(&mut config.signer_key_files);
        let tls =
            config.http.tls.iter_mut().flat_map(|it| [&mut it.certificate_file, &mut it.key_file]);
        let others =
            others.chain(tls).chain(config.gateway.clients.iter_mut().map(|it| &mut it.key_file));
        for file in others.chain([&mut config.key_file]) {
            if secrets::is_pasted_secret(folder, file) {
                return Err(ConfigError::PastedSecret);
            }
            *file = folder.join(&file);
        }
        config.data_dir = folder.join(&config.data_dir);
        config.archive.resolve(folder);
        Ok(config)
    }

    /// The rate of reads from custodians. Unless it is set, it leaves room to catch up on full blobs.
    pub fn read_mbit(&self) -> f64 {
        self.gateway.read_mbit.unwrap_or((1.5 * read_mbit_min(&self.network.into())).max(100.0))
    }

    /// Reads this process's secret key.
    pub fn read_key(&self) -> Result<[u8; 32], InvalidSetting> {
        key::read(&self.key_file, self.key_password_file.as_deref()).map_err(|error| match error {
            KeyError::Locked(_) => InvalidSetting::new("key_password_file", error),
            _ => InvalidSetting::new("key_file", error),
        })
    }

    /// What a node is set to.
    pub fn node_settings(&self) -> NodeSettings {
        NodeSettings {
            retention: self.custody_s.map(Duration::from_secs),
            confirm: self.confirm.into(),
            holdable_bytes: self.holdable_bytes,
            ..NodeSettings::default()
        }
    }

    /// Writes the configuration as the text of a file.
    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        toml::to_string(self)
    }

    /// Reads the text of a file, and leaves its paths as they are.
    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        let document = toml::Deserializer::parse(text).map_err(|error| {
            let before = text.get(..error.span().map_or(0, |span| span.start)).unwrap_or(text);
            // Only a key is quoted, since a value may be a secret.
            let problem = match error.span().and_then(|span| text.get(span)) {
                Some(key) if error.message() == "duplicate key" => format!("duplicate key `{key}`"),
                _ => error.message().into(),
            };
            ConfigError::Syntax(before.split('\n').count(), problem)
        })?;
        let config: Self = serde_path_to_error::deserialize(document).map_err(|error| {
            match (
                error.path().to_string().as_str(),
                secrets::without_value(error.inner().message()),
            ) {
                (".", problem) => ConfigError::Incomplete(problem),
                (key, problem) => InvalidSetting::new(key, problem).into(),
            }
        })?;
        secrets::check_urls(&config)?;
        Ok(config.validate().map(|()| config)?)
    }

    /// How long a gateway's clients wait for a put. Only a gateway is held to its range.
    pub fn put_patience(&self) -> Result<Duration, InvalidSetting> {
        // A put needs a slot to wait for and a slot to be in, and then that slot's deadline.
        let timing = Network::from(self.network).timing;
        let least_s = (2 * timing.slot() + timing.deadline()).as_millis().div_ceil(1000) as u64;
        let most_s = 160.max(2 * least_s);
        if !(least_s..=most_s).contains(&self.gateway.patience_s) {
            let rule = format!("must be from {least_s} to {most_s}");
            return Err(InvalidSetting::new("gateway.patience_s", rule));
        }
        Ok(Duration::from_secs(self.gateway.patience_s))
    }

    fn validate(&self) -> Result<(), InvalidSetting> {
        let (Self { link, gateway, .. }, net) = (self, Network::from(self.network));
        let (is_rate, rate) = (|mbit| (0.1..=1e6).contains(&mbit), "must be from 0.1 to 1000000");
        let blob_bytes = net.side.capacity_bytes()..=net.side.tallest_capacity_bytes();
        let samples_max = net.side.get().pow(2) as u32 / 2;
        if gateway.enabled || self.validator.is_none() {
            self.put_patience()?;
        }
        let rules = [
            (self.on_denial.is_none(), "on_denial", ON_DENIAL_ADVICE),
            (
                self.custody_s <= Some(net.timing.custody().as_secs()),
                "custody_s",
                "must be at most `network.custody_s`: no older slot is served",
            ),
            (
                self.custody_s.is_none() || net.timing.custody() == Timing::DEFAULT.custody(),
                "custody_s",
                "must be left out: it would cut short what `network.custody_s` promises",
            ),
            (
                net.blob_bytes.is_none_or(|bytes| blob_bytes.contains(&(bytes as usize))),
                "network.blob_mib",
                "must be from what a square of `network.grid` holds to twice `network.grid`, and at most \
                 1024. For shorter blobs, lower `network.grid`",
            ),
            (is_rate(link.up_mbit), "link.up_mbit", rate),
            (is_rate(link.down_mbit), "link.down_mbit", rate),
            (gateway.read_mbit.is_none_or(is_rate), "gateway.read_mbit", rate),
            (
                gateway
                    .memory_mib
                    .is_none_or(|mib| mebibytes(mib) >= larkspur_gateway::Memory::BYTES_MIN),
                "gateway.memory_mib",
                "must be 384 or more",
            ),
            (
                self.builder.memory_mib.is_none_or(|mib| {
                    mebibytes(mib)
                        >= (64 << 20)
                            .max(larkspur_builder::OfferServer::MEMORY_BLOBS_MIN * net.capacity())
                }),
                "builder.memory_mib",
                "must hold four blobs, and be 64 or more",
            ),
            (
                !self.archive.is_mistyped(),
                "archive.location",
                "expected a folder, or s3://BUCKET/PREFIX. Nothing expands `~` or `$`. If a folder of \
                 this very name is meant, begin it with `./`",
            ),
            (
                self.holdable_bytes.is_none_or(|it| it == 0 || it >= 1024),
                "holdable_bytes",
                "must be 1024 or more, or 0",
            ),
            (
                (1..=1_000_000).contains(&net.member_down_mbit),
                "network.member_down_mbit",
                "must be from 1 to 1000000",
            ),
            (
                self.validator_key.is_none() || matches!(self.chain, Chain::JwtSecretFile(_)),
                "validator_key",
                "needs a consensus client to sign the votes, and a development chain has none",
            ),
            (
                gateway.nitro.is_none()
                    || self.archive.everything
                    || !self.archive.sources.is_empty(),
                "gateway.nitro",
                "needs `archive.everything = true`, or `archive.sources` that have everything: a poster \
                 can name any payload of any slot that was relayed, and a reader that lacks it stalls",
            ),
            (net.committee > 0, "network.committee", "must not be 0"),
            (
                (1..=samples_max).contains(&net.samples),
                "network.samples",
                "must be from 1 to half the cells",
            ),
            (link.public_port != Some(0), "link.public_port", "must not be 0"),
        ];
        let broken = rules.into_iter().find(|(holds, ..)| !holds);
        broken.map_or(Ok(()), |(_, key, problem)| Err(InvalidSetting::new(key, problem)))
    }
}

/// The bytes in so many MiB.
pub(super) fn mebibytes(mib: u32) -> usize {
    (mib as usize) << 20
}

#[cfg(test)]
mod tests;
