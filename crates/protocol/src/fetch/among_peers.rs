//! The engine as a validator uses it, with sources drawn from its view.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use larkspur_wire::{Message, SlotInfo, Validator, ValidatorSet};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::{Fetcher, Holders, Subject};
use crate::endpoint::Env;
use crate::machine::Dropped;
use crate::peers::Custodians;

/// A [`Fetcher`] that finds its own sources.
#[derive(Debug)]
pub(crate) struct NodeFetcher {
    fetcher: Fetcher,
    validators: Arc<ValidatorSet>,
    /// Worked out only once lines are wanted, since it takes a hash for every peer.
    custodians: Option<Custodians>,
}

impl NodeFetcher {
    /// An engine that fills at most `downlink_share` of the node's downlink.
    pub fn new(env: &mut Env, subject: Subject, info: &SlotInfo, downlink_share: f64) -> Self {
        let rate = (env.link().down_bits_per_s as f64 * downlink_share) as u64;
        Self {
            fetcher: Fetcher::new(subject, rate, env.rng.random()),
            validators: info.validators.clone(),
            custodians: None,
        }
    }

    /// Takes in a page, or cells with their proof.
    pub fn receive_proven(&mut self, env: &mut Env, message: &Message) -> Result<(), Dropped> {
        let (now, (keys, work)) = (env.now(), env.verifier());
        self.fetcher.receive(now, message, keys, work)
    }

    /// Runs the engine's timers. Peers are tried in a secret order, the preferred ones first.
    pub fn tick_among_peers(
        &mut self,
        env: &mut Env,
        is_preferred: impl Fn(Holders, Validator) -> bool,
    ) {
        self.fetcher.tick(env.now());
        let trials = self.fetcher.sources.stake.trials;
        while let Some(holders) = self.fetcher.next_shortage() {
            let mut peers = self.peers(env, holders);
            peers.sort_by_cached_key(|&peer| !is_preferred(holders, peer));
            let is_new = |&peer: &Validator| self.fetcher.add_source(holders, peer, None);
            peers.into_iter().filter(is_new).take(trials).for_each(drop);
        }
    }

    fn peers(&mut self, env: &mut Env, holders: Holders) -> Vec<Validator> {
        let Holders::Of(band) = holders else {
            return (0..self.fetcher.sources.stake.trials)
                .filter_map(|_| env.draw_peer(&self.validators))
                .collect();
        };
        let context = &self.fetcher.subject.context;
        let custodians =
            self.custodians.get_or_insert_with(|| env.view().custodians(context, &self.validators));
        let mut peers = custodians.of(env.view(), band);
        peers.shuffle(&mut env.rng);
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
