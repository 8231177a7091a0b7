//! Sending a [`Herald`]'s polls. Others' safety rests on them, so every node sends them, whether or
//! not it listens.

use std::time::Duration;

use larkspur_verdict::{Herald, Question, Start};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::pace::Pace;
use super::{is_witness, premises};
use crate::node::context::Addressed;
use crate::tuning::roll_call::{SHOW_BATCHES_PER_S, SPARE_BATCHES_PER_S, SPARE_SHOWS};
use crate::wire::{Message, Poll};
use crate::{Env, Header, HeaderTag, SlotInfo, Time, Validator};

/// This node's showing of the header that it stays with.
pub(super) struct Showing {
    pub herald: Herald,
    header: (HeaderTag, Header),
    /// The peers that have not been tried, in a secret order.
    peers: Vec<Validator>,
    /// The pace of the first polls, and of those that go on until enough are seen to have left.
    paces: [Pace; 2],
}

impl Showing {
    pub fn new(
        env: &mut Env,
        (info, start): (&SlotInfo, Start),
        mut peers: Vec<Validator>,
        header: (HeaderTag, Header),
    ) -> Self {
        let herald =
            Herald::new(&premises(&env.network(), info.validators.len(), peers.len()), start);
        peers.shuffle(&mut env.rng);
        let pace = |per_s| Pace::new(Duration::from_secs(1) / per_s, env.now());
        Self { herald, header, peers, paces: [SHOW_BATCHES_PER_S, SPARE_BATCHES_PER_S].map(pace) }
    }

    /// The next poll that is due.
    pub fn next(&mut self, env: &mut Env, info: &SlotInfo) -> Option<Addressed> {
        if self.herald.spread_at().is_some() || self.peers.is_empty() {
            self.peers = Vec::new();
            return None;
        }
        let is_slow = self.herald.spare().is_some_and(|it| it >= SPARE_SHOWS)
            || env.now() < self.herald.begins_at().into();
        let is_due =
            self.herald.is_in_batch() || self.paces[usize::from(is_slow)].take_turn(env.now());
        if !is_due || env.now() < self.herald.begins_at().into() {
            return None;
        }
        let peer = std::iter::from_fn(|| self.peers.pop()).find(|&it| is_witness(env, info, it))?;
        let (nonce, (header, signed)) = (env.rng.random(), self.header);
        self.herald.sent(env.now().into(), nonce);
        let (question, signed) = (Question::Witness, Some(Box::new(signed)));
        Some((peer, Message::Poll(Poll { slot: info.slot, question, header, nonce, signed })))
    }

    pub fn tick(&mut self, now: Time) {
        self.paces.iter_mut().for_each(|pace| pace.tick(now));
    }

    pub fn wake_at(&self) -> Option<Time> {
        Time::earliest(self.paces.iter().map(Pace::wake_at))
    }
}
