//! A seeded search for the mix of tricks that makes a slot slowest.
//!
//! It climbs a hill, as a (1+1) evolutionary algorithm does: change a few choices of the best mix so
//! far, simulate that, and keep it if it is slower. Every trial has the scenario's own seed, so two
//! mixes meet the same network, and a search replays exactly. The winner may owe a little to that
//! seed, and a small grid can hide an attack, so confirm it at full scale with fresh seeds.
//!
//! The choices stop short of filling a downlink, which wins by definition.

use std::ops::ControlFlow;
use std::path::Path;
use std::time::Duration;

use larkspur_wire::Timing;
use toml::{Table, Value};

use crate::check::{Scope, Summary, judge};
use crate::population::{LabTime, Population};
use crate::records::Run;
use crate::rng::SeededRng;
use crate::scenario::{Group, Scenario};
use crate::sim::{self, Options, SimError};

/// Each choice, with its options as keys of `[[malicious]]`. Rates are for the default network,
/// where they come to under half of each target's downlink.
const CHOICES: &[&[&str]] = &[
    &[
        "behaviour = 'liar'",
        "behaviour = 'turncoat'",
        "behaviour = 'corrupt'",
        "behaviour = 'slow'",
        "behaviour = 'boycott'\nstarve_share = 0.04",
        "behaviour = 'boycott'\nstarve_share = 0.25",
        "behaviour = 'boycott'\nstarve_share = 0.7",
    ],
    &["claims = 'true'", "claims = 'never'"],
    &["from_ms = 0", "from_ms = 300", "from_ms = 600"],
    &["bribes = 0", "bribes = 3", "bribes = 6"],
    &["appetite = 'true'", "appetite = 'endless'", "appetite = 'sated'", "appetite = 'crawling'"],
    &["drains = false", "drains = true\ndrain_ms = 500", "drains = true\ndrain_ms = 1400"],
    &["favours = false", "favours = true\nskip_share = 0.0", "favours = true\nskip_share = 0.4"],
    &["last_word = false", "last_word = true"],
    &["chatters_ms = [0, 0]", "chatters_ms = [2000, 2380]", "chatters_ms = [2300, 2680]"],
    &["feeds = 'never'", "feeds = 'nothing'", "feeds = 'half'", "feeds = 'late'"],
    &["hoards_ms = 0", "hoards_ms = 950"],
    &["baits = false", "baits = true"],
    &["drips_ms = [0, 0]", "drips_ms = [1000, 2250]", "drips_ms = [1000, 2450]"],
    &["drip_gap_ms = 50", "drip_gap_ms = 90", "drip_gap_ms = 250"],
    &["focus_share = 0.04", "focus_share = 0.25", "focus_share = 1.0"],
    &["herd_share = 0.0", "herd_share = 0.03", "herd_share = 0.25", "herd_share = 0.6"],
    &["herd_rounds = 0", "herd_rounds = 12", "herd_rounds = 24"],
    &["hellos = 0", "hellos = 1"],
    &["spends_samples = false", "spends_samples = true"],
    &["crowds_samples = false", "crowds_samples = true"],
    &["spends_quota = false", "spends_quota = true"],
    &["storm = 0", "storm = 1\nstorm_ms = [500, 1500]", "storm = 2\nstorm_ms = [1700, 2450]"],
    &[
        "drown = 'nobody'",
        "drown = 'builder'\ndrown_count = 0\nflood_mbit = 0.04\njunk = 'costly'",
        "drown = 'committee'\ndrown_count = 10\nflood_mbit = 0.04\njunk = 'costly'",
        "drown = 'bands'\ndrown_count = 3\nflood_mbit = 0.15\njunk = 'bulk'",
    ],
];

/// The choices that aim at members' streams.
const STREAM_CHOICES: &[&[&str]] = &[
    &[
        "streams.answers = 'nothing'",
        "streams.answers = 'busy'",
        "streams.answers = 'lacking'",
        "streams.answers = 'stall'",
        "streams.answers = 'drip'",
        "streams.answers = 'one'",
        "streams.answers = 'tease'",
        "streams.answers = 'half'",
        "streams.answers = 'late'",
        "streams.answers = 'burst'",
        "streams.answers = 'wrong'",
        "streams.answers = 'echo'",
        "streams.answers = 'unlisted'",
        "streams.answers = 'mixed'",
    ],
    &[
        "streams.bait = 0",
        "streams.bait = 1",
        "streams.bait = 4",
        "streams.bait = 9",
        "streams.bait = 17",
    ],
    &[
        "streams.turns_ms = [0, 0]",
        "streams.turns_ms = [1000, 2000]",
        "streams.turns_ms = [1500, 3000]",
    ],
    &["streams.bait_share = 1.0", "streams.bait_share = 0.5", "streams.bait_share = 0.2"],
    &[
        "streams.lag_ms = -40",
        "streams.lag_ms = 60",
        "streams.lag_ms = 110",
        "streams.lag_ms = 700",
    ],
    &[
        "streams.pings = 'never'",
        "streams.pings = 'prompt'",
        "streams.pings = 'early'",
        "streams.pings = 'swelling'",
        "streams.pings = 'shrinking'",
        "streams.pings = 'alarming'",
        "streams.pings = 'held'",
        "streams.pings = 'massed'",
    ],
    &["streams.bitmaps = 'never'", "streams.bitmaps = 'full'", "streams.bitmaps = 'inverted'"],
    &["streams.decoys = false", "streams.decoys = true"],
    &["streams.strays = false", "streams.strays = true"],
    &["streams.hoards_ms = 0", "streams.hoards_ms = 300", "streams.hoards_ms = 1500"],
    &["streams.empty_wants = 0", "streams.empty_wants = 1", "streams.empty_wants = 6"],
    &[
        "spreads_until_ms = 0",
        "spreads_until_ms = 350",
        "spreads_until_ms = 600",
        "spreads_until_ms = 4000",
    ],
    &["yes_share = 0.0", "yes_share = 0.2", "yes_share = 0.6", "spurned_share = 0.3"],
];

/// The chance that a trial changes one more choice.
const ONE_MORE: f64 = 0.55;

/// The state of a search.
#[derive(Debug)]
pub struct Search {
    best: Scenario,
    best_score: Option<i64>,
    tried: Vec<Vec<Group>>,
    rng: SeededRng,
}

impl Search {
    /// A search that starts from the groups of `scenario`, which must have at least one.
    pub fn new(mut scenario: Scenario, seed: u64) -> Self {
        assert!(!scenario.malicious.is_empty(), "a search needs a group to vary");
        scenario.malicious.iter_mut().for_each(|group| *group = group.played());
        let rng = SeededRng::new(seed, "search", 0);
        Self { best: scenario, best_score: None, tried: Vec::new(), rng }
    }

    /// The scenario to try next: the starting point, and after that an untried variant of the best.
    pub fn propose(&mut self) -> Scenario {
        let mut next = self.best.clone();
        let mut is_enough = self.tried.is_empty();
        while !is_enough {
            let index = self.rng.below(next.malicious.len() as u64) as usize;
            let choices = if self.rng.chance(0.5) { STREAM_CHOICES } else { CHOICES };
            let choice = *self.rng.pick(choices);
            next.malicious[index] = with(&next.malicious[index], self.rng.pick::<&str>(choice));
            is_enough = !self.tried.contains(&next.malicious) && !self.rng.chance(ONE_MORE);
        }
        self.tried.push(next.malicious.clone());
        next
    }

    /// Takes the [`score`] of a proposal, and says whether that is now the best. A tie goes to the
    /// newcomer, so that a choice which matters only together with another can drift into place.
    pub fn record(&mut self, scenario: Scenario, score: i64) -> bool {
        let is_best = Some(score) >= self.best_score;
        if is_best {
            (self.best, self.best_score) = (scenario, Some(score));
        }
        is_best
    }
}

/// The lab time at which a trial of so many `slots` can end: just after its last deadline.
pub fn trial_end(timing: Timing, slots: u64) -> Duration {
    timing.slot_start(slots.saturating_sub(1)) + timing.deadline() + Duration::from_millis(100)
}

/// Simulates `population` with its records in `folder`, and gives its figures.
pub fn trial(
    population: Population,
    options: &Options,
    folder: &Path,
) -> Result<Summary, SimError> {
    sim::run(population, options, folder, |_| ControlFlow::Continue(()))?;
    Ok(judge(&Run::open(&[folder])?, &Scope::default(), None, |_| {})?.summary)
}

/// How well the adversary did: the committee's p99 in milliseconds. Once that is a miss, it is the
/// deadline and up to as much again, by the share of members that missed.
pub fn score(timing: Timing, summary: &Summary) -> i64 {
    let missed = 1.0 - summary.committee_on_time.unwrap_or(1.0);
    summary
        .committee_p99_ms
        .unwrap_or((timing.deadline().as_millis() as f64 * (1.0 + missed)) as i64)
}

/// The keys in which `group` differs from the defaults, on one line.
pub fn describe(group: &Group) -> String {
    let defaults = table(&Group::default());
    let own = table(group).into_iter().filter(|(key, value)| defaults.get(key) != Some(value));
    own.map(|(key, value)| format!("{key} = {value}")).collect::<Vec<_>>().join(", ")
}

fn with(group: &Group, option: &str) -> Group {
    let mut keys = table(group);
    let mut changes: Table = option.parse().expect("every option is TOML");
    if let Some(Value::Table(changed)) = changes.get_mut("streams") {
        let mut streams = Table::try_from(group.streams()).expect("they have a TOML form");
        streams.extend(std::mem::take(changed));
        *changed = streams;
    }
    keys.extend(changes);
    keys.try_into().expect("every option sets keys of a group")
}

fn table(group: &Group) -> Table {
    Table::try_from(group).expect("a group has a TOML form")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn search(seed: u64) -> Search {
        Search::new(Scenario::parse("[[malicious]]\nbehaviour = 'liar'").unwrap(), seed)
    }

    #[test]
    fn every_option_makes_a_valid_scenario() {
        for option in [CHOICES, STREAM_CHOICES].concat().concat() {
            let malicious = vec![with(&Group::default(), option)];
            Scenario { malicious, ..Scenario::default() }.validate().unwrap();
        }
    }

    #[test]
    fn a_seed_replays_its_search() {
        let proposals = |mut search: Search| [(); 5].map(|()| search.propose());
        assert_eq!(proposals(search(1)), proposals(search(1)));
        assert_ne!(proposals(search(1)), proposals(search(2)));
    }

    #[test]
    fn tricks_that_each_help_end_up_together() {
        let merit = |it: &Group| i64::from(it.bribes) + i64::from(it.drains) + i64::from(it.storm);
        let mut search = search(0);
        for _ in 0..600 {
            let scenario = search.propose();
            let score = merit(&scenario.malicious[0]);
            search.record(scenario, score);
        }
        assert_eq!(search.best_score, Some(6 + 1 + 2));
    }
}
