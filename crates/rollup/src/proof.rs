//! A proof for a third party that a payload was published, and its check.
//!
//! A payload is *published* if an accepted blob has it where its table lists it. A gateway's 404
//! denies just that.
//!
//! A proof leads from the payload's bytes and the table's to a header, from the header to its builder's signature, and
//! to the votes of the committee. The checker needs only a [`Trusted`], and no network.
//! `spec/rollups.md` specifies the format and every step.

use base64::display::Base64Display;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use larkspur_grid::{self as grid, Context, Hash, Inclusion, Manifest, Side};
use larkspur_text::json::{Decimal, Hex, Object};
use larkspur_wire::{
    Header, HeaderId, PublicKey, SecretKey, Signature, Validator, ValidatorSet, Vote, VoteError,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::commitment::{Commitment, Place};
use crate::bundle::{Digest, HEAD_BYTES, Table};
use crate::namespace::Namespace;

/// A builder's signed header, and the votes on which the chain accepted it.
#[derive(Clone, Debug)]
pub struct AcceptedHeader {
    /// The chain and the slot that the signatures are bound to.
    pub context: Context,
    /// The key of the slot's builder.
    pub builder: PublicKey,
    /// The header that it signed.
    pub header: Header,
    /// The members' votes for that header.
    pub votes: Vec<(Validator, Signature)>,
}

impl AcceptedHeader {
    /// The context of a header whose validator set is not at hand. No hash depends on the bands.
    pub fn context(chain: Hash, slot: u64, randomness: Hash, side: Side) -> Context {
        Context::square(chain, slot, randomness, side)
    }
}

/// A payload, with what shows that it is in a blob for which the committee voted.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "ProofJson", try_from = "Object<ProofJson>")]
pub struct Proof {
    /// The header that the chain accepted.
    pub accepted: AcceptedHeader,
    /// Where the payload begins in the blob.
    pub offset: usize,
    /// The payload itself.
    pub payload: Bytes,
    /// What ties those bytes to the header.
    pub inclusion: Inclusion,
    /// Left out if the payload starts in the first column, so that the bytes before it have the table.
    pub table: Option<TableColumns>,
    /// The columns with the payload's page of the table, if it has pages and the first columns lack that one.
    pub page: Option<TableColumns>,
}

/// Whole columns of a blob that hold some of its table, and what leads from them to the header.
#[derive(Clone, Debug)]
pub struct TableColumns {
    offset: usize,
    bytes: Bytes,
    siblings: Vec<Hash>,
}

impl TableColumns {
    /// It fails if `bytes` are not the columns at `offset` that the builder committed to.
    pub fn prove(manifest: &Manifest, offset: usize, bytes: Bytes) -> Result<Self, grid::Error> {
        let siblings = Inclusion::prove(manifest, offset..offset + bytes.len(), &bytes)?.siblings;
        Ok(Self { offset, bytes, siblings })
    }

    fn verify(&self, context: &Context, commitment: &grid::Commitment) -> Result<(), grid::Error> {
        let whole = Inclusion { before: vec![], after: vec![], siblings: self.siblings.clone() };
        whole.verify(context, commitment, self.offset, &self.bytes)
    }
}

/// What the checker of a proof knows from a source that it trusts.
#[derive(Debug)]
pub struct Trusted {
    /// The chain's identity.
    pub chain: Hash,
    /// The validators of the proof's slot.
    pub validators: ValidatorSet,
    /// The randomness of that slot.
    pub randomness: Hash,
    /// The header that the chain accepted in that slot, or `None` if it accepted none, so that no proof holds.
    pub header: Option<HeaderId>,
    /// How many validators vote in a slot.
    pub committee: u32,
    /// How many votes the checker wants.
    pub quorum: usize,
}

/// The part of a proof that failed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its variant and fields mean")]
pub enum ProofError {
    #[error("chain: the proof is from another chain")]
    OtherChain,
    #[error("validators: the set starts at slot {0}, which is after the proof's")]
    LaterSet(u64),
    #[error("randomness: the chain had other randomness in this slot")]
    OtherRandomness,
    #[error("header: the chain did not accept this header in this slot")]
    OtherHeader,
    #[error("header: the builder did not sign this header for this slot")]
    Header,
    #[error("votes: validator {0} is listed twice, or out of order")]
    Order(u32),
    #[error("votes: validator {0} is not in this slot's committee")]
    NotInCommittee(u32),
    #[error("votes: validator {0} did not sign a vote for this header")]
    Vote(u32),
    #[error("votes: there are {0}, and {1} are needed")]
    TooFewVotes(usize, usize),
    #[error("payload: these bytes are not at this offset of the header's blob ({0})")]
    Inclusion(#[from] grid::Error),
    #[error("table: these bytes are not those of the header's blob ({0})")]
    Table(grid::Error),
    #[error("table: there is none, though the bytes are at this offset of the header's blob")]
    NoTable,
    #[error("table: it does not list these bytes at this offset")]
    NotListed,
    #[error("slot: the proof is of slot {0}")]
    OtherSlot(u64),
    #[error("commitment: it proves {0}")]
    OtherCommitment(Box<Commitment>),
}

impl ProofError {
    /// The name that the specification gives this refusal.
    pub fn reason(&self) -> &'static str {
        match self {
            Self::OtherChain => "other_chain",
            Self::LaterSet(_) => "later_set",
            Self::OtherRandomness => "other_randomness",
            Self::OtherHeader => "other_header",
            Self::Header => "header_signature",
            Self::Order(_) => "vote_order",
            Self::NotInCommittee(_) => VoteError::NotInCommittee.reason(),
            Self::Vote(_) => VoteError::Forged.reason(),
            Self::TooFewVotes(..) => "too_few_votes",
            Self::Inclusion(error) | Self::Table(error) => error.reason(),
            Self::NoTable => "no_table",
            Self::OtherSlot(_) => "other_slot",
            Self::NotListed => "not_listed",
            Self::OtherCommitment(_) => "other_commitment",
        }
    }
}

impl Proof {
    /// Checks every part, and gives the payload's place and digest.
    ///
    /// The committee is drawn here from the chain's randomness. If the proof could name its own
    /// committee or randomness, a quorum of colluders from anywhere in the set could forge one.
    pub fn verify(&self, trusted: &Trusted) -> Result<(Place, Digest), ProofError> {
        let (id, AcceptedHeader { context, header, .. }) =
            (self.check_header(trusted)?, &self.accepted);
        self.inclusion.verify(context, &header.commitment, self.offset, &self.payload)?;
        let range = self.offset as u64..(self.offset + self.payload.len()) as u64;
        let (place, digest) =
            (Place { slot: context.slot, header: id, range }, Digest::of(&self.payload));
        let start = match &self.table {
            Some(table) => {
                table.verify(context, &header.commitment).map_err(ProofError::Table)?;
                &table.bytes[..]
            }
            None if self.inclusion.before.len() == self.offset => &self.inclusion.before,
            None => return Err(ProofError::NoTable),
        };
        if let Some(page) = &self.page {
            page.verify(context, &header.commitment).map_err(ProofError::Table)?;
        }
        let page = self.page.as_ref().map(|page| (page.offset, &page.bytes[..]));
        let (length, version) = (header.commitment.length as usize, trusted.validators.version());
        let listed = Table::look_up(start, page, length, version, digest);
        if listed.as_ref() != Some(&place.range) {
            return Err(ProofError::NotListed);
        }
        Ok((place, digest))
    }

    /// The proof of `start`, which is a blob's first whole columns. It fails if the builder committed to others.
    pub fn of_start(
        accepted: AcceptedHeader,
        manifest: &Manifest,
        start: Bytes,
    ) -> Result<Self, grid::Error> {
        let inclusion = match start.len() {
            0 => Inclusion { before: vec![], after: vec![], siblings: vec![] },
            length => Inclusion::prove(manifest, 0..length, &start)?,
        };
        Ok(Self { accepted, offset: 0, payload: start, inclusion, table: None, page: None })
    }

    /// Checks that this proves the table of the blob of `slot`, and gives all that it lists in `namespace`.
    pub fn verify_listing(
        &self,
        trusted: &Trusted,
        namespace: Namespace,
        slot: u64,
    ) -> Result<Vec<Commitment>, ProofError> {
        let (id, AcceptedHeader { context, header, .. }) =
            (self.check_header(trusted)?, &self.accepted);
        let (start, length) = (&self.payload, header.commitment.length as usize);
        if length > 0 {
            self.inclusion.verify(context, &header.commitment, self.offset, start)?;
        }
        let version = trusted.validators.version();
        let table_bytes =
            Some(Table::bytes_needed(start, version)).filter(|bytes| *bytes <= length);
        if self.offset != 0 || start.len() < HEAD_BYTES.min(length).max(table_bytes.unwrap_or(0)) {
            return Err(ProofError::NoTable);
        }
        if context.slot != slot {
            return Err(ProofError::OtherSlot(context.slot));
        }
        let table = Table::parse(start, length, version);
        let commitment = |digest| {
            Some(Commitment::Generic(
                Place { slot, header: id, range: table.find(digest)? },
                digest,
            ))
        };
        Ok(table.digests_in(namespace).into_iter().filter_map(commitment).collect())
    }

    /// Checks the header and the votes for it, and gives its ID.
    fn check_header(&self, trusted: &Trusted) -> Result<HeaderId, ProofError> {
        let AcceptedHeader { context, builder, header, votes } = &self.accepted;
        let (keys, id, validators) =
            (SecretKey::from_seed(&[0; 32]), header.id(context), &trusted.validators);
        if context.chain != trusted.chain {
            return Err(ProofError::OtherChain);
        }
        if context.slot < validators.first_slot() {
            return Err(ProofError::LaterSet(validators.first_slot()));
        }
        if context.randomness != trusted.randomness {
            return Err(ProofError::OtherRandomness);
        }
        if !header.is_valid(&keys, context, builder) {
            return Err(ProofError::Header);
        }
        if trusted.header != Some(id) {
            return Err(ProofError::OtherHeader);
        }
        let committee = validators.draw_committee(trusted.randomness, trusted.committee);
        let mut last = None;
        for &(voter, signature) in votes {
            let vote = Vote { slot: context.slot, voter, available: Some(id), signature };
            if last.replace(voter) >= Some(voter) {
                return Err(ProofError::Order(voter.0));
            } else if committee.binary_search(&voter).is_err() {
                return Err(ProofError::NotInCommittee(voter.0));
            } else if !vote.is_valid(&keys, &context.chain, validators) {
                return Err(ProofError::Vote(voter.0));
            }
        }
        let has_voted =
            |holder: &&Validator| votes.binary_search_by_key(*holder, |&(voter, _)| voter).is_ok();
        let seats = committee.iter().filter(has_voted).count();
        if seats < trusted.quorum.max(1) {
            return Err(ProofError::TooFewVotes(seats, trusted.quorum.max(1)));
        }
        Ok(id)
    }

    /// Checks every part, and that it is a proof of `sought`, if that is given. It gives the generic
    /// commitment that has been proven.
    pub fn verify_for(
        &self,
        trusted: &Trusted,
        sought: Option<&Commitment>,
    ) -> Result<Commitment, ProofError> {
        let (place, digest) = self.verify(trusted)?;
        let proven = Commitment::Generic(place, digest);
        if sought.is_some_and(|it| *it != proven && *it != Commitment::Keccak(digest)) {
            return Err(ProofError::OtherCommitment(proven.into()));
        }
        Ok(proven)
    }

    /// The slot in which it claims that the payload was published.
    pub fn slot(&self) -> u64 {
        self.accepted.context.slot
    }

    /// The bytes that it claims were published.
    pub fn payload(&self) -> &[u8] {
        &self.payload
    }

    /// How many votes it carries.
    pub fn votes(&self) -> usize {
        self.accepted.votes.len()
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ProofJson {
    chain: Hex<32>,
    slot: Decimal<u64>,
    randomness: Hex<32>,
    grid: usize,
    header: Object<HeaderJson>,
    votes: Vec<Object<VoteJson>>,
    offset: Decimal<u32>,
    payload: Base64,
    before: Base64,
    after: Base64,
    siblings: Vec<Hex<32>>,
    #[serde(default, deserialize_with = "never_null", skip_serializing_if = "Option::is_none")]
    table: Option<Object<TableJson>>,
    #[serde(default, deserialize_with = "never_null", skip_serializing_if = "Option::is_none")]
    page: Option<Object<PageJson>>,
}

fn never_null<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TableJson {
    columns: Base64,
    siblings: Vec<Hex<32>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PageJson {
    offset: Decimal<u32>,
    columns: Base64,
    siblings: Vec<Hex<32>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct HeaderJson {
    length: Decimal<u32>,
    lines_root: Hex<32>,
    fingerprints_root: Hex<32>,
    pages_root: Hex<16>,
    builder_key: Hex<32>,
    signature: Hex<64>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct VoteJson {
    validator: Decimal<u32>,
    signature: Hex<64>,
}

/// Bulky bytes, which hex would double. They are encoded straight into the output, with no copy.
struct Base64(Bytes);

impl Serialize for Base64 {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&Base64Display::new(&self.0, &BASE64_STANDARD))
    }
}

impl<'de> Deserialize<'de> for Base64 {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BASE64_STANDARD
            .decode(String::deserialize(deserializer)?)
            .map(|bytes| Self(bytes.into()))
            .map_err(de::Error::custom)
    }
}

impl From<Proof> for ProofJson {
    fn from(Proof { accepted, offset, payload, inclusion, table, page }: Proof) -> Self {
        let AcceptedHeader { context, builder, header, votes } = accepted;
        let vote = |(voter, signature): &(Validator, Signature)| VoteJson {
            validator: Decimal(voter.0),
            signature: Hex(signature.0),
        };
        Self {
            chain: Hex(context.chain),
            slot: Decimal(context.slot),
            randomness: Hex(context.randomness),
            grid: context.side.get(),
            header: Object(HeaderJson {
                length: Decimal(header.commitment.length),
                lines_root: Hex(header.commitment.lines_root),
                fingerprints_root: Hex(header.commitment.fingerprints_root),
                pages_root: Hex(header.commitment.pages_root),
                builder_key: Hex(builder.0),
                signature: Hex(header.signature.0),
            }),
            votes: votes.iter().map(vote).map(Object).collect(),
            offset: Decimal(offset as u32),
            payload: Base64(payload),
            before: Base64(inclusion.before.into()),
            after: Base64(inclusion.after.into()),
            siblings: inclusion.siblings.into_iter().map(Hex).collect(),
            table: table.map(|TableColumns { bytes, siblings, .. }| {
                let siblings = siblings.into_iter().map(Hex).collect();
                Object(TableJson { columns: Base64(bytes), siblings })
            }),
            page: page.map(|TableColumns { offset, bytes, siblings }| {
                let siblings = siblings.into_iter().map(Hex).collect();
                Object(PageJson {
                    offset: Decimal(offset as u32),
                    columns: Base64(bytes),
                    siblings,
                })
            }),
        }
    }
}

impl TryFrom<Object<ProofJson>> for Proof {
    type Error = grid::Error;

    fn try_from(Object(json): Object<ProofJson>) -> Result<Self, grid::Error> {
        let Object(signed) = json.header;
        let context = AcceptedHeader::context(
            json.chain.0,
            json.slot.0,
            json.randomness.0,
            Side::new(json.grid)?,
        );
        let commitment = grid::Commitment {
            length: signed.length.0,
            lines_root: signed.lines_root.0,
            fingerprints_root: signed.fingerprints_root.0,
            pages_root: signed.pages_root.0,
        };
        let header = Header { commitment, signature: Signature(signed.signature.0) };
        let votes = json
            .votes
            .iter()
            .map(|Object(it)| (Validator(it.validator.0), Signature(it.signature.0)));
        let builder = PublicKey(signed.builder_key.0);
        let siblings = json.siblings.iter().map(|hash| hash.0).collect();
        Ok(Self {
            accepted: AcceptedHeader { context, builder, header, votes: votes.collect() },
            offset: json.offset.0 as usize,
            payload: json.payload.0,
            inclusion: Inclusion {
                before: json.before.0.into(),
                after: json.after.0.into(),
                siblings,
            },
            table: json.table.map(|Object(table)| TableColumns {
                offset: 0,
                bytes: table.columns.0,
                siblings: table.siblings.iter().map(|hash| hash.0).collect(),
            }),
            page: json.page.map(|Object(page)| TableColumns {
                offset: page.offset.0 as usize,
                bytes: page.columns.0,
                siblings: page.siblings.iter().map(|hash| hash.0).collect(),
            }),
        })
    }
}
