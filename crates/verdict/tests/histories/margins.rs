//! How far outside its assumptions silence still holds for a member. The journal has the figures.

use larkspur_verdict::{Class, Silence};

use crate::link::{Link, Trouble};
use crate::passes_in_100;
use crate::timing::Timing;
use crate::world::{Builder, Tactic, World};

/// A member of a network of so many `validators`, whose colluders answer at once.
fn member(validators: u32) -> World {
    let look_back = Class::Member.look_back();
    World { look_back, tactic: Tactic::Prompt, ..World::plain(Class::Member, validators) }
}

/// Prints how many of 100 members are fooled with and without a rival header, as a world gets worse by `steps`.
fn print_fooled(name: &str, steps: &[f64], worsen: impl Fn(&mut World, f64)) {
    for (validators, rival_share) in [(256, 1.0), (10_000, 1.0), (10_000, 0.0)] {
        let fooled = steps.iter().map(|&step| {
            let mut world = member(validators);
            world.builder = Builder::Withholds { rival_share };
            worsen(&mut world, step);
            format!("{step}: {}", passes_in_100(&world, None))
        });
        let fooled = Vec::from_iter(fooled).join(", ");
        println!("{name}, {validators} validators, rival share {rival_share}: {fooled}");
    }
}

/// Colluders lose nothing here, as if they repeated their pongs and were spared on the way out.
#[test]
#[ignore = "it only prints figures"]
fn at_what_loss_a_member_is_fooled() {
    let losses = Vec::from_iter((6..=18).map(|it| f64::from(it) / 20.0));
    print_fooled("loss each way", &losses, |world, loss| world.link.loss = loss);
    print_fooled("loss of words", &losses, |world, loss| world.link.word_loss = loss);
    print_fooled("loss of subscriptions", &losses, |it, loss| it.link.subscription_loss = loss);
}

#[test]
#[ignore = "it only prints figures"]
fn at_what_growth_of_delay_a_member_is_fooled() {
    let delays = [150.0, 200.0, 250.0, 300.0, 350.0, 400.0, 500.0, 600.0, 700.0, 800.0];
    let near = Link { round_trips: 20.0..150.0, ..Link::SOUND };
    print_fooled("detour on the way in", &delays, |world, delay| {
        world.link = Link { down: vec![Trouble::Detour { from: 3000.0, delay }], ..near.clone() };
    });
    print_fooled("detour on the way out", &delays, |world, delay| {
        world.link = Link { up: vec![Trouble::Detour { from: 0.0, delay }], ..near.clone() };
    });
    let trips = [100.0, 200.0, 250.0, 300.0, 350.0, 400.0];
    print_fooled("a move in mid-window, by the least round trip", &trips, |world, trip| {
        let down = vec![Trouble::Move { from: 3000.0 }];
        world.link = Link { down, round_trips: trip..400.0, ..Link::SOUND };
    });
    print_fooled("downlink queue that grows in 400 ms", &delays, |world, delay| {
        let down = vec![Trouble::Queue { growing: 3000.0..3400.0, delay, until: 4000.0 }];
        world.link = Link { down, ..near.clone() };
    });
}

#[test]
#[ignore = "it only prints figures"]
fn at_what_error_of_its_clock_and_its_chain_a_member_is_fooled() {
    let leads = [-5000.0, -4000.0, -3500.0, -3250.0, 4000.0, 5000.0, 6000.0, 9000.0, 11_000.0];
    print_fooled("both ahead", &leads, |world, lead| {
        world.listener = Timing::Skewed(lead);
        world.schedule.subscribes_from -= lead;
    });
    print_fooled("both ahead, witnesses flooded", &leads, |world, lead| {
        world.listener = Timing::Skewed(lead);
        world.schedule.subscribes_from -= lead;
        world.flood = (1.0, -20_000.0..20_000.0);
    });
}

/// How many of 100 members are fooled if honest peers are 20 to 150 ms away, until their words alone begin
/// to take longer by this `delay`.
fn fooled_by_a_detour(delay: f64, silence: Silence) -> usize {
    let down = vec![Trouble::Detour { from: 3000.0, delay }];
    let link = Link { down, round_trips: 20.0..150.0, ..Link::SOUND };
    passes_in_100(&World { link, silence, ..member(10_000) }, None)
}

#[test]
fn a_detour_that_spares_colluders_fools_nobody() {
    assert_eq!(fooled_by_a_detour(300.0, Silence::Trust), 0, "members were fooled");
}

#[test]
fn a_detour_as_long_as_a_window_fools_nobody_by_default() {
    assert_eq!(fooled_by_a_detour(400.0, Silence::default()), 0, "members were fooled");
    assert!(fooled_by_a_detour(400.0, Silence::Trust) > 0, "it is outside what silence assumes");
}
