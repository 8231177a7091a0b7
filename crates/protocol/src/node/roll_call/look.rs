//! One poll of secretly chosen peers, and the rule by which it passes.
//!
//! A look passes in one of two ways:
//!
//! - **Nearly all say "yes".** Even if all the rest are noes, they are too few. This needs no wait.
//! - **Few of those who answer say "no".** Silence is normal, so this waits one slow round trip,
//!   and then takes the *answers* as the sample. A cut or lossy link shrinks that sample along with
//!   the noes in it, and the answers around a cut or a flood are not used at all. So trouble on
//!   the link can delay a pass, but cannot cause one.
//!
//! In a *beating* look peers repeat their answer every beat, and only recent answers count.
//! Otherwise an attacker could say a truthful "no", fall silent, and stall everybody.

use std::time::Duration;

use larkspur_grid::Axis;
use rand::RngExt;
use rustc_hash::FxHashMap;

use super::Threshold;
use crate::node::slot::{Addressed, Facts};
use crate::tuning::{BEAT_DOWNLINK_SHARE, BEAT_MAX, BEAT_MIN, BEAT_SLACK, BEAT_STEP, BEATS_LAST};
use crate::tuning::{PROBES, ROUND_TRIP_MAX, SILENCE_MAX};
use crate::wire::{Message, Poll, Status};
use crate::{Band, Dropped, Env, HeaderId, Heard, Time, Validator};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Says {
    Nothing,
    No { band: u16 },
    Yes,
}

struct Entry {
    peer: Validator,
    /// Its own, so that a colluder whose poll was lost cannot answer by asking another.
    nonce: u32,
    says: Says,
    /// Whether it has ever answered within a round trip of being asked. What a peer says of its own
    /// delays cannot fake that.
    is_prompt: bool,
    polled_at: Time,
    /// Its latest answer, and the one a beat before.
    heard_at: [Time; 2],
}

pub(super) struct Look {
    header: HeaderId,
    /// How often the answers are repeated, if they are.
    beat: Option<Duration>,
    began: Time,
    /// In the order in which they are asked, which is random, so any prefix is a fair sample.
    entries: Vec<Entry>,
    polled: usize,
    places: FxHashMap<Validator, u32>,
    /// How many have been asked a second time.
    probed: usize,
    last_answer_at: Option<Time>,
    /// When the latest long silence ended.
    resumed_at: Option<Time>,
}

impl Look {
    pub fn new(env: &mut Env, header: HeaderId, size: usize, beating: bool) -> Self {
        let chosen = env.view.pick(&mut env.rng, size);
        let beat = beating.then(|| beat_for(env, chosen.len()));
        let never = Time::default();
        let entry = |&peer| Entry {
            peer,
            nonce: env.rng.random(),
            says: Says::Nothing,
            is_prompt: false,
            polled_at: never,
            heard_at: [never; 2],
        };
        Self {
            header,
            beat,
            began: env.now,
            entries: chosen.iter().map(entry).collect(),
            polled: 0,
            places: chosen.iter().copied().zip(0..).collect(),
            probed: 0,
            last_answer_at: None,
            resumed_at: None,
        }
    }

    pub fn next_poll(&mut self, now: Time, slot: u64) -> Option<Addressed> {
        let (peer, nonce) = self.next_probe(now).or_else(|| {
            let entry = self.entries.get_mut(self.polled)?;
            entry.polled_at = now;
            self.polled += 1;
            Some((entry.peer, entry.nonce))
        })?;
        let beat_ms = self.beat.map_or(0, |beat| beat.as_millis() as u8);
        Some((peer, Message::Poll(Poll { slot, header: self.header.tag(), nonce, beat_ms })))
    }

    /// Without beats, the wait for slow answers would sound just like a cut link. So a trickle of
    /// peers is asked a second time.
    fn next_probe(&mut self, now: Time) -> Option<(Validator, u32)> {
        let waits = now.since(self.began).div_duration_f64(ROUND_TRIP_MAX);
        let due = (waits * self.entries.len().min(PROBES) as f64) as usize;
        let is_due = !self.is_beating() && self.probed < due && !self.is_spent(now);
        let entry = self.entries[..self.polled].get(self.probed).filter(|_| is_due)?;
        self.probed += 1;
        Some((entry.peer, entry.nonce))
    }

    pub fn answered(
        &mut self,
        env: &Env,
        facts: &Facts,
        peer: Validator,
        status: Status,
    ) -> Result<(), Dropped> {
        let place = self.places.get(&peer).map(|&place| place as usize);
        let entry =
            &mut self.entries[place.filter(|&it| it < self.polled).ok_or(Dropped::Misdirected)?];
        let waited = env.now.since(entry.polled_at);
        let is_fresh = waited <= ROUND_TRIP_MAX + Duration::from_millis(status.age_ms.into());
        entry.is_prompt |= waited <= ROUND_TRIP_MAX;
        if self.last_answer_at.replace(env.now).is_some_and(|at| env.now.since(at) > SILENCE_MAX) {
            self.resumed_at = Some(env.now);
        }
        if is_fresh {
            let is_new_beat = env.now.since(entry.heard_at[0]) >= self.beat.unwrap_or_default() / 2;
            entry.heard_at = [env.now, entry.heard_at[usize::from(!is_new_beat)]];
        }
        // A "yes" is for good: a "no" that comes after it was overtaken on the way.
        if status.holds {
            entry.says = Says::Yes;
        } else if is_fresh && entry.says == Says::Nothing {
            let key = env.view.contact(peer).ok_or(Dropped::Misdirected)?.credential.key;
            entry.says =
                Says::No { band: Band::assigned(&facts.context, &key, Axis::Column).index };
        }
        Ok(())
    }

    /// What the look has heard and whether that passes, if it is not too early to say.
    pub fn tally(&self, env: &Env, threshold: &Threshold) -> Option<(Heard, bool)> {
        self.tally_yeses(threshold)
            .map(|heard| (heard, true))
            .or_else(|| self.tally_noes(env, threshold))
    }

    fn tally_yeses(&self, threshold: &Threshold) -> Option<Heard> {
        let polled = self.entries.len() as u32;
        let answered = self.entries.iter().filter(|entry| entry.says == Says::Yes).count() as u32;
        let noes = Some(polled - answered).filter(|&noes| noes < answered)?;
        let noes_allowed = threshold.noes_allowed(polled)?;
        (noes <= noes_allowed).then_some(Heard { polled, answered, noes, noes_allowed })
    }

    fn tally_noes(&self, env: &Env, threshold: &Threshold) -> Option<(Heard, bool)> {
        let asked = &self.entries[..self.polled];
        let due =
            &asked[..asked.partition_point(|it| env.now.since(it.polled_at) >= ROUND_TRIP_MAX)];
        // Honest peers stop beating a little after this. Colluders would not.
        let is_stale =
            self.is_beating() && self.is_older(env.now, BEATS_LAST + ROUND_TRIP_MAX - BEAT_MAX);
        if due.is_empty() || is_stale {
            return None;
        }
        let counts_from = self.beat.map_or(self.began, |beat| env.now - (2 * beat + BEAT_SLACK));
        let mut noes_by_band = vec![0; Band::count(env.network.side, Axis::Column).into()];
        let mut answered = 0;
        for entry in due.iter().filter(|entry| entry.heard_at[0] >= counts_from) {
            if let Says::No { band } = entry.says {
                noes_by_band[usize::from(band)] += 1;
            }
            // One beat is enough for a "no" to stand, but it takes two to count as an answer. So a
            // link that fails or returns within the window loses answers faster than noes.
            answered += u32::from(
                entry.is_prompt && (!self.is_beating() || entry.heard_at[1] >= counts_from),
            );
        }
        let (noes, allowed) =
            (threshold.telling_noes(noes_by_band), threshold.noes_allowed(answered));
        let passed = allowed.is_some_and(|it| noes <= it) && self.was_link_sound(env, counts_from);
        Some((
            Heard { polled: due.len() as u32, answered, noes, noes_allowed: allowed.unwrap_or(0) },
            passed,
        ))
    }

    /// Under a flood the colluders would repeat themselves, and the honest would not. Around a cut
    /// only the nearest peers are heard, and those may all be colluders.
    fn was_link_sound(&self, env: &Env, since: Time) -> bool {
        !env.drowned_since(since)
            && self.last_answer_at.is_some_and(|at| env.now.since(at) <= SILENCE_MAX)
            && self.resumed_at.is_none_or(|at| at + ROUND_TRIP_MAX / 2 < since)
    }

    pub fn has_asked(&self, peer: Validator, nonce: u32) -> bool {
        self.places.get(&peer).is_some_and(|&place| self.entries[place as usize].nonce == nonce)
    }

    pub fn is_beating(&self) -> bool {
        self.beat.is_some()
    }

    pub fn is_older(&self, now: Time, age: Duration) -> bool {
        now >= self.began + age
    }

    /// Whether everybody has been asked, and has had time to answer.
    pub fn is_spent(&self, now: Time) -> bool {
        let last_polled_at = self.entries.last().map_or(self.began, |entry| entry.polled_at);
        self.polled == self.entries.len() && now >= last_polled_at + ROUND_TRIP_MAX
    }

    pub fn answerers(&self) -> impl Iterator<Item = Validator> {
        self.entries.iter().filter(|entry| entry.says != Says::Nothing).map(|entry| entry.peer)
    }
}

/// The quickest beat that `peers` peers can keep up without crowding our downlink.
fn beat_for(env: &Env, peers: usize) -> Duration {
    let bits_per_beat = (8 * Status::PACKET_BYTES * peers) as f64;
    let seconds = bits_per_beat / (BEAT_DOWNLINK_SHARE * env.link.down_bits_per_s.max(1) as f64);
    let steps = (seconds / BEAT_STEP.as_secs_f64()).ceil() as u32;
    BEAT_STEP.saturating_mul(steps).clamp(BEAT_MIN, BEAT_MAX)
}
