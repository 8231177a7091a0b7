//! The archive that a configuration names.

use super::config::Config;
use crate::error::{InvalidSetting, RunError};
use crate::gateway::retrieval::archive::Archive;
use crate::gateway::retrieval::store;

pub(super) fn open(config: &Config) -> Result<Archive, InvalidSetting> {
    let store = store::open(&config.archive.location, &config.data_dir)
        .map_err(|error| InvalidSetting::new("archive.location", error))?;
    Ok(Archive::new(store, config.network.into()))
}

/// Writes into a gateway's archive that its ledger begins at `first_slot`. That cannot be changed,
/// and is refused if the archive has earlier payloads.
pub fn begin_ledger(config: &Config, first_slot: u64) -> Result<(), RunError> {
    let (archive, runtime) = (open(config)?, tokio::runtime::Runtime::new()?);
    Ok(runtime.block_on(archive.begin(first_slot)).map_err(std::io::Error::other)?)
}
