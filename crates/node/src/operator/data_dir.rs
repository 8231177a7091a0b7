//! Whose `data_dir` is.
//!
//! A folder serves one key on one chain. Another's verdicts would be told as this node's own, so
//! such a folder is refused, and left as it is. The mark is the name of an empty file, which damage
//! to a sector does not change.

use std::fmt::Display;

use larkspur_grid::Hash;
use larkspur_protocol::DiskError;
use larkspur_store::{Folder, Lock, RealFolder};
use larkspur_wire::PublicKey;

use super::config::Config;
use crate::error::InvalidSetting;

const MARK: &str = "owner-";

/// Opens and locks `data_dir` for `key` on `chain`. A folder that has no owner becomes theirs.
pub(super) fn claim(
    config: &Config,
    chain: &Hash,
    key: &PublicKey,
) -> Result<(RealFolder, Lock), InvalidSetting> {
    let folder = RealFolder::open(&config.data_dir).map_err(|it| unusable(config, it))?;
    let lock = folder.lock().map_err(|it| unusable(config, DiskError::from(it)))?;
    let of_chain = format!("{MARK}{}-", hex::encode(chain));
    let own = format!("{of_chain}{}", hex::encode(key.0));
    let mut marks = folder.list().map_err(|it| unusable(config, it))?;
    marks.retain(|name| name.starts_with(MARK));
    if let Some(other) = marks.iter().find(|&mark| *mark != own) {
        let what = if other.starts_with(&of_chain) { "key" } else { "chain" };
        let problem = format!("it belongs to another {what} ({other}); use an empty folder");
        return Err(unusable(config, problem));
    }
    // A disk that is full or failing shows in the health, and must not keep the hour from being served.
    if marks.is_empty()
        && let Err(error) = folder.create(&own).and_then(|_| folder.sync())
    {
        tracing::warn!(%error, "`data_dir` cannot be marked as this key's before the next start");
    }
    Ok((folder, lock))
}

/// The refusal of `data_dir` for a `problem`.
pub(super) fn unusable(config: &Config, problem: impl Display) -> InvalidSetting {
    InvalidSetting::new("data_dir", format_args!("{}: {problem}", config.data_dir.display()))
}
