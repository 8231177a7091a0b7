//! The development chain, and the counting of votes.

#![allow(clippy::disallowed_methods, reason = "votes are made here without a verdict log")]

use larkspur_wire::{
    Ground, HeaderId, Heard, NOTICE, Reason, SyncedVerdict, Verdict, Vote, VoteError, VoteTally,
};

use crate::support::{Population, Who, ms};

fn vote(population: &Population, who: Who, slot: u64, header: u8) -> Vote {
    let (header, heard) = (Some(HeaderId([header; 32])), Heard::default());
    let reason = Reason::Available(Ground::Counted);
    let synced = SyncedVerdict::after_sync(Verdict {
        slot,
        header,
        signed_header: None,
        reason,
        missing: vec![],
        heard,
    });
    Vote::sign(
        &*population.keys[who],
        &population.network.chain,
        population.contacts[who].validator,
        &synced,
    )
}

fn tally() -> (Population, VoteTally, Vec<Who>) {
    let population = Population::new(10);
    let (tally, members) =
        (VoteTally::new(population.network, population.chain.slot(0)), population.committee(0));
    (population, tally, members)
}

#[test]
fn a_slot_is_announced_exactly_its_notice_before_it_starts() {
    let chain = Population::new(10).chain;
    assert_eq!(chain.announced_by(chain.start_of(0) - NOTICE - ms(1)), None);
    assert_eq!(chain.announced_by(chain.start_of(7) - NOTICE - ms(1)), Some(6));
    assert_eq!(chain.announced_by(chain.start_of(7) - NOTICE), Some(7));
}

#[test]
fn each_slot_draws_its_own_committee_with_nobody_twice() {
    let population = Population::new(40);
    assert_ne!(population.committee(0), population.committee(1));
    assert!(
        population.committee(0).is_sorted_by(|a, b| a < b) && population.committee(0).len() == 20
    );
}

#[test]
fn a_vote_counts_once_and_its_first_word_stands() {
    let (population, mut tally, members) = tally();
    let mut add = |who, header| tally.add(&*population.keys[0], &vote(&population, who, 0, header));
    assert_eq!(add(members[0], 5), Ok(()));
    assert_eq!(add(members[0], 5), Ok(()));
    assert_eq!(add(members[1], 6), Ok(()));
    assert_eq!(add(members[1], 5), Err(VoteError::Contradicts));
    assert_eq!(tally.available(), 2);
}

#[test]
fn votes_from_outside_the_committee_or_the_slot_do_not_count() {
    let (population, mut tally, members) = tally();
    let outsider = population.nodes().find(|who| !members.contains(who)).unwrap();
    for (who, slot) in [(outsider, 0), (members[0], 1)] {
        let vote = vote(&population, who, slot, 5);
        assert_eq!(tally.add(&*population.keys[0], &vote), Err(VoteError::NotInCommittee));
    }
}

#[test]
fn a_vote_cannot_be_turned_round_moved_or_cast_for_another() {
    let (population, mut tally, members) = tally();
    let yes = vote(&population, members[0], 0, 5);
    let other = population.contacts[members[1]].validator;
    let forgeries = [
        Vote { available: None, ..yes },
        Vote { available: Some(HeaderId([0; 32])), ..yes },
        Vote { slot: 0, ..vote(&population, members[0], 1, 5) },
        Vote { voter: other, ..yes },
    ];
    for forgery in forgeries {
        assert_eq!(tally.add(&*population.keys[0], &forgery), Err(VoteError::Forged));
    }
    assert_eq!(tally.available(), 0);
}
