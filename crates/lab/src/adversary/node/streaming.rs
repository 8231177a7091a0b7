//! A colluder as the custodian of a lane that honest members stream.
//!
//! A member gives its downlink to those who have delivered. So a colluder serves properly until it
//! is counted on, and then wastes the time or the bytes that were set aside for it. It answers from
//! its own [`LaneStock`], and so is bound by no rule of the honest server. It never sends more pieces
//! than were asked for.

use std::time::Duration;

use larkspur_protocol::Party;
use larkspur_wire::{Listed, Message, Piece, Streamed, Time, Validator, Want};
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
/// The size of a bitmap with a bit for every strand.
const BITMAP_BYTES: usize = 512;

/// One colluder's answers in one slot.
#[derive(Default)]
pub(super) struct Streamer {
    members: FxHashMap<Validator, Member>,
}

/// What a colluder remembers of one honest member.
struct Member {
    turns_at: Time,
    /// The good pieces that it has been sent.
    baited: u16,
    first: Option<Piece>,
    /// When its last ping came.
    pinged_at: Option<Time>,
}

impl Streamer {
    /// Answers `want`, or does not.
    pub fn hear(&mut self, attacker: &mut Attacker, peer: Validator, want: &Want) {
        if !attacker.is_honest(peer) {
            // That sends a colluding member's stream to the honest custodians.
            return;
        }
        let tricks = attacker.memory.group.streams();
        let member = self.members.entry(peer).or_insert_with(|| {
            let [first, last] = tricks.turns_ms;
            let turns_ms = first + attacker.memory.rng.below(last - first + 1);
            Member {
                turns_at: attacker.at(turns_ms as i64),
                baited: 0,
                first: None,
                pinged_at: None,
            }
        });
        if want.count == 0 {
            return member.answer_ping(attacker, peer, want);
        }
        if want.wants_bitmap {
            send_bitmap(attacker, peer, want);
        }
        let has_turned = member.baited >= tricks.bait && attacker.env.now() >= member.turns_at;
        let answer = match tricks.answers {
            _ if !has_turned => Answer::Good,
            Answer::Mixed => *attacker.memory.rng.pick(&LAWFUL),
            answer => answer,
        };
        member.answer(attacker, peer, want, answer);
    }
}

impl Member {
    fn answer(&mut self, attacker: &mut Attacker, peer: Validator, want: &Want, answer: Answer) {
        let stock = &attacker.current.stock;
        let mut pieces = match (answer, &self.first) {
            (Answer::Nothing, _) => return,
            (Answer::Busy | Answer::Lacking | Answer::Stall, _) => Vec::new(),
            (Answer::Unlisted, _) => stock.unlisted(want),
            (Answer::Echo, Some(first)) => vec![(first.clone(), Listed::WHOLE); want.count.into()],
            _ => stock.listed(want),
        };
        if matches!(answer, Answer::Drip | Answer::One) {
            pieces.truncate(1);
        }
        if answer == Answer::Good {
            self.baited = self.baited.saturating_add(pieces.len() as u16);
        }
        self.first = self.first.take().or_else(|| Some(pieces.first()?.0.clone()));
        let at = leaves_at(attacker, peer, want, answer);
        for mut message in stream(want, &pieces, answer == Answer::Busy).into_iter().enumerate() {
            match (&mut message, answer) {
                ((place, _), Answer::Half) if *place % 2 == 1 => continue,
                ((_, Message::Streamed(piece)), Answer::Wrong) => {
                    piece.proven = [&[!piece.proven[0]], &piece.proven[1..]].concat().into();
                }
                _ => {}
            }
            attacker.send_at(at, Party::Peer(peer), message.1);
        }
    }

    fn answer_ping(&mut self, attacker: &mut Attacker, peer: Validator, want: &Want) {
        let (now, to) = (attacker.env.now(), Party::Peer(peer));
        let has_begun = now >= attacker.current.info.start;
        let previous = self.pinged_at.replace(now);
        let delay = match attacker.memory.group.streams().pings {
            Pings::Never => return,
            Pings::Swelling if has_begun => FORGED_DELAY,
            Pings::Shrinking if !has_begun => FORGED_DELAY,
            Pings::Early => {
                // It guesses that pings are evenly spaced and numbered in turn, and has the answer to
                // the next arrive just after that leaves.
                let next = Want { turn: want.turn.wrapping_add(1), ..want.clone() };
                let lead = 2 * attacker.flight_to(peer)
                    - Duration::from_millis(5).min(attacker.flight_to(peer));
                if let Some(previous) = previous {
                    attacker.send_at(now + now.since(previous) - lead, to, spent(&next, true));
                }
                Duration::ZERO
            }
            _ => Duration::ZERO,
        };
        attacker.send_at(now + delay, to, spent(want, true));
    }
}

/// When the answer to `want`, which has just come, is to leave.
fn leaves_at(attacker: &Attacker, peer: Validator, want: &Want, answer: Answer) -> Time {
    let now = attacker.env.now();
    match answer {
        Answer::Stall | Answer::Drip | Answer::Late => {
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
    let mut bits = vec![u8::MAX; BITMAP_BYTES];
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
