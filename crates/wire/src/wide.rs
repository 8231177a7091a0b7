//! Dealing the lanes of a wide grid by stake. A trial: see `journal/wide-grid.md`.
//!
//! A validator with more stake than a lane may carry has adjacent lanes of its own, and the others share
//! the rest. The count weighs each lane as it is, so only liveness rests on the deal.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// The first lane and the number of lanes for each of `stakes`. No lane should carry over the share `cap`.
pub(crate) fn deal(stakes: &[u64], lanes: u16, cap: f64, most: u16) -> Vec<(u16, u16)> {
    let cap = cap * stakes.iter().map(|&stake| stake as f64).sum::<f64>();
    let mut richest = Vec::from_iter(0..stakes.len());
    richest.sort_by_key(|&index| Reverse(stakes[index]));
    let wanted = |index: usize| ((stakes[index] as f64 / cap - 1e-6).ceil() as u16).clamp(1, most);
    let (rich, poor) = richest.split_at(richest.partition_point(|&index| wanted(index) > 1));
    let (mut dealt, mut next) = (vec![(0, 0); stakes.len()], 0);
    for &index in rich {
        dealt[index] = (next, wanted(index));
        next += wanted(index);
    }
    assert!(next <= lanes, "the rich need {next} lanes");
    let mut shared: BinaryHeap<_> = (next..lanes).map(|lane| Reverse((0, lane))).collect();
    for &index in poor {
        let Reverse((load, lane)) = shared.pop().expect("a lane is left for the poor");
        shared.push(Reverse((load + stakes[index], lane)));
        dealt[index] = (lane, 1);
    }
    dealt
}
