//! Streams: a member that no count settles fetches the whole blob while it is still being seeded.
//!
//! With most validators colluding no count can pass, and only holding the blob shows that it is there.
//! The columns come too late for that, so the member takes the *pieces* of half of the lanes from their
//! custodians as they get them, and rebuilds those lanes itself.
//!
//! | Module | What it does |
//! |---|---|
//! | `terms` | says what each custodian owes each member |
//! | `server` | serves this node's pieces to the members, fairly |
//! | `member` | gathers the lanes, if this node is a member |
//!
//! This module says when a member streams. A stream outlives its live slot: after a verdict that has
//! missed the blob, it goes on as the confirmation. A network that trusts silence has no streams,
//! because a full downlink would keep a member from passing on that ground.
//!
//! Invariant: the archive is handed only columns that have passed against the live slot's manifest.

mod member;
mod server;
mod terms;

use std::sync::Arc;

use larkspur_grid::Context;
use larkspur_verdict::Premises;
use larkspur_wire::{Band, Message, Piece, SLOT, SlotInfo, Time, Validator};

pub(super) use self::member::Decoded;
use self::member::Member;
use self::server::Server;
pub use self::terms::lanes_owed;
use super::context::{Addressed, SlotContext};
use super::settings::NodeSettings;
use super::share::Share;
use crate::archive::Archive;
use crate::endpoint::Env;
use crate::machine::{Custody, Dropped};
use crate::peers::Custodians;
use crate::tuning::stream::{
    DOWNLOADED_ROWS_MAX, LANDMARKS, LANDMARKS_PINGED_BEFORE, LATE_SHARE, PINGS_LEAD, REPLY_SHARE,
    STALL, STARTS_BY, SUPPLY_HEALTHY, TICK,
};

/// What is fixed about a slot's streams for this node.
struct Terms {
    /// The slot, placed on the steady clock.
    info: Arc<SlotInfo>,
    context: Context,
    /// This node's column band.
    band: Band,
    custodians: Custodians,
}

/// How far a member has got.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// It has pinged its landmarks so many times before the slot.
    Preparing(usize),
    /// It waits to see whether a count will settle the slot.
    Waiting,
    Streaming,
}

/// This node's part in one slot's streams, as a custodian and perhaps as a member.
pub(super) struct Streams {
    terms: Terms,
    settings: NodeSettings,
    server: Server,
    /// Its own stream, unless it is no member or has no more use for one.
    member: Option<Box<Member>>,
    phase: Phase,
    /// When the member's next step is due.
    step_at: Time,
    /// Whether members stream a blob of this size, once that is known. They download a small one.
    is_streamed: Option<bool>,
    /// This node's own columns, until its stream begins.
    own_columns: Option<Custody>,
    /// The shares of the uplink in which its replies go first, and its pieces after the live slot.
    reply_share: Share,
    late_share: Share,
}

impl Streams {
    /// The streams of a slot that is being announced, if it has any. With one or two bands it has none,
    /// since a node's own columns are the blob.
    pub fn new(env: &Env, slot: &SlotContext, settings: NodeSettings) -> Option<Self> {
        if env.network().trusts_silence() || !Premises::has_roll_call(slot.context.bands) {
            return None;
        }
        let SlotContext { context, band, .. } = *slot;
        let terms =
            Terms { info: slot.info.clone(), context, band, custodians: slot.custodians.clone() };
        let member = || Box::new(Member::new(env, &terms, settings.column_check()));
        Some(Self {
            settings,
            server: Server::default(),
            member: slot.in_committee.then(member),
            phase: Phase::Preparing(0),
            step_at: slot.info.start - LANDMARKS_PINGED_BEFORE[0],
            is_streamed: None,
            own_columns: None,
            reply_share: Share::new(env, REPLY_SHARE),
            late_share: Share::new(env, LATE_SHARE),
            terms,
        })
    }

    pub fn number(&self) -> u64 {
        self.terms.info.slot
    }

    /// Follows the slot's start, which `placed` has anew.
    pub fn place_anew(&mut self, placed: &Arc<SlotInfo>) {
        let before = std::mem::replace(&mut self.terms.info, placed.clone());
        if self.phase != Phase::Streaming {
            self.step_at = self.step_at.moved(before.start, placed.start);
        }
    }

    /// Whether members stream this blob. Until its size is known they are taken to.
    pub fn is_streamed(&self) -> bool {
        self.is_streamed != Some(false)
    }

    /// Takes a message of the streams.
    pub fn receive(
        &mut self,
        env: &mut Env,
        from: Validator,
        message: Message,
    ) -> Result<(), Dropped> {
        match (message, &mut self.member) {
            (Message::Want(want), _) => self.server.receive(env, &self.terms, from, want),
            (Message::Streamed(piece), Some(member)) => {
                member.streamed(env, &self.terms, from, piece)
            }
            (Message::Spent { turn, lane, is_busy, .. }, Some(member)) => {
                member.spent(env.now(), (from, lane), turn, is_busy)
            }
            (Message::Has { lane, strands, .. }, Some(member)) => member.has(from, lane, &strands),
            // An answer that was on its way when the stream ended.
            _ => Ok(()),
        }
    }

    /// Takes a new piece of this node's band, which has verified.
    pub fn own_piece(&mut self, env: &mut Env, piece: Piece) {
        if usize::from(piece.used_rows()) > DOWNLOADED_ROWS_MAX {
            self.is_streamed.get_or_insert(true);
        }
        self.member.iter_mut().for_each(|member| member.own_piece(env, &self.terms, &piece));
        self.server.add(piece);
    }

    /// Takes the header and the manifest, and later this node's columns, which have passed.
    pub fn learn(&mut self, env: &mut Env, archive: &mut Archive, custody: &Custody) {
        let is_small = custody.manifest.layout().used_rows() <= DOWNLOADED_ROWS_MAX
            && self.settings.members_can_hold(env.link(), &custody.manifest);
        if !*self.is_streamed.get_or_insert(!is_small) {
            self.member = None;
        }
        let Some(member) = &mut self.member else { return };
        if custody.lines.is_empty() {
            return member.manifest_known(env, &self.terms, custody);
        }
        self.terms.band.lanes().for_each(|lane| member.checked(lane, true));
        match self.phase {
            Phase::Streaming => archive.hand_columns(env, custody.clone()),
            _ => self.own_columns = Some(custody.clone()),
        }
    }

    /// Takes a lane that the workers have rebuilt.
    pub fn decoded(&mut self, env: &mut Env, archive: &mut Archive, decoded: Decoded) {
        let Some(member) = &mut self.member else { return };
        member.checked(decoded.lane, decoded.columns.is_some());
        decoded.columns.into_iter().for_each(|columns| archive.hand_columns(env, columns));
    }

    /// Begins the member's stream if it is time, or if the `supply` shows that a count is unlikely.
    pub fn consider(&mut self, env: &mut Env, archive: &mut Archive, supply: Option<f64>) {
        let is_due = supply.is_some_and(|supply| supply < SUPPLY_HEALTHY)
            || env.now() >= self.terms.info.start + STARTS_BY;
        if let (true, Phase::Waiting, Some(true), Some(member)) =
            (is_due, self.phase, self.is_streamed, &mut self.member)
        {
            cov_mark::hit!(member_begins_to_stream);
            (self.phase, self.step_at) = (Phase::Streaming, self.step_at.min(env.now() + TICK));
            member.progressed_at = env.now();
            archive.begin_stream(env, self.number());
            self.own_columns.take().into_iter().for_each(|own| archive.hand_columns(env, own));
        }
    }

    /// Notes the verdict. A stream that has begun goes on only while a confirmation waits for it, or if
    /// the verdict has left the matter open (`is_open`) and the node confirms such slots.
    pub fn decided(&mut self, env: &mut Env, archive: &mut Archive, is_open: bool) {
        if self.phase != Phase::Streaming || !(is_open || archive.wants_blob(self.number())) {
            self.stop(env, archive);
        }
    }

    /// Keeps this node from streaming, because it reaches no verdict in the slot.
    pub fn serve_only(&mut self) {
        self.member = None;
    }

    fn stop(&mut self, env: &mut Env, archive: &mut Archive) {
        if self.member.take().is_some() && self.phase == Phase::Streaming {
            archive.end_stream(env, self.number(), false);
        }
        self.own_columns = None;
    }

    /// Takes the member's next step, if it is due.
    pub fn tick(&mut self, env: &mut Env, archive: &mut Archive) {
        let (now, info) = (env.now(), &self.terms.info);
        let Some(member) = self.member.as_mut().filter(|_| self.step_at <= now) else { return };
        self.step_at = now + TICK;
        match self.phase {
            Phase::Preparing(round) => {
                if round == 0 {
                    member.find_custodians(env, &self.terms);
                }
                member.ping(LANDMARKS);
                let (phase, at) = match LANDMARKS_PINGED_BEFORE.get(round + 1) {
                    Some(&before) => (Phase::Preparing(round + 1), info.start - before),
                    None => (Phase::Waiting, info.start + (STARTS_BY - PINGS_LEAD)),
                };
                (self.phase, self.step_at) = (phase, self.step_at.max(at));
            }
            // A slot that shows no sign of a blob is not worth pinging for.
            Phase::Waiting if self.is_streamed.is_none() => self.step_at = now + PINGS_LEAD / 4,
            Phase::Waiting => {
                member.gauge(env);
                self.consider(env, archive, None);
            }
            Phase::Streaming => {
                let has_stalled = now >= member.progressed_at.max(info.deadline()) + STALL;
                if has_stalled || !archive.is_streaming(info.slot) {
                    return self.stop(env, archive);
                }
                member.gauge(env);
                member.plan(env, &self.terms);
            }
        }
    }

    /// When [`Self::tick`] next has something to do.
    pub fn wake_at(&self) -> Option<Time> {
        self.member.as_ref().map(|_| self.step_at)
    }

    /// When the streams are over for everybody, if any is running here after the live slot.
    pub fn outlive_slot_until(&self) -> Option<Time> {
        (self.member.is_some() || self.server.has_served()).then(|| self.terms.info.start + SLOT)
    }

    /// The next request, or ping, or within a small share an answer that is not a piece.
    pub fn next_control(&mut self, now: Time) -> Option<Addressed> {
        let slot = self.number();
        let reply = self.reply_share.take(now, || self.server.next_reply(now, slot));
        reply.or_else(|| self.member.as_mut()?.next_message(now, slot))
    }

    /// The next answer of any kind for a member.
    pub fn next_answer(&mut self, now: Time) -> Option<Addressed> {
        self.server.next_answer(now, self.number())
    }

    /// After the live slot, the next message that goes before the archive's.
    pub fn next_late(&mut self, now: Time) -> Option<Addressed> {
        let slot = self.number();
        self.next_control(now)
            .or_else(|| self.late_share.take(now, || self.server.next_answer(now, slot)))
    }
}
