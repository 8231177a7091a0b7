//! One slot's custody: its header, what the disk has of it, and how its repair stands.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use larkspur_grid::{Axis, Context, LineId};
use larkspur_wire::{Header, HeaderId, SlotInfo, Time, Validator};

use super::holding::Holding;
use super::quiet::repairs_from;
use super::retries::Retries;
use super::search::{Deniers, Stage};
use crate::endpoint::Env;
use crate::fetch::Subject;
use crate::machine::{Custody, DiskError, EventKind, Op};

pub(super) const AXES: [Axis; 2] = [Axis::Row, Axis::Column];

/// The chain's final decision on a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Accepted(HeaderId),
    NoBlob,
}

/// One slot's custody, and the state of its repair.
#[derive(Debug)]
pub(super) struct Entry {
    /// The slot as the chain has announced it, with its start on the wall clock.
    pub announced: Arc<SlotInfo>,
    /// The same, [placed](Env::place) on the steady clock.
    pub info: Arc<SlotInfo>,
    /// The header whose lines the node keeps: the accepted one, or else that of the blob that it
    /// holds, or else the first that it verified. Every fetch and every write goes by it.
    pub header: Option<HeaderId>,
    pub holdings: [Holding; 2],
    /// The live slot's columns, while they wait for the disk to show what an earlier run left there.
    pub deferred: Option<Custody>,
    /// When next to fetch what is lacking.
    pub due_at: Time,
    /// Whether this node's roll call has passed.
    pub is_out: bool,
    /// Whether about as many have said "yes" in it as are sure to be honest and up. Colluders can say
    /// that of any blob, so it sets only the order of handovers.
    pub seems_out: bool,
    /// Whether this node has streamed the blob.
    pub is_streamed: bool,
    /// Whether this run has set out to confirm the slot.
    pub was_to_be_confirmed: bool,
    /// Whether a repair has shown that the builder committed wrongly to a line under `header`.
    pub is_forged: bool,
    /// The lines that do not pass by their own proven cells, or as worked out from the whole blob.
    pub forged_lines: BTreeSet<LineId>,
    /// Whether an earlier run may have saved something of this slot.
    pub is_inherited: bool,
    /// Whether the node is in the slot's validator set, and knows its version of the protocol. If
    /// not, it keeps nothing of the slot, whose entry only helps to count off the hour.
    pub is_custodian: bool,
    /// Whether this node is in the slot's committee.
    pub is_member: bool,
    /// Whether the network is so small that one band has half of the columns.
    pub is_band_a_blob: bool,
    pub outcome: Option<Outcome>,
    /// The header that this node has called "available", if any.
    pub available: Option<HeaderId>,
    /// Whether the node may have held lines of this slot before it restarted or its disk failed it.
    pub may_have_lost: bool,
    /// Whether its columns' file was once there with lines in it, and has been found gone or damaged.
    pub had_damage: bool,
    /// Whether its custody had ended before the period was lengthened. It is then owed to nobody.
    pub is_expired: bool,
    pub retries: Retries,
    pub search: Stage,
    /// Those who have lacked the lines since any last came. A large network seldom needs them.
    pub deniers: Deniers,
    /// The [peers that have yet to answer](super::absentees), each with whether it is back.
    pub absentees: BTreeMap<Validator, bool>,
}

impl Entry {
    pub fn holding(&self, axis: Axis) -> &Holding {
        &self.holdings[axis as usize]
    }

    pub fn holding_mut(&mut self, axis: Axis) -> &mut Holding {
        &mut self.holdings[axis as usize]
    }

    pub fn context(&self, env: &Env) -> Context {
        self.info.context(&env.network())
    }

    /// What a fetch for this slot must check its answers against.
    pub fn subject(&self, env: &Env) -> Subject {
        let builder = self.info.builder.key;
        Subject { context: self.context(env), builder, header: self.header }
    }

    /// Whether the builder signed `header`.
    pub fn is_signed(&self, env: &mut Env, header: &Header) -> bool {
        env.work.add(Op::Verify, 1);
        header.is_valid(env.keys(), &self.context(env), &self.info.builder.key)
    }

    /// Makes `header` the slot's if that has none, and says whether it is the slot's.
    pub fn claim(&mut self, header: HeaderId) -> bool {
        *self.header.get_or_insert(header) == header
    }

    /// Makes `header` the slot's, and says whether that is a change. Lines under any other no longer
    /// count, and a file that may have its lines is read again.
    pub fn switch_to(&mut self, header: HeaderId) -> bool {
        let is_change = self.header.replace(header) != Some(header);
        self.is_forged &= !is_change;
        self.forged_lines.retain(|_| !is_change);
        for holding in self.holdings.iter_mut().filter(|_| is_change) {
            let had_lines = holding.has_any() || holding.is_unsure;
            holding.is_unchecked |= holding.may_be_rival;
            holding.may_be_rival |= had_lines;
            holding.clear();
        }
        is_change
    }

    /// Records what the disk has `read` along `axis`, and gives the lines if they count.
    pub fn found_on_disk<'a>(
        &mut self,
        env: &mut Env,
        axis: Axis,
        read: &'a Result<Custody, DiskError>,
    ) -> Option<&'a Custody> {
        let signed = read.as_ref().ok().filter(|it| self.is_signed(env, &it.header));
        let custody = signed.filter(|it| self.claim(it.header_id()));
        let was_whole = self.holding(axis).is_whole();
        let is_damaged = matches!(read, Err(DiskError::Damaged)) || was_whole && read.is_err();
        if axis == Axis::Column && is_damaged && !std::mem::replace(&mut self.had_damage, true) {
            self.search_anew();
        }
        let holding = self.holding_mut(axis);
        holding.is_unsure = matches!(read, Err(DiskError::Failed(_)));
        holding.may_be_rival = match holding.is_unsure {
            true => holding.may_be_rival || holding.is_unchecked,
            false => signed.is_some() && custody.is_none(),
        };
        let was_unchecked = std::mem::take(&mut holding.is_unchecked);
        holding.outline = None;
        if holding.saves == 0 {
            holding.clear();
        }
        custody.into_iter().for_each(|custody| holding.add(custody));
        holding.was_found_whole |= was_unchecked && !was_whole && holding.is_whole();
        if was_whole && !holding.is_whole() {
            self.may_have_lost = true;
            self.retries.reset();
            self.search_anew();
            self.retry_soon(env.now());
            env.note(self.info.slot, EventKind::CustodyDamaged);
        }
        custody
    }

    /// An axis along which the disk has yet to be asked what it holds.
    pub fn unchecked(&self) -> Option<Axis> {
        AXES.into_iter().find(|&axis| self.holding(axis).is_unchecked)
    }

    /// The header that the chain has accepted, if any.
    pub fn accepted(&self) -> Option<HeaderId> {
        if let Some(Outcome::Accepted(header)) = self.outcome { Some(header) } else { None }
    }

    /// Whether the chain has accepted a blob, or this node has called the one that it keeps "available".
    pub fn has_known_blob(&self) -> bool {
        self.accepted().is_some() || self.available.is_some() && self.available == self.header
    }

    /// Whether the chain has decided that the slot has no blob.
    pub fn is_rejected(&self) -> bool {
        self.outcome == Some(Outcome::NoBlob)
    }

    /// Whether the slot has no blob by the chain's word, and none that the node has seen.
    pub fn has_no_blob(&self) -> bool {
        self.is_rejected() && self.header.is_none()
    }

    /// Whether every band on the disk is known to be under the slot's header, or the chain has said
    /// which counts. Only then can a save not replace lines that the chain may yet accept, or that a verdict rests on.
    pub fn may_be_written(&self) -> bool {
        self.accepted().is_some()
            || self.holdings.iter().all(|it| !it.is_unchecked && !it.may_be_rival)
    }

    /// Whether lines are lacking, and may be saved. Those of a rejected blob are sought too, since members
    /// may have called it available.
    pub fn needs_repair(&self) -> bool {
        self.may_be_written() && !self.holdings.iter().all(Holding::is_whole)
    }

    /// The node's lines that are not on its disk, the row first.
    pub fn lacking(&self) -> impl Iterator<Item = LineId> {
        self.holdings.iter().flat_map(Holding::lacking)
    }

    /// Whether any of those is not known to be forged.
    pub fn lacks_a_sound_line(&self) -> bool {
        self.lacking().any(|line| !self.forged_lines.contains(&line))
    }

    /// Whether it lacks lines that can exist. Lines count only once they are synced.
    pub fn is_short(&self) -> bool {
        let is_short = |axis| {
            let holding = self.holding(axis);
            let is_sound = |line| !self.forged_lines.contains(&line);
            holding.saves > 0
                || !holding.seems_whole(self.header) && holding.lacking().any(is_sound)
        };
        // Nobody can have a forged line, so a builder could otherwise make every node unready.
        is_short(Axis::Column) || is_short(Axis::Row) && !self.is_forged
    }

    /// Makes the next attempt soon, because something has changed.
    pub fn retry_soon(&mut self, now: Time) {
        self.due_at = self.due_at.min(now.max(repairs_from(&self.info)));
        self.retries.attempts = 0;
    }

    /// Forgets what peers have said of the slot, because there is a new reason to think that they have it.
    pub fn search_anew(&mut self) {
        (self.search, self.deniers, self.absentees) =
            (Stage::Missed, Deniers::default(), BTreeMap::new());
    }

    /// Records the chain's decision. An acceptance shows that the blob is to be had, so it is sought
    /// again at once.
    pub fn settle(&mut self, now: Time, outcome: Outcome) {
        let is_news = self.outcome.replace(outcome) != Some(outcome);
        if let Outcome::Accepted(header) = outcome {
            self.switch_to(header);
            if is_news && self.retries.attempts > 0 {
                self.retries.reset();
                self.search_anew();
                self.retry_soon(now);
            }
        }
    }
}
