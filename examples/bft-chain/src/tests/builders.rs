//! What becomes of a builder that cheats, or dies.

use super::*;
use crate::slashing::Equivocation;
use crate::types::digest;

/// Two headers for the open slot with these `commitments`, by the key of `signer`.
fn signed_twice(chain: &Chain, signer: u32, commitments: [u8; 2]) -> Equivocation {
    let slot = chain.open_slot();
    let headers = commitments.map(|byte| {
        let signed = (chain.id(), slot.slot, slot.randomness, 128_u16, [byte; 84]);
        ([byte; 84], sign(&key(signer), digest("larkspur header v1", &signed)))
    });
    let evidence = Hex(borsh::to_vec(&(1_u8, headers)).unwrap().try_into().unwrap());
    Equivocation { slot: slot.slot, evidence }
}

#[test]
fn a_builder_that_signs_two_headers_loses_its_bond_and_its_turns() {
    let builders = vec![builder(100), builder(101)];
    let mut chain = Chain::new(Genesis { builders, ..genesis(6, 5) }).unwrap();
    let mut author = Author::new(Number(0), key(0));
    author.add_equivocation(&chain, signed_twice(&chain, 100, [1, 2]));
    for _ in 0..4 {
        let block = author.make_block(&chain, START);
        chain.check(&block).unwrap();
        chain.append(block);
        author.move_on(&chain);
        assert_eq!(chain.open_slot().builder.member, member(101));
    }
    assert_eq!(chain.bonds(), [(Number(100), Stake(0)), (Number(101), Stake(1000))].into());
}

#[test]
fn a_proposer_cannot_frame_a_builder() {
    let chain = chain();
    let misplaced = Equivocation { slot: Height(0), ..signed_twice(&chain, 100, [1, 2]) };
    for proof in [signed_twice(&chain, 100, [1, 1]), signed_twice(&chain, 0, [1, 2]), misplaced] {
        let block = Author::new(Number(0), key(0)).make_block(&chain, START);
        assert!(chain.check(&Block { slashing: Some(proof), ..block }).is_err());
    }
}

#[test]
fn an_empty_slot_hands_a_builders_turns_to_its_other_process() {
    let standbys = [(Number(100), ([127, 0, 0, 1], 2).into())].into();
    let mut chain = Chain::new(Genesis { standbys, ..genesis(6, 5) }).unwrap();
    let next_ports = [5, 0, 5, 0].map(|votes| {
        let now = chain.open_slot().start;
        chain.append(author_with_votes(&chain, votes, now).make_block(&chain, now));
        chain.open_slot().builder.address.port()
    });
    assert_eq!(next_ports, [1, 2, 2, 1]);
}
