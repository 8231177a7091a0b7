//! One slot, from its announcement to just after its deadline.
//!
//! This is the only place where the parts of a slot meet. [`LiveSlot::advance`] says what follows
//! from what, and [`LiveSlot::next_message`] is the order of priority on the uplink.

use std::sync::Arc;
use std::time::Duration;

use larkspur_grid::{Axis, Context, Line};

use super::NodeSettings;
use super::counter::Counter;
use super::mates::Mates;
use super::mend::{self, Mend};
use super::pages::{PageStock, Seen};
use super::pieces::PieceStock;
use super::quest::Quest;
use super::relay::{Parcel, Relay};
use super::roll_call::{Answers, Epilogue};
use super::spinner::{Pace, Spinner};
use crate::archive::Archive;
use crate::tuning::AFTERMATH;
use crate::wire::{Hop, Message, Page, Piece};
use crate::{
    Band, Custodians, Custody, DiskError, DiskRequest, Dropped, Env, EventKind, Op, Output, Party,
    Reason, SlotInfo, SyncedVerdict, Time, Validator, Verdict, Vote,
};

/// A message and the peer that it is for.
pub(super) type Addressed = (Validator, Message);

/// What is fixed about a slot, for this node.
pub(super) struct Facts {
    pub info: Arc<SlotInfo>,
    pub context: Context,
    /// This node's column band.
    pub band: Band,
    pub in_committee: bool,
    pub custodians: Custodians,
}

enum Columns {
    Awaited,
    Refused,
    Passed(Vec<Arc<Line>>),
}

pub(super) struct LiveSlot {
    facts: Facts,
    settings: NodeSettings,
    mates: Mates,
    spinner: Spinner,
    relay: Relay,
    pieces: PieceStock,
    pages: PageStock,
    mend: Mend,
    columns: Columns,
    counter: Counter,
    answers: Answers,
    quest: Quest,
    /// The verdict, from when it is reached until the next poll hands it to the disk.
    reached: Option<Verdict>,
    /// The same verdict, from when it is synced until the next poll casts it.
    to_vote: Option<SyncedVerdict>,
    /// When the columns and the verdict were handed to the disk, until it answers.
    columns_syncing: Option<Time>,
    verdict_syncing: Option<Time>,
    slowest_sync: Duration,
    /// The earliest of the parts' timers, kept because it is asked for with every datagram.
    wake_at: Time,
}

impl LiveSlot {
    pub fn new(
        env: &mut Env,
        info: Arc<SlotInfo>,
        settings: NodeSettings,
        margin: Duration,
    ) -> Self {
        let context = info.context(&env.network);
        let facts = Facts {
            band: Band::assigned(&context, &env.me.key, Axis::Column),
            in_committee: info.in_committee(env.me.validator),
            custodians: env.view.custodians(&context),
            context,
            info,
        };
        Self {
            settings,
            mates: Mates::new(env, &facts),
            spinner: Spinner::default(),
            relay: Relay::default(),
            pieces: PieceStock::default(),
            pages: PageStock::new(&facts),
            mend: Mend::new(&facts),
            columns: Columns::Awaited,
            counter: Counter::default(),
            answers: Answers::default(),
            quest: Quest::new(env, &facts, settings, margin),
            reached: None,
            to_vote: None,
            columns_syncing: None,
            verdict_syncing: None,
            slowest_sync: Duration::ZERO,
            wake_at: env.now,
            facts,
        }
    }

    /// The same slot for a node that may have decided it in an earlier life: it only helps.
    pub fn without_verdict(mut self) -> Self {
        self.quest.renounce();
        self
    }

    pub fn number(&self) -> u64 {
        self.facts.info.slot
    }

    pub fn is_over(&self, now: Time) -> bool {
        now >= self.facts.info.live_until()
    }

    /// Hands over all that outlives the slot outside the archive.
    pub fn end(self, epilogue: &mut Epilogue) {
        epilogue.take_over(self.facts.info, self.answers, self.quest.into_jam());
    }

    /// The longest that the disk took in this slot. One that never answered took too long.
    pub fn slowest_sync(&self) -> Duration {
        let pending = self.columns_syncing.or(self.verdict_syncing).is_some();
        if pending { self.slowest_sync.max(AFTERMATH) } else { self.slowest_sync }
    }

    /// Takes in a message, or gives it back if this slot has no use for it.
    pub fn receive(
        &mut self,
        env: &mut Env,
        archive: &mut Archive,
        from: Party,
        message: Message,
    ) -> Option<Message> {
        let builder = Party::Peer(self.facts.info.builder.credential.validator);
        let outcome = match (from, message) {
            (_, Message::Piece(piece)) => self.piece(env, from, piece),
            (_, Message::Page(page)) if page.hop() == Hop::ToSpinner && from != builder => {
                Err(Dropped::Misdirected)
            }
            (_, Message::Page(page)) => self.page(env, archive, from, page),
            (Party::Peer(peer), Message::FetchPages { first, count, .. })
                if self.mates.has(peer) =>
            {
                self.lend_pages(peer, first, count)
            }
            (_, Message::Cells(cells)) if self.quest.wants(&cells) => self.quest.cells(env, cells),
            (_, other @ (Message::Cells(_) | Message::Fetch(_) | Message::FetchPages { .. }))
            | (Party::Guest(_), other) => return Some(other),
            (Party::Peer(peer), message) => self.hear(env, peer, message),
        };
        match outcome {
            Ok(()) => self.advance(env, archive),
            Err(cause) => env.counters.count(cause),
        }
        None
    }

    fn hear(&mut self, env: &mut Env, peer: Validator, message: Message) -> Result<(), Dropped> {
        let facts = &self.facts;
        match message {
            Message::Greet { wants_reply, .. } => self.mates.greeted(env, facts, peer, wants_reply),
            Message::Mates { known, .. } => self.mates.compare(env, facts, peer, &known),
            Message::Introduce { contacts, .. } => {
                self.mates.introduced(env, facts, peer, contacts)
            }
            Message::Done { .. } => self.mates.done(peer),
            Message::Seed(seed) if peer == facts.info.builder.credential.validator => {
                self.spinner.seed(env, facts, seed)
            }
            Message::Mend { wanted, settled_ms, have, .. } => {
                let budget = self.mates.budget(peer)?;
                let terms = (wanted.min(*budget), Duration::from_millis(settled_ms.into()));
                let pieces = mend::choose(env, &self.pieces, terms, &have);
                self.mend.lend(peer, budget, pieces.into_iter().map(Message::Piece));
                Ok(())
            }
            Message::Ask { position, .. } => self.counter.hold(env, facts, peer, position),
            Message::Poll(poll) => self.answers.polled(env, &facts.info, peer, poll),
            Message::Status(status) => self.quest.status(env, facts, peer, status),
            Message::Dismiss { .. } => self.answers.dismissed(peer),
            _ => Err(Dropped::Misdirected),
        }
    }

    fn piece(&mut self, env: &mut Env, from: Party, piece: Piece) -> Result<(), Dropped> {
        let was_complete = self.pieces.completed_at().is_some();
        let is_new = self.pieces.insert(env, &self.facts, &piece)?;
        self.pass_on(env, from, &Parcel::Piece(piece), is_new);
        if !was_complete && self.pieces.completed_at().is_some() {
            env.note(self.number(), EventKind::PiecesComplete);
            self.mates.announce_done(&self.facts);
        }
        Ok(())
    }

    fn page(
        &mut self,
        env: &mut Env,
        archive: &mut Archive,
        from: Party,
        page: Page,
    ) -> Result<(), Dropped> {
        let was_known = self.pages.custody().is_some();
        let seen = self.pages.insert(env, &self.facts, &page)?;
        if seen == Seen::Rival {
            self.decide(Reason::Equivocation);
        } else if page.hop() == Hop::ToSpinner && seen == Seen::New {
            self.spinner.page(env, &self.facts, page);
        } else {
            self.pass_on(env, from, &Parcel::Page(page), seen == Seen::New);
        }
        if let Some(custody) = self.pages.custody().filter(|_| !was_known) {
            let id = custody.header.id(&self.facts.context);
            env.note(self.number(), EventKind::ManifestKnown(id));
            self.quest.begin(env, &self.facts, id, custody);
            archive.learn(env, custody.clone());
        }
        Ok(())
    }

    fn pass_on(&mut self, env: &mut Env, from: Party, parcel: &Parcel, is_new: bool) {
        if !is_new {
            return self.relay.saw_again(parcel);
        }
        self.mates.delivered(from);
        let completed_at = match parcel {
            Parcel::Piece(_) => self.pieces.completed_at(),
            Parcel::Page(_) => self.pages.completed_at(),
        };
        self.relay.saw(env, &self.mates, parcel, completed_at);
    }

    /// Mates are served here, since the archive's turn on the uplink may come too late for them.
    fn lend_pages(&mut self, mate: Validator, first: u16, count: u16) -> Result<(), Dropped> {
        let budget = self.mates.budget(mate)?;
        let pages = self.pages.coded(first, count.min(*budget));
        // Making them takes time, so a request costs something even if it yields nothing.
        *budget -= u16::from(pages.is_empty());
        self.mend.lend(mate, budget, pages.into_iter().map(Message::Page));
        Ok(())
    }

    pub fn tick(&mut self, env: &mut Env, archive: &mut Archive) {
        if env.now >= self.wake_at {
            self.run_timers(env, archive);
        }
        self.write_verdict(env);
        self.vote(env);
    }

    fn run_timers(&mut self, env: &mut Env, archive: &mut Archive) {
        self.mates.tick(env, &mut self.facts);
        self.mend.tick(env, &self.facts, &self.pieces, &mut self.mates);
        self.pages.tick(env, &self.facts, &self.mates);
        self.spinner.tick(env.now);
        self.answers.tick(env.now);
        self.advance(env, archive);
    }

    pub fn wake_at(&self) -> Option<Time> {
        Some(if self.reached.is_some() || self.to_vote.is_some() { Time(0) } else { self.wake_at })
    }

    /// Takes every step that has become possible.
    fn advance(&mut self, env: &mut Env, archive: &mut Archive) {
        if matches!(self.columns, Columns::Awaited) {
            self.rebuild_columns(env, archive);
        }
        let stock = (&self.pieces, self.pages.custody());
        if let Some(reason) = self.quest.advance(env, &self.facts, stock, archive) {
            self.decide(reason);
        }
        self.set_timer();
    }

    fn rebuild_columns(&mut self, env: &mut Env, archive: &mut Archive) {
        let Some(known) = self.pages.custody() else { return };
        let Some(halves) = self.pieces.unweave(env) else { return };
        env.work.add(Op::BuildLine, halves.len() * env.network.side.get());
        let build = match self.settings.skip_encoding_check {
            false => Line::from_data,
            true => Line::from_data_without_fingerprint,
        };
        let lines = self.facts.band.lines().zip(&halves);
        let lines = lines.map(|(id, half)| build(&known.manifest, id, half).map(Arc::new));
        let Ok(lines) = lines.collect::<Result<Vec<_>, _>>() else {
            self.columns = Columns::Refused;
            env.note(self.number(), EventKind::ColumnsRefused);
            return self.decide(Reason::BadEncoding);
        };
        env.note(self.number(), EventKind::ColumnsRebuilt(self.facts.band.index));
        let custody = Custody { lines: lines.clone(), ..known.clone() };
        archive.learn(env, custody.clone());
        env.outputs.push_back(Output::Disk(DiskRequest::SaveCustody(custody)));
        self.columns_syncing = Some(env.now);
        self.quest.own_columns(env, &lines);
        self.columns = Columns::Passed(lines);
    }

    fn decide(&mut self, reason: Reason) {
        let header = self.pages.header().map(|header| header.id(&self.facts.context));
        if let Some(verdict) = self.quest.conclude(self.facts.info.slot, header, reason) {
            self.reached = Some(verdict);
        }
    }

    /// A process can stall between the input that settles its verdict and the poll that follows.
    fn write_verdict(&mut self, env: &mut Env) {
        let Some(mut verdict) = self.reached.take() else { return };
        if verdict.is_available() && env.now > self.facts.info.deadline() {
            verdict.reason = Reason::RollCallFailed;
        }
        self.verdict_syncing = Some(env.now);
        env.outputs.push_back(Output::Disk(DiskRequest::RecordVerdict(verdict)));
    }

    pub fn verdict_recorded(&mut self, env: &mut Env, result: &Result<SyncedVerdict, DiskError>) {
        let since = self.verdict_syncing.take();
        self.synced(env.now, since);
        self.to_vote = result.as_ref().ok().filter(|_| self.facts.in_committee).cloned();
    }

    /// It can stall between the disk's answer and the next poll, too.
    fn vote(&mut self, env: &mut Env) {
        if let Some(synced) = self.to_vote.take()
            && env.now <= self.facts.info.deadline()
        {
            env.work.add(Op::Sign, 1);
            let vote = Vote::sign(&*env.keys, &env.network.chain, env.me, &synced);
            env.outputs.push_back(Output::Vote(Box::new(vote)));
        }
    }

    pub fn custody_saved(
        &mut self,
        env: &mut Env,
        saved: &Custody,
        result: &Result<(), DiskError>,
    ) {
        let is_band = saved.lines.iter().map(|line| line.id()).eq(self.facts.band.lines());
        if !is_band || self.pages.header() != Some(&saved.header) {
            return;
        }
        let since = self.columns_syncing.take();
        self.synced(env.now, since);
        self.columns = Columns::Passed(saved.lines.clone());
        if result.is_ok() {
            env.note(self.number(), EventKind::ColumnsSynced);
            self.answers.now_holding(saved.header.id(&self.facts.context));
        } else {
            self.answers.fall_silent();
        }
    }

    fn synced(&mut self, now: Time, since: Option<Time>) {
        self.slowest_sync = self.slowest_sync.max(now.since(since.unwrap_or(now)));
    }

    /// The order of priority on the uplink.
    pub fn next_message(&mut self, env: &mut Env, archive: &mut Archive) -> Option<Addressed> {
        let Self { facts, mates, spinner, relay, counter, answers, quest, .. } = self;
        let lines = if let Columns::Passed(lines) = &self.columns { &lines[..] } else { &[] };
        let pace = Pace::of(&self.pieces, &self.pages, env.now);
        let message = (answers.next_urgent(env.now))
            .or_else(|| mates.next_message())
            .or_else(|| self.mend.next_request())
            .or_else(|| counter.next_urgent(facts, lines))
            .or_else(|| facts.in_committee.then(|| quest.next_message(env, facts)).flatten())
            .or_else(|| self.pages.next_message())
            .or_else(|| spinner.next_urgent(env, pace))
            .or_else(|| relay.next_message(mates))
            .or_else(|| counter.next_for_committee(facts, lines))
            .or_else(|| quest.next_message(env, facts))
            .or_else(|| spinner.next_message(env, pace))
            .or_else(|| archive.next_for_committee(env))
            .or_else(|| answers.next_message(env.now))
            .or_else(|| self.mend.next_modest_answer())
            .or_else(|| counter.next_for_anybody(env.now, facts, lines))
            .or_else(|| self.mend.next_answer());
        self.set_timer();
        message
    }

    fn set_timer(&mut self) {
        let timers = [
            self.quest.wake_at(),
            self.mates.wake_at(),
            self.mend.wake_at(),
            self.pages.wake_at(),
            self.spinner.wake_at(),
            self.answers.wake_at(),
        ];
        let over_at = self.facts.info.live_until();
        self.wake_at = Time::earliest(timers).map_or(over_at, |at| at.min(over_at));
    }
}
