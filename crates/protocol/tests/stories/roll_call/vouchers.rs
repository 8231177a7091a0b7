//! Yeses that come without a poll.

use larkspur_verdict::{Class, Count, Premises, Question};
use larkspur_wire::vouching::{Ring, arc};
use larkspur_wire::{Ground, HeaderTag, Message, Reason, Validator, Verdict};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::stage::{NODES, Peer, Stage, only_colluders};
use crate::support::{Fixtures, Population, TestNet, Who, blob, ms};

/// Whether `who` is a voucher of the member `listener`.
fn vouches(stage: &Stage, who: Who, listener: Who) -> bool {
    let population = &stage.net.population;
    let (info, band) = (population.chain.slot(0), population.column_band(who, 0));
    let mates = (0..NODES).filter(|&mate| population.column_band(mate, 0) == band);
    let mates: Vec<_> = mates.map(|mate| Validator(mate as u32)).collect();
    let ring = Ring::new(&info, &mates, arc(&population.network, &info, Class::Member));
    who != listener && ring.vouchers(Validator(listener as u32)).any(|it| it.0 as usize == who)
}

/// The verdict of a member whose polls go unanswered, and to which the vouchers that `speak` vouch twice.
fn verdict(question: Question, header: Option<HeaderTag>, speak: fn(Who) -> bool) -> Verdict {
    let mut stage = Stage::of_class(Class::Member);
    let header = header.unwrap_or(stage.fixtures.id.tag());
    for who in (0..NODES).chain(0..NODES) {
        if speak(who) && vouches(&stage, who, stage.voter) {
            stage.flying.push((stage.net.now, who, Message::Vouch { slot: 0, question, header }));
        }
    }
    stage.play_out(|_| Peer::Silent)
}

#[test]
fn vouchers_alone_pass_a_healthy_count() {
    let verdict = verdict(Question::Custodian, None, |_| true);
    assert_eq!(verdict.reason, Reason::Available(Ground::Counted));
    assert!(verdict.heard.polled < verdict.heard.answered / 10, "{:?}", verdict.heard);
}

#[test]
fn a_vouch_for_another_header_or_question_counts_for_nothing() {
    assert_eq!(verdict(Question::Custodian, Some([1; 20]), |_| true).heard.answered, 0);
    assert_eq!(verdict(Question::Member, None, |_| true).heard.answered, 0);
}

#[test]
fn colluding_vouchers_pass_no_count() {
    assert_eq!(verdict(Question::Custodian, None, |who| who % 5 < 3).reason, Reason::Unproven);
}

#[test]
fn a_count_that_its_vouchers_fail_takes_few_polls() {
    let heard = verdict(Question::Custodian, None, |who| who % 5 >= 3).heard;
    assert!((1..NODES / 3).contains(&(heard.polled as usize)), "{heard:?}");
}

#[test]
fn a_custodian_vouches_once_to_just_the_members_that_count_on_it() {
    let mut stage = Stage::of_class(Class::Other);
    stage.net.run_for(ms(1000));
    let (members, header) = (stage.net.population.committee(0), stage.fixtures.id.tag());
    let vouch = Message::Vouch { slot: 0, question: Question::Custodian, header };
    let mut sent = 0;
    for who in 0..NODES {
        let got = stage.net.mail(who).iter().filter(|&message| *message == vouch).count();
        assert_eq!(got, usize::from(members.contains(&who) && vouches(&stage, stage.voter, who)));
        sent += got;
    }
    assert!(sent > 0);
}

#[test]
fn a_custodian_vouches_only_once_its_columns_are_synced() {
    for is_full in [false, true] {
        let mut net = TestNet::new(Population::new(NODES));
        let fixtures = Fixtures::new(&net.population, 0, &blob(0));
        net.start_node(0, |_| true);
        net.begin(0);
        (net.hosts[0].disk.delay, net.hosts[0].disk.is_full) = (ms(400), is_full);
        let band = net.population.column_band(0, 0);
        fixtures.manifest().chain(fixtures.columns(band)).for_each(|it| net.say(NODES, 0, it));
        let has_vouched = [ms(399), ms(600)].map(|wait| {
            net.run_for(wait);
            net.sent.iter().any(|sent| matches!(sent.message(), Some(Message::Vouch { .. })))
        });
        assert_eq!(has_vouched, [false, !is_full]);
    }
}

#[test]
fn colluders_gain_nothing_by_vouching_out_of_turn_or_by_vouches_for_another_slot() {
    let mut stage = Stage::of_class(Class::Member);
    let (question, header) = (Question::Custodian, stage.fixtures.id.tag());
    for who in (0..NODES).filter(|&who| who != stage.voter) {
        let vouch = Message::Vouch { slot: u64::from(who % 5 >= 3), question, header };
        let times = [0, 1000, 2000, 3000].map(|wait| stage.net.now + ms(wait));
        stage.flying.extend(times.map(|at| (at, who, vouch.clone())));
    }
    let verdict = stage.play_out(only_colluders);
    assert_eq!(verdict.reason, Reason::Unproven);
    assert!((1..=NODES * 3 / 5).contains(&(verdict.heard.answered as usize)));
}

const FULL: Premises =
    Premises { validators: 10_000, colluders: 6000, committee: 400, known: 9999, bands: 128 };

/// Whether a member's count passes if the builder withholds the 65 bands in which it has the fewest honest
/// vouchers, and there has `served` so many of those, the earliest first.
fn passes_on_known_vouchers(seed: u8, served: usize) -> bool {
    let mut info = (*Population::new(8).chain.slot(0)).clone();
    info.randomness = [seed; 32];
    let band = |band| Vec::from_iter((band..FULL.validators).step_by(FULL.bands.into()));
    let bands = Vec::from_iter((0..FULL.bands.into()).map(band));
    let arc_of = |band: &Vec<u32>| {
        let ring = Ring::new(&info, &Vec::from_iter(band.iter().copied().map(Validator)), 44);
        Vec::from_iter(ring.vouchers(Validator(9999)).map(|voucher| voucher.0))
    };
    let (arcs, mut withheld) =
        (Vec::from_iter(bands.iter().map(arc_of)), Vec::from_iter(0..bands.len()));
    let (is_honest, band_of) = (|peer| peer >= FULL.colluders, |peer| peer as usize % arcs.len());
    withheld.sort_by_cached_key(|&band| arcs[band].iter().filter(|&&it| is_honest(it)).count());
    let mut count = Count::of_custodians(&mut ChaCha8Rng::from_seed([seed; 32]), &FULL, bands)
        .beginning_with(|peer| arcs[band_of(peer)].contains(&peer))
        .surviving(FULL.crashes());
    let mut served = 0..served;
    while let Some(peer) = count.next_to_poll() {
        if !is_honest(peer) || !withheld[..65].contains(&band_of(peer)) || served.next().is_some() {
            count.said_yes(peer);
        }
    }
    count.passes()
}

#[test]
fn a_builder_that_knows_the_vouchers_passes_no_count_on_holders_that_may_crash() {
    assert!((0..20).all(|seed| !passes_on_known_vouchers(seed, 500)));
    assert!(passes_on_known_vouchers(0, 1000));
}

/// 240 of 400 members collude. Once it knows the arcs, the attacker corrupts 30 more in the best one.
#[test]
#[ignore = "known bug open-13: a count passes on corrupted members alone"]
fn thirty_members_corrupted_after_the_randomness_pass_no_count() {
    let (info, members) = (Population::new(8).chain.slot(0), Vec::from_iter(0..FULL.committee));
    let ring = Ring::new(&info, &Vec::from_iter(members.iter().copied().map(Validator)), 85);
    let passes = |listener| {
        let arc = Vec::from_iter(ring.vouchers(Validator(listener)).map(|voucher| voucher.0));
        let mut count =
            Count::of_members(&mut ChaCha8Rng::from_seed([0; 32]), &FULL, members.clone())
                .beginning_with(|peer| arc.contains(&peer));
        let corrupted = Vec::from_iter(arc.iter().copied().filter(|&peer| peer >= 240).take(30));
        while let Some(peer) = count.next_to_poll() {
            if peer < 240 || corrupted.contains(&peer) {
                count.said_yes(peer);
            }
        }
        count.passes()
    };
    assert!(!(0..FULL.committee).any(passes), "a count passes on corrupted members alone");
}
