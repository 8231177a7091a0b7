//! A node's keys for settlement, and the start of its signer.

use std::fs::{self, DirEntry};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use larkspur_runtime::{InputSender, tasks};
use larkspur_settlement::{Registration, SecretKey};
use larkspur_signers::{Desk, RegistrationJson, Signer};
use larkspur_store::{Folder, RealFolder};
use larkspur_wire::{Keys, Network, PublicKey, Validator};
use tokio::task::spawn_blocking;

use super::config::Config;
use super::{key, reload};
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
    let (inherited, seed) = (Inherited(config.data_dir.join("signer-keys")), *seed);
    let reloaded = inherited.clone();
    reload::register(config, "signer's keys", move |config| {
        reloaded
            .pass_on(config, &seed)
            .map_err(|error| InvalidSetting::new("network_key_files", error))
    });
    let (config, down_bits_per_s) = (config.clone(), config.link.rates().down_bits_per_s);
    let inherit = move || {
        if let Err(error) = inherited.pass_on(&config, &seed) {
            tracing::error!(%error, "cannot keep its signer's key for the next `key_file`");
        }
        inherited.read(&seed)
    };
    tasks::spawn(async move {
        let keys = [keys, spawn_blocking(inherit).await.unwrap_or_default()].concat();
        let holdings = Arc::new(folder);
        Signer { desk, me, keys, send_input, holdings, down_bits_per_s, pledges }.run().await;
    });
    Ok((me, registration))
}

/// The signer's keys that follow from earlier `key_file`s.
///
/// A term names a key until it expires, but a network key can be replaced at any time. So each
/// signer's key is kept in this folder, under a password that follows from the network key that may
/// replace its file. The folder alone betrays nothing.
#[derive(Clone)]
struct Inherited(PathBuf);

impl Inherited {
    /// The keys that were left to the `key_file` with this `seed`. This blocks.
    fn read(&self, seed: &[u8; 32]) -> Vec<SecretKey> {
        let (folder, password) = self.place(seed);
        let open = |file: io::Result<DirEntry>| {
            let secret = key::decrypt(&fs::read_to_string(file.ok()?.path()).ok()?, &password)?;
            SecretKey::from_bytes(&secret).ok()
        };
        fs::read_dir(folder).into_iter().flatten().filter_map(open).collect()
    }

    /// Leaves the keys of the `key_file` with this `seed` to each of `network_key_files`. This blocks.
    fn pass_on(&self, config: &Config, seed: &[u8; 32]) -> io::Result<()> {
        for file in &config.network_key_files {
            let heir =
                key::read(file, config.key_password_file.as_deref()).map_err(io::Error::other)?;
            let (folder, password) = self.place(&heir);
            let has = Vec::from_iter(self.read(&heir).iter().map(SecretKey::public));
            let own = self.read(seed).into_iter().chain([SecretKey::from_seed(seed)]);
            for key in own.filter(|key| !has.contains(&key.public())) {
                let text =
                    key::encrypt(key.to_bytes(), &password).expect("any secret can be encrypted");
                // A `data_dir` that has been removed must not come back without its lock.
                self.0.parent().map(Path::metadata).transpose()?;
                RealFolder::open(&folder)?.replace(
                    &hex::encode(key.public().to_bytes()),
                    "draft",
                    text.as_bytes(),
                )?;
            }
        }
        Ok(())
    }

    /// The folder and the password of the keys that are left to `seed`.
    fn place(&self, seed: &[u8; 32]) -> (PathBuf, String) {
        let owner = larkspur_wire::SecretKey::from_seed(seed).public();
        (
            self.0.join(hex::encode(owner.0)),
            hex::encode(blake3::derive_key("larkspur inherited signer keys v1", seed)),
        )
    }
}
