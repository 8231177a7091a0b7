//! What signers sign, and the certificate that shows a quorum to have done so.
//!
//! A certificate names those who did *not* sign. Their keys are taken from the term's sum, so its
//! size and its gas grow with the absent and not with the signers.

use larkspur_wire::{Cursor, HeaderId, Malformed};

use crate::bls::{KeyPoint, PublicKey, SecretKey, Signature, SignaturePoint};
use crate::refusal::Refusal;
use crate::term::{Term, TermId, is_quorum};
use crate::tree::{self, Hash, Node, keccak};

const ROOT: u8 = 0;
const HANDOVER: u8 = 1;

/// What a term's signers vouch for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Subject {
    /// The chain accepted a blob, which the signers hold.
    Root {
        /// Its slot.
        slot: u64,
        /// Its header.
        header: HeaderId,
        /// The [root](crate::Listings::root) of its true listings.
        root: Hash,
    },
    /// This term follows theirs.
    Handover(Term),
}

impl Subject {
    fn to_bytes(self) -> Vec<u8> {
        match self {
            Self::Root { slot, header, root } => {
                [&[ROOT][..], &slot.to_be_bytes(), &header.0, &root].concat()
            }
            Self::Handover(successor) => [vec![HANDOVER], successor.to_bytes()].concat(),
        }
    }

    fn read(input: &mut Cursor) -> Result<Self, Malformed> {
        match input.u8()? {
            ROOT => Ok(Self::Root {
                slot: u64::from_be_bytes(input.array()?),
                header: HeaderId(input.array()?),
                root: input.array()?,
            }),
            HANDOVER => Term::read(input).map(Self::Handover),
            _ => Err(Malformed),
        }
    }
}

/// What one signature covers. The term's ID covers the chain, so it is good on no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Statement {
    /// The term that signs.
    pub term: TermId,
    /// What it vouches for.
    pub subject: Subject,
}

impl Statement {
    /// The encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.term.0[..], &self.subject.to_bytes()].concat()
    }

    /// Reads the encoding.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut input = Cursor::new(bytes);
        let statement = Self { term: TermId(input.array()?), subject: Subject::read(&mut input)? };
        input.end().map(|()| statement)
    }

    /// Signs it. A signer must sign only one root for a slot, and one successor for a term.
    pub fn sign(&self, key: &SecretKey) -> Signature {
        key.sign(&self.message())
    }

    /// Whether `signature` is that of `key` on it.
    pub fn is_signed_by(&self, key: &PublicKey, signature: &Signature) -> bool {
        key.has_signed(&self.message(), &signature.0)
    }

    fn message(&self) -> Hash {
        keccak(&[b"larkspur statement v1", &self.to_bytes()])
    }
}

/// A signer as its term's tree has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SignerLeaf {
    pub index: u16,
    pub weight: u64,
    pub key: KeyPoint,
}

impl SignerLeaf {
    fn to_bytes(self) -> Vec<u8> {
        [&self.index.to_be_bytes()[..], &self.weight.to_be_bytes(), &self.key].concat()
    }

    fn read(input: &mut Cursor) -> Result<Self, Malformed> {
        Ok(Self {
            index: u16::from_be_bytes(input.array()?),
            weight: u64::from_be_bytes(input.array()?),
            key: input.array()?,
        })
    }

    pub fn hash(&self) -> Hash {
        Node::Signer.hash(&self.to_bytes())
    }
}

/// A subject with the sum of the signatures on it. [`Signers::certify`](crate::Signers::certify) makes one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    /// The term that signed.
    pub term: Term,
    /// What it vouches for.
    pub subject: Subject,
    pub(crate) signature: SignaturePoint,
    pub(crate) absent: Vec<SignerLeaf>,
    pub(crate) siblings: Vec<Hash>,
}

impl Certificate {
    /// What its signers signed.
    pub fn statement(&self) -> Statement {
        Statement { term: self.term.id(), subject: self.subject }
    }

    /// How many signers with a key did not sign.
    pub fn absentees(&self) -> usize {
        self.absent.len()
    }

    /// Checks that a quorum of its term signed. **Anybody can make up a term,** so the caller must know
    /// this one to be true, as [`Checker`](crate::Checker) does.
    pub fn check(&self) -> Result<(), Refusal> {
        let Self { term, absent, siblings, .. } = self;
        // Were an absentee named twice, or from outside the tree, a forger could steer the key.
        let indexes = absent.iter().map(|leaf| leaf.index).chain([term.count]);
        Refusal::Malformed.unless(indexes.is_sorted_by(|one, next| one < next))?;
        let leaves = absent.iter().map(|leaf| (leaf.index.into(), leaf.hash())).collect();
        let root = tree::fold(leaves, tree::depth(term.count.into()), siblings);
        let is_unanimous = absent.is_empty() && siblings.is_empty();
        Refusal::WrongRoot.unless(is_unanimous || root == Some(term.signers_root))?;

        let weight =
            absent.iter().map(|leaf| leaf.weight).fold(term.keyed_weight, u64::saturating_sub);
        Refusal::NoQuorum.unless(is_quorum(weight, term.total_weight))?;
        let key = PublicKey::remainder(&term.key_sum, absent.iter().map(|leaf| leaf.key));
        let message = self.statement().message();
        Refusal::WrongSignature
            .unless(key.is_some_and(|key| key.has_signed(&message, &self.signature)))
    }

    /// The encoding, which the contract takes.
    pub fn to_bytes(&self) -> Vec<u8> {
        [
            &self.term.to_bytes()[..],
            &self.subject.to_bytes(),
            &self.signature,
            &(self.absent.len() as u16).to_be_bytes(),
            &Vec::from_iter(self.absent.iter().flat_map(|leaf| leaf.to_bytes())),
            self.siblings.as_flattened(),
        ]
        .concat()
    }

    /// Reads the encoding, and checks nothing else.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        let input = &mut Cursor::new(bytes);
        let (term, subject, signature) =
            (Term::read(input)?, Subject::read(input)?, input.array()?);
        let absent = (0..u16::from_be_bytes(input.array()?)).map(|_| SignerLeaf::read(input));
        let absent = absent.collect::<Result<_, _>>()?;
        Ok(Self { term, subject, signature, absent, siblings: input.list(Cursor::array)? })
    }
}
