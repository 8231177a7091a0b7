//! This chain's types in the roles that Malachite gives them, and their signatures.

use std::array::TryFromSliceError;

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::SigningKey;
use malachite::types::core::{
    self as roles, NilOrVal, Round, SignedExtension, SignedMessage, VoteType,
};

use crate::block::{BlobVote, Block, Endorsement};
use crate::slashing::Equivocation;
use crate::types::{
    Hash, Height, Hex, Member, Number, PublicKey, Signature, ValidatorSet, digest, sign, verify,
};

/// Names all of this chain's types for Malachite.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Context;

/// A block, proposed for one round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub round: Round,
    pub block: Block,
    /// The earlier round in which two thirds prevoted for this block, or nil if it is new.
    pub valid_round: Round,
    pub proposer: Number,
}

/// A prevote or a precommit of Tendermint's. It has nothing to do with a vote on a blob.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub kind: VoteType,
    pub height: Height,
    pub round: Round,
    pub block: NilOrVal<Hash>,
    pub voter: Number,
}

impl Vote {
    /// Its place among a validator's votes. Each step has one vote, and they are cast in this order.
    pub fn step(&self) -> (Height, Round, bool) {
        (self.height, self.round, self.kind == VoteType::Precommit)
    }
}

/// What validators tell each other besides Tendermint's votes. Malachite carries these as
/// "proposal parts", and does not look inside.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Gossip {
    Proposal(Box<Proposal>, Signature),
    BlobVote(BlobVote),
    Endorsement(Endorsement),
    Equivocation(Box<Equivocation>),
}

impl ValidatorSet {
    /// Whose turn it is to propose.
    pub fn proposer(&self, height: Height, round: Round) -> &Member {
        let turn = height.0 + u64::from(round.as_u32().unwrap_or(0));
        &self.validators[turn as usize % self.validators.len()]
    }
}

impl roles::Context for Context {
    type Address = Number;
    type Height = Height;
    type ProposalPart = Gossip;
    type Proposal = Proposal;
    type Validator = Member;
    type ValidatorSet = ValidatorSet;
    type Value = Block;
    type Vote = Vote;
    type Extension = ();
    type SigningScheme = Self;

    fn select_proposer<'a>(&self, set: &'a ValidatorSet, at: Height, round: Round) -> &'a Member {
        set.proposer(at, round)
    }

    fn new_proposal(
        &self,
        _: Height,
        round: Round,
        block: Block,
        valid_round: Round,
        proposer: Number,
    ) -> Proposal {
        Proposal { round, block, valid_round, proposer }
    }

    fn new_prevote(&self, height: Height, round: Round, block: NilOrVal<Hash>, by: Number) -> Vote {
        Vote { kind: VoteType::Prevote, height, round, block, voter: by }
    }

    fn new_precommit(&self, at: Height, round: Round, block: NilOrVal<Hash>, by: Number) -> Vote {
        Vote { kind: VoteType::Precommit, ..self.new_prevote(at, round, block, by) }
    }
}

impl roles::Address for Number {}

impl roles::Height for Height {
    const ZERO: Self = Self(0);
    const INITIAL: Self = Self(1);

    fn increment_by(&self, steps: u64) -> Self {
        Self(self.0.saturating_add(steps))
    }

    fn decrement_by(&self, steps: u64) -> Option<Self> {
        self.0.checked_sub(steps).map(Self)
    }

    fn as_u64(&self) -> u64 {
        self.0
    }
}

impl roles::Value for Block {
    type Id = Hash;

    fn id(&self) -> Hash {
        Block::id(self)
    }
}

impl roles::Validator<Context> for Member {
    fn address(&self) -> &Number {
        &self.validator
    }

    fn public_key(&self) -> &PublicKey {
        &self.key
    }

    fn voting_power(&self) -> u64 {
        self.weight()
    }
}

impl roles::ValidatorSet<Context> for ValidatorSet {
    fn count(&self) -> usize {
        self.validators.len()
    }

    fn total_voting_power(&self) -> u64 {
        self.total_weight()
    }

    fn get_by_address(&self, validator: &Number) -> Option<&Member> {
        self.member(*validator)
    }

    fn get_by_index(&self, index: usize) -> Option<&Member> {
        self.validators.get(index)
    }
}

impl roles::Proposal<Context> for Proposal {
    fn height(&self) -> Height {
        self.block.height
    }

    fn round(&self) -> Round {
        self.round
    }

    fn value(&self) -> &Block {
        &self.block
    }

    fn take_value(self) -> Block {
        self.block
    }

    fn pol_round(&self) -> Round {
        self.valid_round
    }

    fn validator_address(&self) -> &Number {
        &self.proposer
    }
}

impl roles::ProposalPart<Context> for Gossip {
    fn is_first(&self) -> bool {
        true
    }

    fn is_last(&self) -> bool {
        true
    }
}

impl roles::Vote<Context> for Vote {
    fn height(&self) -> Height {
        self.height
    }

    fn round(&self) -> Round {
        self.round
    }

    fn value(&self) -> &NilOrVal<Hash> {
        &self.block
    }

    fn take_value(self) -> NilOrVal<Hash> {
        self.block
    }

    fn vote_type(&self) -> VoteType {
        self.kind
    }

    fn validator_address(&self) -> &Number {
        &self.voter
    }

    fn extension(&self) -> Option<&SignedExtension<Context>> {
        None
    }

    fn take_extension(&mut self) -> Option<SignedExtension<Context>> {
        None
    }

    fn extend(self, _: SignedExtension<Context>) -> Self {
        self
    }
}

impl roles::SigningScheme for Context {
    type DecodingError = TryFromSliceError;
    type Signature = Signature;
    type PublicKey = PublicKey;
    type PrivateKey = SigningKey;

    fn decode_signature(bytes: &[u8]) -> Result<Signature, TryFromSliceError> {
        bytes.try_into().map(Hex)
    }

    fn encode_signature(signature: &Signature) -> Vec<u8> {
        signature.0.into()
    }
}

/// Signs and checks the messages of consensus on one chain.
#[derive(Clone)]
pub struct Signer {
    pub chain: Hash,
    pub key: SigningKey,
}

/// A kind of message, which is signed in a domain of its own.
pub trait Signable: BorshSerialize {
    const DOMAIN: &str;
}

impl Signable for Vote {
    const DOMAIN: &str = "bft-chain sign_vote";
}

impl Signable for Proposal {
    const DOMAIN: &str = "bft-chain sign_proposal";
}

impl Signable for Gossip {
    const DOMAIN: &str = "bft-chain sign_proposal_part";
}

impl Signable for () {
    const DOMAIN: &str = "bft-chain sign_vote_extension";
}

impl Signer {
    pub fn sign<T: Signable>(&self, message: T) -> SignedMessage<Context, T> {
        let signature = sign(&self.key, digest(T::DOMAIN, &(self.chain, &message)));
        SignedMessage::new(message, signature)
    }

    pub fn verify<T: Signable>(&self, message: &T, signature: &Signature, key: &PublicKey) -> bool {
        verify(key, digest(T::DOMAIN, &(self.chain, message)), signature)
    }
}
