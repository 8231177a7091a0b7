//! The chain's rules where validators have uneven stakes.

use super::*;

fn staked(stakes: &[u64]) -> Vec<Member> {
    let with_stake = |(number, &stake)| Member { stake: Some(Stake(stake)), ..member(number) };
    (0..).zip(stakes).map(with_stake).collect()
}

/// One validator with 70% of the stake, and six with 5% each. An epoch has eight slots.
fn uneven_chain() -> Chain {
    let validators = staked(&[70, 5, 5, 5, 5, 5, 5]);
    Chain::new(Genesis { validators, epoch_slots: 8, ..genesis(0, 400) }).unwrap()
}

#[test]
fn many_poor_keys_make_no_quorum() {
    let chain = uneven_chain();
    let has_blob = |voters: std::ops::Range<u32>| {
        let mut author = Author::new(Number(0), key(0));
        voters.for_each(|voter| author.add_vote(&chain, vote(&chain, Number(voter)), START));
        author.make_block(&chain, START).blob.is_some()
    };
    assert!(has_blob(0..1) && !has_blob(1..7));
}

#[test]
fn stakes_change_at_an_epoch_on_two_thirds_of_the_stake() {
    let (mut chain, wanted) = (uneven_chain(), staked(&[10; 7]));
    let mut author = Author::new(Number(0), key(0));
    for number in (0..7).rev() {
        assert_eq!(author.make_block(&chain, START).change, None);
        let endorsement = Author::new(Number(number), key(number)).endorse(&chain, wanted.clone());
        author.add_endorsement(&chain, endorsement.unwrap());
    }
    while chain.validators().validators != wanted {
        chain.append(author.make_block(&chain, START));
        author.move_on(&chain);
    }
    assert_eq!(chain.open_slot().slot, Height(8));
}

#[test]
fn stakes_that_are_zero_missing_or_huge_are_refused() {
    let mixed = [staked(&[5]), vec![member(1)]].concat();
    for validators in [staked(&[5, 0]), mixed, staked(&[u64::MAX, 1])] {
        assert!(Chain::new(Genesis { validators, ..genesis(0, 400) }).is_err());
    }
}
