//! The view, between one run of a node and the next.
//!
//! A node that discovers its peers keeps a list of them beside its verdicts. After a restart it
//! proves those addresses again, which takes seconds and does not need its boot node to be up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use larkspur_protocol::{AddressBook, Endpoint, Role};
use larkspur_store::RealFolder;
use larkspur_wire::Contact;
use tokio::task::{block_in_place, spawn_blocking};
use tokio::time::sleep;

use super::config::Config;
use super::files;
use crate::error::InvalidSetting;
use crate::runtime::Handle;
use crate::state::{NodeState, Standing};

/// How often the node state's copy of the view is brought up to date, and how often the list is.
const COPY_EVERY: Duration = Duration::from_millis(500);
const SAVE_EVERY: Duration = Duration::from_secs(2);

/// The peers to start with: those that the operator vouches for.
pub(super) fn first_addresses(config: &Config) -> Result<AddressBook, InvalidSetting> {
    let vouched = config.discovery.peers_file.as_deref().map(files::read_peers).transpose();
    let vouched = vouched.map_err(|error| InvalidSetting::new("discovery.peers_file", error))?;
    Ok(AddressBook::new(in_order(vouched.iter().flatten())))
}

/// The peers' addresses that the last run saved. They may be missing, damaged or out of date, and
/// discovery makes up for that.
pub(super) fn remembered(config: &Config) -> AddressBook {
    AddressBook::new(files::read_peers(&config.data_dir.join(files::PEERS)).unwrap_or_default())
}

/// Keeps the node state's peers up to date with the machine's view.
pub(super) async fn track<R: Role + 'static>(machine: Handle<Endpoint<R>>, state: NodeState) {
    let copy = |machine: &mut Endpoint<R>, _| {
        let (view, own) = (machine.env().view(), machine.env().own_address());
        let peers: Vec<_> = view.contacts().copied().collect();
        let standing =
            Standing { addresses: own.believed(), answers: own.answers(), ..Standing::default() };
        (peers, view.second_contacts().collect(), own.untold().collect::<Vec<_>>(), standing)
    };
    while let Ok((mut peers, seconds, untold, standing)) = block_in_place(|| machine.ask(copy)) {
        let (second_addresses, untold) = (AddressBook::new(seconds), untold.into_iter().collect());
        let mut standing = Arc::new(Standing { second_addresses, untold, ..standing });
        state.update(|snapshot| std::mem::swap(&mut snapshot.standing, &mut standing));
        peers.sort_unstable_by_key(|contact| contact.validator);
        if state.read(|snapshot| snapshot.peers.clone()).contacts() != peers {
            state.set_peers(Arc::new(AddressBook::new(peers)));
        }
        sleep(COPY_EVERY).await;
        state.wait_until_idle().await;
    }
}

/// Keeps the list in `folder` up to date with the node state's peers.
///
/// A validator that has not answered in this run keeps its `remembered` address, so a node that
/// restarts while the others are down does not forget them.
pub(super) async fn save(folder: RealFolder, remembered: Arc<AddressBook>, state: NodeState) {
    let mut saved = Arc::default();
    loop {
        sleep(SAVE_EVERY).await;
        state.wait_until_idle().await;
        let (peers, sets) = state.read(|snapshot| (snapshot.peers.clone(), snapshot.sets.clone()));
        if Arc::ptr_eq(&peers, &saved) || sets.is_empty() {
            continue;
        }
        let is_named = |it: &&Contact| sets.values().any(|set| set.contains(it.validator));
        let list = in_order(remembered.contacts().iter().filter(is_named).chain(peers.contacts()));
        let folder = folder.clone();
        match spawn_blocking(move || files::write_peers(&folder, &list)).await {
            Ok(Err(error)) => tracing::debug!(%error, "the list of peers was not kept"),
            _ => saved = peers,
        }
    }
}

/// The last contact of each validator, in the order of their numbers.
fn in_order<'a>(contacts: impl Iterator<Item = &'a Contact>) -> Vec<Contact> {
    let by_number: BTreeMap<_, _> = contacts.map(|it| (it.validator, *it)).collect();
    by_number.into_values().collect()
}
