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
use super::mend::Mend;
use super::pages::{PageStock, Seen};
use super::pieces::PieceStock;
use super::relay::{Parcel, Relay};
use super::rival::Custodian;
use super::roll_call::{Answers, RollCall};
use super::sampler::Sampler;
use super::spinner::Spinner;
use crate::archive::Archive;
use crate::rival::RIVAL;
use crate::tuning::AFTERMATH;
use crate::wire::{Cells, Hop, Message, Page, Piece};
use crate::{Band, Custodians, Custody, DiskError, DiskRequest, Dropped, Env, EventKind};
use crate::{HeaderId, Op, Output, Party, Reason, SlotInfo, SyncedVerdict, Time, Validator};
use crate::{Verdict, Vote};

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

/// What a node can tell of the whole network from its own band.
#[derive(Clone, Copy, Debug)]
pub(super) struct Outlook {
    /// The share of the builder's strands that gets through, once enough time has passed to tell.
    pub supply: Option<f64>,
    /// How long until the band has all its pieces, once there are enough to tell.
    pub remaining: Option<Duration>,
    /// Since when the data should be out there.
    pub ripe_since: Option<Time>,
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
    /// Takes the place of the pieces, in a rival design.
    rival: Option<Custodian>,
    columns: Columns,
    counter: Counter,
    sampler: Option<Sampler>,
    answers: Answers,
    roll_call: RollCall,
    ripe_since: Option<Time>,
    give_up_at: Time,
    decided: bool,
    /// When the columns and the verdict were handed to the disk, until it answers.
    syncing_since: [Option<Time>; 2],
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
            rival: Custodian::new(env, &facts),
            columns: Columns::Awaited,
            counter: Counter::default(),
            sampler: None,
            answers: Answers::default(),
            roll_call: RollCall::default(),
            ripe_since: None,
            give_up_at: facts.info.deadline() - margin,
            decided: false,
            syncing_since: [None; 2],
            slowest_sync: Duration::ZERO,
            wake_at: env.now,
            facts,
        }
    }

    pub fn number(&self) -> u64 {
        self.facts.info.slot
    }

    pub fn is_over(&self, now: Time) -> bool {
        now >= self.facts.info.deadline() + AFTERMATH
    }

    /// The longest that the disk took in this slot. One that never answered took too long.
    pub fn slowest_sync(&self) -> Duration {
        let pending = self.syncing_since.iter().any(Option::is_some);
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
            (_, Message::Piece(piece)) => self.piece(env, piece),
            (_, Message::Rival { body, .. }) => match &mut self.rival {
                Some(rival) => rival.receive(env, &self.facts, &mut self.mates, from, body),
                None => Err(Dropped::Misdirected),
            },
            (_, Message::Page(page)) if page.hop() == Hop::ToSpinner && from != builder => {
                Err(Dropped::Misdirected)
            }
            (_, Message::Page(page)) => self.page(env, archive, page),
            (_, Message::Cells(cells)) if self.is_sample(&cells) => self.sample(env, &cells),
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
            Message::Mend { wanted, have, .. } => {
                let budget = self.mates.piece_budget(peer)?;
                *budget -= self.mend.serve(env, &self.pieces, peer, wanted.min(*budget), &have)?;
                Ok(())
            }
            Message::Ask { .. }
                if RIVAL.retry.is_some() && !matches!(self.columns, Columns::Passed(_)) =>
            {
                Ok(())
            }
            Message::Ask { position, .. } => self.counter.hold(env, facts, peer, position),
            Message::Poll(poll) => self.answers.polled(env, facts, peer, poll),
            Message::Status(status) => self.roll_call.answered(env, facts, peer, status),
            Message::Dismiss { .. } => self.answers.dismissed(peer),
            _ => Err(Dropped::Misdirected),
        }
    }

    fn piece(&mut self, env: &mut Env, piece: Piece) -> Result<(), Dropped> {
        let was_complete = self.pieces.completed_at().is_some();
        let is_new = self.pieces.insert(env, &self.facts, &piece)?;
        self.relay.saw(env.now, Parcel::Piece(piece), is_new, self.pieces.completed_at());
        if !was_complete && self.pieces.completed_at().is_some() {
            env.note(self.number(), EventKind::PiecesComplete);
            self.mates.announce_done(&self.facts);
        }
        Ok(())
    }

    fn page(&mut self, env: &mut Env, archive: &mut Archive, page: Page) -> Result<(), Dropped> {
        let seen = self.pages.insert(env, &self.facts, &page)?;
        if seen == Seen::Rival {
            self.decide(env, Reason::Equivocation);
        } else if page.hop() == Hop::ToSpinner && seen == Seen::New {
            self.spinner.page(env, &self.facts, page);
        } else {
            self.relay.saw(
                env.now,
                Parcel::Page(page),
                seen == Seen::New,
                self.pages.completed_at(),
            );
        }
        if let (None, Some(custody)) = (&self.sampler, self.pages.custody()) {
            let id = custody.header.id(&self.facts.context);
            env.note(self.number(), EventKind::ManifestKnown(id));
            self.sampler = Some(Sampler::draw(env, &self.facts, id, custody.manifest.clone()));
            archive.learn(env, custody.clone());
        }
        Ok(())
    }

    fn is_sample(&self, cells: &Cells) -> bool {
        cells.count == 1 && self.sampler.as_ref().is_some_and(|sampler| sampler.drew(cells))
    }

    fn sample(&mut self, env: &mut Env, cells: &Cells) -> Result<(), Dropped> {
        self.sampler.as_mut().ok_or(Dropped::Misdirected)?.arrived(env, cells)
    }

    pub fn tick(&mut self, env: &mut Env, archive: &mut Archive) {
        if env.now < self.wake_at {
            return;
        }
        self.mates.tick(env, &mut self.facts);
        if self.rival.is_none() {
            self.mend.tick(env, &self.facts, &self.pieces, &self.mates);
        }
        self.pages.tick(env, &self.facts, &self.mates);
        self.spinner.tick(env.now);
        self.relay.tick(env.now);
        self.answers.tick(env.now);
        self.advance(env, archive);
    }

    pub fn wake_at(&self) -> Option<Time> {
        Some(self.wake_at)
    }

    /// Takes every step that has become possible.
    fn advance(&mut self, env: &mut Env, archive: &mut Archive) {
        self.advance_rival(env);
        if matches!(self.columns, Columns::Awaited) {
            self.rebuild_columns(env, archive);
        }
        if !self.decided {
            self.seek_verdict(env);
        }
        self.set_timer();
    }

    fn advance_rival(&mut self, env: &mut Env) {
        let Some(rival) = &mut self.rival else { return };
        let was_complete = rival.columns.completed_at().is_some();
        let manifest = self.pages.custody().map(|custody| &*custody.manifest);
        rival.advance(env, &self.facts, &self.mates, manifest);
        if !was_complete && rival.columns.completed_at().is_some() {
            env.note(self.number(), EventKind::PiecesComplete);
            self.mates.announce_done(&self.facts);
        }
    }

    fn rebuild_columns(&mut self, env: &mut Env, archive: &mut Archive) {
        let Some(known) = self.pages.custody() else { return };
        let halves = match &self.rival {
            Some(rival) => rival.columns.decode(env),
            None => self.pieces.unweave(env),
        };
        let Some(halves) = halves else { return };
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
            return self.decide(env, Reason::BadEncoding);
        };
        env.note(self.number(), EventKind::ColumnsRebuilt(self.facts.band.index));
        let custody = Custody { lines: lines.clone(), ..known.clone() };
        archive.learn(env, custody.clone());
        env.outputs.push_back(Output::Disk(DiskRequest::SaveCustody(custody)));
        self.syncing_since[0] = Some(env.now);
        if let Some(sampler) = &mut self.sampler {
            sampler.take_from(env, &lines);
        }
        self.columns = Columns::Passed(lines);
    }

    fn seek_verdict(&mut self, env: &mut Env) {
        // This comes first: a node that wakes from a pause must not find "available" in its queue.
        if env.now >= self.give_up_at {
            let reason = match &self.sampler {
                None => Reason::NoHeader,
                Some(sampler) if sampler.completed_at().is_none() => Reason::SamplesMissing,
                Some(_) => Reason::RollCallFailed,
            };
            return self.decide(env, reason);
        }
        let outlook = self.outlook(env.now);
        let Some(sampler) = &mut self.sampler else { return };
        sampler.advance(env, &outlook);
        let sampled_at = sampler.completed_at();
        if !self.settings.skip_roll_call {
            self.roll_call.advance(env, &self.facts, sampler.header(), &outlook, sampled_at);
        }
        if sampled_at.is_some() && (self.roll_call.has_passed() || self.settings.skip_roll_call) {
            self.decide(env, Reason::RollCallPassed);
        }
    }

    fn outlook(&mut self, now: Time) -> Outlook {
        let (completed_at, remaining) = match &self.rival {
            Some(rival) => (rival.columns.completed_at(), rival.columns.remaining()),
            None => (self.pieces.completed_at(), self.pieces.remaining()),
        };
        let is_ripe = completed_at.is_some()
            || self.sampler.as_ref().is_some_and(Sampler::has_any)
            || now >= self.facts.info.start + RIVAL.ripe;
        self.ripe_since = self.ripe_since.or(is_ripe.then_some(now));
        Outlook { supply: self.pieces.supply(), remaining, ripe_since: self.ripe_since }
    }

    fn decide(&mut self, env: &mut Env, reason: Reason) {
        if std::mem::replace(&mut self.decided, true) {
            return;
        }
        let verdict = Verdict {
            slot: self.number(),
            header: self.header(),
            reason,
            missing: self.sampler.as_mut().map(Sampler::give_up).unwrap_or_default(),
            heard: self.roll_call.close(),
        };
        self.syncing_since[1] = Some(env.now);
        env.outputs.push_back(Output::Disk(DiskRequest::RecordVerdict(verdict)));
    }

    fn header(&self) -> Option<HeaderId> {
        self.pages.header().map(|header| header.id(&self.facts.context))
    }

    pub fn verdict_recorded(&mut self, env: &mut Env, result: &Result<SyncedVerdict, DiskError>) {
        self.synced(env.now, 1);
        if let Ok(synced) = result
            && self.facts.in_committee
            && env.now <= self.facts.info.deadline()
        {
            env.work.add(Op::Sign, 1);
            let vote = Vote::sign(&*env.keys, &env.network.chain, env.me, synced);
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
        self.synced(env.now, 0);
        self.columns = Columns::Passed(saved.lines.clone());
        if result.is_ok() {
            env.note(self.number(), EventKind::ColumnsSynced);
            self.answers.now_holding(saved.header.id(&self.facts.context));
        } else {
            self.answers.fall_silent();
        }
    }

    fn synced(&mut self, now: Time, which: usize) {
        if let Some(since) = self.syncing_since[which].take() {
            self.slowest_sync = self.slowest_sync.max(now.since(since));
        }
    }

    /// The order of priority on the uplink.
    pub fn next_message(&mut self, env: &mut Env) -> Option<Addressed> {
        let Self { facts, mates, spinner, relay, counter, answers, .. } = self;
        let lines = if let Columns::Passed(lines) = &self.columns { &lines[..] } else { &[] };
        let mut own_questions = |env: &mut Env| {
            let ask = self.sampler.as_mut().and_then(Sampler::next_message);
            ask.or_else(|| self.roll_call.next_message(env, facts))
        };
        let pace = spinner.pace(&self.pieces, &self.pages, env.now);
        let message = (answers.next_urgent(env.now))
            .or_else(|| mates.next_message())
            .or_else(|| counter.next_for_committee(facts, lines))
            .or_else(|| facts.in_committee.then(|| own_questions(env)).flatten())
            .or_else(|| self.pages.next_message())
            .or_else(|| spinner.next_urgent(env, pace))
            .or_else(|| relay.next_message(env, mates))
            .or_else(|| spinner.next_message(env, pace))
            .or_else(|| self.rival.as_mut()?.next_message(env, facts, mates))
            .or_else(|| answers.next_message(env.now))
            .or_else(|| own_questions(env))
            .or_else(|| self.mend.next_message())
            .or_else(|| counter.next_for_anybody(env.now, facts, lines));
        self.set_timer();
        message
    }

    fn set_timer(&mut self) {
        let info = &self.facts.info;
        let seeking = [
            Some(self.give_up_at),
            self.ripe_since.is_none().then(|| info.start + RIVAL.ripe),
            self.sampler.as_ref().and_then(Sampler::wake_at),
            self.roll_call.wake_at(),
        ];
        let helping = [
            Time::earliest(seeking).filter(|_| !self.decided),
            self.mates.wake_at(),
            self.rival.as_ref().map_or(self.mend.wake_at(), Custodian::wake_at),
            self.pages.wake_at(),
            self.spinner.wake_at(),
            self.relay.wake_at(),
            self.answers.wake_at(),
        ];
        let over_at = info.deadline() + AFTERMATH;
        self.wake_at = Time::earliest(helping).map_or(over_at, |at| at.min(over_at));
    }
}
