//! Histories in which a withheld blob once passed, and their like for subscriptions.

use larkspur_verdict::{Class, Count, Premises};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::bugs::Bug;
use crate::link::{Link, Trouble};
use crate::passes_in_100;
use crate::schedule::Schedule;
use crate::timing::Timing;
use crate::world::{Builder, Tactic, World};

const VALIDATORS: u32 = 2048;

/// The listener for which the troubles of most of these histories are timed.
fn undelayed(class: Class, validators: u32) -> World {
    World { schedule: Schedule::undelayed(class), ..World::plain(class, validators) }
}

/// A member on this `link`, who subscribes from the slot's start on, and so listens for longest.
fn early_member(link: Link) -> World {
    let schedule = Schedule { subscribes_from: 0.0, ..Schedule::undelayed(Class::Member) };
    World { link, schedule, ..undelayed(Class::Member, VALIDATORS) }
}

fn assert_never_passes(world: World) {
    for rival_share in [0.0, 1.0] {
        let world = World { builder: Builder::Withholds { rival_share }, ..world.clone() };
        assert_eq!(passes_in_100(&world, None), 0, "{world:?}");
    }
}

#[test]
fn both_directions_stall_and_lose_nothing() {
    let from = 2750.0;
    for long in [300.0, 400.0, 600.0] {
        let stall = vec![Trouble::Stall(from..from + long)];
        let link = Link { up: stall.clone(), down: stall, ..Link::SOUND };
        assert_never_passes(World { link, ..undelayed(Class::Member, VALIDATORS) });
    }
}

/// Each witness's next "not yet" comes early, as if it were a liar that repeats itself.
#[test]
fn a_queue_that_drains_fools_only_a_listener_that_discards_noes() {
    let down = vec![Trouble::Queue { growing: 0.0..100.0, delay: 120.0, until: 1400.0 }];
    let world = early_member(Link { down, round_trips: 80.0..100.0, ..Link::SOUND });
    assert!(passes_in_100(&world, Some(Bug::ANoThatComesTooSoonIsDiscarded)) > 50);
    assert_never_passes(world);
}

/// The subscriptions are held up, while colluders go on with answers that they have held back.
#[test]
fn the_uplink_stalls() {
    for long in [300.0, 450.0, 600.0, 800.0] {
        for from in [50.0, 450.0] {
            let up = vec![Trouble::Stall(from..from + long)];
            assert_never_passes(early_member(Link { up, round_trips: 10.0..150.0, ..Link::SOUND }));
        }
    }
}

#[test]
fn the_uplinks_queue_grows() {
    for (within, delay) in [(10.0, 380.0), (100.0, 380.0), (100.0, 600.0)] {
        let up = vec![Trouble::Queue { growing: 50.0..50.0 + within, delay, until: 4000.0 }];
        assert_never_passes(early_member(Link { up, round_trips: 10.0..150.0, ..Link::SOUND }));
    }
}

#[test]
fn subscriptions_take_a_detour() {
    for delay in [200.0, 300.0, 350.0] {
        let (up, round_trips) = (vec![Trouble::Detour { from: 50.0, delay }], 10.0..400.0 - delay);
        assert_never_passes(early_member(Link { up, round_trips, ..Link::SOUND }));
    }
}

/// Colluders next door answer the stalled pings long before any honest witness can.
#[test]
fn the_uplink_of_a_remote_listener_stalls_as_it_begins_to_subscribe() {
    for long in [250.0, 400.0, 1200.0] {
        let up = vec![Trouble::Stall(0.0..long)];
        let link = Link { up, round_trips: 250.0..350.0, ..Link::SOUND };
        assert_never_passes(World { tactic: Tactic::Prompt, ..early_member(link) });
    }
}

#[test]
fn a_stall_bunches_the_answers_and_a_cut_takes_them_all() {
    let (up, down) = (vec![Trouble::Stall(0.0..580.0)], vec![Trouble::Cut(830.0..1050.0)]);
    let link = Link { up, down, round_trips: 260.0..300.0, ..Link::SOUND };
    assert_never_passes(World { tactic: Tactic::Prompt, ..early_member(link) });
}

#[test]
fn junk_takes_the_first_answers_and_a_detour_holds_up_the_next() {
    let up = vec![Trouble::Detour { from: 400.0, delay: 300.0 }];
    let link =
        Link { up, down: vec![Trouble::Full(0.0..500.0)], round_trips: 80.0..100.0, ..Link::SOUND };
    assert_never_passes(World { tactic: Tactic::Prompt, ..early_member(link) });
}

#[test]
fn junk_takes_the_first_answers_and_a_stall_holds_up_the_next() {
    let (up, down) = (vec![Trouble::Stall(140.0..365.0)], vec![Trouble::Full(115.0..405.0)]);
    let link = Link { up, down, round_trips: 160.0..170.0, ..Link::SOUND };
    assert_never_passes(World { tactic: Tactic::Prompt, ..early_member(link) });
}

/// Each denier gets a rival header's columns while junk hides that, and the uplink is in trouble.
#[test]
fn a_handover_under_junk_while_the_uplink_stalls_or_detours() {
    const AT: f64 = 2800.0;
    let stalls = [200.0, 300.0, 400.0].map(|long| Trouble::Stall(AT - 20.0..AT - 20.0 + long));
    let detours = [150.0, 200.0, 250.0].map(|delay| Trouble::Detour { from: AT, delay });
    for trouble in [stalls, detours].concat() {
        let (up, down) = (vec![trouble], vec![Trouble::Full(AT..AT + 150.0)]);
        let link = Link { up, down, round_trips: 20.0..150.0, ..Link::SOUND };
        let plain = undelayed(Class::Member, 10_000);
        assert_never_passes(World { link, handover: AT..AT + 50.0, ..plain });
    }
}

/// Colluders show that the link works for the short time in which a longer path holds up every word.
#[test]
fn the_paths_are_longer_after_an_outage() {
    for outage in [Trouble::Cut(2900.0..3400.0), Trouble::Full(2900.0..3400.0)] {
        let down = vec![Trouble::Detour { from: 3390.0, delay: 120.0 }, outage];
        let link = Link { down, round_trips: 20.0..150.0, ..Link::SOUND };
        let plain = undelayed(Class::Member, 10_000);
        assert_never_passes(World { link, tactic: Tactic::Prompt, ..plain });
    }
}

/// A batch is lost whole, and the pings behind it are not.
#[test]
fn a_cut_of_the_uplink_ends_just_after_a_batch() {
    for (class, validators) in [(Class::Member, 256), (Class::Other, 256), (Class::Other, 10_000)] {
        let plain = undelayed(class, validators);
        for batch in 0..4 {
            let Schedule { subscribes_from, spacing, .. } = plain.schedule;
            let (_, batch_gap) = spacing.wait_and_gap(4);
            let up = vec![Trouble::Cut(0.0..subscribes_from + batch_gap * f64::from(batch) + 3.02)];
            let link = Link { up, loss: 0.05, ..Link::SOUND };
            assert_never_passes(World { link, ..plain.clone() });
        }
    }
}

/// The uplink drops every burst, and lets the steady pings between them through.
#[test]
fn short_cuts_of_the_uplink_take_every_batch() {
    let plain = undelayed(Class::Member, 256);
    let schedule = Schedule { pings_after: 0.0, ..plain.schedule };
    let (_, batch_gap) = schedule.spacing.wait_and_gap(3);
    let batches = (0..3).map(|it| schedule.subscribes_from + batch_gap * f64::from(it));
    let up = batches.map(|at| Trouble::Cut(at..at + 5.0)).collect();
    assert_never_passes(World { schedule, link: Link { up, ..Link::SOUND }, ..plain });
}

/// No honest witness gets a subscription or a ping, so colluders alone say which batches count.
#[test]
fn every_witness_is_flooded_while_colluders_pick_the_batches() {
    for least in [0.0, 0.6, 0.65] {
        let (flood, tactic) = ((1.0, 0.0..700.0), Tactic::Picky(least));
        assert_never_passes(World { flood, tactic, ..early_member(Link::SOUND) });
    }
}

/// The leases begin as much later as the subscriptions were held up, or never.
#[test]
fn the_uplink_stalls_or_is_cut_while_another_node_subscribes_early() {
    for validators in [256, 10_000] {
        for span in [0.0..900.0, 0.0..1900.0, 0.0..2700.0, 600.0..1500.0, 1000.0..3000.0] {
            for trouble in [Trouble::Stall(span.clone()), Trouble::Cut(span)] {
                let link = Link { up: vec![trouble], ..Link::SOUND };
                let plain = World::plain(Class::Other, validators);
                assert_never_passes(World { link, tactic: Tactic::Prompt, ..plain });
            }
        }
    }
}

/// The flood is over more than a lease before the listener's last windows.
#[test]
fn witnesses_are_flooded_only_while_another_node_subscribes_early() {
    let plain = World::plain(Class::Other, 10_000);
    let builder = Builder::Withholds { rival_share: 1.0 };
    let world = World { builder, flood: (1.0, 0.0..1850.0), tactic: Tactic::Prompt, ..plain };
    assert!(passes_in_100(&world, Some(Bug::AFloodIsForgottenAfterALease)) > 50);
    assert_never_passes(world);
}

/// No honest witness has heard of the slot. Colluders answer at the last moment, and so go on for a whole
/// window after the pings have been cut off or spent.
#[test]
fn slow_pongs_outlast_the_strays() {
    let untold = |world| World {
        witnesses: [Timing::Lags(13_000.0); 2],
        tactic: Tactic::Split(0.0),
        ..world
    };
    let link =
        Link { up: vec![Trouble::Cut(2750.0..3250.0)], round_trips: 10.0..30.0, ..Link::SOUND };
    assert_never_passes(untold(World { link: link.clone(), ..World::plain(Class::Member, 256) }));
    let plain = World::plain(Class::Member, 10_000);
    let schedule = Schedule { subscribes_from: 0.0, bulk_from: 0.0, ..plain.schedule };
    let link = Link { up: Vec::new(), ..link };
    assert_never_passes(untold(World { schedule, link, view: 0.5, ..plain }));
}

/// The chain announces the slot late to one member. Meanwhile the colluders, who know the bands,
/// introduce it to the honest custodians of those that will be held.
#[test]
fn colluders_widen_a_view_after_the_randomness_is_out() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for (colluders, knew) in [(6000, 0.0), (6000, 0.4), (3400, 0.0), (3400, 0.5)] {
        let (mut bands, mut says_yes) = (vec![Vec::new(); 128], Vec::new());
        for peer in 0..10_000 {
            let band = rng.random_range(0..128);
            bands[band].push(peer);
            says_yes.push(peer < colluders || band > 64);
        }
        let known = says_yes.iter().filter(|&&yes| yes || rng.random_bool(knew)).count() as u32;
        let premises =
            Premises { validators: 10_000, colluders, committee: 400, known, bands: 128 };
        let mut count = Count::of_custodians(&mut rng, &premises, bands);
        while let Some(peer) = count.next_to_poll() {
            assert!(!says_yes[peer as usize] || count.said_yes(peer));
        }
        assert!(!count.passes(), "{premises:?}");
    }
}
