//! Taking up some settings anew on SIGHUP, without a restart.
//!
//! Each part that can change while the process runs registers here. A file or a setting that is
//! wrong changes nothing: the log names it, and what was in force stays so. Only an API key that is no
//! longer listed is revoked even then.

use std::path::PathBuf;

use parking_lot::Mutex;

use super::config::Config;
use crate::error::InvalidSetting;

/// Puts one setting of a new configuration in force, or leaves the old one.
type Apply = Box<dyn Fn(&Config) -> Result<(), InvalidSetting> + Send>;

/// The configuration's file, and each setting that can be reloaded from it, under its key.
type Settings = (PathBuf, Vec<(&'static str, Apply)>);

static SETTINGS: Mutex<Option<Settings>> = Mutex::new(None);

/// Has each reload read the file of `config` again, and pass it to `apply`, which is in charge of `key`.
pub(super) fn register(
    config: &Config,
    key: &'static str,
    apply: impl Fn(&Config) -> Result<(), InvalidSetting> + Send + 'static,
) {
    if let Some(file) = &config.file {
        SETTINGS
            .lock()
            .get_or_insert_with(|| (file.clone(), Vec::new()))
            .1
            .push((key, Box::new(apply)));
    }
}

/// Reloads every setting that is registered.
pub(super) fn run() {
    let Some((file, settings)) = &*SETTINGS.lock() else {
        return tracing::info!("SIGHUP: none of this process's settings changes without a restart");
    };
    let config = match Config::load(file) {
        Ok(config) => config,
        Err(error) => return tracing::error!(%error, "SIGHUP: nothing is reloaded"),
    };
    for (key, apply) in settings {
        match apply(&config) {
            Ok(()) => tracing::info!(key, "SIGHUP: reloaded"),
            Err(error) => tracing::error!(key, %error, "SIGHUP: this stays as it was"),
        }
    }
}
