//! Getting a slot's manifest and lines out of custodians, most of whom may be useless.
//!
//! One engine serves readers, row completion, repair and the download of a whole blob. Its owner
//! names [`Goal`]s, supplies peers when it runs out of them, and carries its messages. The engine
//! decides whom to ask for what, paces its requests so that the answers fit the downlink, checks
//! all that comes against the builder's signed header, and hands back what it has [`Found`].
//!
//! It never gives up. The owner watches [`Fetcher::progressed_at`] and decides when to try another
//! way, or to stop.
//!
//! Invariant: whatever is found has been checked against one header that the builder signed, and
//! that header never changes during a fetch.

mod among_peers;
mod downlink;
mod goal;
mod source;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod throughput_tests;
mod transfer;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use indexmap::IndexMap;
use larkspur_grid::{Axis, Context, Line, Manifest, verify_page};
use larkspur_wire::{
    Band, Cells, Header, HeaderId, Keys, Message, Page, PublicKey, Time, Validator,
};
use rustc_hash::FxBuildHasher;

pub(crate) use self::among_peers::NodeFetcher;
use self::downlink::DownlinkWindow;
pub(crate) use self::goal::{Goal, Holders};
use self::source::Sources;
use self::transfer::Transfer;
use crate::machine::{Dropped, Op, Work};
use crate::tuning::fetch::{
    PLAN_GAP, PLAN_GAP_MAX, PLAN_GAP_SILENT, ROUND_TRIP_MAX, STAKE_FOR_LINES, Stake,
};

/// The slot that a fetch is about, and the builder's key and header that answers must match.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Subject {
    pub context: Context,
    pub builder: PublicKey,
    /// The only header to accept. Without one, it is the first that the builder has signed.
    pub header: Option<HeaderId>,
}

/// The result of a goal that has ended.
#[derive(Debug)]
pub(crate) enum Found {
    /// The manifest, which [`Fetcher::manifest`] now has.
    Manifest,
    /// A line that matches its root. If it is a column, it passes.
    Line(Arc<Line>),
    /// The units do not make what was committed to. Unless they were bare, the builder has cheated.
    Refused(Goal),
}

/// The engine that fetches one slot's manifest and lines.
#[derive(Debug)]
pub(crate) struct Fetcher {
    subject: Subject,
    header: Option<Header>,
    manifest: Option<Arc<Manifest>>,
    saw_other_header: bool,
    /// In the order in which they were wanted, which is their order of priority.
    transfers: IndexMap<Goal, Transfer, FxBuildHasher>,
    sources: Sources,
    downlink: DownlinkWindow,
    offset: u16,
    planned_at: Time,
    plan_at: Option<Time>,
    progressed_at: Time,
    requests: VecDeque<(Validator, Message)>,
    found: VecDeque<Found>,
}

impl Fetcher {
    /// An engine with no goals that draws at most `down_bits_per_s`. `offset` should be random.
    pub fn new(subject: Subject, down_bits_per_s: u64, offset: u16) -> Self {
        Self {
            subject,
            header: None,
            manifest: None,
            saw_other_header: false,
            transfers: IndexMap::default(),
            sources: Sources::new(STAKE_FOR_LINES),
            downlink: DownlinkWindow::new(subject.context.side, down_bits_per_s),
            offset,
            planned_at: Time::default(),
            plan_at: None,
            progressed_at: Time::default(),
            requests: VecDeque::new(),
            found: VecDeque::new(),
        }
    }

    /// Sets how much is asked of peers that have yet to deliver. It is [`STAKE_FOR_LINES`] at first.
    pub fn set_stake(&mut self, stake: Stake) {
        self.sources.stake = stake;
    }

    /// Supplies a manifest that has been checked elsewhere, with its header.
    pub fn set_manifest(&mut self, header: Header, manifest: Arc<Manifest>) {
        self.cancel(Goal::Manifest);
        (self.header, self.manifest) = (Some(header), Some(manifest));
    }

    /// The manifest and its header, once known.
    pub fn manifest(&self) -> Option<(Header, &Arc<Manifest>)> {
        self.header.zip(self.manifest.as_ref())
    }

    /// The header, which the first page brings.
    pub fn header(&self) -> Option<&Header> {
        self.header.as_ref()
    }

    /// The ID of the only header that it accepts, once there is one.
    pub fn header_id(&self) -> Option<HeaderId> {
        self.subject.header
    }

    /// Whether the builder was seen to have signed a header other than the one in use.
    pub fn saw_other_header(&self) -> bool {
        self.saw_other_header
    }

    /// Adds a goal, after the others. Any but [`Goal::Manifest`] needs the manifest to be known.
    pub fn want(&mut self, now: Time, goal: Goal, work: &mut Work) {
        let (context, manifest) = (&self.subject.context, self.manifest.as_deref());
        self.transfers
            .entry(goal)
            .or_insert_with(|| Transfer::new(goal, context, manifest, self.offset));
        self.progressed_at = now;
        self.conclude(goal, work);
        self.plan_soon();
    }

    /// Drops a goal, with whatever has come for it.
    pub fn cancel(&mut self, goal: Goal) {
        if let Some(mut transfer) = self.transfers.shift_remove(&goal) {
            transfer.excuse_all(&mut self.sources);
        }
    }

    /// Drops every goal, and the requests that have not left.
    pub fn cancel_all(&mut self) {
        self.transfers.drain(..).for_each(|(_, mut it)| it.excuse_all(&mut self.sources));
        self.requests.clear();
    }

    /// The goals that have not ended, each with how much of it is here, from 0 to 1.
    pub fn goals(&self) -> impl Iterator<Item = (Goal, f64)> {
        self.transfers.iter().map(|(&goal, transfer)| (goal, transfer.share_done()))
    }

    /// When a goal was last added, or a unit last came.
    pub fn progressed_at(&self) -> Time {
        self.progressed_at
    }

    /// Offers a peer to ask, after those offered before. False if it was known already.
    pub fn add_source(
        &mut self,
        holders: Holders,
        peer: Validator,
        trip: Option<Duration>,
    ) -> bool {
        let is_new = self.sources.add(holders, peer, trip);
        if is_new {
            self.plan_soon();
        }
        is_new
    }

    /// Makes `peer` a proven source of pages and of every column, whatever it has done so far.
    pub fn add_holder(&mut self, peer: Validator) {
        let bands = Band::all(&self.subject.context, Axis::Column).map(Holders::Of);
        for holders in bands.chain([Holders::Anybody]) {
            self.sources.add(holders, peer, None);
        }
        let source = self.sources.prove(peer);
        self.transfers.values_mut().for_each(|transfer| transfer.forgive(source));
        self.plan_soon();
    }

    /// A group of holders in which every known peer has been tried, so that the owner should add
    /// more.
    pub fn next_shortage(&mut self) -> Option<Holders> {
        self.sources.run_out.pop()
    }

    /// The next request to send.
    pub fn next_request(&mut self) -> Option<(Validator, Message)> {
        self.requests.pop_front()
    }

    /// The next goal that has ended.
    pub fn next_found(&mut self) -> Option<Found> {
        self.found.pop_front()
    }

    /// When to call [`Self::tick`].
    pub fn wake_at(&self) -> Option<Time> {
        self.plan_at
    }

    /// Gives up on overdue requests, and makes new ones.
    pub fn tick(&mut self, now: Time) {
        if self.plan_at.is_none_or(|at| at > now) {
            return;
        }
        self.transfers.values_mut().for_each(|transfer| transfer.lapse(now, &mut self.sources));
        self.downlink.settle(self.transfers.values().map(Transfer::reserved_units).sum());
        // Requests that have not left by now would only be late.
        if self.requests.is_empty() {
            // Spare units are worth asking for only with a downlink that has nothing better to do.
            self.ask(now, false);
            self.ask(now, true);
        }
        let is_silent = now.since(self.progressed_at) > ROUND_TRIP_MAX;
        let soonest = if is_silent { now + PLAN_GAP_SILENT } else { now };
        let lapses =
            self.transfers.values().filter_map(Transfer::next_lapse).map(|at| at.max(soonest));
        let paced = self.downlink.wake_at(now);
        let next = lapses.chain(paced).fold(now + PLAN_GAP_MAX, Time::min).max(now + PLAN_GAP);
        (self.planned_at, self.plan_at) = (now, (!self.transfers.is_empty()).then_some(next));
    }

    /// Takes in a page or cells. What it has no use for is ignored without being checked.
    pub fn receive(
        &mut self,
        now: Time,
        message: &Message,
        keys: &dyn Keys,
        work: &mut Work,
    ) -> Result<(), Dropped> {
        self.downlink.arrived();
        match message {
            _ if message.slot() != Some(self.subject.context.slot) => Err(Dropped::Misdirected),
            Message::Page(page) => self.receive_page(now, page, keys, work),
            Message::Cells(cells) => self.receive_cells(now, cells, work),
            _ => Err(Dropped::Misdirected),
        }
    }

    /// Takes in a peer's word that it is too busy to answer a request.
    pub fn receive_busy(&mut self, now: Time, from: Validator) {
        self.sources.mark_busy(now, from);
    }

    /// Takes in a bare pair. Only a peer that was asked is given the chance to spoil a line.
    pub fn receive_bare(
        &mut self,
        now: Time,
        from: Validator,
        cells: &Cells,
        work: &mut Work,
    ) -> Result<(), Dropped> {
        self.downlink.arrived();
        let (goal, unit) = (Goal::Bare(cells.line), cells.first / 2);
        if !self.lacks(goal, unit) {
            return Ok(());
        }
        if !self.subject.context.side.is_provable(cells.first, 2)
            || cells.count != 2
            || cells.slot != self.subject.context.slot
            || !self.sources.has_asked(goal.holders(&self.subject.context, unit), from)
        {
            return Err(Dropped::Misdirected);
        }
        self.add(now, goal, unit, &cells.proven, work);
        Ok(())
    }

    fn ask(&mut self, now: Time, with_spare: bool) {
        let slot = self.subject.context.slot;
        for (goal, transfer) in &mut self.transfers {
            while self.downlink.has_room(now)
                && let Some(request) = transfer.ask(now, &mut self.sources, with_spare)
            {
                self.downlink.reserve(now, *goal, request.expected_units);
                self.requests.push_back((request.to, goal.request(slot, request.units)));
            }
        }
    }

    fn plan_soon(&mut self) {
        self.plan_at = Some(self.planned_at + PLAN_GAP);
    }

    fn lacks(&self, goal: Goal, unit: u16) -> bool {
        self.transfers.get(&goal).is_some_and(|transfer| transfer.lacks(unit))
    }

    fn receive_page(
        &mut self,
        now: Time,
        page: &Page,
        keys: &dyn Keys,
        work: &mut Work,
    ) -> Result<(), Dropped> {
        if !self.lacks(Goal::Manifest, page.index()) {
            return Ok(());
        }
        let (header, context) = (page.header(), &self.subject.context);
        work.add(Op::CheckProof, 1);
        if !verify_page(context, &header.commitment, page.index(), page.proven()) {
            return Err(Dropped::Unverifiable);
        }
        if self.header != Some(header) {
            self.adopt(header, keys, work)?;
        }
        self.add(now, Goal::Manifest, page.index(), page.proven(), work);
        Ok(())
    }

    fn adopt(&mut self, header: Header, keys: &dyn Keys, work: &mut Work) -> Result<(), Dropped> {
        let Subject { context, builder, .. } = &self.subject;
        work.add(Op::Verify, 1);
        if !header.is_valid(keys, context, builder) {
            return Err(Dropped::Unverifiable);
        }
        let id = header.id(context);
        if *self.subject.header.get_or_insert(id) != id {
            self.saw_other_header = true;
            return Err(Dropped::Misdirected);
        }
        self.header = Some(header);
        Ok(())
    }

    fn receive_cells(&mut self, now: Time, cells: &Cells, work: &mut Work) -> Result<(), Dropped> {
        if cells.count != 2 {
            return Err(Dropped::Misdirected);
        }
        let uses = Goal::served_by(cells).map(|it| Some(it).filter(|it| self.lacks(it.0, it.1)));
        let Some(manifest) = self.manifest.as_ref().filter(|_| uses != [None, None]) else {
            return Ok(());
        };
        work.add(Op::CheckProof, 1);
        let pair = manifest.verify(cells.line, cells.first, 2, &cells.proven);
        let pair = pair.map_err(|_| Dropped::Unverifiable)?;
        for (goal, unit) in uses.into_iter().flatten() {
            self.add(now, goal, unit, pair.bytes(), work);
        }
        Ok(())
    }

    fn add(&mut self, now: Time, goal: Goal, unit: u16, bytes: &[u8], work: &mut Work) {
        let transfer = self.transfers.get_mut(&goal).expect("only a goal in progress lacks a unit");
        transfer.add(now, &mut self.sources, unit, bytes);
        self.progressed_at = now;
        // Across lines, an answer opens no window that is of any further use.
        if !goal.is_scattered() {
            self.plan_soon();
        }
        self.conclude(goal, work);
    }

    /// Ends `goal` if enough of it is here.
    fn conclude(&mut self, goal: Goal, work: &mut Work) {
        let Some(transfer) = self.transfers.get(&goal).filter(|transfer| transfer.is_complete())
        else {
            return;
        };
        let (context, refused) = (self.subject.context, |_| Found::Refused(goal));
        if let Some(manifest) = &self.manifest {
            let rebuild = |line| goal.rebuild(manifest, line, transfer.units(), work).map(Arc::new);
            let lines = goal.lines().into_iter().map(rebuild);
            self.found.extend(lines.map(|line| line.map_or_else(refused, Found::Line)));
        } else if let Some(header) = self.header {
            work.add(Op::Decode, Manifest::byte_length(context.side));
            let manifest = Manifest::from_pages(context, header.commitment, transfer.units());
            self.manifest = manifest.as_ref().ok().cloned().map(Arc::new);
            self.found.push_back(manifest.map_or_else(refused, |_| Found::Manifest));
        }
        self.cancel(goal);
    }
}
