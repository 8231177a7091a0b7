//! The keys that secure a process's datagrams, and whether they are those that the chain has named.

use std::sync::Arc;

use larkspur_chain_view::finding::{Check, Finding, Outcome};
use larkspur_chain_view::snapshot::Snapshot;
use larkspur_chain_view::state::NodeState;
use larkspur_text::json::Hex;
use larkspur_wire::{KeyRing, Validator};

use super::config::Config;
use super::{key, reload};
use crate::error::InvalidSetting;

const SETTING: &str = "network_key_files";

/// The key with this `seed`, and the network keys. A reload adds those that are then listed.
pub(super) fn ring(config: &Config, seed: &[u8; 32]) -> Result<Arc<KeyRing>, InvalidSetting> {
    let ring = Arc::new(KeyRing::from_seed(seed));
    let shared = ring.clone();
    let load = move |config: &Config| {
        let password = config.key_password_file.as_deref();
        let seeds = config.network_key_files.iter().map(|file| key::read(file, password));
        let seeds: Result<Vec<_>, _> = seeds.collect();
        shared.add_network_keys(&seeds.map_err(|error| InvalidSetting::new(SETTING, error))?);
        Ok(())
    };
    load(config)?;
    reload::register(config, SETTING, load);
    Ok(ring)
}

/// Keeps the check `keys` up to date, so that an operator hears of a missing key before it is needed.
pub(super) async fn watch(me: Validator, ring: Arc<KeyRing>, state: NodeState) {
    tokio::join!(watch_named(me, &ring, &state), watch_in_force(me, &ring, &state));
}

/// Keeps the process unready while its peers cannot hear it.
async fn watch_in_force(me: Validator, ring: &KeyRing, state: &NodeState) {
    loop {
        let news = state.wait_for(|snapshot| {
            let in_force = snapshot.schedule.latest_set()?.network_key(me);
            let is_lacking = in_force.is_some_and(|key| ring.get(key).is_none());
            (is_lacking != snapshot.lacks_network_key).then_some(is_lacking)
        });
        let is_lacking = news.await;
        state.update(|snapshot| snapshot.lacks_network_key = is_lacking);
    }
}

async fn watch_named(me: Validator, ring: &KeyRing, state: &NodeState) {
    loop {
        let news = state.wait_for(|snapshot| {
            let finding = judge(me, ring, snapshot)?;
            (snapshot.findings.get(&Check::Keys) != Some(&finding)).then_some(finding)
        });
        let finding = news.await;
        if finding.outcome == Outcome::Failed {
            tracing::error!("{}", finding.message);
        }
        state.update(|snapshot| _ = snapshot.findings.insert(Check::Keys, finding));
    }
}

fn judge(me: Validator, ring: &KeyRing, snapshot: &Snapshot) -> Option<Finding> {
    let sets = snapshot.schedule.sets.range(snapshot.schedule.latest_set()?.first_slot()..);
    let mut named = sets.filter_map(|(first_slot, set)| Some((first_slot, set.network_key(me)?)));
    Some(match named.find(|(_, key)| ring.get(key).is_none()) {
        None if let Some(term) = snapshot.term_without_key => Check::Keys.failed(format!(
            "it cannot sign for settlement in term {term}: add the key file that it registered with to `signer_key_files`, and restart"
        )),
        None => Check::Keys.passed("it has every network key that the chain has named for it"),
        Some((first_slot, key)) => Check::Keys.failed(format!(
            "from slot {first_slot} peers hear it only under the key {}: add that to `{SETTING}`, and send SIGHUP",
            Hex(key.0)
        )),
    })
}
