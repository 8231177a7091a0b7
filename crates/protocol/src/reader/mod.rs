//! Reading a blob, or part of one, straight from its custodians.
//!
//! A reader has no key, and needs no special node. It trusts the chain's word
//! on who built the slot, and nothing else. It gets the builder's signed header and the manifest
//! from whoever is nearest, and then the columns that hold its bytes. If their custodians do not
//! deliver, it rebuilds them from the rows, or the blob from any half of the columns. Its
//! last resort is a member who holds the whole blob.
//!
//! A long read checks each column as a whole, and asks for proofs only once one has been spoilt.
//!
//! Invariants:
//! - Every byte that is returned comes from columns that passed their checks against the header.
//! - A read has one outcome, and has it within its patience.

mod absence;
mod cookies;
mod holders;
mod plan;
mod terms;

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use larkspur_grid::{Layout, LineId};
use larkspur_wire::{Band, Datagram, Declined, Keys, Message, Network, Purpose, Time};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

use self::absence::AbsencePoll;
use self::cookies::CookieJar;
use self::holders::HolderSearch;
use self::plan::ReadPlan;
pub use self::terms::{Progress, Read, ReadError, ReaderSetup, Retrieved};
use crate::endpoint::Pacer;
use crate::fetch::{Fetcher, Found, Goal, Holders, Subject};
use crate::machine::{Counters, Dropped, Input, Machine, Output, Work};
use crate::tuning::reader::{ABSENCE_POLL_GAP, HEADER_PATIENCE, STALL};

/// One read. It needs only [`Input::Datagram`], and gives only [`Output::Send`].
pub struct Reader {
    read: Read,
    network: Network,
    keys: Arc<dyn Keys>,
    fetcher: Fetcher,
    cookies: CookieJar,
    absence: AbsencePoll,
    holders: HolderSearch,
    plan: Option<ReadPlan>,
    uplink: Pacer,
    /// Whether the last poll stopped for the pacer, and not for want of requests.
    is_paced: bool,
    started_at: Option<Time>,
    /// When the search last widened, or would have if there had been a way left.
    widened_at: Time,
    is_finished: bool,
    outcome: Option<Result<Retrieved, ReadError>>,
    work: Work,
    counters: Counters,
}

impl Reader {
    /// A read that starts with the first poll.
    pub fn new(setup: ReaderSetup, read: Read) -> Self {
        let ReaderSetup { network, keys, view, link, secret } = setup;
        let (context, builder) = (read.slot.context(&network), read.slot.builder.key);
        let (custodians, mut rng) =
            (view.custodians(&context, &read.slot.validators), ChaCha12Rng::from_seed(secret));
        let subject = Subject { context, builder, header: read.header };
        Self {
            fetcher: Fetcher::new(subject, link.down_bits_per_s, rng.random()),
            absence: AbsencePoll::new(&mut rng, &read.slot.validators, network.colluders_max),
            cookies: CookieJar::new(read.slot.clone(), view, custodians, rng),
            holders: HolderSearch::default(),
            plan: None,
            uplink: Pacer::new(link.up_bits_per_s),
            is_paced: false,
            started_at: None,
            widened_at: Time::default(),
            is_finished: false,
            outcome: None,
            work: Work::default(),
            counters: Counters::default(),
            read,
            network,
            keys,
        }
    }

    /// How far it has come.
    pub fn progress(&self) -> Progress {
        let plan = self.plan.as_ref();
        plan.map(|plan| plan.progress(self.fetcher.goals())).unwrap_or_default()
    }

    /// Whether it has ended, which it does within its patience.
    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// The outcome, once.
    pub fn take_outcome(&mut self) -> Option<Result<Retrieved, ReadError>> {
        self.outcome.take()
    }

    /// Asks for the manifest, and for cookies from the custodians that would have the bytes if the
    /// blob were full. Most blobs are, so that saves a round trip.
    fn start(&mut self, now: Time) {
        (self.started_at, self.absence.due_at) = (Some(now), now + ABSENCE_POLL_GAP);
        self.fetcher.want(now, Goal::Manifest, &mut self.work);
        let context = self.read.slot.context(&self.network);
        let side = context.side;
        let columns = Layout::new(side, side.capacity_bytes()).locate(self.read.bytes.clone());
        let mut bands: Vec<_> =
            columns.map(|it| Band::of_line(&context, LineId::Column(it.0))).collect();
        bands.dedup();
        bands.into_iter().for_each(|it| self.cookies.seek(now, Holders::Of(it), &mut self.fetcher));
    }

    fn receive(&mut self, now: Time, from: SocketAddr, bytes: Bytes) -> Result<(), Dropped> {
        match Datagram::decode(bytes).map_err(|_| Dropped::Malformed)? {
            Datagram::Open(Message::Cells(cells)) if cells.is_bare() => {
                let peer = self.cookies.peer_at(from).ok_or(Dropped::Misdirected)?;
                self.fetcher.receive_bare(now, peer, &cells, &mut self.work)
            }
            Datagram::Open(Message::Decline { slot, reason }) if slot == self.read.slot.slot => {
                let peer = self.cookies.peer_at(from).ok_or(Dropped::Misdirected)?;
                self.absence.heard(peer, reason);
                if reason == Declined::Busy {
                    self.fetcher.receive_busy(now, peer);
                    self.holders.declined(peer);
                }
                Ok(())
            }
            Datagram::Open(message) => {
                let outcome = self.fetcher.receive(now, &message, &*self.keys, &mut self.work);
                // A node keeps one header, so one that sends a page of another lacks the one sought.
                if outcome == Err(Dropped::Misdirected)
                    && matches!(message, Message::Page(_))
                    && let Some(peer) = self.cookies.peer_at(from)
                {
                    self.absence.heard(peer, Declined::Absent);
                }
                if outcome.is_ok()
                    && let Some(peer) = self.cookies.peer_at(from)
                    && self.holders.answered(peer)
                {
                    self.fetcher.add_holder(peer);
                }
                outcome
            }
            Datagram::Cookie(cookie) if self.cookies.add(now, from, cookie, &mut self.fetcher) => {
                Ok(())
            }
            _ => Err(Dropped::Misdirected),
        }
    }

    fn advance(&mut self, now: Time) {
        if self.started_at.is_none() {
            self.start(now);
        }
        if self.stalls_at() <= now {
            self.widened_at = now;
            let goals = self.plan.as_mut().map(ReadPlan::further_goals).unwrap_or_default();
            if goals.is_empty() {
                self.seek_holders();
            }
            self.pursue(now, goals);
        }
        while let Some(found) = self.fetcher.next_found().filter(|_| !self.is_finished) {
            self.take_in(now, found);
        }
        if !self.is_finished && self.gives_up_at() <= now {
            self.finish(Err(self.failure()));
        }
        if self.fetcher.header().is_none() {
            self.absence.round(now).into_iter().for_each(|peer| self.cookies.probe(now, peer));
        }
        self.fetcher.tick(now);
        while let Some(holders) = self.fetcher.next_shortage() {
            self.cookies.seek(now, holders, &mut self.fetcher);
        }
    }

    /// Asks every member for the first page, or for the first pair of a column that is lacking.
    fn seek_holders(&mut self) {
        let lacking = self.plan.as_ref().and_then(|plan| plan.lacking().next());
        let question =
            lacking.map_or(Goal::Manifest, Goal::Line).request(self.read.slot.slot, 0..1);
        self.holders.begin_round(&self.read.slot.committee, &question);
    }

    fn pursue(&mut self, now: Time, goals: Vec<Goal>) {
        goals.into_iter().for_each(|goal| self.fetcher.want(now, goal, &mut self.work));
    }

    fn take_in(&mut self, now: Time, found: Found) {
        let Some((signed, manifest)) = self.fetcher.manifest() else {
            return self.finish(Err(ReadError::BadEncoding));
        };
        let (header, blob_length) = (signed.id(manifest.context()), manifest.layout().length());
        let manifest = manifest.clone();
        let new = || ReadPlan::new(manifest.clone(), &self.read.bytes);
        let plan = self.plan.get_or_insert_with(new);
        let mut goals = Vec::new();
        match found {
            Found::Manifest => goals = plan.first_goals(),
            Found::Line(line) => {
                self.fetcher.cancel(Goal::Line(line.id()));
                self.fetcher.cancel(Goal::Bare(line.id()));
                plan.add(line);
            }
            Found::Refused(Goal::Line(line)) => plan.refuse(line),
            Found::Refused(Goal::Bare(_)) => {
                self.counters.count(Dropped::Unverifiable);
                goals = plan.proven_goals();
                let lines = goals.iter().flat_map(|goal| goal.lines());
                lines.for_each(|line| self.fetcher.cancel(Goal::Bare(line)));
            }
            Found::Refused(_) => {}
        }
        match plan.assemble(&mut self.work) {
            Some(bytes) => {
                self.finish(Ok(Retrieved { header, signed, manifest, blob_length, bytes }))
            }
            None if plan.is_hopeless() => self.finish(Err(ReadError::BadEncoding)),
            None => self.pursue(now, goals),
        }
    }

    fn finish(&mut self, outcome: Result<Retrieved, ReadError>) {
        debug_assert!(!self.is_finished, "a read has one outcome");
        (self.is_finished, self.outcome) = (true, Some(outcome));
    }

    /// Why the read has come to nothing, once it is out of time.
    fn failure(&self) -> ReadError {
        let [busy, absent] = [Declined::Busy, Declined::Absent].map(|it| self.absence.count(it));
        let asked = self.absence.asked();
        let Progress { done_bytes, total_bytes } = self.progress();
        match self.fetcher.header() {
            Some(_) => ReadError::TimedOut { done_bytes, total_bytes },
            None if !self.is_absent() => ReadError::Unanswered { asked, busy, absent },
            None if self.fetcher.saw_other_header() => ReadError::OtherHeader,
            None => ReadError::NoManifest { asked, absent },
        }
    }

    /// Whether the validators' word is that there is no such blob.
    fn is_absent(&self) -> bool {
        self.absence.is_conclusive() && !self.holders.has_met_busy
    }

    fn stalls_at(&self) -> Time {
        self.fetcher.progressed_at().max(self.widened_at) + STALL
    }

    fn gives_up_at(&self) -> Time {
        let patience = match self.fetcher.header() {
            None if self.is_absent() => self.read.patience.min(HEADER_PATIENCE),
            _ => self.read.patience,
        };
        self.started_at.unwrap_or_default() + patience
    }

    fn next_datagram(&mut self, now: Time) -> Option<(SocketAddr, Datagram)> {
        let mut requests = std::iter::from_fn(|| self.fetcher.next_request());
        let request = requests.find_map(|(peer, request)| self.cookies.wrap(peer, request));
        request.or_else(|| self.next_for_member(now)).or_else(|| self.cookies.next_probe(now))
    }

    /// The next question for a member. One that has given no cookie is probed for it instead.
    fn next_for_member(&mut self, now: Time) -> Option<(SocketAddr, Datagram)> {
        std::iter::from_fn(|| self.holders.next_question()).find_map(|(member, question)| {
            self.cookies.wrap(member, question).or_else(|| {
                self.cookies.probe(now, member);
                None
            })
        })
    }
}

impl Machine for Reader {
    fn handle(&mut self, now: Time, input: Input) {
        if let Input::Datagram { from, bytes, .. } = input
            && !self.is_finished
            && let Err(cause) = self.receive(now, from, bytes)
        {
            self.counters.count(cause);
        }
    }

    fn poll(&mut self, now: Time) -> Option<Output> {
        if !self.is_finished {
            self.advance(now);
        }
        self.is_paced = !self.uplink.is_ready(now);
        if self.is_finished || self.is_paced {
            return None;
        }
        let (to, datagram) = self.next_datagram(now)?;
        let bytes = datagram.encode();
        self.uplink.sent(now, bytes.len());
        Some(Output::Send { to, bytes, purpose: Purpose::Read })
    }

    fn wake_at(&self) -> Option<Time> {
        if self.is_finished || self.started_at.is_none() {
            return (!self.is_finished).then(Time::default);
        }
        let paced = self.is_paced.then(|| self.uplink.wake_at());
        let patience = self.stalls_at().min(self.gives_up_at());
        let poll = self.fetcher.header().is_none().then_some(self.absence.due_at);
        Time::earliest([self.fetcher.wake_at(), paced, poll, Some(patience)])
    }

    fn take_work(&mut self) -> Work {
        std::mem::take(&mut self.work)
    }

    fn counters(&self) -> &Counters {
        &self.counters
    }
}
