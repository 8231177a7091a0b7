//! The `[reads]` workload: Poisson arrivals, skewed towards new slots and the start of a blob.

use std::time::Duration;

use super::{CELL_BYTES, Population};
use crate::rng::SeededRng;

const AGE_MAX: Duration = Duration::from_secs(59 * 60);

/// One client's call for old data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Read {
    /// When it is made, in lab time.
    pub at: Duration,
    /// The slot whose blob it reads.
    pub slot: u64,
    /// Where in the blob it starts.
    pub offset: usize,
    /// How many bytes it asks for.
    pub length: usize,
}

impl Population {
    /// The reads that begin while slot `during` runs, in order.
    pub fn reads(&self, during: u64) -> Vec<Read> {
        let per_second = self.scenario.reads.per_second;
        let mut reads = Vec::new();
        if per_second == 0.0 || !self.scenario.has_slot(during) {
            return reads;
        }
        let mut rng = self.rng("reads", during);
        let mut seconds = rng.exponential() / per_second;
        while seconds < self.timing().slot().as_secs_f64() {
            let at = self.slot_start(during) + Duration::from_secs_f64(seconds);
            reads.extend(self.read(at, during, &mut rng));
            seconds += rng.exponential() / per_second;
        }
        reads
    }

    fn read(&self, at: Duration, during: u64, rng: &mut SeededRng) -> Option<Read> {
        let reads = self.scenario.reads;
        let newest_first: Vec<u64> = (0..during)
            .rev()
            .take_while(|&slot| at - self.slot_start(slot) <= AGE_MAX)
            .filter(|&slot| self.scenario.builder_plan(slot).is_honest())
            .collect();
        let slot = newest_first[zipf(rng, newest_first.len(), reads.zipf)?];
        let blob_len = self.blob_len(slot);
        if rng.chance(reads.whole_blob_share) {
            return Some(Read { at, slot, offset: 0, length: blob_len });
        }
        let part_len = larkspur_grid::Side::new(self.scenario.network.grid)
            .expect("it is valid")
            .data_columns()
            * CELL_BYTES;
        let offset = part_len * zipf(rng, blob_len.div_ceil(part_len), reads.zipf)?;
        Some(Read { at, slot, offset, length: part_len.min(blob_len - offset) })
    }
}

/// A rank below `count`, each as likely as `(rank + 1)` to the power of `-skew`.
fn zipf(rng: &mut SeededRng, count: usize, skew: f64) -> Option<usize> {
    let weights = (1..=count).map(|rank| (rank as f64).powf(-skew));
    let mut left = rng.unit() * weights.clone().sum::<f64>();
    let passes = |weight| {
        left -= weight;
        left < 0.0
    };
    weights.clone().position(passes).or(count.checked_sub(1))
}
