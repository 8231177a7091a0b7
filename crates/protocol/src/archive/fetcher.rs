//! The fetch engine as a validator uses it, with sources drawn from its view.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use larkspur_grid::{Axis, LineId};
use larkspur_wire::{Band, Message, SlotInfo, Validator, ValidatorSet};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::entry::Entry;
use super::serve::is_assigned_server;
use crate::endpoint::Env;
use crate::fetch::{Fetcher, HolderSearch, Holders};
use crate::machine::Custody;
use crate::peers::Custodians;
use crate::tuning::archive::HOLDERS_ASKED_MAX;

/// A [`Fetcher`] that finds its own sources.
#[derive(Debug)]
pub(super) struct NodeFetcher {
    fetcher: Fetcher,
    info: Arc<SlotInfo>,
    /// Worked out only once lines are asked for, since it takes a hash for every peer.
    custodians: Option<Custodians>,
    holders: HolderSearch,
    /// Whether it also turns to custodians whose addresses are unproven, which must be asked as a reader would.
    pub uses_hints: bool,
}

impl NodeFetcher {
    /// An engine for the slot of `entry`, which fills at most `downlink_share` of the downlink.
    /// `known` is any custody of that slot, which saves fetching the manifest.
    pub fn new(env: &mut Env, entry: &Entry, known: Option<&Custody>, downlink_share: f64) -> Self {
        let rate = (env.link().down_bits_per_s as f64 * downlink_share) as u64;
        let mut fetcher = Fetcher::new(entry.subject(env), rate, env.rng.random());
        match known {
            Some(known) => fetcher.set_manifest(known.header, known.manifest.clone()),
            None => fetcher.want_manifest(env.now()),
        }
        Self {
            fetcher,
            info: entry.info.clone(),
            custodians: None,
            holders: HolderSearch::default(),
            uses_hints: false,
        }
    }

    pub fn slot(&self) -> u64 {
        self.info.slot
    }

    pub fn validators(&self) -> &ValidatorSet {
        &self.info.validators
    }

    /// Every column, band after band in a secret order.
    pub fn shuffled_columns(&self, env: &mut Env) -> Vec<LineId> {
        let context = self.info.context(&env.network());
        let mut bands: Vec<_> = Band::all(&context, Axis::Column).collect();
        bands.shuffle(&mut env.rng);
        bands.into_iter().flat_map(Band::lines).collect()
    }

    /// Asks the members, and then other validators of any set, whether they hold the blob. Each that sends
    /// data becomes a source of everything.
    pub fn seek_holders(&mut self, env: &mut Env) {
        let known = env.view().contacts().map(|contact| contact.validator);
        let mut peers: Vec<_> = known.filter(|&peer| env.registry().is_validator(peer)).collect();
        peers.sort_unstable();
        peers.shuffle(&mut env.rng);
        // A holder in the slot's set also hands its blob on unasked.
        peers
            .sort_by_key(|&peer| (!self.info.in_committee(peer), self.validators().contains(peer)));
        peers.truncate(HOLDERS_ASKED_MAX);
        self.ask_if_holders(env, &peers);
    }

    /// Asks each of `peers` once whether it holds the blob.
    pub fn ask_if_holders(&mut self, env: &mut Env, peers: &[Validator]) {
        let question = self.fetcher.question_for_holders(&mut env.rng);
        self.holders.begin_round(peers, &question, &mut env.rng);
    }

    /// The next request to send.
    pub fn next_request(&mut self) -> Option<(Validator, Message)> {
        self.fetcher.next_request().or_else(|| self.holders.next_question())
    }

    /// Takes in a peer's answer, if it is about this slot.
    pub fn receive(&mut self, env: &mut Env, from: Validator, message: &Message) {
        if message.slot() == Some(self.slot()) {
            let (now, (keys, work)) = (env.now(), env.verifier());
            let outcome = self.fetcher.receive(now, Some(from), message, keys, work);
            if outcome.is_ok() && message.is_data() && self.holders.answered(from, message) {
                self.fetcher.add_holder(from);
            }
            outcome.unwrap_or_else(|cause| env.counters.count(cause));
        }
    }

    /// Takes the lines along `axis` that have been found, if there are any.
    pub fn take_custody(&mut self, axis: Axis) -> Option<Custody> {
        let lines = self.fetcher.take_found(axis);
        let (header, manifest) = self.fetcher.manifest().filter(|_| !lines.is_empty())?;
        Some(Custody { header, manifest: manifest.clone(), lines })
    }

    /// Runs the engine's timers. Peers are tried in a secret order, and those that owe this node
    /// an answer come first.
    pub fn tick(&mut self, env: &mut Env) {
        self.fetcher.tick(env.now());
        let (network, me, trials) = (env.network(), env.me().validator, self.stake().trials);
        while let Some(holders) = self.fetcher.next_shortage() {
            let mut peers = self.peers(env, holders);
            peers.sort_by_cached_key(|&peer| !is_assigned_server(&network, &self.info, peer, me));
            let is_new = |&peer: &Validator| self.fetcher.add_source(holders, peer, None);
            peers.into_iter().filter(is_new).take(trials).for_each(drop);
        }
    }

    fn peers(&mut self, env: &mut Env, holders: Holders) -> Vec<Validator> {
        let validators = &self.info.validators;
        let Holders::Of(band) = holders else {
            let mut peers: Vec<_> =
                (0..self.stake().trials).filter_map(|_| env.draw_peer(validators)).collect();
            // Draws by stake soon repeat, and a poor member may be the only one who has the blob.
            if validators.is_staked() {
                let drawn = peers.len();
                peers.extend(self.info.members().filter(|&member| env.view().is_validated(member)));
                peers[drawn..].shuffle(&mut env.rng);
            }
            if self.uses_hints {
                let (known, all) = (peers.len(), validators.numbers().iter().copied());
                peers.extend(all.filter(|&peer| env.has_only_hint(peer)));
                peers[known..].shuffle(&mut env.rng);
            }
            return peers;
        };
        let context = self.info.context(&env.network());
        let custodians =
            self.custodians.get_or_insert_with(|| env.custodians(&context, validators));
        let mut peers = custodians.of(env.view(), band);
        if self.uses_hints {
            peers.extend(custodians.all(band).iter().filter(|&&peer| env.has_only_hint(peer)));
        }
        custodians.shuffle(&mut env.rng, &mut peers, |&peer| peer);
        peers
    }
}

impl Deref for NodeFetcher {
    type Target = Fetcher;

    fn deref(&self) -> &Fetcher {
        &self.fetcher
    }
}

impl DerefMut for NodeFetcher {
    fn deref_mut(&mut self) -> &mut Fetcher {
        &mut self.fetcher
    }
}
