//! The order of a count's polls, and which yeses are enough.

use larkspur_verdict::{Class, Count, ERROR_MAX, Peer, Premises, Question, odds};
use rand::RngExt;

use crate::{PREMISES, poll_all, rng};

const EIGHT_BANDS: Premises =
    Premises { validators: 800, colluders: 272, committee: 100, known: 799, bands: 8 };

fn band(peer: Peer) -> u32 {
    peer % 8
}

fn of_custodians(premises: &Premises, seed: u64) -> Count {
    let bands = (0..8).map(|it| (0..800).filter(|&peer| band(peer) == it).collect());
    Count::of_custodians(&mut rng(seed), premises, bands.collect())
}

fn of_members() -> Count {
    Count::of_members(&mut rng(1), &PREMISES, (0..400).collect())
}

/// After how many polls `count` passes, if ever. `says_yes` takes a poll's number and its peer.
fn polls_to_pass(mut count: Count, says_yes: impl Fn(u32, Peer) -> bool) -> Option<u32> {
    for polls in 0..=800 {
        if count.passes() {
            return Some(polls);
        }
        let peer = count.next_to_poll()?;
        assert!(!says_yes(polls, peer) || count.said_yes(peer));
    }
    None
}

#[test]
fn vouchers_have_the_first_turns_of_their_own_bands() {
    let is_voucher = |peer| (80..160).contains(&peer);
    let count = of_custodians(&EIGHT_BANDS, 1).beginning_with(is_voucher);
    let mut order = poll_all(&mut count.clone());
    assert!(order[..80].iter().all(|&peer| is_voucher(peer)));
    assert!(order.iter().zip(0..).all(|(&peer, turn)| band(peer) == turn % 8));
    order.sort_unstable();
    assert!(order.into_iter().eq(0..800));
    assert_eq!(polls_to_pass(count, |_, peer| is_voucher(peer)), Some(56));
}

#[test]
fn a_count_passes_on_more_yeses_than_colluders_could_give() {
    assert_eq!(polls_to_pass(of_custodians(&EIGHT_BANDS, 1), |_, _| true), Some(56));
    assert_eq!(polls_to_pass(of_custodians(&EIGHT_BANDS, 1), |poll, _| poll % 3 > 0), Some(213));
    assert_eq!(polls_to_pass(of_custodians(&EIGHT_BANDS, 1), |poll, _| poll % 3 == 0), None);
}

#[test]
fn the_bands_take_turns_in_a_secret_order() {
    let mut order = poll_all(&mut of_custodians(&EIGHT_BANDS, 1));
    assert!(order.iter().zip(0..).all(|(&peer, turn)| band(peer) == turn % 8));
    assert_ne!(order, poll_all(&mut of_custodians(&EIGHT_BANDS, 2)));
    order.sort_unstable();
    assert_eq!(order, Vec::from_iter(0..800));
}

#[test]
fn a_band_that_has_run_out_of_custodians_misses_its_turns() {
    let premises = Premises { validators: 7, colluders: 2, committee: 7, known: 6, bands: 4 };
    let bands = vec![vec![0], vec![1, 1 + 4, 1 + 8], vec![], vec![3, 3 + 4, 3 + 8]];
    let count = Count::of_custodians(&mut rng(1), &premises, bands);
    let turns: Vec<_> = poll_all(&mut count.clone()).iter().map(|peer| peer % 4).collect();
    assert_eq!(turns, [0, 1, 3, 1, 3, 1, 3]);
    assert_eq!(
        polls_to_pass(count, |_, _| true),
        Some(5),
        "three yeses are more than two colluders"
    );
}

#[test]
fn only_the_poorer_half_of_the_bands_and_one_more_count() {
    // With half of the columns the blob can be rebuilt. In the other bands a third say "yes".
    let passes = |held| {
        let says_yes = |poll, peer| band(peer) < held || poll % 3 == 0;
        polls_to_pass(of_custodians(&EIGHT_BANDS, 1), says_yes).is_some()
    };
    assert!(!passes(3) && passes(4));
}

#[test]
fn a_count_assumes_nothing_about_the_view() {
    let thin = Premises { known: 300, ..EIGHT_BANDS };
    let [thin, full] = [thin, EIGHT_BANDS].map(|it| of_custodians(&it, 1));
    assert_eq!(polls_to_pass(thin, |_, _| true), polls_to_pass(full, |_, _| true));
}

#[test]
fn a_yes_counts_once_and_only_after_its_poll() {
    let (mut count, order) = (of_members(), poll_all(&mut of_members()));
    assert!(order.iter().all(|&peer| !count.said_yes(peer)));
    assert_eq!(count.next_to_poll(), Some(order[0]));
    assert!(count.said_yes(order[0]) && !count.said_yes(order[0]));
}

#[test]
fn a_count_knows_how_many_it_has_polled_and_how_many_have_said_yes() {
    let mut count = of_members();
    let polled = [(); 5].map(|()| count.next_to_poll().unwrap());
    assert!(polled[..2].iter().all(|&peer| count.said_yes(peer)));
    assert_eq!(count.progress(), (5, 2));
}

#[test]
fn a_count_passes_on_any_beginning_of_its_order() {
    let mut count = of_members();
    let order = poll_all(&mut count);
    assert!(order[..60].iter().all(|&peer| count.said_yes(peer)) && count.passes());
}

#[test]
fn a_member_has_its_share_of_the_error_of_everybody_who_counts_members() {
    let polls = |committee| {
        let count = of_custodians(&Premises { committee, ..EIGHT_BANDS }, 1);
        polls_to_pass(count, |poll, _| poll % 3 > 0).unwrap()
    };
    assert_eq!([0, 1, 800].map(polls), [189, 191, 216]);
}

#[test]
fn a_count_of_members_passes_on_more_yeses_than_colluders_have_seats() {
    assert_eq!(polls_to_pass(of_members(), |_, _| true), Some(55));
    assert_eq!(polls_to_pass(of_members(), |poll, _| poll % 4 > 0), None);
}

/// The builder gives 63 bands to all their custodians. Of each other band it serves the colluders, and
/// only as many honest custodians as `crashes` can take away after the deadline.
fn count_of_holders_that_then_crash(crashes: usize) -> Count {
    let mut rng = rng(1);
    let mut bands = vec![Vec::new(); 128];
    (0..10_000).for_each(|peer| bands[rng.random_range(0..128)].push(peer));
    let mut says_yes = Vec::from_iter((0..10_000).map(|peer| peer < PREMISES.colluders));
    bands.sort_by_key(|band| band.iter().filter(|&&peer| peer < PREMISES.colluders).count());
    bands[..63].iter().flatten().for_each(|&peer| says_yes[peer as usize] = true);
    for band in &bands[63..] {
        let honest = band.iter().filter(|&&peer| peer >= PREMISES.colluders);
        honest.take(crashes / 65).for_each(|&peer| says_yes[peer as usize] = true);
    }
    let mut count = Count::of_custodians(&mut rng, &PREMISES, bands);
    for peer in poll_all(&mut count) {
        assert!(!says_yes[peer as usize] || count.said_yes(peer));
    }
    count
}

#[test]
fn a_count_that_allows_for_crashes_passes_only_on_more_holders_than_that() {
    assert!(!count_of_holders_that_then_crash(500).passes_without(500));
    assert!(count_of_holders_that_then_crash(1500).passes_without(500));
}

/// The premises of a full view of so many `validators`, of which this `percent` may collude.
fn sized(validators: u32, percent: u32) -> Premises {
    let (colluders, committee) = (validators * percent / 100, validators / 25);
    let bands = 1 << (validators / 64).min(128).ilog2();
    Premises { validators, colluders, committee, known: validators - 1, bands }
}

fn draw_bands(premises: &Premises, seed: u64) -> Vec<Vec<Peer>> {
    let (mut rng, mut bands) = (rng(seed), vec![Vec::new(); premises.bands.into()]);
    for peer in 0..premises.validators {
        bands[rng.random_range(0..usize::from(premises.bands))].push(peer);
    }
    bands
}

/// The count of custodians that every listener takes.
fn count_of(premises: &Premises, bands: Vec<Vec<Peer>>) -> Count {
    Count::of_custodians(&mut rng(1), premises, bands).surviving(premises.crashes())
}

/// Which honest custodians of the withheld bands a builder serves.
#[derive(Clone, Copy, Debug)]
enum Served {
    /// As many of each band.
    Evenly,
    /// Those of the smallest bands, who are the likeliest to be polled.
    InSmallBands,
    /// The first that the listener polls. The builder must see its link for that.
    AsPolled,
}

/// The builder withholds the bands in which colluders have the greatest lead. There it serves them, and as
/// many honest custodians as `crashes` can take away after the deadline. Everybody else says "yes".
fn passes_on_holders_that_then_crash(
    premises: Premises,
    (crashes, served): (u32, Served),
    seed: u64,
) -> bool {
    let Premises { validators, colluders, .. } = premises;
    let mut bands = draw_bands(&premises, seed);
    let lead =
        |&peer: &Peer| i64::from(peer < colluders) * i64::from(validators) - i64::from(colluders);
    bands.sort_by_cached_key(|band| band.iter().map(lead).sum::<i64>());
    let mut count = count_of(&premises, bands.clone());
    let mut turn_of = vec![0; validators as usize];
    poll_all(&mut count).into_iter().enumerate().for_each(|(turn, it)| turn_of[it as usize] = turn);

    let mut honest = Vec::new();
    for band in &bands[bands.len() / 2 - 1..] {
        let rank = |(place, &peer): (usize, &Peer)| match served {
            Served::Evenly => (place, peer),
            Served::InSmallBands => (band.len(), peer),
            Served::AsPolled => (turn_of[peer as usize], peer),
        };
        honest.extend(band.iter().filter(|&&peer| peer >= colluders).enumerate().map(rank));
    }
    honest.sort_unstable();
    let mut says_yes = vec![true; validators as usize];
    honest.iter().skip(crashes as usize).for_each(|&(_, peer)| says_yes[peer as usize] = false);
    assert!((0..validators).all(|peer| !says_yes[peer as usize] || count.said_yes(peer)));
    count.passes()
}

#[test]
fn a_count_does_not_pass_on_holders_that_are_few_enough_to_crash() {
    assert!(!count_of_holders_that_then_crash(500).surviving(PREMISES.crashes()).passes());
    for (validators, percent) in [(2400, 60), (5000, 60), (10_000, 60), (10_000, 34), (20_000, 60)]
    {
        for served in [Served::Evenly, Served::InSmallBands] {
            let premises = sized(validators, percent);
            let passes = |crashes, seed| {
                passes_on_holders_that_then_crash(premises, (crashes, served), seed)
            };
            assert!(!(0..20).any(|seed| passes(validators / 20, seed)), "{premises:?}, {served:?}");
            assert!(validators < 5000 || passes(validators / 10, 1), "{premises:?}, {served:?}");
        }
    }
}

#[test]
fn a_member_of_a_small_network_does_not_count_on_holders_that_are_few_enough_to_crash() {
    let plan = (31, Served::InSmallBands);
    assert!(!(0..2000).any(|seed| passes_on_holders_that_then_crash(sized(625, 34), plan, seed)));
}

#[test]
fn a_count_whose_polls_the_builder_sees_does_not_pass_on_holders_that_then_crash() {
    assert!(!passes_on_holders_that_then_crash(PREMISES, (500, Served::AsPolled), 1));
}

#[test]
fn a_count_passes_within_the_polls_that_it_forecasts() {
    let forecast = |percent, class, yes_share| {
        let premises = sized(10_000, percent);
        let mut count = match class {
            Class::Member => count_of(&premises, draw_bands(&premises, 1)),
            Class::Other => Count::of_members(&mut rng(1), &premises, (0..400).collect()),
        };
        let (needed, mut rng) =
            (larkspur_verdict::Counter::polls_needed(&Box::new(count.clone()), yes_share)?, rng(2));
        for _ in 0..needed {
            let peer = count.next_to_poll().unwrap();
            assert!(!rng.random_bool(yes_share) || count.said_yes(peer));
        }
        assert!(count.passes(), "{percent}% collude, {class:?}, {yes_share}");
        Some(needed)
    };
    let cases = [(60, 0.98), (60, 0.93), (60, 0.7), (34, 0.98), (34, 0.6)];
    let forecasts = |class| cases.map(|(percent, yes_share)| forecast(percent, class, yes_share));
    assert_eq!(forecasts(Class::Member), [Some(4480), Some(5760), None, Some(2432), Some(8576)]);
    assert_eq!(forecasts(Class::Other), [Some(85), Some(138), None, Some(37), Some(317)]);
}

#[test]
fn the_yeses_of_those_who_may_crash_come_off() {
    let polls = |crashes| {
        polls_to_pass(of_custodians(&EIGHT_BANDS, 1).surviving(crashes), |poll, _| poll % 3 > 0)
    };
    assert_eq!([0, 1, 40, 80, 120].map(polls), [Some(213), Some(215), Some(456), Some(663), None]);
}

#[test]
fn no_more_yeses_come_off_than_there_are_crashes() {
    let premises = Premises { validators: 9, colluders: 2, committee: 9, known: 8, bands: 4 };
    let bands = || vec![vec![0], vec![1], vec![2, 3, 4], vec![5, 6, 7, 8]];
    let count = |crashes| Count::of_custodians(&mut rng(1), &premises, bands()).surviving(crashes);
    assert_eq!([2, 3].map(|it| polls_to_pass(count(it), |_, _| true)), [Some(8), None]);
}

#[test]
fn a_count_survives_the_crash_of_one_validator_in_twenty() {
    let sizes = [300, 625, 1250, 2500, 4096, 5000, 8192, 10_000, 20_000];
    assert_eq!(sizes.map(|size| sized(size, 34).crashes()), sizes.map(|size| size / 20));
}

/// These are the shares that say "yes" under the most false denial that a count is meant to bear.
#[test]
fn the_margin_for_crashes_leaves_a_count_room_to_pass_at_every_size() {
    for validators in [300, 625, 1250, 2500, 4096, 5000, 8192, 10_000] {
        for (percent, yes) in [(60, 85), (34, 61)] {
            let premises = sized(validators, percent);
            let passes = |&seed: &u64| {
                let mut count = count_of(&premises, draw_bands(&premises, seed));
                let yeses = poll_all(&mut count).into_iter();
                yeses
                    .filter(|&it| it < validators * yes / 100)
                    .for_each(|it| _ = count.said_yes(it));
                count.passes()
            };
            // Among 625, the lead of a bad draw has no room for all 31 crashes.
            let expected = if (validators, percent) == (625, 60) { 99 } else { 100 };
            assert_eq!((0..100).filter(passes).count(), expected, "{premises:?}");
        }
    }
}

/// The rule is checked here against every choice of bands, one by one.
#[test]
fn a_count_with_uneven_bands_passes_only_if_every_choice_of_them_has_too_many_yeses() {
    let premises = Premises { validators: 400, colluders: 136, known: 399, ..EIGHT_BANDS };
    let (mut passed, mut missed) = (0, 0);
    for seed in 0..300 {
        let (bands, mut rng) = (draw_bands(&premises, seed), rng(seed + 1000));
        let share = rng.random_range(0.5..0.7);
        let says_yes = Vec::from_iter((0..400).map(|_| rng.random_bool(share)));
        let mut count = Count::of_custodians(&mut rng, &premises, bands.clone());
        let order = poll_all(&mut count);
        order.iter().filter(|&&it| says_yes[it as usize]).for_each(|&it| _ = count.said_yes(it));

        let rounds = bands.iter().map(Vec::len).max().unwrap();
        let ln_budget = (ERROR_MAX / 4.0 / 101.0 / 56.0 / rounds as f64).ln();
        let in_order = |band: &Vec<Peer>| {
            Vec::from_iter(
                order.iter().filter(|it| band.contains(it)).map(|&it| says_yes[it as usize]),
            )
        };
        let answers = Vec::from_iter(bands.iter().map(in_order));
        let is_enough = |rounds, choice: u8| {
            let chosen = (0..8).filter(|band| choice >> band & 1 == 1);
            let turns = chosen.flat_map(|band| answers[band].iter().take(rounds));
            let (yeses, turns) = (turns.clone().filter(|&&yes| yes).count(), turns.count());
            odds::ln_at_least(yeses as u32, turns as u32, 136, 400) <= ln_budget
        };
        let choices = || (0..=u8::MAX).filter(|it| it.count_ones() == 5);
        let may_pass = (1..=rounds).any(|rounds| choices().all(|it| is_enough(rounds, it)));
        assert!(may_pass || !count.passes(), "seed {seed}");
        passed += u32::from(count.passes());
        missed += u32::from(may_pass && !count.passes());
    }
    assert_eq!((passed, missed), (259, 3), "it gives away little");
}

#[test]
fn the_whole_margin_lets_a_healthy_slot_pass_at_every_size() {
    for validators in [256, 300, 625, 1250, 2500] {
        let premises = sized(validators, 60);
        let passes = |seed| {
            let mut count = count_of(&premises, draw_bands(&premises, seed));
            let up = poll_all(&mut count).into_iter().filter(|&peer| peer < validators * 9 / 10);
            up.for_each(|peer| _ = count.said_yes(peer));
            count.passes()
        };
        assert!((0..20).all(passes), "{validators}");
    }
}

#[test]
fn other_nodes_count_members_unless_the_committee_is_small() {
    assert_eq!(Class::Other.counts(100), Question::Member);
    assert_eq!(Class::Other.counts(99), Question::Custodian);
    assert_eq!(Class::Member.counts(400), Question::Custodian);
}

#[test]
fn the_honest_in_a_view_leave_out_all_colluders_and_those_who_are_down() {
    let honest = |known| Premises { known, ..PREMISES }.honest();
    assert_eq!([9999, 8000, 6000, 100].map(honest), [3499, 1750, 0, 0]);
}

#[test]
#[should_panic(expected = "has_roll_call")]
fn two_bands_have_no_count() {
    Count::of_members(&mut rng(1), &Premises { bands: 2, ..PREMISES }, (0..400).collect());
}
