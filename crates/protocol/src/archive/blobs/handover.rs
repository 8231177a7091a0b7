//! Handing a held blob on to the custodians that lack their columns.
//!
//! It goes in rounds. In each, the holder offers every band to one more of its custodians, and
//! sends the band to each that accepts. After an honest slot nobody accepts, and it all costs a few
//! hundred small datagrams.
//!
//! A holder cannot tell an honest custodian from a colluder who accepts and keeps nothing, nor
//! believe one who says that the band is safe. So it draws the custodians itself, in secret, and
//! makes as many rounds as it takes for honest ones to get half of the columns all but certainly.
//! Nor can it tell custodians with no need from a link that is down, so it does it all again later.
//!
//! Invariant: nothing that a peer says adds a round, ends the rounds, or earns it more than it
//! was offered.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use larkspur_grid::{Axis, Manifest, page_count, pages_needed};
use larkspur_wire::{Band, Cells, HeaderId, Message, SlotInfo, Time, Validator, ValidatorSet};
use rand::seq::SliceRandom;

use crate::archive::serve::BandCache;
use crate::endpoint::Env;
use crate::machine::{Custody, Dropped};
use crate::tuning::blobs::{
    HANDOVER_FAILURE_BITS, HANDOVER_PAUSES, HANDOVER_SPAN, HANDOVER_SPARE_SHARE, ROUND_GAP,
};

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
    /// The bands that may fail to reach an honest custodian, with half of the columns still there.
    spare_bands: usize,
    /// This round's offers that have yet to be sent.
    unsent: Vec<Validator>,
    /// This round's offers that have not been accepted.
    open: BTreeMap<Validator, Band>,
    /// This round's takers. They are served by band, so that it gains nothing to accept early.
    parcels: BTreeMap<Band, Parcel>,
    /// The earliest time for the next round, which also waits for the last parcel.
    round_at: Time,
    /// The pauses after which all the rounds have yet to be made again.
    pauses: std::slice::Iter<'static, Duration>,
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
            spare_bands: usize::from(context.bands / 2),
            unsent: Vec::new(),
            open: BTreeMap::new(),
            parcels: BTreeMap::new(),
            round_at: info.live_until() + ROUND_GAP,
            pauses: HANDOVER_PAUSES.iter(),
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
            if self.is_enough(env) {
                let Some(&pause) = self.pauses.next() else { return false };
                (self.rounds_begun, self.round_at) = (0, now + pause);
                return true;
            }
            let next = |(band, peers): &mut (Band, VecDeque<_>)| {
                let place = peers.iter().position(|&peer| env.view().is_validated(peer))?;
                peers.rotate_left(place + 1);
                Some((*peers.back()?, *band))
            };
            self.open = self.bands.iter_mut().filter_map(next).collect();
            self.unsent = self.open.keys().copied().collect();
            (self.rounds_begun, self.round_at) = (self.rounds_begun + 1, now + ROUND_GAP);
        }
        true
    }

    pub fn wake_at(&self) -> Option<Time> {
        let is_idle = self.unsent.is_empty() && self.parcels.is_empty();
        Some(if is_idle { self.round_at.min(self.ends_at) } else { self.ends_at })
    }

    /// Takes a custodian's acceptance of this round's offer.
    pub fn accepted(&mut self, to: Validator, lacks_manifest: bool) -> Result<(), Dropped> {
        let band = self.open.remove(&to).ok_or(Dropped::Misdirected)?;
        self.parcels.insert(band, Parcel { to, lacks_manifest, pages_sent: 0, pairs_sent: 0 });
        Ok(())
    }

    /// Whether anybody waits for columns, which takes the blob in memory.
    pub fn has_takers(&self) -> bool {
        !self.parcels.is_empty()
    }

    /// The next offer, or else the next datagram of a parcel if `cache` has the blob.
    pub fn next_message(
        &mut self,
        env: &mut Env,
        cache: &mut BandCache,
    ) -> Option<(Validator, Message)> {
        if let Some(to) = self.unsent.pop() {
            // A live slot may have held the offers up, and their answers need their time.
            self.round_at = env.now() + ROUND_GAP;
            return Some((to, Message::Offer { slot: self.slot, header: self.header.tag() }));
        }
        while let Some(mut first) = self.parcels.first_entry() {
            let Custody { manifest, lines, .. } = cache.blob(self.slot)?;
            let (band, manifest) = (*first.key(), manifest.clone());
            // If the builder has committed to some columns wrongly, more of the rest must arrive.
            let spare_columns = lines.len() - manifest.context().side.half();
            self.spare_bands = spare_columns / usize::from(band.width);
            match first.get_mut().next_message(env, cache, &manifest, band) {
                Some(message) => return Some((first.get().to, message)),
                None => first.remove(),
            };
        }
        None
    }

    /// Whether it is all but certain that no more than the spare bands went only to useless
    /// custodians. There are fewer than `2^bands` ways to choose one band more than that.
    ///
    /// A custodian is useless if it colludes or is down, and the view may have every colluder.
    fn is_enough(&self, env: &Env) -> bool {
        let known = env.view().peers(&self.validators).count();
        let honest = env.network().premises(self.validators.len(), known).honest();
        let useless_share = 1.0 - f64::from(honest) / known.max(1) as f64;
        let draws = self.rounds_begun * (self.spare_bands + 1);
        let failure_bits = -useless_share.log2() * draws as f64 - self.bands.len() as f64;
        let in_view =
            |peers: &VecDeque<_>| peers.iter().filter(|&&it| env.view().is_validated(it)).count();
        let custodians_max = self.bands.iter().map(|(_, peers)| in_view(peers)).max();
        failure_bits >= HANDOVER_FAILURE_BITS || Some(self.rounds_begun) >= custodians_max
    }
}

impl Parcel {
    /// The next page or pair. The columns take turns, so that a burst of loss is shared among them.
    fn next_message(
        &mut self,
        env: &mut Env,
        cache: &mut BandCache,
        manifest: &Manifest,
        band: Band,
    ) -> Option<Message> {
        let (slot, side) = (manifest.context().slot, manifest.context().side);
        if self.lacks_manifest
            && self.pages_sent < with_spare(pages_needed(side)).min(page_count(side))
        {
            self.pages_sent += 1;
            return cache.page(env, slot, self.pages_sent as u16 - 1).map(Message::Page);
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
            if let Some(column) = cache.line(env.now(), slot, line) {
                let proven = column.prove(first, 2).into();
                return Some(Message::Cells(Cells { slot, line, first, count: 2, proven }));
            }
        }
    }
}

/// How many datagrams are sent where `needed` must arrive. Nobody asks again for what is lost.
fn with_spare(needed: usize) -> usize {
    needed + 2 + needed / HANDOVER_SPARE_SHARE
}
