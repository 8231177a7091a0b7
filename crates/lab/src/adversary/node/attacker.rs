//! What a malicious node's strategy knows about a slot, and the means that it has to act.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use larkspur_grid::{Axis, Context};
use larkspur_protocol::{Custody, DiskReply, Env, Input, Party, roll_call};
use larkspur_verdict::Class;
use larkspur_wire::{
    Band, Header, HeaderTag, Hop, KeptBands, Keys, Message, Poll, SlotInfo, Time, Validator,
};

use super::lane_stock::LaneStock;
use crate::adversary::targets::weakest_bands;
use crate::participants::Participants;
use crate::population::{Population, Who};
use crate::rng::{SeededRng, mix};
use crate::scenario::{Behaviour, Group, Target};
use crate::sharing::Pooled;

/// The most messages that may be scheduled for later: several seconds of a node's uplink.
const WAITING_MAX: usize = 8192;
/// How many validators would send noise to one member, and to one other node, if all of them colluded.
const PESTERERS_OF_MEMBER: f64 = 5000.0;
const PESTERERS_OF_OTHER: f64 = 1200.0;

/// One slot, as a malicious node has seen it so far.
pub(super) struct SlotState {
    pub info: Arc<SlotInfo>,
    pub context: Context,
    /// The node's column bands, and its home band.
    pub kept: KeptBands,
    pub band: Band,
    /// The node's columns, once they are on disk.
    pub columns: Option<Custody>,
    /// The pieces that it has been sent, if its group ever streams any.
    pub stock: LaneStock,
    /// The headers that it has seen in pages. An equivocating builder signs two.
    pub headers: Vec<Header>,
}

impl SlotState {
    pub fn new(env: &Env, info: Arc<SlotInfo>) -> Self {
        let context = info.context(&env.network());
        let [_, kept] = info.validators.bands_of(&env.network(), &context, env.me());
        Self {
            info,
            context,
            kept,
            band: kept.home(),
            columns: None,
            stock: LaneStock::default(),
            headers: Vec::new(),
        }
    }

    pub fn observe(&mut self, input: &Input) {
        if let Input::Disk(DiskReply::CustodySaved { custody, .. }) = input
            && custody.slot() == self.info.slot
            && custody.lines.iter().map(|line| line.id()).eq(self.kept.lines())
        {
            self.columns = Some(custody.clone());
        }
    }
}

/// What a malicious node keeps from slot to slot.
pub(super) struct Memory {
    pub population: Arc<Population>,
    pub pooled: Arc<Pooled>,
    /// Whether all colluders have that one pool, as in the simulator.
    pub shares_memory: bool,
    pub group: Group,
    /// The builders' keys, by number. A dishonest builder shares its own with its accomplices.
    pub builder_keys: Vec<Arc<dyn Keys>>,
    pub rng: SeededRng,
    /// The strategy's own messages, by the time from which they may leave and then in order.
    waiting: BTreeMap<(Time, u64), (Party, Message)>,
    queued: u64,
}

impl Memory {
    pub fn new(participants: &Participants, number: u32, group: Group) -> Self {
        let (population, pooled) = (participants.population().clone(), participants.pooled());
        let rng = population.rng("malice", number.into());
        let builders = (0..population.builders()).filter(|_| group.behaviour == Behaviour::Victims);
        let builder_keys =
            builders.map(|builder| participants.keys(Who::Builder(builder))).collect();
        Self {
            population,
            pooled,
            shares_memory: participants.shared_pieces().is_some(),
            group,
            builder_keys,
            rng,
            waiting: BTreeMap::new(),
            queued: 0,
        }
    }

    pub fn next_due(&self) -> Option<Time> {
        self.waiting.keys().next().map(|&(at, _)| at)
    }

    pub fn take_due(&mut self, now: Time) -> Option<(Party, Message)> {
        self.waiting.first_entry().filter(|first| first.key().0 <= now).map(|first| first.remove())
    }
}

/// A malicious node in one slot: all that a strategy works with.
pub(super) struct Attacker<'a> {
    pub env: &'a mut Env,
    pub current: &'a SlotState,
    pub memory: &'a mut Memory,
}

impl Attacker<'_> {
    pub fn slot(&self) -> u64 {
        self.current.info.slot
    }

    pub fn builder(&self) -> Party {
        Party::Peer(self.current.info.builder.validator)
    }

    /// Whether the group's `target` includes `party`.
    pub fn mistreats(&self, party: Party) -> bool {
        match (self.memory.group.target, party) {
            (Target::All, _) => true,
            (Target::Committee, Party::Peer(peer)) => self.current.info.in_committee(peer),
            (Target::Committee, Party::Reader(_) | Party::Unauthenticated(_)) => false,
        }
    }

    pub fn is_honest(&self, peer: Validator) -> bool {
        self.memory.population.is_honest_node(peer.0)
    }

    /// The column band of a validator of the slot.
    pub fn band_of(&self, peer: Validator) -> Option<Band> {
        let key = self.current.info.validators.key(peer)?;
        Some(Band::assigned(&self.current.context, key, Axis::Column))
    }

    /// The honest custodians of one of the node's own column bands that it mistreats.
    pub fn honest_mates(&self, band: Band) -> Vec<Validator> {
        let custodians = self.env.custodians(&self.current.context, &self.current.info.validators);
        let mut mates = custodians.of(self.env.view(), band);
        mates.retain(|&mate| self.is_honest(mate) && self.mistreats(Party::Peer(mate)));
        mates
    }

    /// This share of the column bands, weakest first, each with its honest custodians. Colluders
    /// pool their views, so they all agree on it.
    pub fn weakest_bands(&self, share: f64) -> Vec<(Band, Vec<Validator>)> {
        let (context, validators) = (&self.current.context, &self.current.info.validators);
        let mut bands = weakest_bands(
            &self.memory.population,
            context,
            &self.env.custodians(context, validators),
        );
        bands.truncate((share * bands.len() as f64).ceil() as usize);
        bands
    }

    /// The time `ms` after the slot's start.
    pub fn at(&self, ms: i64) -> Time {
        Time(self.current.info.start.0.saturating_add_signed(ms * 1000))
    }

    /// Whether its group still distributes and relays properly, to make the slot look healthy.
    pub fn is_spreading(&self) -> bool {
        let until_ms = self.memory.group.spreads_until_ms;
        until_ms > 0 && self.env.now() < self.at(until_ms as i64)
    }

    /// How long a packet takes to reach `peer`, which colluders can measure.
    pub fn flight_to(&self, peer: Validator) -> Duration {
        let (population, me) = (&self.memory.population, self.env.me().validator);
        population.one_way(population.city(Who::Node(me.0)), population.city(Who::Node(peer.0)))
    }

    pub fn is_member(&self, party: Party) -> bool {
        matches!(party, Party::Peer(peer) if self.current.info.in_committee(peer))
    }

    /// The other colluders that keep `band`.
    pub fn colluders_in(&self, band: Band) -> Vec<Validator> {
        let (view, SlotState { context, info, .. }) = (self.env.view(), self.current);
        let mut custodians = self.env.custodians(context, &info.validators).of(view, band);
        custodians.retain(|peer| self.memory.population.group(peer.0).is_some());
        custodians
    }

    /// A number from 0 to 1 that is fixed for this node, `peer` and the slot.
    pub fn lot_with(&self, peer: Validator) -> f64 {
        let pair = u64::from(self.env.me().validator.0) << 32 | u64::from(peer.0);
        mix(mix(pair) ^ self.slot()) as f64 / u64::MAX as f64
    }

    /// The honest nodes of one class that it mistreats and sends noise to.
    pub fn pestered(&self, class: Class) -> Vec<Validator> {
        let info = &self.current.info;
        let (peers, senders) = match class {
            Class::Member => (&info.committee[..], PESTERERS_OF_MEMBER),
            Class::Other => (info.validators.numbers(), PESTERERS_OF_OTHER),
        };
        let is_pestered = |&peer: &Validator| {
            info.in_committee(peer) == (class == Class::Member)
                && self.is_honest(peer)
                && self.mistreats(Party::Peer(peer))
                && self.lot_with(peer) * (info.validators.len() as f64) < senders
        };
        peers.iter().copied().filter(is_pestered).collect()
    }

    /// The shortest message that a node must authenticate and hand to its live slot, which has no use for it.
    pub fn noise(&self) -> Message {
        Message::Greet { slot: self.slot() }
    }

    fn poll_tag(&self, header: &Header) -> HeaderTag {
        let SlotState { info, context, .. } = self.current;
        info.validators.poll_tag(&self.env.network(), header.id(context))
    }

    /// A poll that its recipient must keep, and must answer if this node has seen the slot's header.
    pub fn poll(&self) -> Message {
        let SlotState { info, headers, .. } = self.current;
        let is_member = info.in_committee(self.env.me().validator);
        let question = info
            .question_of(&self.env.network(), if is_member { Class::Member } else { Class::Other });
        let header = headers.first().map(|header| self.poll_tag(header)).unwrap_or_default();
        Message::Poll(Poll { slot: info.slot, question, header, nonce: 0 })
    }

    /// The unasked yeses that its listeners would count, if it held the blob of `header`.
    pub fn vouches(&self, header: &Header) -> Vec<(Validator, Message)> {
        let SlotState { info, context, band, .. } = self.current;
        let custodians = self.env.custodians(context, &info.validators);
        let (me, header) =
            ((self.env.me().validator, custodians.all(*band)), self.poll_tag(header));
        let to_class = |class| {
            let vouch = Message::Vouch {
                slot: info.slot,
                question: info.question_of(&self.env.network(), class),
                header,
            };
            let listeners = roll_call::vouched_to(&self.env.network(), info, me, class);
            listeners.into_iter().map(move |listener| (listener, vouch.clone()))
        };
        [Class::Member, Class::Other].into_iter().flat_map(to_class).collect()
    }

    /// Sends `message` ahead of anything that the honest node has to say.
    pub fn send(&mut self, to: Party, message: Message) {
        self.send_at(self.env.now(), to, message);
    }

    pub fn send_at(&mut self, at: Time, to: Party, message: Message) {
        if self.memory.waiting.len() < WAITING_MAX {
            self.memory.queued += 1;
            self.memory.waiting.insert((at, self.memory.queued), (to, message));
        }
    }
}

/// Whether the honest answer to `message` is cells, pieces or pages.
pub(super) fn is_request_for_data(message: &Message) -> bool {
    use Message::{Ask, Fetch, FetchPages, Repair, Want};
    matches!(message, Ask { .. } | Repair { .. } | Fetch(_) | FetchPages { .. } | Want(_))
}

/// Whether `message` is a piece or a page that is being distributed or relayed.
pub(super) fn is_unasked_data(message: &Message) -> bool {
    match message {
        Message::Piece(piece) => piece.hop() != Hop::ToAsker,
        Message::Slim(_) => true,
        Message::Page(page) => page.hop() != Hop::ToAsker,
        _ => false,
    }
}

/// Whether `message` asks for data, or asks whether the node holds it.
pub(super) fn is_question(message: &Message) -> bool {
    is_request_for_data(message) || matches!(message, Message::Poll(_))
}

/// Whether `message` is an answer in a roll call.
pub(super) fn is_claim(message: &Message) -> bool {
    matches!(message, Message::Yes { .. } | Message::Vouch { .. })
}

/// Whether `message` helps its recipient without having been asked for.
pub(super) fn is_help(message: &Message) -> bool {
    is_unasked_data(message) || matches!(message, Message::Done { .. })
}

/// Whether `message` is a piece or a page on its way from a relay to a mate.
pub(super) fn is_relayed(message: &Message) -> bool {
    match message {
        Message::Piece(piece) => piece.hop() == Hop::ToMate,
        Message::Page(page) => page.hop() == Hop::ToMate,
        _ => false,
    }
}

/// From when in a slot the nodes of `class` are sent noise. The others get it as they near their deadline.
pub(super) fn pestered_from(class: Class) -> Duration {
    Duration::from_millis(if class == Class::Member { 0 } else { 3050 })
}
