//! A comparison of the policies by which a builder could outlast denial, on a model of a chain.
//!
//! `cargo test -p larkspur-node --lib policies -- --nocapture` prints the table. A denied slot is
//! accepted only if its blob is at most an eighth full, and a builder that is away leaves its slot
//! empty.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const SMALL: f64 = 0.125;

#[derive(Clone, Copy)]
struct Turn {
    builder: usize,
    is_accepted: bool,
}

/// Whether a builder keeps its next blob small, given the slots so far.
type Policy = fn(&[Turn], usize) -> bool;

const POLICIES: [(&str, Policy); 9] = [
    ("always full", |_, _| false),
    ("own, 6 turns", |turns, me| {
        turns
            .iter()
            .rev()
            .take(1000)
            .filter(|it| it.builder == me)
            .take(6)
            .any(|it| !it.is_accepted)
    }),
    ("own, 6 slots", |turns, me| {
        turns.iter().rev().take(6).any(|it| it.builder == me && !it.is_accepted)
    }),
    ("any, 6", |turns, _| pause(turns, is_empty, &[6])),
    ("any, 1 2 4 6", |turns, _| pause(turns, is_empty, &[1, 2, 4, 6])),
    ("any, 1 6", |turns, _| pause(turns, is_empty, &[1, 6])),
    ("excusing, 6", |turns, _| pause(turns, is_suspect, &[6])),
    ("excusing, 1 6", |turns, _| pause(turns, is_suspect, &[1, 6])),
    ("thrice, 1 6", |turns, _| pause(turns, is_suspect_twice, &[1, 6])),
];

fn is_empty(turns: &[Turn]) -> bool {
    turns.last().is_some_and(|it| !it.is_accepted)
}

/// An empty slot is put down to its builder if that failed last time too, while others do not.
fn is_suspect(turns: &[Turn]) -> bool {
    let Some((last, before)) = turns.split_last() else { return false };
    let own = before.iter().rev().take(300).find(|it| it.builder == last.builder);
    !last.is_accepted && (is_empty(before) || own.is_none_or(|it| it.is_accepted))
}

/// The same, but only from its third failure in a row.
fn is_suspect_twice(turns: &[Turn]) -> bool {
    let Some((last, before)) = turns.split_last() else { return false };
    let own = before.iter().rev().take(300).filter(|it| it.builder == last.builder);
    !last.is_accepted && (is_empty(before) || own.take(2).filter(|it| !it.is_accepted).count() < 2)
}

/// Pauses for `lengths[n]` slots after a failure that has `n` others shortly before it.
fn pause(turns: &[Turn], failed: fn(&[Turn]) -> bool, lengths: &[usize]) -> bool {
    let last_failure = |end: usize, span: usize| {
        (end.saturating_sub(span)..end).rev().find(|&slot| failed(&turns[..=slot]))
    };
    let Some(latest) = last_failure(turns.len(), 6) else { return false };
    let run = std::iter::successors(Some(latest), |&slot| last_failure(slot, 8));
    turns.len() - latest <= lengths[run.take(lengths.len()).count() - 1]
}

/// What a slot was allowed to carry, what it did, and what was left waiting, in full blobs.
struct Slot {
    room: f64,
    is_accepted: bool,
    backlog: f64,
}

fn run(
    policy: Policy,
    (builders, slots): (usize, usize),
    is_denied: impl Fn(usize) -> bool,
    is_away: impl Fn(usize, &mut StdRng) -> bool,
    load: impl Fn(&mut StdRng) -> f64,
) -> Vec<Slot> {
    let (mut rng, mut turns, mut backlog) = (StdRng::seed_from_u64(1), Vec::new(), 0.0);
    let slot = |slot| {
        let builder = slot % builders;
        let room = if policy(&turns, builder) { SMALL } else { 1.0 };
        backlog += load(&mut rng);
        let size = f64::min(backlog, room);
        let is_accepted = !is_away(builder, &mut rng) && (size <= SMALL || !is_denied(slot));
        backlog -= if is_accepted { size } else { 0.0 };
        turns.push(Turn { builder, is_accepted });
        Slot { room, is_accepted, backlog }
    };
    (0..slots).map(slot).collect()
}

#[test]
fn table() {
    for (name, policy) in POLICIES {
        print!("{name:14}");
        for builders in [1, 4, 7, 50] {
            let denial = |length: usize| {
                let span = 100..100 + length;
                run(policy, (builders, 600), |it| span.contains(&it), |_, _| false, |_| 1.0)
            };
            let accepted = |n| denial(n)[100..][..n].iter().filter(|it| it.is_accepted).count();
            let back = |n| denial(n)[100 + n..].iter().position(|it| it.room == 1.0).unwrap() + 1;
            let back = (1..40).map(back).max().unwrap();
            print!(" | {builders}: {:2}/20 {:3}/400 back {back}", accepted(20), accepted(400));
        }
        println!();
        type Absence = fn(usize, &mut StdRng) -> bool;
        let absences: [(&str, usize, Absence); 3] = [
            ("2% missed", 50, |_, rng| rng.random_bool(0.02)),
            ("10% missed", 50, |_, rng| rng.random_bool(0.1)),
            ("1 of 4 down", 4, |builder, _| builder == 0),
        ];
        for (absence, builders, is_away) in absences {
            let bursts = |rng: &mut StdRng| if rng.random_bool(0.2) { 1.2 } else { 0.2 };
            let slots = run(policy, (builders, 20_000), |_| false, is_away, bursts);
            let mean = |of: fn(&Slot) -> f64| slots.iter().map(of).sum::<f64>() / 20_000.0;
            let capacity = mean(|it| if it.is_accepted { it.room } else { 0.0 });
            print!("    {absence}: {capacity:.2}, wait {:.2}", mean(|it| it.backlog) / 0.4);
        }
        println!();
    }
}
