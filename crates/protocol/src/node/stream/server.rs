//! A custodian's side of the streams: one request for each member and lane, served by fair queueing.
//!
//! Each such *account* has a level, which is the bytes that it has been sent, and the lowest goes
//! first. The algorithm is start-time fair queueing (Goyal, Vin and Cheng, 1996), with a small burst.
//!
//! Invariants:
//! - An account is sent a bounded number of datagrams in a slot, and every one counts against it.
//! - An account that has been idle is at most a burst ahead of the others.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use larkspur_wire::{Band, Listed, Message, Piece, SPLIT, Streamed, Time, Validator, Want};
use rustc_hash::FxHashMap;

use super::Terms;
use super::terms::{BITMAPS_OWED, PING_TURNS, REQUEST_TURNS, lanes_owed, pieces_owed};
use crate::endpoint::Env;
use crate::machine::{Dropped, Op};
use crate::node::context::Addressed;
use crate::node::share::link_bytes;
use crate::tuning::stream::{BURST_PIECES, LANES_WORTH_KEPT, LIST_MAX, PIECE_LINK_BYTES};

/// A member, and one of this node's lanes.
type AccountId = (Validator, u8);

/// A request that is being served.
struct Request {
    turn: u8,
    /// How many more pieces it may get.
    left: u8,
    /// The rest of its list, next last.
    list: Vec<Listed>,
    ends: Time,
}

/// What one member has asked for and been sent in one lane.
#[derive(Default)]
struct Account {
    level: u64,
    pieces: usize,
    bitmaps: u8,
    /// The turns of its latest request and of its latest ping.
    turns: [Option<u8>; 2],
    request: Option<Request>,
}

/// Serves the pieces of this node's lanes to the members.
#[derive(Default)]
pub(super) struct Server {
    /// The pieces of each lane, by strand.
    pieces: FxHashMap<u8, FxHashMap<u16, Piece>>,
    /// How many rebuild a lane, once a piece has told.
    needed: Option<usize>,
    /// An account for each lane that is owed to a member who has asked.
    accounts: FxHashMap<AccountId, Account>,
    /// The members whose lots have been drawn.
    drawn: BTreeSet<Validator>,
    /// The accounts that have a request, by level and by the request's end.
    by_level: BTreeSet<(u64, AccountId)>,
    by_end: BTreeSet<(Time, AccountId)>,
    /// The level of the latest account to be sent a piece.
    level: u64,
    replies: VecDeque<Addressed>,
}

impl Server {
    /// Keeps a piece of one of this node's lanes, which has verified.
    pub fn add(&mut self, piece: Piece) {
        let needed = *self.needed.insert(SPLIT * usize::from(piece.used_rows()));
        let pieces = self.pieces.entry(piece.lane()).or_default();
        if pieces.len() < LANES_WORTH_KEPT * needed {
            pieces.insert(piece.strand(), piece);
        }
    }

    /// Whether any member has been sent a piece.
    pub fn has_served(&self) -> bool {
        self.accounts.values().any(|account| account.pieces > 0)
    }

    /// Takes a request, which replaces the member's last for that lane, or a ping.
    pub fn receive(
        &mut self,
        env: &mut Env,
        terms: &Terms,
        member: Validator,
        want: Want,
    ) -> Result<(), Dropped> {
        let Want { slot, turn, lane, count, ttl_ms, wants_bitmap, strands: mut list } = want;
        self.open_accounts(env, terms, member);
        let id = (member, lane);
        let account = self.accounts.get_mut(&id).ok_or(Dropped::Misdirected)?;
        let is_ping = count == 0;
        let last = &mut account.turns[usize::from(is_ping)];
        if Some(turn) <= *last || !if is_ping { PING_TURNS } else { REQUEST_TURNS }.contains(&turn)
        {
            cov_mark::hit!(member_has_used_its_turns);
            return Err(Dropped::OverBudget);
        }
        *last = Some(turn);
        if is_ping {
            self.replies.push_back((member, Message::Spent { slot, turn, lane, is_busy: false }));
            return Ok(());
        }
        self.close(id);
        let bitmap = wants_bitmap.then(|| self.bitmap(lane)).flatten();
        let account = self.accounts.get_mut(&id).expect("it has just been found");
        account.level = account.level.max(self.level.saturating_sub(burst_bytes()));
        if let Some(strands) = bitmap.filter(|_| account.bitmaps < BITMAPS_OWED) {
            account.bitmaps += 1;
            self.reply(id, Message::Has { slot, lane, strands: strands.into() });
        }
        let custodians = terms.custodians.size(Band::of_lane(&terms.context, lane));
        let owed = self.needed.map_or(0, |needed| pieces_owed(needed, custodians));
        let account = self.accounts.get_mut(&id).expect("it has just been found");
        let left = owed.saturating_sub(account.pieces).min(count.into()) as u8;
        list.truncate(LIST_MAX);
        list.retain(|entry| {
            self.pieces.get(&lane).is_some_and(|of| of.contains_key(&entry.strand))
        });
        if left == 0 || list.is_empty() {
            let is_busy = !list.is_empty();
            self.reply(id, Message::Spent { slot, turn, lane, is_busy });
            return Ok(());
        }
        list.reverse();
        let ends = env.now() + Duration::from_millis(ttl_ms.into());
        account.request = Some(Request { turn, left, list, ends });
        self.by_level.insert((account.level, id));
        self.by_end.insert((ends, id));
        Ok(())
    }

    /// Opens the accounts that the lottery gives `member` here, unless that has been done.
    fn open_accounts(&mut self, env: &mut Env, terms: &Terms, member: Validator) {
        if terms.info.in_committee(member) && self.drawn.insert(member) {
            env.work.add(Op::DrawLot, 24);
            let lanes = lanes_owed(&terms.info, &terms.context, &terms.custodians, member);
            let ours = lanes.into_iter().filter(|&lane| terms.kept.place_of_lane(lane).is_some());
            self.accounts.extend(ours.map(|lane| ((member, lane), Account::default())));
        }
    }

    /// A bit for each strand whose piece of `lane` this node has, if they rebuild the lane.
    fn bitmap(&self, lane: u8) -> Option<Vec<u8>> {
        let pieces = self.pieces.get(&lane).filter(|pieces| Some(pieces.len()) >= self.needed)?;
        let mut bits = vec![0; usize::from(*pieces.keys().max()?) / 8 + 1];
        pieces.keys().for_each(|strand| bits[usize::from(strand / 8)] |= 1 << (strand % 8));
        Some(bits)
    }

    /// Takes the account's request, if it has one, out of the queues.
    fn close(&mut self, id: AccountId) -> Option<Request> {
        let account = self.accounts.get_mut(&id)?;
        let request = account.request.take()?;
        self.by_level.remove(&(account.level, id));
        self.by_end.remove(&(request.ends, id));
        Some(request)
    }

    /// Queues a reply for an account that has no request. It does not wait its turn, but is paid for.
    fn reply(&mut self, id: AccountId, message: Message) {
        let account = self.accounts.get_mut(&id).expect("only an account is answered");
        debug_assert!(account.request.is_none(), "its level is not in the queue");
        account.level += link_bytes(&message) as u64;
        self.replies.push_back((id.0, message));
    }

    /// The next pong, bitmap, or notice that a request has ended.
    pub fn next_reply(&mut self, now: Time, slot: u64) -> Option<Addressed> {
        while let Some(&(_, id @ (_, lane))) = self.by_end.first().filter(|(ends, _)| *ends <= now)
        {
            let Request { turn, .. } = self.close(id).expect("it is in the queue");
            self.reply(id, Message::Spent { slot, turn, lane, is_busy: true });
        }
        self.replies.pop_front()
    }

    /// The next reply, or else the next piece.
    pub fn next_answer(&mut self, now: Time, slot: u64) -> Option<Addressed> {
        self.next_reply(now, slot).or_else(|| self.next_piece())
    }

    /// The next piece, for the account with the lowest level.
    fn next_piece(&mut self) -> Option<Addressed> {
        let (level, id @ (member, lane)) = self.by_level.pop_first()?;
        let account = self.accounts.get_mut(&id).expect("it is in the queue");
        let request = account.request.as_mut().expect("it is in the queue");
        let Listed { strand, siblings } = request.list.pop().expect("an empty request has ended");
        request.left -= 1;
        let is_last = request.left == 0 || request.list.is_empty();
        let piece = Streamed::new(&self.pieces[&lane][&strand], siblings, request.turn, is_last);
        let message = Message::Streamed(piece);
        self.level = self.level.max(level);
        account.level += link_bytes(&message) as u64;
        account.pieces += 1;
        if is_last {
            self.close(id);
        } else {
            self.by_level.insert((account.level, id));
        }
        Some((member, message))
    }
}

fn burst_bytes() -> u64 {
    BURST_PIECES * PIECE_LINK_BYTES as u64
}
