//! What a validator may vote, given its votes before a restart.

use malachite::types::core::VoteType::{Precommit, Prevote};
use malachite::types::core::{NilOrVal, VoteType};

use super::*;
use crate::engine::{Ballots, Vote};
use crate::replica::History;

fn block_by(author: u32) -> Block {
    Author::new(Number(author), key(author)).make_block(&chain(), START)
}

/// A vote at the first height, for the block of `author` or for nil.
fn ballot(kind: VoteType, round: u32, author: Option<u32>) -> Vote {
    let block = author.map_or(NilOrVal::Nil, |author| NilOrVal::Val(block_by(author).id()));
    Vote { kind, height: Height(1), round: Round::new(round), block, voter: Number(0) }
}

fn restarted_after(vote: Vote) -> Ballots {
    let folder = tempfile::tempdir().unwrap();
    Store::open(folder.path()).unwrap().0.append(&Record::Vote(vote)).unwrap();
    let (store, records) = Store::open(folder.path()).unwrap();
    History::replay(chain(), store, records).unwrap().1
}

#[test]
fn a_step_keeps_its_first_vote() {
    for (first, second) in [(Some(1), None), (None, Some(1)), (Some(1), Some(2))] {
        for kind in [Prevote, Precommit] {
            let ballots = restarted_after(ballot(kind, 0, first));
            assert_eq!(ballots.permitted(ballot(kind, 0, second)), ballot(kind, 0, first));
        }
    }
}

#[test]
fn a_round_that_was_left_gets_only_nil() {
    let ballots = restarted_after(ballot(Prevote, 1, Some(2)));
    assert_eq!(ballots.permitted(ballot(Precommit, 0, Some(1))), ballot(Precommit, 0, None));
}

#[test]
fn a_lock_holds_until_a_later_round_has_prevoted_another_block() {
    for (valid_round, voted) in
        [(Round::Nil, None), (Round::new(0), None), (Round::new(2), Some(2))]
    {
        let mut ballots = restarted_after(ballot(Precommit, 1, Some(1)));
        let (round, block) = (Round::new(3), block_by(2));
        ballots.note_proposal(Proposal { round, block, valid_round, proposer: Number(2) });
        assert_eq!(ballots.permitted(ballot(Prevote, 3, Some(2))), ballot(Prevote, 3, voted));
        assert_eq!(ballots.permitted(ballot(Prevote, 3, Some(1))), ballot(Prevote, 3, Some(1)));
    }
}
