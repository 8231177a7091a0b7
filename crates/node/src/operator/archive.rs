//! The archive that a configuration names.

use std::time::Duration;

use larkspur_gateway::notebook::Notebook;
use larkspur_gateway::retrieval::archive::Archive;
use larkspur_gateway::retrieval::custodians::read_mbit_min;
use larkspur_gateway::retrieval::ledger::{Boot, IdentityError, adopt};
use larkspur_objects::location;
use larkspur_wire::{Keys, Network, PublicKey, SecretKey};
use rustix::time::{ClockId, clock_gettime};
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
    tracing::info!(location = config.archive.location, "the archive is open");
    Ok(Archive::new(store, config.network.into()))
}

/// The notes of the gateway with `key`.
pub(super) fn notebook(config: &Config, key: PublicKey) -> Result<Notebook, InvalidSetting> {
    // A gateway that is no validator does not mark its folder, which may have served another key.
    let [chain, key] = [Network::from(config.network).chain, key.0].map(|id| hex::encode(&id[..8]));
    let folder = config.data_dir.join("gateway").join(format!("{chain}-{key}"));
    Notebook::in_folder(folder).map_err(|error| InvalidSetting::new("data_dir", error))
}

/// The rate of a gateway's reads, unless the blobs that it must read would leave custody first.
pub(super) fn read_mbit(config: &Config) -> Result<f64, InvalidSetting> {
    let least = read_mbit_min(&config.network.into());
    if (config.archive.everything || config.archive.audit) && config.read_mbit() < least {
        let problem = format!(
            "must be at least {least}, to read a full blob in each slot for `archive.audit` or \
             `archive.everything`"
        );
        return Err(InvalidSetting::new("gateway.read_mbit", problem));
    }
    Ok(config.read_mbit())
}

/// The machine's current boot, if the system shows its ID.
pub(super) fn boot() -> Option<Boot> {
    let id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(Boot::new(&id, clock_gettime(ClockId::Boottime).try_into().ok()?))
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

/// Makes the archive that `config` names its gateway's own, whether or not that is running.
pub fn adopt_archive(config: &Config) -> Result<(), RunError> {
    let (archive, runtime) = (open(config)?, tokio::runtime::Runtime::new()?);
    let notebook = match config.data_dir.join("gateway").try_exists()? {
        true => notebook(config, SecretKey::from_seed(&config.read_key()?).public())?,
        false => Notebook::default(),
    };
    runtime.block_on(adopt(&archive, &notebook)).map_err(|error| match error {
        IdentityError::Archive(error) => {
            InvalidSetting::new("archive.location", archive.explain(error))
        }
        _ => InvalidSetting::new(
            "data_dir",
            "the note `gateway/*/archive` cannot be read or removed",
        ),
    })?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_that_cannot_keep_up_are_refused_and_the_default_always_can() {
        let rate = |slot_ms, setting| {
            let text = format!(
                "key_file = 'key'\nchain.jwt_secret_file = 'jwt'\n{setting}\n[network]\nchain = '0x{:064x}'\n\
                 grid = 512\ncommittee = 400\nsamples = 75\nslot_ms = {slot_ms}\nnotice_ms = 1000\ndeadline_ms = 1000",
                0
            );
            read_mbit(&Config::parse(&text).unwrap()).ok()
        };
        assert_eq!(rate(12_000, ""), Some(100.0));
        assert!(rate(2000, "") > Some(268.0));
        assert_eq!(rate(2000, "gateway.read_mbit = 100"), None);
        assert_eq!(rate(12_000, "gateway.read_mbit = 5\narchive.audit = false"), Some(5.0));
    }
}
