//! A colluder as the custodian of a lane that honest members stream.
//!
//! A member gives its downlink to those who have delivered. So a colluder serves properly until it
//! is counted on, and then wastes the time or the bytes that were set aside for it. It answers from
//! its own [`LaneStock`], and so is bound by no rule of the honest server. It never sends more pieces
//! than were asked for.

use std::time::Duration;

use larkspur_grid::Side;
use larkspur_protocol::Party;
use larkspur_wire::{Message, Piece, Streamed, Time, Validator, Want};
use rustc_hash::FxHashMap;

use super::attacker::Attacker;
use crate::scenario::{Answer, Bitmaps, Pings};

/// What [`Answer::Mixed`] draws from.
const LAWFUL: [Answer; 6] =
    [Answer::Good, Answer::Stall, Answer::Drip, Answer::One, Answer::Half, Answer::Late];
/// The time between two moments at which the answers of [`Answer::Burst`] arrive.
const BURST_GAP_US: u64 = 250_000;
/// The delay by which a forged round trip differs from the true one.
const FORGED_DELAY: Duration = Duration::from_millis(150);
/// The size of a bitmap with a bit for every strand of the full grid. The largest has twice as many.
const BITMAP_BYTES: usize = 512;
/// The time between a member's two pings before the slot.
const PING_GAP: Duration = Duration::from_secs(1);
/// How long after a good answer it answers the next request unseen. The first of these that arrives after
/// that request has left passes for its round trip.
const UNSEEN_ANSWERS_MS: [u64; 4] = [8, 20, 50, 110];
/// When in the slot held pongs arrive, and when massed ones do.
const HELD_MS: std::ops::Range<u64> = 50..650;
const MASSED_MS: i64 = 450;

/// One colluder's answers in one slot.
#[derive(Default)]
pub(super) struct Streamer {
    /// Whether its band is one of those in which it serves well at first.
    baits: bool,
    members: FxHashMap<Validator, Member>,
}

/// What a colluder remembers of one honest member.
struct Member {
    turns_at: Time,
    /// The good pieces that it has been sent.
    baited: u16,
}

impl Streamer {
    pub fn plan(attacker: &Attacker) -> Self {
        let (share, own) = (attacker.memory.group.streams().bait_share, attacker.current.kept);
        let baits = share == 1.0
            || attacker
                .weakest_bands(share)
                .iter()
                .any(|(band, _)| own.place_of_band(band.index).is_some());
        Self { baits, ..Self::default() }
    }

    /// Answers `want`, or does not.
    pub fn hear(&mut self, attacker: &mut Attacker, peer: Validator, want: &Want) {
        if !attacker.is_honest(peer) {
            // That sends a colluding member's stream to the honest custodians.
            return;
        }
        if want.count == 0 {
            return answer_ping(attacker, peer, want);
        }
        if want.wants_bitmap {
            send_bitmap(attacker, peer, want);
        }
        let tricks = attacker.memory.group.streams();
        let member = self.members.entry(peer).or_insert_with(|| {
            let [first, last] = tricks.turns_ms;
            let turns_ms = first + attacker.memory.rng.below(last - first + 1);
            Member { turns_at: attacker.at(turns_ms as i64), baited: 0 }
        });
        let has_turned = member.baited >= tricks.bait && attacker.env.now() >= member.turns_at;
        if has_turned || !self.baits {
            let drawn =
                (tricks.answers == Answer::Mixed).then(|| *attacker.memory.rng.pick(&LAWFUL));
            answer(attacker, peer, want, drawn.unwrap_or(tricks.answers));
            return;
        }
        let sent = answer(attacker, peer, want, Answer::Good);
        if tricks.pings == Pings::Early && member.baited == 0 && sent > 0 {
            for at in UNSEEN_ANSWERS_MS.map(|ms| attacker.env.now() + Duration::from_millis(ms)) {
                attacker.send_at(at, Party::Peer(peer), spent(&next_turn(want), false));
            }
        }
        member.baited = member.baited.saturating_add(sent as u16);
    }
}

/// Sends `answer`, and says how many pieces that has.
fn answer(attacker: &mut Attacker, peer: Validator, want: &Want, answer: Answer) -> usize {
    let stock = &attacker.current.stock;
    let mut pieces = match answer {
        Answer::Nothing => return 0,
        Answer::Busy | Answer::Lacking | Answer::Stall => Vec::new(),
        Answer::Unlisted => stock.unlisted(want),
        _ => stock.listed(want),
    };
    match (answer, pieces.first()) {
        (Answer::Drip | Answer::One, _) => pieces.truncate(1),
        (Answer::Tease, Some((piece, siblings))) => {
            let last_moment = leaves_at(attacker, peer, want, Answer::Stall);
            let piece = Message::Streamed(Streamed::new(piece, *siblings, want.turn, false));
            // It passes for the round trip, which lengthens the next lease.
            let in_time = attacker.env.now() + Duration::from_millis(want.ttl_ms.into()) * 3 / 4;
            attacker.send_at(in_time, Party::Peer(peer), piece);
            attacker.send_at(last_moment, Party::Peer(peer), spent(want, false));
            return 1;
        }
        (Answer::Echo, Some(first)) => pieces = vec![first.clone(); want.count.into()],
        _ => {}
    }
    let at = leaves_at(attacker, peer, want, answer);
    for (place, mut message) in
        stream(want, &pieces, answer == Answer::Busy).into_iter().enumerate()
    {
        match (&mut message, answer) {
            (_, Answer::Half) if place % 2 == 1 => continue,
            (Message::Streamed(piece), Answer::Unlisted) => piece.turn = piece.turn.wrapping_sub(1),
            (Message::Streamed(piece), Answer::Wrong) => {
                piece.proven = [&[!piece.proven[0]], &piece.proven[1..]].concat().into();
            }
            _ => {}
        }
        attacker.send_at(at, Party::Peer(peer), message);
    }
    pieces.len()
}

fn answer_ping(attacker: &mut Attacker, peer: Validator, want: &Want) {
    let (now, to) = (attacker.env.now(), Party::Peer(peer));
    let has_begun = now >= attacker.current.info.start;
    let pings = attacker.memory.group.streams().pings;
    let delay = match pings {
        Pings::Never => return,
        Pings::Held | Pings::Massed if has_begun => return,
        Pings::Held | Pings::Massed if now + PING_GAP * 3 / 2 > attacker.current.info.start => {
            let drawn = HELD_MS.start + attacker.memory.rng.below(HELD_MS.end - HELD_MS.start);
            let arrives_ms = if pings == Pings::Held { drawn as i64 } else { MASSED_MS };
            attacker.at(arrives_ms).since(now + attacker.flight_to(peer))
        }
        Pings::Swelling if has_begun => FORGED_DELAY,
        Pings::Shrinking if !has_begun => FORGED_DELAY,
        Pings::Early if !has_begun => {
            let arrives = now - attacker.flight_to(peer) + PING_GAP + Duration::from_millis(10);
            attacker.send_at(
                arrives - attacker.flight_to(peer),
                to,
                spent(&next_turn(want), false),
            );
            Duration::ZERO
        }
        _ => Duration::ZERO,
    };
    let reports_poor_supply = matches!(pings, Pings::Alarming | Pings::Massed);
    attacker.send_at(now + delay, to, spent(want, reports_poor_supply));
}

fn next_turn(want: &Want) -> Want {
    Want { turn: want.turn.wrapping_add(1), ..want.clone() }
}

/// When the answer to `want`, which has just come, is to leave.
fn leaves_at(attacker: &Attacker, peer: Validator, want: &Want, answer: Answer) -> Time {
    let now = attacker.env.now();
    match answer {
        Answer::Stall | Answer::Drip | Answer::Late | Answer::Tease => {
            let wait_ms = i64::from(want.ttl_ms) + attacker.memory.group.streams().lag_ms;
            now + Duration::from_millis(wait_ms.max(0) as u64)
        }
        Answer::Burst => {
            let flight = attacker.flight_to(peer);
            Time((now + flight).0.next_multiple_of(BURST_GAP_US)) - flight
        }
        _ => now,
    }
}

/// The messages that answer `want` with `pieces`, each with the siblings to send, and then end it.
pub(super) fn stream(want: &Want, pieces: &[(Piece, u8)], is_busy: bool) -> Vec<Message> {
    let streamed = |(place, (piece, siblings)): (usize, &(Piece, u8))| {
        Message::Streamed(Streamed::new(piece, *siblings, want.turn, place + 1 == pieces.len()))
    };
    match pieces.is_empty() {
        true => vec![spent(want, is_busy)],
        false => pieces.iter().enumerate().map(streamed).collect(),
    }
}

fn spent(&Want { slot, turn, lane, .. }: &Want, is_busy: bool) -> Message {
    Message::Spent { slot, turn, lane, is_busy }
}

fn send_bitmap(attacker: &mut Attacker, peer: Validator, &Want { slot, lane, .. }: &Want) {
    let scale = attacker.env.network().side.get().div_ceil(Side::FULL.get());
    let mut bits = vec![u8::MAX; scale * BITMAP_BYTES];
    match attacker.memory.group.streams().bitmaps {
        Bitmaps::Never => return,
        Bitmaps::Full => {}
        Bitmaps::Inverted => {
            for strand in attacker.current.stock.common_strands(lane) {
                bits[usize::from(strand / 8)] &= !(1 << (strand % 8));
            }
        }
    }
    attacker.send(Party::Peer(peer), Message::Has { slot, lane, strands: bits.into() });
}
