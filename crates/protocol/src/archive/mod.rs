//! The part of a node that keeps the hour.
//!
//! The live slot hands over its columns, and the archive does the rest:
//!
//! - It serves cells and pages, from a small [`Shelf`] in memory that it restocks from the disk.
//!   The [`Desk`] decides who is served first.
//! - It makes the disk match the [`Ledger`]. Completing a slot's rows after its deadline, and
//!   repairing after a restart, a wipe or damage, are the same [`Errand`]: fetch what is lacking.
//! - It deletes what is more than an hour old.
//!
//! From just before a slot's start until just after its deadline the archive fetches nothing, and the node
//! sends its answers only when the live slot has nothing to say.

mod desk;
mod dues;
mod errand;
mod handover;
mod ledger;
mod order;
mod queue;
mod shelf;

use std::sync::Arc;

use larkspur_grid::Axis;
use rand::RngExt;

use self::desk::Desk;
use self::errand::Errand;
use self::handover::Handover;
use self::ledger::{AXES, Ledger, handed_over_at};
use self::order::Order;
use self::shelf::Shelf;
use crate::tuning::archive::{CHECK_GAP, COMPLETION_SPREAD, ERRANDS_MAX, STALL};
use crate::wire::{Cells, Message};
use crate::{Custody, DiskError, DiskReply, DiskRequest, Dropped, Env, EventKind, Input, Op};
use crate::{OnDenial, Output, Party, SlotInfo, Time, Validator};

/// A node's custody of the last hour's slots.
#[derive(Debug)]
pub struct Archive {
    ledger: Ledger,
    shelf: Shelf,
    desk: Desk,
    errands: Vec<Errand>,
    handover: Option<Handover>,
    /// Only one load is with the disk at a time, so the live slot's columns wait for at most one.
    is_loading: bool,
    is_disk_failing: bool,
    /// When to look through the ledger for something to do.
    review_at: Option<Time>,
}

impl Archive {
    /// An archive that knows of no slot yet.
    pub fn new(on_denial: OnDenial) -> Self {
        Self {
            ledger: Ledger::default(),
            shelf: Shelf::default(),
            desk: Desk::new(on_denial),
            errands: Vec::new(),
            handover: None,
            is_loading: false,
            is_disk_failing: false,
            review_at: None,
        }
    }

    /// Takes note of the chain's announcements and of the disk's replies.
    pub fn handle(&mut self, env: &mut Env, input: &Input) {
        match input {
            Input::Joined(slots) => self.announce(env, slots, true),
            Input::Slot(info) => self.announce(env, std::slice::from_ref(info), false),
            Input::Disk(DiskReply::CustodySaved { custody, result }) => {
                self.saved(env, custody, result.is_ok());
            }
            Input::Disk(DiskReply::CustodyLoaded { slot, axis, result }) => {
                self.loaded(env, *slot, *axis, result);
            }
            _ => {}
        }
    }

    /// Takes the live slot's verified header and manifest, and any columns that it is saving.
    pub fn learn(&mut self, env: &mut Env, custody: Custody) {
        self.shelf.pin(custody.slot());
        self.keep(env, Axis::Column, custody);
    }

    /// Takes columns that the live slot has downloaded, to send them to their custodians after it.
    pub fn hand_on(&mut self, env: &mut Env, columns: &Custody) {
        let entry = self.ledger.entries.get(&columns.slot());
        self.handover = entry.map(|it| Handover::new(env, columns, handed_over_at(&it.info)));
    }

    /// Takes in a request for cells or pages, or an answer that the live slot has no use for.
    pub fn receive(&mut self, env: &mut Env, from: Party, message: Message) {
        let side = env.network.side;
        let order = match message {
            Message::Fetch(fetch) => Order::cells(side, fetch),
            Message::FetchPages { slot, first, count } => Order::pages(side, slot, first, count),
            Message::Cells(Cells { count: 2, .. }) | Message::Page(_) => {
                return self.receive_answer(env, from, &message);
            }
            // A sample that came too late, or twice.
            Message::Cells(_) => return,
            _ => Err(Dropped::Misdirected),
        };
        let stock = (&self.ledger, &mut self.shelf);
        match order.and_then(|order| self.desk.take(env, stock, from, order)) {
            Ok(()) => self.restock(env),
            Err(cause) => env.counters.count(cause),
        }
    }

    /// Runs the timers that are due.
    pub fn tick(&mut self, env: &mut Env) {
        self.desk.resume();
        if let Some(handover) = &mut self.handover {
            handover.starts_at.take_if(|at| *at <= env.now);
        }
        if self.review_at.is_some_and(|at| at <= env.now) {
            self.review(env);
        }
        for errand in &mut self.errands {
            match self.ledger.entries.get(&errand.slot) {
                Some(entry) => errand.tick(env, entry),
                None => errand.stop(),
            }
        }
        self.settle_errands(env);
    }

    /// When the next timer is due.
    pub fn wake_at(&self) -> Option<Time> {
        let errands = self.errands.iter().map(Errand::wake_at).min();
        let handover = self.handover.as_ref().and_then(|handover| handover.starts_at);
        Time::earliest([self.review_at, errands, handover, self.desk.wake_at()])
    }

    /// The next cells for a committee member that downloads against the deadline.
    pub fn next_for_committee(&mut self, env: &mut Env) -> Option<(Validator, Message)> {
        match self.desk.next_for_committee(env, &mut self.shelf)? {
            (Party::Peer(member), cells) => Some((member, cells)),
            (Party::Guest(_), _) => None,
        }
    }

    /// The next message: its own small requests first, then answers, then gifts.
    pub fn next_message(&mut self, env: &mut Env) -> Option<(Party, Message)> {
        let request = self.errands.iter_mut().find_map(Errand::next_request);
        request
            .or_else(|| self.desk.next_answer(env, &mut self.shelf))
            .or_else(|| self.handover.as_mut()?.next_message())
    }

    fn announce(&mut self, env: &mut Env, slots: &[Arc<SlotInfo>], may_be_on_disk: bool) {
        for info in slots {
            // Ten thousand nodes do not all ask for their rows in the same instant.
            let due_at = handed_over_at(info) + COMPLETION_SPREAD.mul_f64(env.rng.random());
            self.ledger.announce(env, info, due_at, may_be_on_disk);
        }
        let before = self.ledger.expire();
        self.shelf.tidy(env.now, before);
        self.desk.resume();
        // Room is made first, for a disk that is nearly full.
        use_disk(env, DiskRequest::ExpireCustody { before });
        use_disk(env, DiskRequest::PrepareVerdict);
        if let Some(newest) = slots.last() {
            use_disk(env, DiskRequest::PrepareCustody { slot: newest.slot });
        }
        self.review_at = Some(env.now);
    }

    /// Starts to serve lines that are on their way to the disk.
    fn keep(&mut self, env: &Env, axis: Axis, custody: Custody) {
        let Some(entry) = self.ledger.entries.get_mut(&custody.slot()) else { return };
        let header = custody.header.id(custody.manifest.context());
        if entry.header.replace(header).is_none() {
            entry.failures = 0;
        }
        let holding = entry.holding_mut(axis);
        holding.add(&custody);
        holding.saves = holding.saves.saturating_add(holding.is_touched_by(&custody).into());
        self.shelf.put(env.now, axis, custody);
    }

    fn saved(&mut self, env: &mut Env, custody: &Custody, is_durable: bool) {
        let (Some(line), slot) = (custody.lines.first(), custody.slot()) else { return };
        if std::mem::replace(&mut self.is_disk_failing, !is_durable) && is_durable {
            self.ledger.entries.values_mut().for_each(|entry| entry.hasten(env.now));
            self.review_soon(env);
        }
        let Some(entry) = self.ledger.entries.get_mut(&slot) else { return };
        let axis = line.id().axis();
        let holding = entry.holding_mut(axis);
        holding.saves = holding.saves.saturating_sub(1);
        if !is_durable {
            holding.remove(custody);
            return self.review_soon(env);
        }
        if axis == Axis::Row && holding.is_whole() {
            env.note(slot, EventKind::RowsSynced(holding.band.index));
        }
        // The driver's copies may be shared with other nodes.
        self.shelf.put(env.now, axis, custody.clone());
    }

    fn loaded(&mut self, env: &mut Env, slot: u64, axis: Axis, read: &Result<Custody, DiskError>) {
        self.is_loading = false;
        if let Some(entry) = self.ledger.entries.get_mut(&slot) {
            let (subject, was_whole) = (entry.subject(env), entry.holding(axis).is_whole());
            let custody = read.as_ref().ok().filter(|custody| {
                let id = custody.header.id(&subject.context);
                env.work.add(Op::Verify, 1);
                custody.header.is_valid(&*env.keys, &subject.context, &subject.builder)
                    && *entry.header.get_or_insert(id) == id
            });
            let holding = entry.holding_mut(axis);
            holding.is_unchecked = false;
            if holding.saves == 0 {
                holding.clear();
            }
            custody.inspect(|custody| holding.add(custody));
            if was_whole && !holding.is_whole() {
                entry.hasten(env.now);
            }
            if let Some(custody) = custody.filter(|_| self.desk.waits_for(slot, axis)) {
                self.shelf.put(env.now, axis, custody.clone());
            }
            if entry.needs_work() || self.review_at.is_none() {
                self.review_soon(env);
            }
        }
        self.desk.loaded(env, slot, axis);
        self.restock(env);
    }

    /// Loads the next band that somebody is waiting for.
    fn restock(&mut self, env: &mut Env) {
        while let Some((slot, axis)) = self.desk.next_load().filter(|_| !self.is_loading) {
            match self.ledger.entries.get(&slot) {
                Some(entry) => {
                    self.is_loading = true;
                    use_disk(env, DiskRequest::LoadCustody(entry.context(env), axis));
                }
                None => self.desk.loaded(env, slot, axis),
            }
        }
    }

    fn receive_answer(&mut self, env: &mut Env, from: Party, message: &Message) {
        if let (Party::Peer(peer), Message::Cells(cells)) = (from, message) {
            self.make_way_for_gift(env, peer, cells);
        }
        if let Some(errand) = self.errands.iter_mut().find(|it| Some(it.slot) == message.slot()) {
            errand.receive(env, message);
            self.settle_errands(env);
        }
    }

    /// Starts an errand, out of turn, to catch a column that a member is handing on.
    fn make_way_for_gift(&mut self, env: &mut Env, from: Validator, cells: &Cells) {
        if self.errands.iter().all(|errand| errand.slot != cells.slot)
            && self.errands.len() < ERRANDS_MAX
            && let Some(entry) = self.ledger.current(env.now)
            && (entry.info.slot == cells.slot && handed_over_at(&entry.info) <= env.now)
            && entry.holding(Axis::Column).lacking().any(|line| line == cells.line)
            && entry.info.in_committee(from)
            && let Some(known) = self.shelf.any(cells.slot)
        {
            self.errands.push(Errand::new(env, entry, Some(known)));
        }
    }

    fn review_soon(&mut self, env: &Env) {
        self.review_at = Time::earliest([self.review_at, Some(env.now + CHECK_GAP)]);
    }

    /// Checks or fetches what is due, newest slot first, and works out when to look again.
    fn review(&mut self, env: &mut Env) {
        let now = env.now;
        self.shelf.tidy(now, 0);
        if let Some(end) = self.ledger.quiet_until(now) {
            self.errands.iter_mut().for_each(Errand::stop);
            self.handover.take_if(|handover| handover.starts_at.is_none());
            self.review_at = Some(end);
            return;
        }
        self.review_at = self.ledger.next_quiet(now);
        // An errand that the next slot would cut short is better left until after it.
        let is_too_late = self.review_at.is_some_and(|quiet| quiet < now + STALL);
        let current = self.ledger.current(now).map(|entry| entry.info.slot);
        for (&slot, entry) in self.ledger.entries.iter().rev().filter(|it| it.1.needs_work()) {
            let unchecked = AXES.into_iter().find(|&axis| entry.holding(axis).is_unchecked);
            // The last place is kept for the slot that must be complete before the next.
            let errands_max = ERRANDS_MAX - usize::from(Some(slot) != current);
            if now < entry.due_at {
                self.review_at = Time::earliest([self.review_at, Some(entry.due_at)]);
            } else if let Some(axis) = unchecked {
                self.review_at = Time::earliest([self.review_at, Some(now + CHECK_GAP)]);
                if !std::mem::replace(&mut self.is_loading, true) {
                    use_disk(env, DiskRequest::LoadCustody(entry.context(env), axis));
                }
            } else if self.errands.len() < errands_max
                && self.errands.iter().all(|errand| errand.slot != slot)
                && !is_too_late
            {
                self.errands.push(Errand::new(env, entry, self.shelf.any(slot)));
            }
        }
    }

    /// Saves the bands that errands have found, and ends the errands that are over.
    fn settle_errands(&mut self, env: &mut Env) {
        for place in 0..self.errands.len() {
            for axis in AXES {
                if let Some(custody) = self.errands[place].take_band(axis) {
                    self.keep(env, axis, custody.clone());
                    use_disk(env, DiskRequest::SaveCustody(custody));
                }
            }
        }
        while let Some(place) = self.errands.iter().position(Errand::is_over) {
            // This counts even if it succeeded, since its saves may yet fail.
            let entry = self.ledger.entries.get_mut(&self.errands.remove(place).slot);
            entry.into_iter().for_each(|entry| entry.back_off(env.now));
            self.review_soon(env);
        }
    }
}

fn use_disk(env: &mut Env, request: DiskRequest) {
    env.outputs.push_back(Output::Disk(request));
}
