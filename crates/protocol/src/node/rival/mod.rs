//! A custodian in the rival designs, in which columns are rebuilt from real cells.
//!
//! | Module | What it does |
//! |---|---|
//! | `columns` | collects the pairs of this node's column band |
//! | `rows` | tiles: forwards seeds, decodes the row band and deals the rest to the columns |
//! | `mend` | tiles: trades missing pairs with column mates |
//! | `fetch` | PANDAS: asks column mates for their seeds, and holds their requests |
//!
//! Seeds are sealed by the builder, so they are passed on at once. Pairs from peers wait for the
//! manifest, which comes long before there are enough of them.

mod columns;
mod fetch;
mod mend;
mod rows;

use bytes::Bytes;
use larkspur_grid::{LineId, Manifest, RUN_CELLS, split_run};
use rustc_hash::FxHashMap;

pub(super) use self::columns::ColumnStock;
use self::{fetch::Fetch, mend::Mend, rows::Rows};
use super::mates::Mates;
use super::slot::{Addressed, Facts};
use crate::rival::{RIVAL, Seeding};
use crate::wire::{Message, Pair, RUN_PARTS, RivalMessage};
use crate::{Dropped, Env, Op, Party, Time, Validator};

/// Pairs that wait for the manifest: all that a node's lines hold.
const EARLY_MAX: usize = 2048;

type Outgoing = (Validator, RivalMessage);

enum Design {
    Tiles(Rows, Mend),
    Pandas(Fetch),
}

pub(super) struct Custodian {
    pub columns: ColumnStock,
    design: Design,
    arriving: FxHashMap<(LineId, u16), [Option<Bytes>; RUN_PARTS]>,
    /// Pairs not yet verified, each with the row mate that sent it, if one did.
    early: Vec<(Option<Validator>, Pair)>,
}

impl Custodian {
    /// Nothing, unless a rival seeding is chosen.
    pub fn new(env: &Env, facts: &Facts) -> Option<Self> {
        let design = match RIVAL.seeding {
            Seeding::Strands => return None,
            Seeding::Tiles => Design::Tiles(Rows::new(env, facts), Mend::default()),
            Seeding::Pandas => Design::Pandas(Fetch::new(facts)),
        };
        let columns = ColumnStock::new(facts);
        Some(Self { columns, design, arriving: FxHashMap::default(), early: Vec::new() })
    }

    pub fn receive(
        &mut self,
        env: &mut Env,
        facts: &Facts,
        mates: &mut Mates,
        from: Party,
        message: RivalMessage,
    ) -> Result<(), Dropped> {
        let builder = Party::Peer(facts.info.builder.credential.validator);
        match (from, message, &mut self.design) {
            (_, RivalMessage::Run { line, first, copy, part, bytes }, _) if from == builder => {
                let parts = self.arriving.entry((line, first)).or_default();
                *parts.get_mut(usize::from(part)).ok_or(Dropped::Malformed)? = Some(bytes);
                if parts.iter().all(Option::is_some) {
                    self.seeded(env, facts, line, first, copy)?;
                }
            }
            _ if self.early.len() >= EARLY_MAX => return Err(Dropped::QueueFull),
            (_, RivalMessage::ColumnPair(pair) | RivalMessage::AskedPair(pair), _) => {
                self.early.push((None, pair));
            }
            (Party::Peer(peer), RivalMessage::RowPair(pair), Design::Tiles(rows, _)) => {
                rows.offered(&pair);
                self.early.push((Some(peer), pair));
            }
            (Party::Peer(peer), RivalMessage::RowDone(row), Design::Tiles(rows, _)) => {
                rows.mate_is_done(peer, row);
            }
            (Party::Peer(peer), RivalMessage::Want { amount, have }, design) => {
                let budget = mates.piece_budget(peer)?;
                match design {
                    Design::Tiles(_, mend) => {
                        *budget -= mend.serve(env, &self.columns, peer, amount.min(*budget), &have);
                    }
                    Design::Pandas(fetch) => fetch.hold(env.now, peer, amount, have),
                }
            }
            _ => return Err(Dropped::Misdirected),
        }
        Ok(())
    }

    fn seeded(
        &mut self,
        env: &mut Env,
        facts: &Facts,
        line: LineId,
        first: u16,
        copy: u8,
    ) -> Result<(), Dropped> {
        let parts = self.arriving.remove(&(line, first)).into_iter().flatten().flatten();
        let proven = parts.collect::<Vec<_>>().concat();
        env.work.add(Op::CheckProof, RUN_CELLS / 2);
        let pairs = split_run(&facts.context, &proven).ok_or(Dropped::Malformed)?;
        for (proven, place) in pairs.into_iter().zip(0..) {
            let pair = Pair { line, first: first.saturating_add(2 * place), proven: proven.into() };
            match &mut self.design {
                Design::Tiles(rows, _) => rows.seeded(env, facts, &pair),
                Design::Pandas(fetch) => fetch.seeded(&self.columns, copy, &pair),
            }
            self.early.push((None, pair));
        }
        Ok(())
    }

    /// Verifies what has come, and takes every step that has become possible.
    pub fn advance(
        &mut self,
        env: &mut Env,
        facts: &Facts,
        mates: &Mates,
        manifest: Option<&Manifest>,
    ) {
        if let Some(manifest) = manifest {
            for (mate, pair) in self.early.drain(..) {
                env.work.add(Op::CheckProof, 1);
                if manifest.verify(pair.line, pair.first, 2, &pair.proven).is_err() {
                    env.counters.count(Dropped::Unverifiable);
                    continue;
                }
                self.columns.insert(env.now, &pair);
                if let Design::Tiles(rows, _) = &mut self.design {
                    rows.insert(mate, pair);
                }
            }
            if let Design::Tiles(rows, _) = &mut self.design {
                rows.decode(env, facts, manifest, &mut self.columns);
            }
        }
        match &mut self.design {
            Design::Tiles(_, mend) => mend.advance(env, &self.columns, mates),
            Design::Pandas(fetch) => fetch.advance(env.now, &self.columns, &self.early, mates),
        }
    }

    pub fn next_message(&mut self, env: &Env, facts: &Facts, mates: &Mates) -> Option<Addressed> {
        let (to, body) = match &mut self.design {
            Design::Tiles(rows, mend) => (mend.next_request())
                .or_else(|| rows.next_message())
                .or_else(|| mend.next_answer(mates))
                .or_else(|| rows.next_backup())?,
            Design::Pandas(fetch) => fetch.next_message(env.now, mates)?,
        };
        Some((to, Message::Rival { slot: facts.info.slot, body }))
    }

    pub fn wake_at(&self) -> Option<Time> {
        match &self.design {
            Design::Tiles(_, mend) => mend.wake_at(),
            Design::Pandas(fetch) => fetch.wake_at(),
        }
    }
}

fn has_bit(bitmap: &[u8], place: usize) -> bool {
    bitmap.get(place / 8).is_some_and(|byte| byte >> (place % 8) & 1 == 1)
}

fn set_bit(bitmap: &mut [u8], place: usize) {
    bitmap[place / 8] |= 1 << (place % 8);
}

fn is_done(mates: &Mates, peer: Validator) -> bool {
    mates.all().iter().any(|mate| mate.peer == peer && mate.done)
}
