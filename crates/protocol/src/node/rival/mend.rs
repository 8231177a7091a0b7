//! Tiles: a column that is nearly complete asks a few mates for what it lacks.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use rand::seq::IteratorRandom;

use super::{ColumnStock, Outgoing, has_bit, is_done};
use crate::node::mates::Mates;
use crate::rival::RIVAL;
use crate::wire::{Pair, RivalMessage};
use crate::{Env, Time, Validator};

/// A pair that came here more recently than this is probably on its way to the mate as well.
const SETTLED: Duration = Duration::from_millis(60);

#[derive(Default)]
pub(super) struct Mend {
    ask_at: Option<Time>,
    requests: Vec<Outgoing>,
    answers: VecDeque<(Validator, Pair)>,
}

impl Mend {
    pub fn advance(&mut self, env: &mut Env, columns: &ColumnStock, mates: &Mates) {
        let progress = 1.0 - columns.lacking() as f64 / env.network.side.half() as f64;
        if columns.completed_at().is_some() {
            self.ask_at = None;
        } else if progress >= RIVAL.mend_at && self.ask_at.is_none_or(|at| at <= env.now) {
            self.ask_at = Some(env.now + RIVAL.gap);
            let amount = columns.lacking().min(RIVAL.mend_pairs) as u16;
            let want = RivalMessage::Want { amount, have: columns.unwanted().into() };
            let helpers = mates.pick(env, RIVAL.mend_mates);
            self.requests = helpers.into_iter().map(|mate| (mate, want.clone())).collect();
        }
    }

    /// Queues up to `wanted` pairs that are not in `have`, and says how many.
    pub fn serve(
        &mut self,
        env: &mut Env,
        columns: &ColumnStock,
        mate: Validator,
        wanted: u16,
        have: &Bytes,
    ) -> u16 {
        let now = env.now;
        let settled = columns.all().iter().take_while(|(at, ..)| now.since(*at) >= SETTLED);
        let useful = settled.filter(|(_, place, _)| !has_bit(have, *place));
        let chosen = useful.sample(&mut env.rng, usize::from(wanted).min(RIVAL.mend_pairs));
        self.answers.retain(|(to, _)| *to != mate);
        self.answers.extend(chosen.iter().map(|(.., pair)| (mate, pair.clone())));
        chosen.len() as u16
    }

    pub fn next_request(&mut self) -> Option<Outgoing> {
        self.requests.pop()
    }

    pub fn next_answer(&mut self, mates: &Mates) -> Option<Outgoing> {
        let mut answers = std::iter::from_fn(|| self.answers.pop_front());
        let (mate, pair) = answers.find(|(mate, _)| !is_done(mates, *mate))?;
        Some((mate, RivalMessage::AskedPair(pair)))
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.ask_at
    }
}
