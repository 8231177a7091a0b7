//! A node's keys for settlement, and the start of its signer.

use std::sync::Arc;

use larkspur_runtime::{InputSender, tasks};
use larkspur_settlement::{Registration, SecretKey};
use larkspur_signers::{Desk, RegistrationJson, Signer};
use larkspur_store::Folder;
use larkspur_wire::{Keys, Network, PublicKey, Validator};

use super::config::Config;
use super::key;
use crate::error::InvalidSetting;

/// The keys that the node may sign with, and the registration of the last.
fn keys(
    config: &Config,
    seed: &[u8; 32],
) -> Result<(Vec<SecretKey>, Registration), InvalidSetting> {
    let mut keys = vec![SecretKey::from_seed(seed)];
    for file in &config.signer_key_files {
        let seed = key::read(file, config.key_password_file.as_deref());
        keys.push(SecretKey::from_seed(
            &seed.map_err(|error| InvalidSetting::new("signer_key_files", error))?,
        ));
    }
    let own = larkspur_wire::SecretKey::from_seed(seed).public();
    let owner = config.validator_key.map_or(own, |key| PublicKey(key.0));
    let registration = keys[keys.len() - 1].register(&Network::from(config.network).chain, &owner);
    Ok((keys, registration))
}

/// What the node of `config` has to give its chain, to be drawn as a signer.
pub fn registration(config: &Config) -> Result<RegistrationJson, InvalidSetting> {
    Ok(keys(config, &config.read_key()?)?.1.into())
}

/// Starts the signer, which rests until a term has this node, and gives its registration.
pub(super) fn start(
    config: &Config,
    (me, seed): (Validator, &[u8; 32]),
    desk: Arc<Desk>,
    send_input: InputSender,
    folder: Arc<dyn Folder>,
) -> Result<(Validator, Registration), InvalidSetting> {
    let ((keys, registration), pledges) = (keys(config, seed)?, config.data_dir.join("signed"));
    tasks::spawn(Signer { desk, me, keys, send_input, holdings: Arc::new(folder), pledges }.run());
    Ok((me, registration))
}
