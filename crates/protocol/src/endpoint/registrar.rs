//! Keeping other validators' claims, and showing each run those of its rivals.
//!
//! A registrar cannot check a claim, and need not: its claimant's MAC has brought it, and the rival checks its tag.
//!
//! Invariants:
//! - A claim is kept before it is answered. So of two runs that are both answered, one sees the other.
//! - Each validator has its own bounded entry, which no other can displace.

use std::collections::VecDeque;

use larkspur_wire::{Claim, Contact, Message, Time, Validator};
use rustc_hash::FxHashMap;

use crate::machine::Dropped;
use crate::tuning::claims::{KEPT_FOR, RUNS_KEPT};

/// The claims that this machine keeps for others.
#[derive(Default)]
pub(super) struct Registrar {
    /// The latest claims of each number's nodes, and apart from those of its builders, each with when it came.
    claims: FxHashMap<(Validator, bool), Vec<(Claim, Time)>>,
    /// Each goes to the source of its claim, since a rival may have taken the validator's address.
    answers: VecDeque<(Contact, Message)>,
    /// How many of those each validator is owed.
    owed: FxHashMap<Validator, usize>,
}

impl Registrar {
    /// Keeps `claim`, and queues the answer for its `slot` and `nonce`.
    pub fn receive(
        &mut self,
        now: Time,
        from: Contact,
        (slot, nonce): (u64, u32),
        claim: &[u8],
    ) -> Result<(), Dropped> {
        let claim = Claim::from_bytes(claim).map_err(|_| Dropped::Malformed)?;
        let owed = self.owed.entry(from.validator).or_default();
        if *owed == 2 * RUNS_KEPT {
            return Err(Dropped::QueueFull);
        }
        *owed += 1;
        let kept = self.claims.entry((from.validator, claim.is_builder)).or_default();
        // Datagrams can overtake each other, and a run's claim must never shrink.
        let reach = |(claim, _): &(Claim, Time)| (claim.until, claim.slot);
        let own = kept.extract_if(.., |(earlier, _)| earlier.run == claim.run);
        let own = own.chain([(claim, now)]).max_by_key(reach);
        kept.sort_by_key(|entry| std::cmp::Reverse(reach(entry)));
        kept.truncate(RUNS_KEPT - 1);
        let claims = kept.iter().flat_map(|(rival, _)| rival.to_bytes()).collect();
        kept.extend(own);
        self.answers.push_back((from, Message::Rivals { slot, nonce, claims }));
        Ok(())
    }

    pub fn next_answer(&mut self) -> Option<(Contact, Message)> {
        let (to, answer) = self.answers.pop_front()?;
        *self.owed.get_mut(&to.validator).expect("every answer is counted") -= 1;
        Some((to, answer))
    }

    /// Forgets the claims on slots that are long over.
    pub fn expire(&mut self, now: Time) {
        self.owed.retain(|_, owed| *owed > 0);
        self.claims.retain(|_, kept| {
            kept.retain(|&(_, at)| now.since(at) < KEPT_FOR);
            !kept.is_empty()
        });
    }
}
