//! Reaching the verdict: everything between this node's header and its decision.
//!
//! "Available" takes every sample, and then either the roll call or, where denials stand and the
//! setting allows it, a download. Whatever has not come by the time to give up means "unavailable".
//!
//! | Module | What it does |
//! |---|---|
//! | `sampler` | draws this node's samples, asks for them and checks them |
//! | `row` | rebuilds a sample from its row when its column band does not answer |
//! | `sample_server` | holds other nodes' requests for samples, and answers them |
//! | `precedence`, `sources` | whom to ask first, and whom to serve first |
//! | `download` | fetches whole columns if the roll call is denied and the setting says so |
//!
//! Invariant: a [`Decider`] gives one verdict at most, and never "available" while a sample is
//! missing. The live slot asserts both as it hands the verdict to the disk.
//!
//! The sampling is that of Al-Bassam, Sonnino and Buterin, *Fraud and Data Availability Proofs*
//! (2018).

mod download;
pub(super) mod precedence;
mod row;
mod sample_server;
mod sampler;
mod sources;

use std::time::Duration;

use larkspur_grid::{LineId, Position};
use larkspur_verdict::Ground;

use self::download::Download;
pub(super) use self::sample_server::SampleServer;
use self::sampler::Sampler;
use super::context::{Addressed, Estimate, SlotContext};
use super::roll_call::RollCall;
use super::settings::{NodeSettings, OnDenial};
use crate::archive::Archive;
use crate::tuning::download::DELAY;
use crate::wire::{Cells, Message};
use crate::{Custody, Dropped, Env, Header, Reason, Time, Validator};

/// The part of a live slot that gathers the samples, and says when there is ground for a verdict.
pub(super) struct Decider {
    settings: NodeSettings,
    give_up_at: Time,
    sampler: Option<Sampler>,
    /// The header and the manifest.
    known: Option<Custody>,
    /// From when a denial leads to a download: a little after the last sample.
    download_from: Option<Time>,
    download: Option<Download>,
}

impl Decider {
    /// A decider that has no header yet. A member gives up `margin` before the deadline. Any other
    /// node gives up a quarter of that before it, since nothing depends on its verdict being in
    /// time.
    pub fn new(slot: &SlotContext, settings: NodeSettings, margin: Duration) -> Self {
        Self {
            settings,
            give_up_at: slot.info.deadline() - if slot.in_committee { margin } else { margin / 4 },
            sampler: None,
            known: None,
            download_from: None,
            download: None,
        }
    }

    /// Draws the samples, unless that has been done.
    pub fn header_known(&mut self, env: &mut Env, slot: &SlotContext, header: &Header) {
        self.sampler.get_or_insert_with(|| Sampler::draw(env, slot, header.id(&slot.context)));
    }

    /// Takes the manifest, which comes after its header, and any columns that have been rebuilt.
    pub fn learn(&mut self, env: &mut Env, slot: &SlotContext, custody: &Custody) {
        let sampler = self.sampler.as_mut().expect("the header is known before its manifest");
        if self.known.is_none() {
            sampler.set_manifest(env, slot, custody.manifest.clone());
            self.known = Some(Custody { lines: Vec::new(), ..custody.clone() });
        }
        custody.lines.iter().for_each(|column| sampler.take_from(env, column));
    }

    /// Whether `cells` may be a sample, which is one cell, or part of the download, which comes in
    /// pairs. Nothing ties a row's tree to the columns, so one cell with a path in a row is neither.
    pub fn wants(&self, cells: &Cells) -> bool {
        match cells.count {
            1 => self.sampler.is_some() && matches!(cells.line, LineId::Column(_)),
            count => count == 2 && self.download.is_some(),
        }
    }

    /// Takes in cells that [`Decider::wants`].
    pub fn receive(
        &mut self,
        env: &mut Env,
        slot: &SlotContext,
        from: Validator,
        cells: Cells,
    ) -> Result<(), Dropped> {
        match (cells.count, &mut self.sampler, &mut self.download) {
            (1, Some(sampler), _) => sampler.arrived(env, slot, from, cells),
            (_, _, Some(download)) => download.receive(env, &Message::Cells(cells)),
            _ => Err(Dropped::Misdirected),
        }
    }

    /// Whether any sample has verified, which shows that the data is out.
    pub fn has_a_sample(&self) -> bool {
        self.sampler.as_ref().is_some_and(Sampler::has_any)
    }

    /// Takes the next steps, and gives the ground for a verdict once there is one.
    pub fn advance(
        &mut self,
        env: &mut Env,
        slot: &SlotContext,
        (estimate, roll_call): (&Estimate, &RollCall),
        archive: &mut Archive,
    ) -> Option<Reason> {
        // This comes first: a node that wakes from a pause must not find "available" in its queue.
        if env.now() >= self.give_up_at {
            return Some(self.what_is_lacking(roll_call));
        }
        let sampler = self.sampler.as_mut()?;
        sampler.advance(env, slot, estimate);
        let known = self.known.as_ref().filter(|_| sampler.is_complete())?;
        let unchecked = (!self.settings.needs_roll_call()).then_some(Ground::Silence);
        if let Some(ground) = roll_call.ground().or(unchecked) {
            return Some(Reason::Available(ground));
        }
        if self.settings.on_denial != OnDenial::Download || !slot.in_committee {
            return None;
        }
        let is_due = env.now() >= *self.download_from.get_or_insert(env.now() + DELAY);
        if is_due && roll_call.is_denied() && self.download.is_none() {
            self.download = Some(Download::new(env, slot, known, self.give_up_at));
        }
        let lines = self.download.take_if(|download| download.advance(env))?.into_columns();
        archive.hand_on(env, &Custody { lines, ..known.clone() });
        Some(Reason::Available(Ground::Held))
    }

    fn what_is_lacking(&self, roll_call: &RollCall) -> Reason {
        match &self.sampler {
            Some(sampler) if self.known.is_some() && !sampler.is_complete() => {
                Reason::SamplesMissing
            }
            Some(_) if self.known.is_some() && roll_call.ground().is_some() => Reason::Late,
            Some(_) if self.known.is_some() => Reason::RollCallFailed,
            _ => Reason::NoHeader,
        }
    }

    /// Consumes the decider, and lists the samples that never came.
    pub fn into_missing(self) -> Vec<Position> {
        self.sampler.as_ref().map(Sampler::missing).unwrap_or_default()
    }

    pub fn next_request(&mut self) -> Option<Addressed> {
        let sample = self.sampler.as_mut()?.next_request();
        sample.or_else(|| self.download.as_mut()?.next_message())
    }

    pub fn wake_at(&self) -> Time {
        let sampler = self.sampler.as_ref().and_then(Sampler::wake_at);
        let timers = [sampler, self.download.as_ref().and_then(Download::wake_at)];
        Time::earliest(timers).map_or(self.give_up_at, |at| at.min(self.give_up_at))
    }
}
