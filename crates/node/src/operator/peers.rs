//! The view, between one run of a node and the next.
//!
//! A node that discovers its peers keeps two lists of them beside its verdicts, so that a restart does
//! not need its boot node to be up. One has every address that it has ever proven, as hints to be
//! proven again. Colluders can refuse that, so the other has the view itself, which a run that starts
//! soon after, at the same address, takes over as it is. Some of discovery's records are kept too, since
//! an address is not enough to ask a peer for others or for a report on the chain.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use discv5::Enr;
use larkspur_chain_view::snapshot::Standing;
use larkspur_chain_view::state::NodeState;
use larkspur_discovery::Service;
use larkspur_protocol::{AddressBook, Endpoint, Machine, Role};
use larkspur_runtime::{Handle, system_time};
use larkspur_store::RealFolder;
use larkspur_wire::{Contact, Time};
use tokio::task::{block_in_place, spawn_blocking};
use tokio::time::sleep;

use super::config::Config;
use super::files::{self, Place};
use crate::error::InvalidSetting;

/// How often the node state's copy of the view is brought up to date, and how often the list is.
const COPY_EVERY: Duration = Duration::from_millis(500);
const SAVE_EVERY: Duration = Duration::from_secs(2);
/// How often the saved view is dated anew, if it has not changed.
const REDATE_EVERY: Duration = Duration::from_secs(60);
/// The oldest view that is taken over. A peer that has moved since is out of reach and yet counts as
/// known, so there must not have been time for many to move.
const VIEW_AGE_MAX: Duration = Duration::from_secs(600);

/// How many of discovery's records are kept.
const RECORDS_KEPT: usize = 64;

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

/// The view that the last run saved, if that was shortly before `now` and in this `place`. At another
/// address, peers that have moved meanwhile could not tell it so.
pub(super) fn last_view(folder: &Path, place: Place, now: Time) -> Vec<Contact> {
    match files::read_view(folder) {
        Ok((its_place, at, peers)) if its_place == place && is_fresh(at, now) => peers,
        _ => Vec::new(),
    }
}

/// Whether a run on `folder` had peers shortly before `now`.
pub(super) fn has_just_run(folder: &Path, now: Time) -> bool {
    files::read_view(folder).is_ok_and(|(_, at, _)| is_fresh(at, now))
}

fn is_fresh(saved_at: Time, now: Time) -> bool {
    now.since(saved_at).max(saved_at.since(now)) <= VIEW_AGE_MAX
}

/// Keeps the view in `folder` up to date with the machine's.
pub(super) async fn save_view<R: Role + 'static>(
    folder: RealFolder,
    machine: Handle<Endpoint<R>>,
    state: NodeState,
) {
    let (mut saved, mut saved_at) = (Vec::new(), Instant::now());
    let copy = |it: &mut Endpoint<R>, _| (Place::of(it.env()), it.peers_to_keep());
    // Until the join the machine has not taken the last run's view over.
    state.wait_for(|snapshot| snapshot.outlook).await;
    loop {
        sleep(SAVE_EVERY).await;
        state.wait_until_idle().await;
        let Ok((place, peers)) = block_in_place(|| machine.ask(copy)) else { return };
        let peers = in_order(peers.iter());
        if peers.is_empty() || (peers == saved && saved_at.elapsed() < REDATE_EVERY) {
            continue;
        }
        match block_in_place(|| files::write_view(&folder, place, system_time(), &peers)) {
            Ok(()) => (saved, saved_at) = (peers, Instant::now()),
            Err(error) => tracing::debug!(%error, "the view was not kept"),
        }
    }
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
        let (peers, sets) =
            state.read(|snapshot| (snapshot.peers.clone(), snapshot.schedule.sets.clone()));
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

/// Keeps the records in `folder` up to date with those that `service` has of peers in the view.
pub(super) async fn save_records(folder: RealFolder, service: Arc<Service>, state: NodeState) {
    let mut saved = Vec::new();
    loop {
        sleep(state.timing().slot()).await;
        state.wait_until_idle().await;
        let peers = state.read(|snapshot| snapshot.peers.clone());
        let mut records = service.informants.among(&peers, service.discv5().table_entries_enr());
        // They come in random order, which is a fair choice, but no reason to write again.
        let all: BTreeSet<_> = records.iter().map(|it| (it.node_id().raw(), it.seq())).collect();
        let is_kept = |it: &Enr| all.contains(&(it.node_id().raw(), it.seq()));
        records.truncate(RECORDS_KEPT);
        if records.is_empty() || (records.len() == saved.len() && saved.iter().all(is_kept)) {
            continue;
        }
        let (folder, lines) = (folder.clone(), Vec::from_iter(records.iter().map(Enr::to_base64)));
        match spawn_blocking(move || files::write_records(&folder, &lines)).await {
            Ok(Err(error)) => tracing::debug!(%error, "discovery's records were not kept"),
            _ => saved = records,
        }
    }
}

/// The last contact of each validator, in the order of their numbers.
fn in_order<'a>(contacts: impl Iterator<Item = &'a Contact>) -> Vec<Contact> {
    let by_number: BTreeMap<_, _> = contacts.map(|it| (it.validator, *it)).collect();
    by_number.into_values().collect()
}

#[cfg(test)]
mod tests {
    use larkspur_wire::Validator;

    use super::*;

    #[test]
    fn a_view_is_taken_over_only_soon_after_on_its_own_chain_and_at_the_same_address() {
        let (folder, at) = (tempfile::tempdir().unwrap(), Time(1 << 50));
        let peers = [Contact { validator: Validator(7), address: ([192, 0, 2, 7], 9300).into() }];
        let here = Place { chain: [1; 32], address: Some(([192, 0, 2, 1], 9300).into()) };
        assert_eq!(last_view(folder.path(), here, at), []);
        files::write_view(&RealFolder::open(folder.path()).unwrap(), here, at, &peers).unwrap();
        assert_eq!(last_view(folder.path(), here, at + VIEW_AGE_MAX), peers);
        let stale = VIEW_AGE_MAX + Duration::from_secs(1);
        let moved = Place { address: Some(([192, 0, 2, 2], 9300).into()), ..here };
        let other_chain = Place { chain: [2; 32], ..here };
        for (place, now) in [(moved, at), (other_chain, at), (here, at + stale), (here, at - stale)]
        {
            assert_eq!(last_view(folder.path(), place, now), []);
        }
    }
}
