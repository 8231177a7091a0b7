//! A published blob passes. Without these, a listener that never passed would do for the other tests.

use larkspur_verdict::{Class, Ground};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::link::{Link, Trouble};
use crate::node::play;
use crate::passes_in_100;
use crate::timing::Timing;
use crate::world::{Builder, Tactic, World};

const CLASSES: [Class; 2] = [Class::Member, Class::Other];

/// A published blob that only silence can pass, because 60% say nothing.
fn published(class: Class, validators: u32) -> World {
    let builder = Builder::Honest { lacking: 0 };
    World {
        builder,
        tactic: Tactic::Silent,
        look_back: class.look_back(),
        ..World::plain(class, validators)
    }
}

fn assert_passes(world: &World) {
    let passes = passes_in_100(world, None);
    assert!(passes >= 99, "{passes} of 100 passed in {world:?}");
}

#[test]
fn silence_passes_at_every_size() {
    for class in CLASSES {
        [256, 511, 512, 2048, 10_000].iter().for_each(|&it| assert_passes(&published(class, it)));
    }
}

/// With few bands the limit was once so low that three slow nodes stopped every member.
#[test]
fn a_few_slow_nodes_do_not_stop_a_small_network() {
    for validators in [256, 300, 400, 511, 512, 1024] {
        let builder = Builder::Honest { lacking: 3 };
        assert_passes(&World { builder, ..published(Class::Member, validators) });
    }
}

#[test]
fn a_member_passes_on_a_poor_link_or_with_poor_timing() {
    let sound = published(Class::Member, 10_000);
    let bursts = [1000.0, 1900.0, 2600.0].map(|from| Trouble::Full(from..from + 100.0)).to_vec();
    let stall = vec![Trouble::Stall(2000.0..2300.0)];
    for link in [
        Link { round_trips: 150.0..350.0, jitter: 20.0, loss: 0.03, ..Link::SOUND },
        Link { down: bursts, ..Link::SOUND },
        Link { up: stall.clone(), down: stall, ..Link::SOUND },
    ] {
        assert_passes(&World { link, ..sound.clone() });
    }
    for listener in [Timing::Lags(4000.0), Timing::Ahead(500.0), Timing::Ahead(-500.0)] {
        assert_passes(&World { listener, ..sound.clone() });
    }
    assert_passes(&World { view: 0.7, ..sound });
}

/// In how many of 100 histories a member of 272 validators passes, who knows nine in ten of them, if
/// its uplink is cut for 20 ms `from` then. Its first batch of subscriptions goes at 1,850 ms.
fn passes_after_a_short_cut(from: f64) -> usize {
    let link = Link { up: vec![Trouble::Cut(from..from + 20.0)], ..Link::SOUND };
    passes_in_100(&World { link, view: 0.75, ..published(Class::Member, 272) }, None)
}

#[test]
fn a_member_of_a_small_network_passes_although_one_batch_is_lost() {
    let [lost, control] = [1845.0, 1900.0].map(passes_after_a_short_cut);
    println!("{lost} pass after a lost batch, and {control} without");
    assert!(control >= 50, "the control passed {control} times");
    assert!(lost + 5 >= control, "{lost} of 100 passed after a lost batch, and {control} without");
}

/// Such a node's first batch goes at 475 ms.
#[test]
#[ignore = "known bug verdict-21: BROKEN: one lost batch costs the slot"]
fn another_node_of_a_small_network_passes_although_one_batch_is_lost() {
    let [lost, control] = [470.0, 525.0].map(|from| {
        let link = Link { up: vec![Trouble::Cut(from..from + 20.0)], ..Link::SOUND };
        passes_in_100(&World { link, view: 0.75, ..published(Class::Other, 272) }, None)
    });
    assert!(control >= 50, "the control passed {control} times");
    assert!(
        lost + 5 >= control,
        "BROKEN: one lost batch costs the slot: {lost} pass, for {control}"
    );
}

/// A withheld blob has at least 13.5% deniers, so in principle a member could bear nearly as many false ones.
#[test]
#[ignore = "it only prints figures"]
fn how_many_false_deniers_a_member_bears() {
    for percent in 6..=13 {
        let builder = Builder::Honest { lacking: 100 * percent };
        let world = World { builder, ..published(Class::Member, 10_000) };
        println!("{percent}% deny: {} of 100 pass", passes_in_100(&world, None));
    }
}

/// They are the 5% that may be down, but have restarted in the slot, and answer every ping with "astray".
#[test]
fn a_member_passes_although_one_validator_in_twenty_is_a_stray() {
    assert_passes(&World { is_down_astray: true, ..published(Class::Member, 10_000) });
}

#[test]
#[ignore = "it only prints figures"]
fn when_a_published_blob_passes_by_silence() {
    for (class, loss, view) in CLASSES.into_iter().flat_map(|it| {
        [(it, 0.0, 1.0), (it, 0.01, 1.0), (it, 0.03, 1.0), (it, 0.01, 0.7), (it, 0.01, 0.4)]
    }) {
        let world = World { link: Link { loss, ..Link::SOUND }, view, ..published(class, 10_000) };
        let passed_at = |seed| play(&mut ChaCha8Rng::seed_from_u64(seed), &world, None);
        let mut times: Vec<_> =
            (0..1000).into_par_iter().filter_map(passed_at).map(|(_, at)| at as u32).collect();
        times.sort_unstable();
        println!(
            "{class:?}, loss {loss}, view {view}: {} of 1,000, median {:?} ms, p99 {:?}",
            times.len(),
            times.get(500),
            times.get(990)
        );
    }
}

#[test]
fn a_count_passes_when_the_link_allows_no_window() {
    for class in CLASSES {
        let link = Link { down: vec![Trouble::Full(0.0..4000.0)], ..Link::SOUND };
        assert_passes(&World { link, tactic: Tactic::Prompt, ..published(class, 10_000) });
    }
}

/// The withheld blobs fail because of their deniers, and not because their worlds are hopeless.
#[test]
fn most_of_the_drawn_worlds_pass_on_silence_if_the_blob_is_published() {
    let passes = (0..1000).into_par_iter().filter(|&seed| {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let world = World { builder: Builder::Honest { lacking: 0 }, ..World::draw(&mut rng) };
        matches!(play(&mut rng, &world, None), Some((Ground::Silence, _)))
    });
    let passes = passes.count();
    println!("{passes} of 1,000 pass");
    assert!(passes > 500);
}
