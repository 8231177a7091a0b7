//! Handing a held blob on to the custodians that lack their columns.
//!
//! It goes in rounds. In each, the holder offers every band to one more of its custodians, and
//! sends the band to each that accepts. After an honest slot nobody accepts, and it all costs a few
//! thousand small datagrams.
//!
//! A holder cannot tell an honest custodian from a colluder who accepts and keeps nothing. And if
//! nobody accepts, it cannot tell whether nobody needs the blob, or its own link is down or lossy.
//! So it draws the custodians itself, in secret, and never concludes that it has done enough.
//! Rounds that nobody accepts only grow rarer, and each round sends more spare cells than the last.
//!
//! Invariant: nothing that a peer says ends the rounds, prolongs them, or earns it more than it
//! was offered.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use larkspur_grid::{Axis, page_count, pages_needed};
use larkspur_wire::{Band, Cells, HeaderId, Message, SlotInfo, Time, Validator, ValidatorSet};
use rand::seq::SliceRandom;

use crate::archive::serve::Cached;
use crate::endpoint::Env;
use crate::machine::Dropped;
use crate::tuning::blobs::{HANDOVER_SPAN, HANDOVER_SPARE_SHARE, ROUND_GAP};

/// One held blob, on its way to its custodians.
#[derive(Debug)]
pub(super) struct Handover {
    pub slot: u64,
    pub rounds_begun: usize,
    header: HeaderId,
    /// Each band, with all its custodians in the order of their next offers. Those that are not in
    /// the view when their turn comes are passed over, since a view can be empty after a restart.
    bands: Vec<(Band, VecDeque<Validator>)>,
    validators: Arc<ValidatorSet>,
    /// This round's offers that have yet to be sent.
    unsent: Vec<Validator>,
    /// This round's offers that have not been accepted.
    open: BTreeMap<Validator, Band>,
    /// What is being sent to the *takers*: the custodians that have accepted this round's offers.
    /// They are served in the order of their bands, so that a colluder gains nothing by accepting
    /// early.
    parcels: BTreeMap<Band, Parcel>,
    /// The earliest time for the next round, which also waits for the last parcel.
    round_at: Time,
    begins_at: Time,
    ends_at: Time,
}

/// What one taker is sent: the manifest if it lacks that, and then its band.
#[derive(Debug)]
struct Parcel {
    to: Validator,
    lacks_manifest: bool,
    pages_sent: usize,
    pairs_sent: usize,
}

impl Handover {
    /// Draws the order in which each band's custodians get their offers.
    pub fn new(env: &mut Env, info: &SlotInfo, header: HeaderId) -> Self {
        let begins_at = env.now().max(info.live_until() + ROUND_GAP);
        let context = info.context(&env.network());
        let custodians = env.view().custodians(&context, &info.validators);
        let shuffled = |band| {
            let mut peers = custodians.all(band).to_vec();
            peers.shuffle(&mut env.rng);
            (band, peers.into())
        };
        Self {
            slot: info.slot,
            rounds_begun: 0,
            header,
            bands: Band::all(&context, Axis::Column).map(shuffled).collect(),
            validators: info.validators.clone(),
            unsent: Vec::new(),
            open: BTreeMap::new(),
            parcels: BTreeMap::new(),
            round_at: begins_at,
            begins_at,
            ends_at: info.start + HANDOVER_SPAN,
        }
    }

    /// Begins a round if one is due, and says whether the handover goes on.
    pub fn tick(&mut self, env: &Env) -> bool {
        let now = env.now();
        if self.wake_at().is_some_and(|at| at <= now) {
            if now >= self.ends_at {
                return false;
            }
            let next = |(band, peers): &mut (Band, VecDeque<_>)| {
                let place = peers.iter().position(|&peer| env.view().is_validated(peer))?;
                peers.rotate_left(place + 1);
                Some((*peers.back()?, *band))
            };
            self.open = self.bands.iter_mut().filter_map(next).collect();
            self.unsent = self.open.keys().copied().collect();
            self.rounds_begun += 1;
            self.round_at = now + self.pause(env);
        }
        true
    }

    /// The time to the next round, unless somebody accepts. It grows with the handover's age, and
    /// more slowly for a view with few honest validators, which takes more rounds to reach them.
    fn pause(&self, env: &Env) -> Duration {
        let known = env.view().peers(&self.validators).count();
        let honest = env.network().premises(self.validators.len(), known).honest();
        ROUND_GAP.max(env.now().since(self.begins_at) * honest / known.max(1) as u32)
    }

    pub fn wake_at(&self) -> Option<Time> {
        let is_idle = self.unsent.is_empty() && self.parcels.is_empty();
        Some(if is_idle { self.round_at.min(self.ends_at) } else { self.ends_at })
    }

    /// Takes a custodian's acceptance of this round's offer.
    pub fn accepted(
        &mut self,
        now: Time,
        to: Validator,
        lacks_manifest: bool,
    ) -> Result<(), Dropped> {
        let band = self.open.remove(&to).ok_or(Dropped::Misdirected)?;
        self.round_at = self.round_at.min(now + ROUND_GAP);
        self.parcels.insert(band, Parcel { to, lacks_manifest, pages_sent: 0, pairs_sent: 0 });
        Ok(())
    }

    /// Whether anybody waits for columns, which takes the blob in memory.
    pub fn has_takers(&self) -> bool {
        !self.parcels.is_empty()
    }

    /// The next of this round's offers.
    pub fn next_offer(&mut self, now: Time) -> Option<(Validator, Message)> {
        let to = self.unsent.pop()?;
        // A live slot may have held the offers up, and their answers need their time.
        self.round_at = self.round_at.max(now + ROUND_GAP);
        Some((to, Message::Offer { slot: self.slot, header: self.header.tag() }))
    }

    /// The next datagram for a taker, out of `blob`.
    pub fn next_datagram(
        &mut self,
        env: &mut Env,
        blob: &mut Cached,
    ) -> Option<(Validator, Message)> {
        while let Some(mut first) = self.parcels.first_entry() {
            let band = *first.key();
            match first.get_mut().next_message(env, blob, band, self.rounds_begun) {
                Some(message) => return Some((first.get().to, message)),
                None => first.remove(),
            };
        }
        // The next round may have waited for the last parcel.
        self.tick(env).then(|| self.next_offer(env.now()))?
    }
}

impl Parcel {
    /// The next page or pair. The columns take turns, so that a burst of loss is shared among them.
    fn next_message(
        &mut self,
        env: &mut Env,
        blob: &mut Cached,
        band: Band,
        round: usize,
    ) -> Option<Message> {
        // A taker does not ask again for what is lost, so it is sent more than it needs.
        let with_spare = |needed| needed + 2 + round * needed / HANDOVER_SPARE_SHARE;
        let manifest = &blob.custody.manifest;
        let (slot, side) = (manifest.context().slot, manifest.context().side);
        if self.lacks_manifest
            && self.pages_sent < with_spare(pages_needed(side)).min(page_count(side))
        {
            self.pages_sent += 1;
            return Some(Message::Page(blob.page(env, self.pages_sent as u16 - 1)));
        }
        // Nobody needs the zeros between the used rows and the parity rows.
        let used_rows = manifest.layout().used_rows();
        let pairs = (0..used_rows).step_by(2).chain((side.half()..side.get()).step_by(2));
        let pairs = pairs.take(with_spare(used_rows.div_ceil(2)));
        let width = usize::from(band.width);
        loop {
            let first = pairs.clone().nth(self.pairs_sent / width)? as u16;
            let line = band.lines().nth(self.pairs_sent % width)?;
            self.pairs_sent += 1;
            if let Some(column) = blob.line(line) {
                let proven = column.prove(first, 2).into();
                return Some(Message::Cells(Cells { slot, line, first, count: 2, proven }));
            }
        }
    }
}
