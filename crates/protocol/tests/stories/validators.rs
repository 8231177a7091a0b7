//! Validator sets that change: who has a part in which slot, and input that contradicts itself.

use std::sync::Arc;

use larkspur_protocol::{
    Confirm, Dropped, Endpoint, EventKind, Input, Node, NodeSettings, Registry,
};
use larkspur_wire::{
    Contradiction, Fetch, Identity, Message, RETENTION, SLOT, SlotBuilder, SlotInfo, Timing,
    Validator, ValidatorSet,
};

use crate::support::{Population, TestNet, Who, blob, ms};

const NODES: usize = 40;
const LEAVER: Who = 0;
const NEWCOMER: Who = NODES - 1;

/// A network in which one validator replaces another at slot 1.
fn changing() -> Population {
    Population::new(NODES).with_set(0, 0..NEWCOMER).with_set(1, LEAVER + 1..NODES)
}

fn set(first_slot: u64, members: impl IntoIterator<Item = Identity>) -> Arc<ValidatorSet> {
    Arc::new(ValidatorSet::new(first_slot, members).unwrap())
}

#[test]
fn only_a_slots_own_validators_are_sent_anything_or_decide_it() {
    let mut net = TestNet::new(changing());
    net.population.nodes().for_each(|who| net.start_node(who, |_| true));
    net.start_builder();
    for (slot, inside, outside) in [(0, LEAVER, NEWCOMER), (1, NEWCOMER, LEAVER)] {
        net.publish(slot, blob(0));
        net.finish();
        assert!(net.verdict(inside, slot).is_some_and(|verdict| verdict.is_available()));
        assert_eq!(net.verdict(outside, slot), None);
        assert!(net.mail(outside).iter().all(|message| message.slot() != Some(slot)));
    }
}

#[test]
fn one_who_has_left_is_heard_about_its_own_slots_and_no_later_one() {
    let (mut net, node) = (TestNet::new(changing()), LEAVER + 1);
    net.start_node(node, |_| true);
    net.announce(0);
    net.announce(1);
    for (slot, refused) in [(0, 0), (1, 1)] {
        net.say(LEAVER, node, Message::Offer { slot, header: [0; 20] });
        net.run_for(ms(1));
        assert_eq!(net.dropped(node, Dropped::Unauthenticated), refused);
    }
}

#[test]
fn a_newcomer_and_one_who_has_left_confirm_the_slots_that_are_not_theirs() {
    let mut net = TestNet::new(changing());
    net.population.nodes().for_each(|who| net.start_node(who, |_| true));
    net.start_builder();
    for slot in [0, 1] {
        net.publish(slot, blob(0));
        net.finish();
    }
    for (slot, outside) in [(0, NEWCOMER), (1, LEAVER)] {
        net.give(outside, Input::Confirm { slot });
        net.run_for(ms(2000));
        let mut events = net.hosts[outside].events.iter().filter(|it| it.slot == slot);
        assert!(events.any(|it| matches!(it.kind, EventKind::Confirmed(_))), "slot {slot}");
    }
}

/// A builder's key is known too, but no set has it.
#[test]
fn only_a_validator_may_fetch_from_a_slot_that_is_not_its_own() {
    let mut population = Population::new(NODES).with_set(0, 0..NEWCOMER).with_set(1, 0..NODES - 2);
    let (former_builder, node) = (population.builder, 1);
    let Identity { validator, key } = population.identity(NEWCOMER);
    let address = population.address(NEWCOMER);
    population.chain.builders.push(SlotBuilder { validator, key, address });
    let mut net = TestNet::new(population);
    net.start_node(node, |_| true);
    (0..2).for_each(|slot| net.announce(slot));
    assert_eq!(net.population.chain.slot(0).builder.validator, Validator(former_builder as u32));
    let line = net.population.column_band(node, 1).lines().next().unwrap();
    let cells = Message::Fetch(Fetch { slot: 1, line, lines: 1, first: 0, count: 2, bare: false });
    let pages = Message::FetchPages { slot: 1, first: 0, count: 1 };
    for (who, refused) in [(NODES - 2, 0), (former_builder, 2)] {
        [&cells, &pages].into_iter().for_each(|it| net.say(who, node, it.clone()));
        net.run_for(ms(1));
        assert_eq!(net.dropped(node, Dropped::Unauthenticated), refused);
    }
}

#[test]
fn a_node_that_confirms_every_slot_begins_only_once_a_set_has_it() {
    let mut net = TestNet::new(changing().with_set(2, 0..NEWCOMER));
    let settings = NodeSettings { confirm: Confirm::Always, ..NodeSettings::default() };
    let setup = net.population.setup(NEWCOMER, |_| true);
    net.start(NEWCOMER, Endpoint::new(setup, Node::new(settings)));
    (0..3).for_each(|slot| net.announce(slot));
    net.finish();
    let events = net.hosts[NEWCOMER].events.iter();
    let begun = events.filter(|it| matches!(it.kind, EventKind::Confirming)).map(|it| it.slot);
    assert_eq!(begun.collect::<Vec<_>>(), [1, 2]);
}

#[test]
fn a_slot_whose_set_gives_a_number_another_key_is_not_taken_on() {
    let (mut net, node) = (TestNet::new(Population::new(NODES)), 1);
    net.start_node(node, |_| true);
    net.announce(0);
    let usurper = Identity { validator: Validator(0), ..net.population.identity(NODES) };
    let validators = set(1, [usurper, net.population.identity(node)]);
    let forged = SlotInfo { validators, ..(*net.population.chain.slot(1)).clone() };
    net.give(node, Input::Slot(Arc::new(forged)));
    net.run_until(net.population.chain.slot(1).deadline());
    assert_eq!(net.verdict(node, 1), None);
}

#[test]
fn a_contradicting_set_is_refused_and_changes_nothing() {
    let population = changing();
    let [zero, one, two] = [0, 1, 2].map(|who| population.identity(who));
    let mut registry = Registry::new(one, Timing::DEFAULT);
    (0..3).for_each(|slot| registry.add_slot(&population.chain.slot(slot)).unwrap());
    let refusals = [
        (set(1, [one]), Contradiction::OtherSet(1)),
        (set(2, [one]), Contradiction::OtherSet(2)),
        (set(3, [Identity { key: two.key, ..zero }]), Contradiction::OtherKey(zero.validator)),
        (set(3, [Identity { key: two.key, ..one }]), Contradiction::OtherKey(one.validator)),
    ];
    for (set, contradiction) in refusals {
        assert_eq!(registry.add_set(&set), Err(contradiction));
        assert_eq!(registry.set_of(3), Some(&population.chain.sets[1]));
    }
    assert_eq!(registry.add_set(&population.chain.sets[0]), Ok(()));
    assert_eq!(registry.add_set(&set(3, [zero])), Ok(()));
}

#[test]
fn a_set_has_members_and_no_number_or_key_twice() {
    let population = Population::new(2);
    let [zero, one] = [0, 1].map(|who| population.identity(who));
    assert_eq!(ValidatorSet::new(0, []), Err(Contradiction::Empty));
    for twin in [Identity { key: zero.key, ..one }, Identity { key: one.key, ..zero }] {
        assert!(matches!(ValidatorSet::new(0, [zero, twin]), Err(Contradiction::Repeated(_))));
    }
}

#[test]
fn one_who_has_left_is_known_for_its_last_blobs_hour_and_then_forgotten() {
    let population = changing();
    let (mut registry, hour) = (
        Registry::new(population.identity(1), Timing::DEFAULT),
        RETENTION.as_secs() / SLOT.as_secs(),
    );
    for slot in 0..hour + 10 {
        registry.add_slot(&population.chain.slot(slot)).unwrap();
        assert!(slot > hour + 1 || registry.key(Validator(LEAVER as u32)).is_some());
    }
    assert_eq!(registry.key(Validator(LEAVER as u32)), None);
    assert_eq!(registry.add_set(&population.chain.sets[0]), Ok(()), "a late repeat is harmless");
}
