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

use larkspur_grid::Side;
use larkspur_wire::{
    Band, Listed, Message, Piece, Streamed, Time, Validator, Want, strands_per_row,
};
use rustc_hash::FxHashMap;

use super::Terms;
use super::terms::{PING_TURNS, REQUEST_TURNS, lanes_owed, pieces_owed};
use crate::endpoint::Env;
use crate::machine::{Dropped, Op};
use crate::node::context::Addressed;
use crate::node::share::link_bytes;
use crate::tuning::stream::{
    BURST_PIECES, CAUGHT_UP_BY, LANES_WORTH_KEPT, LIST_MAX, PIECE_LINK_BYTES,
};

/// A member, and one of this node's lanes.
type AccountId = (Validator, u8);

/// A request that is being served.
struct Request {
    turn: u8,
    /// The pieces that it is still to get, next last.
    list: Vec<Listed>,
    wants_bitmap: bool,
    /// Whether it lists a piece that is at hand, and the member has had all that it is owed.
    is_refused: bool,
    ends: Time,
}

/// What one member has asked for and been sent in one lane.
#[derive(Default)]
struct Account {
    level: u64,
    /// The bytes that it has been sent out of turn, which are added to its level in its next turn.
    unpaid: u64,
    pieces: usize,
    /// The turns of its latest request and of its latest ping.
    turns: [Option<u8>; 2],
    request: Option<Request>,
}

/// The pieces of one of this node's lanes.
#[derive(Default)]
struct Stock {
    pieces: FxHashMap<u16, Piece>,
    /// A bit for the strand of each.
    bitmap: Vec<u8>,
}

/// Serves the pieces of this node's lanes to the members.
#[derive(Default)]
pub(super) struct Server {
    /// Whether so few strands reach this node that no count can pass. Its pongs say so.
    pub is_supply_poor: bool,
    stocks: FxHashMap<u8, Stock>,
    /// How many rebuild a lane, once a piece has told.
    needed: Option<usize>,
    /// An account for each lane that is owed to a member who has asked.
    accounts: FxHashMap<AccountId, Account>,
    /// The members whose lots have been drawn.
    drawn: BTreeSet<Validator>,
    /// The accounts that have a request, by level and by the request's end.
    by_level: BTreeSet<(u64, AccountId)>,
    by_end: BTreeSet<(Time, AccountId)>,
    /// The level of the latest account to have had its turn.
    level: u64,
    /// Pongs, and then the notices that requests have run out of time.
    replies: VecDeque<Addressed>,
}

impl Server {
    /// Keeps a piece of one of this node's lanes, which has verified.
    pub fn add(&mut self, side: Side, piece: Piece) {
        let needed = *self.needed.insert(strands_per_row(side) * usize::from(piece.used_rows()));
        let (stock, strand) = (self.stocks.entry(piece.lane()).or_default(), piece.strand());
        if stock.pieces.len() < LANES_WORTH_KEPT * needed {
            let byte = usize::from(strand / 8);
            stock.bitmap.resize(stock.bitmap.len().max(byte + 1), 0);
            stock.bitmap[byte] |= 1 << (strand % 8);
            stock.pieces.insert(strand, piece);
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
            let pong = Message::Spent { slot, turn, lane, is_busy: self.is_supply_poor };
            account.unpaid += link_bytes(&pong) as u64;
            self.replies.push_front((member, pong));
            return Ok(());
        }
        self.close(id);
        let custodians = terms.custodians.size(Band::of_lane(&terms.context, lane));
        let owed = self.needed.map_or(0, |needed| pieces_owed(needed, custodians));
        let account = self.accounts.get_mut(&id).expect("it has just been found");
        let burst = burst_bytes(env.now().since(terms.info.start));
        account.level = account.level.max(self.level.saturating_sub(burst));
        let stock = self.stocks.entry(lane).or_default();
        list.truncate(LIST_MAX);
        list.retain(|entry| stock.pieces.contains_key(&entry.strand));
        let is_refused = !list.is_empty() && account.pieces >= owed;
        list.truncate(owed.saturating_sub(account.pieces).min(count.into()));
        list.reverse();
        let ends = env.now() + Duration::from_millis(ttl_ms.into());
        account.request = Some(Request { turn, list, wants_bitmap, is_refused, ends });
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

    /// Takes the account's request, if it has one, out of the queues.
    fn close(&mut self, id: AccountId) -> Option<Request> {
        let account = self.accounts.get_mut(&id)?;
        let request = account.request.take()?;
        self.by_level.remove(&(account.level, id));
        self.by_end.remove(&(request.ends, id));
        Some(request)
    }

    /// The next pong, or notice that a request has run out of time. These do not wait their turn.
    pub fn next_reply(&mut self, now: Time, slot: u64) -> Option<Addressed> {
        self.expire(now, slot);
        self.replies.pop_front()
    }

    /// The next answer for the account whose turn it is, or else the next reply.
    pub fn next_answer(&mut self, now: Time, slot: u64) -> Option<Addressed> {
        self.expire(now, slot);
        self.next_in_turn(slot).or_else(|| self.replies.pop_front())
    }

    /// Ends the requests whose time is over, and charges each account for its notice.
    fn expire(&mut self, now: Time, slot: u64) {
        while let Some(&(_, id @ (member, lane))) =
            self.by_end.first().filter(|(ends, _)| *ends <= now)
        {
            let Request { turn, .. } = self.close(id).expect("it is in the queue");
            let notice = Message::Spent { slot, turn, lane, is_busy: true };
            self.accounts.entry(id).or_default().unpaid += link_bytes(&notice) as u64;
            self.replies.push_back((member, notice));
        }
    }

    /// The next datagram for the account with the lowest level. A bitmap goes just before the request's
    /// last datagram, so that it is fresh when the member makes its next request.
    fn next_in_turn(&mut self, slot: u64) -> Option<Addressed> {
        let (level, id @ (member, lane)) = self.by_level.pop_first()?;
        let account = self.accounts.get_mut(&id).expect("it is in the queue");
        let request = account.request.as_mut().expect("it is in the queue");
        let (stock, turn) = (&self.stocks[&lane], request.turn);
        let is_bitmap = request.list.len() <= 1 && std::mem::take(&mut request.wants_bitmap);
        let is_last = request.list.len() <= 1 && !is_bitmap;
        let message = if is_bitmap {
            Message::Has { slot, lane, strands: stock.bitmap.clone().into() }
        } else if let Some(Listed { strand, siblings }) = request.list.pop() {
            account.pieces += 1;
            Message::Streamed(Streamed::new(&stock.pieces[&strand], siblings, turn, is_last))
        } else {
            Message::Spent { slot, turn, lane, is_busy: request.is_refused }
        };
        self.level = self.level.max(level);
        account.level += link_bytes(&message) as u64 + std::mem::take(&mut account.unpaid);
        if is_last {
            self.close(id);
        } else {
            self.by_level.insert((account.level, id));
        }
        Some((member, message))
    }
}

/// How far an account that has been idle may be ahead, at this `age` of the slot.
fn burst_bytes(age: Duration) -> u64 {
    BURST_PIECES[usize::from(age >= CAUGHT_UP_BY)] * PIECE_LINK_BYTES as u64
}
