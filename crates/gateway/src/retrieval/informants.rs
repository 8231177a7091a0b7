//! Which of `gateway.nodes` to believe about where the custodians are.
//!
//! A majority does not settle that, as there may be only two. So reads go by one node's list, and
//! each list is blamed for the delay of its last read. The blame fades, since a read can also be
//! slow through no fault of its list, but a list whose reads are prompt is never left.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;

/// After how long a list's blame has halved.
const HALF_LIFE: Duration = Duration::from_secs(60);

/// The delay of the last read by each list, and when that ended.
#[derive(Default)]
pub(super) struct Informants(HashMap<usize, (Duration, Instant)>);

impl Informants {
    /// The number of the least blamed of so many `lists`.
    pub fn best(&self, lists: usize) -> usize {
        let blame = |list| {
            let Some((delay, at)) = self.0.get(&list) else { return 0.0 };
            delay.as_secs_f64() / at.elapsed().div_duration_f64(HALF_LIFE).min(100.0).exp2()
        };
        (0..lists).min_by(|a, b| blame(*a).total_cmp(&blame(*b))).unwrap_or(0)
    }

    /// Notes that a read by `list` took `delay` longer than it should, or failed after that long.
    pub fn note(&mut self, list: usize, delay: Duration) {
        self.0.insert(list, (delay, Instant::now()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first list fails every read, the second slows each by 3 s, and the third is true.
    #[tokio::test(start_paused = true)]
    async fn reads_settle_on_the_true_list_and_come_back_to_it_after_a_failure() {
        let (mut informants, mut used) = (Informants::default(), Vec::new());
        for read in 0..1000 {
            let list = informants.best(3);
            let delay = Duration::from_secs(if read == 500 { 12 } else { [12, 3, 0][list] });
            tokio::time::sleep(delay + Duration::from_secs(12)).await;
            informants.note(list, delay);
            used.push(list);
        }
        assert!(used[2..=500].iter().chain(&used[520..]).all(|list| *list == 2), "{used:?}");
    }
}
