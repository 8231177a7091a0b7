//! Taking turns among the strands that are leaving.
//!
//! A distributor needs nearly all of a strand's seeds, and its downlink is slower than the builder's uplink.
//! Sent back to back, they would overflow a shallow queue there, and every strand would be lost. So each strand
//! leaves in short runs at a slow link's rate, and other strands fill the gaps.
//!
//! Invariant: on the uplink, two runs of one strand are at least a run's time at [`STRAND_BITS_PER_S`] apart.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_wire::{Seed, Time, Validator};

use crate::tuning::builder::{SEED_RUN, STRAND_BITS_PER_S};

/// The strands that have begun to leave.
pub(super) struct Interleaving {
    /// Each with the time of its next run, in that order, and its distributor and its remaining seeds.
    waiting: VecDeque<(Time, Validator, Vec<Seed>)>,
    /// When the uplink will have carried the runs so far. The pacer takes them some milliseconds early, so
    /// the clock does not show how far apart they are. It is in nanoseconds, as a run can take 4 µs.
    link_free_at: Duration,
    /// The time of one seed on the uplink.
    seed_time: Duration,
    /// The time from one run of a strand to its next.
    gap: Duration,
}

impl Interleaving {
    /// For seeds that take `seed_bytes` each on an uplink of this rate.
    pub fn new(seed_bytes: usize, up_bits_per_s: u64) -> Self {
        let time_at = |bits_per_s: u64| {
            Duration::from_secs(8 * seed_bytes as u64).div_f64(bits_per_s.max(1) as f64)
        };
        Self {
            waiting: VecDeque::new(),
            link_free_at: Duration::ZERO,
            seed_time: time_at(up_bits_per_s),
            gap: time_at(STRAND_BITS_PER_S) * SEED_RUN as u32,
        }
    }

    /// When the next run of a strand that has begun may be taken. That is `now` if earlier runs fill the
    /// uplink until its time.
    pub fn due(&self, now: Time) -> Option<Time> {
        let &(at, ..) = self.waiting.front()?;
        Some(if at <= self.link_time(now) { now } else { at })
    }

    /// The next run of a strand that has begun, if one is due.
    pub fn resume(&mut self, now: Time) -> Option<(Validator, Vec<Seed>)> {
        self.due(now).filter(|&at| at <= now)?;
        let (_, distributor, seeds) = self.waiting.pop_front()?;
        Some(self.take_run(now, distributor, seeds))
    }

    /// The first run of `seeds`. The others wait for their turns.
    pub fn take_run(
        &mut self,
        now: Time,
        distributor: Validator,
        mut seeds: Vec<Seed>,
    ) -> (Validator, Vec<Seed>) {
        let run = Vec::from_iter(seeds.drain(..SEED_RUN.min(seeds.len())));
        if !seeds.is_empty() {
            self.waiting.push_back((self.link_time(now) + self.gap, distributor, seeds));
        }
        self.link_free_at =
            self.link_free_at.max(now.since(Time::ZERO)) + self.seed_time * run.len() as u32;
        (distributor, run)
    }

    /// When a run that is taken `now` will begin to cross the uplink.
    fn link_time(&self, now: Time) -> Time {
        now.max(Time::ZERO + self.link_free_at)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    const SEED_BYTES: usize = 1500;
    const STRANDS: u32 = 2000;

    /// Sends strands of 50 seeds as a pacer takes them, 5 ms ahead of an uplink of this rate. It gives the most
    /// bytes that wait before any downlink of 25 Mbit/s, and the seconds for which the uplink has idled.
    fn queue_and_idling(up_bits_per_s: u64) -> (f64, f64) {
        let seed =
            Seed { slot: 0, used_rows: 1, strand: 0, slack_ms: 0, index: 0, shard: <_>::default() };
        let (mut leaving, mut new) =
            (Interleaving::new(SEED_BYTES, up_bits_per_s), (0..STRANDS).map(Validator));
        let seconds =
            |seeds: usize, bits_per_s| (8 * seeds * SEED_BYTES) as f64 / bits_per_s as f64;
        let (mut now, mut uplink, mut downlinks, mut queue) =
            (Time::ZERO, 0.0_f64, BTreeMap::new(), 0.0_f64);
        while new.size_hint().0 > 0 || leaving.due(now).is_some() {
            let now_s = now.since(Time::ZERO).as_secs_f64();
            while uplink < now_s + 0.005
                && let Some((to, run)) = leaving
                    .resume(now)
                    .or_else(|| Some(leaving.take_run(now, new.next()?, vec![seed.clone(); 50])))
            {
                uplink = uplink.max(now_s) + seconds(run.len(), up_bits_per_s);
                let free_at = downlinks.entry(to).or_insert(uplink);
                *free_at = free_at.max(uplink) + seconds(run.len(), STRAND_BITS_PER_S);
                queue = queue.max((*free_at - uplink) * STRAND_BITS_PER_S as f64 / 8.0);
            }
            now = now + Duration::from_micros(2500);
        }
        (queue, uplink - seconds(50 * STRANDS as usize, up_bits_per_s))
    }

    #[test]
    fn strands_fit_shallow_queues_and_fill_the_uplink() {
        for mbit in [10, 25, 100, 500, 10_000] {
            let (queue_bytes, idled_s) = queue_and_idling(mbit * 1_000_000);
            assert!(queue_bytes < 8000.0 && idled_s < 0.035, "{mbit}: {queue_bytes} {idled_s}");
        }
    }
}
