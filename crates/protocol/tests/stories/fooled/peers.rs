//! The starved are out of step with the listener, or have forgotten it. No datagram is lost, and the blob is
//! withheld under one header.

use std::sync::{Arc, OnceLock};

use larkspur_protocol::Input;
use larkspur_verdict::Class;
use larkspur_wire::{SLOT, SlotInfo, ValidatorSet, Verdict};

use super::world::{Link, SEEDS, SOUND, Setting, World, available};
use crate::support::ms;

/// The listener's clock and chain are 1.2 s behind. The next slot, which starts 12 s later and is
/// announced on time, has the number `next`.
fn followed_by(next: u64, class: Class, seed: usize) -> Verdict {
    const LAG_MS: i64 = 1200;
    let setting = Setting::full();
    let mut world = World::new(setting, class, SOUND, seed, -40_000);
    world.start(world.listener, -LAG_MS, |_| true);
    world.start_starved();
    world.run_until(-8000);
    world.tell_starved(&setting.info);
    world.run_until(-8000 + LAG_MS);
    world.tell_listener(&setting.info);
    world.run_until(LAG_MS);
    world.seed(world.listener, &setting.withheld);
    world.run_until(4000);
    let next = (*setting.population.chain.slot(next)).clone();
    world.tell_starved(&SlotInfo { start: setting.info.start + SLOT, ..next }.into());
    world.play_out()
}

#[test]
fn a_listener_that_is_a_second_behind_is_not_fooled_though_a_slot_number_is_skipped() {
    let fooled = |class| available("slot 2 follows", |seed| followed_by(2, class, seed));
    assert_eq!([Class::Member, Class::Other].map(fooled), [0; 2]);
}

/// The builder serves so many honest custodians of the withheld bands.
fn with_holders(served: usize, seed: usize) -> Verdict {
    let setting = Setting::full();
    let mut world = World::new(setting, Class::Member, SOUND, seed, -40_000);
    world.served = world.starved().into_iter().take(served).collect();
    world.start(world.listener, 0, |_| true);
    world.start_starved();
    world.run_until(-8000);
    world.tell_starved(&setting.info);
    world.tell_listener(&setting.info);
    world.run_until(0);
    world.seed(world.listener, &setting.withheld);
    world.play_out()
}

#[test]
fn a_member_passes_on_no_ground_if_the_holders_are_few_enough_to_crash() {
    assert_eq!(available("500 are served", |seed| with_holders(500, seed)), 0);
    assert_eq!(available("1,000 are served", |seed| with_holders(1000, seed)), SEEDS);
}

#[test]
fn a_member_is_not_fooled_if_honest_peers_alone_begin_to_take_280_ms_longer() {
    let story = |seed| {
        let (setting, link) = (Setting::full(), Link { detour: (3100, ms(280)), ..SOUND });
        let mut world = World::usual(setting, Class::Member, link, seed);
        world.tell_listener(&setting.info);
        world.run_until(0);
        world.seed(world.listener, &setting.withheld);
        world.play_out()
    };
    assert_eq!(available("a detour", story), 0);
}

/// Everybody is told of the slot on time, but for the starved, who are told of it `late_ms` later.
fn announced_late(late_ms: i64, seed: usize) -> Verdict {
    let setting = Setting::full();
    let mut world = World::new(setting, Class::Member, SOUND, seed, -40_000);
    world.start(world.listener, 0, |_| true);
    world.start_starved();
    world.run_until(-8000);
    world.tell_listener(&setting.info);
    let mut steps = [(0, true), (late_ms - 8000, false)];
    steps.sort_unstable();
    for (at, is_seeding) in steps {
        world.run_until(at);
        match is_seeding {
            true => world.seed(world.listener, &setting.withheld),
            false => world.tell_starved(&setting.info),
        }
    }
    world.play_out()
}

#[test]
fn custodians_that_were_not_told_of_the_slot_fool_nobody() {
    assert_eq!(available("told 12.5 s late", |seed| announced_late(12_500, seed)), 0);
}

/// A member has met the starved by hellos. It is out of the validator set for the `away` slots before
/// the one under test, and its node runs throughout. The set that has it again is named 32 s ahead.
fn rejoined(away: u64, link: Link, seed: usize) -> Verdict {
    const BACK: u64 = 310;
    static SETTING: OnceLock<Setting> = OnceLock::new();
    let setting = SETTING.get_or_init(|| Setting::new(600, 32, BACK));
    let (population, announced_ms) =
        (&setting.population, |slot: u64| -8000 - 12_000 * (BACK - slot) as i64);
    let mut world = World::new(setting, Class::Member, link, seed, announced_ms(0) - 30_000);
    let (listener, starved) = (world.listener, world.starved());
    world.start(listener, 0, |who| !starved.contains(&who));
    world.have_peers_files = false;
    world.start_starved();
    world.introduce(starved.clone());
    world.run_until(announced_ms(0));

    let set = |first_slot, has_listener: bool| {
        let members = population.nodes().filter(|&who| has_listener || who != listener);
        Arc::new(ValidatorSet::new(first_slot, members.map(|it| population.identity(it))).unwrap())
    };
    let sets = [population.chain.sets[0].clone(), set(BACK - away, false), set(BACK, true)];
    for slot in 0..=BACK {
        // Nothing happens in the slots between, which have no blob.
        match slot + 2 > BACK {
            true => world.run_until(announced_ms(slot)),
            false => world.skip_to(announced_ms(slot)),
        }
        for &who in starved.iter().chain([&listener]) {
            let named = sets.iter().filter(|set| set.first_slot() == slot + 2);
            named.for_each(|set| world.give(who, Input::Validators(set.clone())));
            let decided = slot.checked_sub(1).map(|slot| Input::Decided { slot, accepted: None });
            decided.into_iter().for_each(|input| world.give(who, input));
        }
        let validators = sets.iter().rfind(|set| set.first_slot() <= slot).unwrap().clone();
        let mut info = SlotInfo { validators, ..(*population.chain.slot(slot)).clone() };
        info.committee.retain(|&it| info.validators.contains(it));
        let info = Arc::new(info);
        world.tell_starved(&info);
        world.tell_listener(&info);
    }
    world.run_until(0);
    world.seed(listener, &setting.withheld);
    world.play_out()
}

/// The specification allows for a NAT that sends from one port and forwards another.
const BEHIND_NAT: Link = Link { has_other_source_port: true, ..SOUND };
/// The promises allow for round trips of 400 ms.
const FAR_AWAY: Link = Link { one_way_ms: (170, 195), ..SOUND };

#[test]
fn a_validator_that_was_out_of_the_set_for_an_hour_is_not_fooled() {
    let fooled = |link: Link| available("305 slots", |seed| rejoined(305, link.clone(), seed));
    assert_eq!([BEHIND_NAT, FAR_AWAY].map(fooled), [0; 2]);
}
