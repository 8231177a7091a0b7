//! The node's side of the fence: which slots the consensus client has given to this process.
//!
//! The client gives each slot to one *life*. A life's name starts with the ID of its verdict log, so a later
//! process that provably has the same log knows that one's slots as its own. The client need not know that.

use std::collections::BTreeMap;
use std::sync::Arc;

use larkspur_protocol::Input;
use larkspur_text::json::{Decimal, Hex};
use larkspur_wire::SlotInfo;
use serde::{Deserialize, Serialize};

/// The upgrade step for a client whose join has no `given`.
pub(super) const UNFENCED: &str = "a join must have `given`, the open slots that this client has given out, \
    each with its life; have the client record a slot's life before it announces that slot to \
    /chain/v1/slots?life=LIFE, as docs/chain.md describes";

/// How many slots are remembered that have been given out and not announced: far more than can be open.
const AHEAD_MAX: usize = 1024;

/// The name of one process, from its start to its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Life(Hex<16>);

impl Life {
    /// A new name, for a process whose verdict log has `log_id`. One without a log takes over from no other.
    pub fn new(log_id: Option<u64>) -> Self {
        let log_id = log_id.unwrap_or_else(rand::random);
        Self(Hex((u128::from(log_id) << 64 | u128::from(rand::random::<u64>())).to_be_bytes()))
    }

    fn has_log_of(self, other: Self) -> bool {
        self.0.0[..8] == other.0.0[..8]
    }
}

/// A slot that the client has given out.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Given {
    pub slot: Decimal<u64>,
    /// The process that got it, or none if the client does not know that.
    #[serde(deserialize_with = "Option::deserialize")]
    pub life: Option<Life>,
}

/// Whether each slot that has been given out, and has yet to be announced, is this process's.
#[derive(Clone, Debug, Default)]
pub(super) struct Fence(BTreeMap<u64, bool>);

impl Fence {
    /// Takes note of slots that have been `given` out. One that any word gives to another log is not `own`'s.
    pub fn add(&mut self, own: Life, given: &[Given]) {
        for Given { slot, life } in given {
            let is_ours = life.is_some_and(|life| own.has_log_of(life));
            *self.0.entry(slot.0).or_insert(true) &= is_ours;
        }
    }

    /// What tells the machine of these `new` slots, and whose they are. A slot of which nothing was said is nobody's.
    pub fn inputs(&mut self, new: Vec<Arc<SlotInfo>>, is_join: bool) -> Vec<Input> {
        let mut inputs = Vec::new();
        for info in &new {
            let is_ours = self.0.remove(&info.slot).unwrap_or(false);
            inputs
                .extend((is_ours == is_join).then_some(Input::Given { slot: info.slot, is_ours }));
            inputs.extend((!is_join).then(|| Input::Slot(info.clone())));
        }
        inputs.extend(is_join.then_some(Input::Joined(new)));
        while self.0.len() > AHEAD_MAX {
            self.0.pop_first();
        }
        inputs
    }
}

#[cfg(test)]
mod tests {
    use larkspur_chain_view::testing;

    use super::*;

    /// Whether slot 5 is a new process's on log 1, in a join and in an announcement, after these words about it.
    fn is_ours(words: &[Option<u64>]) -> [bool; 2] {
        let word =
            |log: &Option<u64>| Given { slot: Decimal(5), life: log.map(|id| Life::new(Some(id))) };
        [true, false].map(|is_join| {
            let mut fence = Fence::default();
            words.iter().for_each(|log| fence.add(Life::new(Some(1)), &[word(log)]));
            match fence.inputs(vec![Arc::new(testing::slot(5, <_>::default()))], is_join)[..] {
                [Input::Given { slot: 5, is_ours }, _] => is_ours,
                [_] => !is_join,
                _ => panic!("the slot is passed on once"),
            }
        })
    }

    #[test]
    fn a_life_may_be_null_but_not_left_out() {
        let is_taken = |json| serde_json::from_str::<Given>(json).is_ok();
        assert_eq!([r#"{"slot":"0","life":null}"#, r#"{"slot":"0"}"#].map(is_taken), [true, false]);
    }

    #[test]
    fn only_the_same_log_takes_over_a_slot() {
        assert_eq!(is_ours(&[Some(1)]), [true; 2]);
        for words in [&[][..], &[None], &[Some(2)], &[Some(2), Some(1)], &[Some(1), Some(2)]] {
            assert_eq!(is_ours(words), [false; 2], "{words:?}");
        }
    }
}
