//! Tail bounds. Chances are natural logarithms here, because they go far below what an `f64` holds.
//!
//! Invariant: no function here makes an event look less likely than it is.

/// The logarithm of the number of ways to choose `chosen` of `all`.
pub fn ln_choose(all: u32, chosen: u32) -> f64 {
    assert!(chosen <= all);
    let ln_factorial = |number: u32| libm::lgamma(f64::from(number) + 1.0);
    ln_factorial(all) - ln_factorial(chosen) - ln_factorial(all - chosen)
}

/// A bound on the chance that `drawn` of `all`, without replacement, include at least `found` of the
/// `marked` ones.
pub fn ln_at_least(found: u32, drawn: u32, marked: u32, all: u32) -> f64 {
    assert!(found <= drawn && drawn <= all && marked <= all);
    if found > marked {
        return f64::NEG_INFINITY;
    }
    if u64::from(found) * u64::from(all) <= u64::from(drawn) * u64::from(marked) {
        return 0.0;
    }
    let (missed, unmarked) = (drawn - found, all - marked);
    let exactly = ln_choose(marked, found) + ln_choose(unmarked, missed) - ln_choose(all, drawn);
    // Above the mean each term is smaller than the last by at least this ratio, so their sum is
    // below a geometric series.
    let ratio = f64::from(marked - found) * f64::from(missed)
        / (f64::from(found + 1) * f64::from(unmarked - missed + 1));
    exactly - (-ratio).ln_1p()
}

/// The sum of the least `how_many` of `numbers`, which it reorders.
pub fn sum_of_least<N: Copy + Ord + std::iter::Sum>(numbers: &mut [N], how_many: usize) -> N {
    numbers.select_nth_unstable(how_many - 1);
    numbers[..how_many].iter().copied().sum()
}
