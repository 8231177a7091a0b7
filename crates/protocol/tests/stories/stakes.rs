//! Whole slots among a few rich validators and many cheap keys, which have a third of the stake.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use larkspur_grid::Axis;
use larkspur_protocol::Input;
use larkspur_protocol::tuning::roll_call::READS_AFTER_OVERRUN;
use larkspur_wire::{Ground, Message, Reason, Share, ValidatorSet, VoteTally};

use crate::support::{Population, TestNet, Who, blob, ms};

const RICH: Range<Who> = 0..4;
const CHEAP: Range<Who> = 4..44;

fn population() -> Population {
    let mut population = Population::new(CHEAP.end);
    let member = |who| (population.identity(who), if RICH.contains(&who) { 20 } else { 1 });
    let set = ValidatorSet::staked(0, population.nodes().map(member)).unwrap();
    population.chain.sets = vec![Arc::new(set)];
    population.network.colluders_max = Share::at_least(0.34).unwrap();
    population.network.band_custodians = 10;
    population.chain.network = population.network;
    population
}

/// A slot in which only the builder and the `running` take part.
fn slot_among(population: Population, running: Range<Who>) -> TestNet {
    let mut net = TestNet::new(population);
    running.for_each(|who| net.start_node(who, |_| true));
    net.start_builder();
    net.publish(0, blob(0));
    net.finish();
    net
}

fn ground(net: &TestNet, who: Who) -> Option<Ground> {
    match net.verdict(who, 0).unwrap().reason {
        Reason::Available(ground) => Some(ground),
        _ => None,
    }
}

#[test]
fn every_staked_validator_keeps_its_bands_and_votes_with_all_its_seats() {
    let net = slot_among(population(), 0..CHEAP.end);
    let (population, info) = (&net.population, net.population.chain.slot(0));
    let mut tally = VoteTally::new(population.network, info.clone());
    for who in population.nodes() {
        assert_eq!(ground(&net, who), Some(Ground::Counted));
        let [_, kept] = info.validators.bands_of(
            &population.network,
            &population.context(0),
            population.identity(who),
        );
        let held = &net.hosts[who].disk.bands[&(0, Axis::Column)].lines;
        assert!(kept.lines().eq(held.iter().map(|line| line.id())));
        net.hosts[who].votes.iter().for_each(|vote| tally.add(&*population.keys[0], vote).unwrap());
    }
    assert_eq!(tally.available(), info.committee.len());
    assert!(info.members().count() < info.committee.len());
    assert!(tally.certificate(info.committee.len()).is_some());
}

#[test]
fn four_rich_validators_pass_by_count_although_forty_cheap_keys_are_silent() {
    let net = slot_among(population(), RICH);
    assert!(RICH.into_iter().all(|who| ground(&net, who) == Some(Ground::Counted)));
}

/// A rich validator is polled three times at once, so one burst of loss takes all three answers.
#[test]
fn a_count_by_stake_passes_though_the_first_three_yeses_of_each_validator_were_lost() {
    let (mut net, mut yeses) = (TestNet::new(population()), BTreeMap::<_, u32>::new());
    RICH.for_each(|who| net.start_node(who, |_| true));
    net.start_builder();
    net.loses = Box::new(move |sent| {
        matches!(sent.message(), Some(Message::Yes { .. })) && {
            let count = yeses.entry((sent.from, sent.to)).or_default();
            *count += 1;
            *count <= 3
        }
    });
    net.publish(0, blob(0));
    net.finish();
    assert_eq!(Vec::from_iter(RICH.map(|who| ground(&net, who))), [Some(Ground::Counted); 4]);
}

#[test]
fn cheap_keys_that_are_most_of_a_set_make_no_count() {
    let net = slot_among(population(), CHEAP);
    for who in CHEAP {
        assert!(net.hosts[who].disk.bands.contains_key(&(0, Axis::Column)));
        assert!(matches!(ground(&net, who), None | Some(Ground::Held)));
    }
}

#[test]
fn cheap_keys_get_only_their_stakes_share_of_the_builders_seeds() {
    let mut net = slot_among(population(), 0..0);
    let [rich, cheap] = [RICH, CHEAP].map(|group| {
        let mail = group.flat_map(|who| net.mail(who));
        mail.filter(|message| matches!(message, Message::Seed(_))).count() as f64
    });
    assert!((0.25..0.42).contains(&(cheap / (rich + cheap))), "{cheap} against {rich}");
}

#[test]
fn an_overrun_member_serves_no_samples_for_a_moment_unless_it_has_counted() {
    for has_counted in [false, true] {
        let mut net = TestNet::new(population());
        RICH.for_each(|who| net.start_node(who, |_| true));
        net.start_builder();
        net.loses = Box::new(move |sent| {
            !has_counted && matches!(sent.message(), Some(Message::Yes { .. }))
        });
        let (population, info) = (net.population.clone(), net.population.chain.slot(0));
        let is_member = |who: &Who| info.in_committee(population.identity(*who).validator);
        let member = { RICH }.find(is_member).unwrap();
        let asker = { CHEAP }.find(|who| !is_member(who)).unwrap();
        net.publish(0, blob(0));
        net.run_for(ms(900));
        assert_eq!(net.verdict(member, 0).is_some(), has_counted);

        let position = net.hosts[member].disk.bands[&(0, Axis::Column)].lines[0].id().position(0);
        let has_served = |net: &TestNet| {
            let mut own = net.sent.iter().filter(|sent| sent.from == member);
            own.any(|sent| matches!(sent.message(), Some(Message::Cells(_))))
        };
        net.sent.clear();
        net.give(member, Input::Overrun);
        net.say(asker, member, Message::Ask { slot: 0, position, count: 1 });
        net.run_for(READS_AFTER_OVERRUN / 2);
        assert_eq!(has_served(&net), has_counted);
        net.run_for(READS_AFTER_OVERRUN);
        assert!(has_served(&net));
    }
}

#[test]
#[ignore = "known bug stake-8: BROKEN: an overrun member holds up a sample"]
fn a_member_that_is_kept_overrun_serves_samples() {
    let wait = |is_overrun: bool| {
        let mut net = TestNet::new(population());
        RICH.for_each(|who| net.start_node(who, |_| true));
        net.start_builder();
        // The member can neither count nor hold the blob, either of which would end its wait.
        net.loses = Box::new(|sent| {
            matches!(
                sent.message(),
                Some(Message::Yes { .. } | Message::Fetch { .. } | Message::Want { .. })
            )
        });
        let (population, info) = (net.population.clone(), net.population.chain.slot(0));
        let is_member = |who: &Who| info.in_committee(population.identity(*who).validator);
        let member = { RICH }.find(is_member).unwrap();
        let asker = { CHEAP }.find(|who| !is_member(who)).unwrap();
        net.publish(0, blob(0));
        net.run_for(ms(900));

        let position = net.hosts[member].disk.bands[&(0, Axis::Column)].lines[0].id().position(0);
        net.sent.clear();
        let asked_at = net.now;
        for step in 0..40 {
            if is_overrun {
                net.give(member, Input::Overrun);
            }
            if step == 0 {
                net.say(asker, member, Message::Ask { slot: 0, position, count: 1 });
            }
            net.run_for(ms(50));
        }
        let mut own = net.sent.iter().filter(|sent| sent.from == member);
        let served = own.find(|sent| matches!(sent.message(), Some(Message::Cells(_))));
        served.map_or(net.now, |sent| sent.at).since(asked_at)
    };
    let [control, overrun] = [false, true].map(wait);
    assert!(control < READS_AFTER_OVERRUN, "the control waits {control:?}");
    assert!(overrun < ms(500), "BROKEN: an overrun member holds up a sample for {overrun:?}");
}
