//! The archive that a configuration names.

use std::time::Duration;

use larkspur_gateway::retrieval::archive::Archive;
use larkspur_objects::location;
use tokio::runtime::Handle;
use tokio::task::block_in_place;
use tokio::time::timeout;

use super::config::Config;
use crate::error::{InvalidSetting, RunError};

/// How long a start waits for the test of a store.
const TEST_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) fn open(config: &Config) -> Result<Archive, InvalidSetting> {
    let store = location::open(&config.archive.location, &config.data_dir)
        .map_err(|error| InvalidSetting::new("archive.location", error))?;
    Ok(Archive::new(store, config.network.into()))
}

/// Fails if the store of `archive` cannot hold a ledger. One that is down passes, since a gateway must
/// serve without it. It is then tested when it is back, before anything is entered in the ledger.
pub(super) fn test(archive: &Archive) -> Result<(), InvalidSetting> {
    _ = block_in_place(|| Handle::current().block_on(timeout(TEST_TIMEOUT, archive.test_store())));
    archive.refusal().map_or(Ok(()), |why| Err(InvalidSetting::new("archive.location", why)))
}

/// Writes into a gateway's archive that its ledger begins at `first_slot`. That cannot be changed,
/// and is refused if the archive has earlier payloads.
pub fn begin_ledger(config: &Config, first_slot: u64) -> Result<(), RunError> {
    let (archive, runtime) = (open(config)?, tokio::runtime::Runtime::new()?);
    Ok(runtime.block_on(archive.begin(first_slot)).map_err(std::io::Error::other)?)
}
