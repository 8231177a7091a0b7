//! One validator's own view of the open slot: the votes and endorsements that it has collected,
//! the block that it would make of them, and whether it would support somebody else's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ed25519_dalek::SigningKey;

use crate::block::{Blob, BlobVote, Block, Change, Endorsement, Signatures};
use crate::chain::{Chain, Slot, commitment_to};
use crate::slashing::Equivocation;
use crate::types::{Hash, Height, Member, Number, Signature, Time, digest, sign};

/// How long a round of consensus is given, before the slot that it opens must be announced.
const ROUND: Duration = Duration::from_millis(500);
/// How far another validator's clock may be off, plus the time that its proposal travels.
const SKEW_MAX: Duration = Duration::from_secs(1);

/// A validator, or a follower of the chain if its number is in no set.
pub struct Author {
    pub number: Number,
    key: SigningKey,
    /// The first vote of each member in each undecided slot.
    votes: BTreeMap<(Height, Number), BlobVote>,
    /// The undecided slots in which this validator's own node has said "available".
    available: BTreeSet<Height>,
    /// The latest endorsement of each validator.
    endorsements: BTreeMap<Number, Endorsement>,
    /// Proof against each builder that has yet to be slashed for it.
    equivocations: BTreeMap<Number, Equivocation>,
}

impl Author {
    pub fn new(number: Number, key: SigningKey) -> Self {
        let (votes, available, endorsements, equivocations) = Default::default();
        Self { number, key, votes, available, endorsements, equivocations }
    }

    /// Notes that this validator's own node has said "available" in `slot`.
    pub fn note_available(&mut self, slot: Height) {
        self.available.insert(slot);
    }

    /// Keeps `vote`, if it is valid and on time.
    pub fn add_vote(&mut self, chain: &Chain, vote: BlobVote, now: Time) {
        let slot = chain.undecided_slot(vote.slot);
        if slot.is_some_and(|slot| now < self.votes_due(chain, slot)) && chain.is_valid_vote(&vote)
        {
            self.votes.entry((vote.slot, vote.validator)).or_insert(vote);
        }
    }

    /// Keeps `endorsement`, if it is valid.
    pub fn add_endorsement(&mut self, chain: &Chain, endorsement: Endorsement) {
        if chain.is_valid_endorsement(&endorsement) {
            self.endorsements.insert(endorsement.validator, endorsement);
        }
    }

    /// Keeps `proof`, if the chain would slash on it.
    pub fn add_equivocation(&mut self, chain: &Chain, proof: Equivocation) {
        if let Ok(builder) = chain.offender(&proof) {
            self.equivocations.entry(builder).or_insert(proof);
        }
    }

    /// Forgets what was collected for the slot that has just been decided.
    pub fn move_on(&mut self, chain: &Chain) {
        let open = chain.open_slot().slot;
        self.votes.retain(|&(slot, _), _| slot >= open);
        self.available.retain(|&slot| slot >= open);
        self.equivocations.retain(|_, proof| chain.offender(proof).is_ok());
        self.endorsements.retain(|_, endorsement| chain.is_valid_endorsement(endorsement));
    }

    /// Endorses `wanted` as the next validators, unless they are the latest already.
    pub fn endorse(&self, chain: &Chain, mut wanted: Vec<Member>) -> Option<Endorsement> {
        wanted.sort();
        let signature = sign(&self.key, chain.endorsement_digest(&wanted));
        let is_new = chain.sets().last()?.validators != wanted;
        is_new.then_some(Endorsement { validator: self.number, validators: wanted, signature })
    }

    /// Whether the open slot can be decided: it has a quorum, or will never have one.
    pub fn is_ready(&self, chain: &Chain, now: Time) -> bool {
        now >= self.votes_due(chain, chain.open_slot()) || self.blob(chain).is_some()
    }

    /// Makes the next block. A slot that is decided late delays the next, so that nodes still get
    /// their notice of it.
    pub fn make_block(&self, chain: &Chain, now: Time) -> Block {
        let slot = chain.open_slot();
        Block {
            height: slot.slot,
            parent: chain.tip(),
            author: self.number,
            blob: self.blob(chain),
            change: self.change(chain),
            slashing: self.equivocations.values().next().copied(),
            next_start: next_start(chain, now),
            reveal: chain.last_block_of(self.number).map(|last| self.secret(chain, last.height)),
            commitment: commitment_to(self.secret(chain, slot.slot)),
        }
    }

    /// Whether this validator would vote for a new, valid `block`. It does not help a proposer to
    /// leave out an available blob, or to hold up the next slot. Others may see that differently,
    /// so it is no reason to call the block invalid.
    pub fn supports(&self, chain: &Chain, block: &Block, now: Time) -> bool {
        let has_no_blob = self.blob(chain).is_none() && self.is_ready(chain, now);
        let is_punctual = block.next_start <= next_start(chain, now) + SKEW_MAX
            && block.next_start + SKEW_MAX >= now + chain.timing().notice();
        is_punctual && (block.blob.is_some() || has_no_blob)
    }

    /// When to stop waiting for votes. If the blob seems to be out, members who do not hold it yet
    /// are fetching it, and get until the end of the slot. Otherwise no time is lost on them.
    fn votes_due(&self, chain: &Chain, slot: &Slot) -> Time {
        let timing = chain.timing();
        slot.start
            + if self.available.contains(&slot.slot) {
                timing.confirming()
            } else {
                timing.voting()
            }
    }

    fn blob(&self, chain: &Chain) -> Option<Blob> {
        let votes = self.votes.values().filter(|vote| vote.slot == chain.open_slot().slot);
        let votes = votes.map(|it| (it.header, it.validator, it.signature));
        let mut blobs = group(votes).map(|(header, votes)| Blob { header, votes });
        blobs.find(|blob| chain.has_quorum(blob))
    }

    fn change(&self, chain: &Chain) -> Option<Change> {
        let all = self.endorsements.values().map(|it| (&it.validators, it.validator, it.signature));
        let change =
            |(list, endorsements): (&Vec<_>, _)| Change { validators: list.clone(), endorsements };
        group(all).map(change).find(|change| chain.check_change(change).is_ok())
    }

    /// The secret to which this validator commits at `height`. It needs no disk to recall it.
    fn secret(&self, chain: &Chain, height: Height) -> Hash {
        digest("bft-chain secret", &(self.key.to_bytes(), chain.id(), height))
    }
}

fn next_start(chain: &Chain, now: Time) -> Time {
    (chain.last_slot().start + chain.timing().slot()).max(now + ROUND + chain.timing().notice())
}

/// Gathers signatures by the statement that they are on.
fn group<T: Ord>(
    signed: impl Iterator<Item = (T, Number, Signature)>,
) -> impl Iterator<Item = (T, Signatures)> {
    let mut groups: BTreeMap<T, Signatures> = BTreeMap::new();
    for (statement, signer, signature) in signed {
        groups.entry(statement).or_default().insert(signer, signature);
    }
    groups.into_iter()
}
