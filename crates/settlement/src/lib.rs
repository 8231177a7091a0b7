//! What lets Ethereum check that a payload was published. Nothing here does I/O or reads a clock.
//!
//! For each [`Term`], [`Signers`] are drawn by stake. They sign [`Statement`]s: the root of each
//! slot's true [`Listings`], and the term that follows theirs. Signatures of over five sixths of
//! their weight make a [`Certificate`]. The contract in `contracts/` takes certificates, and then
//! verifies a [`PayloadProof`] against a root. [`Checker`] does the same in Rust.
//!
//! | Module | What it is |
//! |---|---|
//! | `bls` | keys, signatures and proofs of possession |
//! | `tree` | the Keccak tree over signers, listings and chunks |
//! | `term`, `signers` | who signs, and the summary of them that the contract follows |
//! | `certificate` | what they sign, and the check of their signatures |
//! | `listings`, `chunks` | proofs of a payload, and of 32 bytes of it |
//! | `nitro` | the certificate that an Arbitrum chain posts for a batch |
//! | `checker` | the contract's state and rules |
//! | [`abi`] | the contract's code, its calldata and its answers |
//!
//! `spec/settlement.md` has the formats. Their integers are big-endian, as the EVM's are.

pub mod abi;
mod bls;
mod certificate;
mod checker;
mod chunks;
mod listings;
mod nitro;
mod refusal;
mod signers;
mod term;
mod tree;

pub use self::bls::{PublicKey, Registration, SecretKey, Signature};
pub use self::certificate::{Certificate, Statement, Subject};
pub use self::checker::Checker;
pub use self::chunks::open_payload;
pub use self::listings::{Listings, PayloadProof};
pub use self::nitro::{NitroCertificate, Receipt};
pub use self::refusal::Refusal;
pub use self::signers::{SEATS, Signer, Signers};
pub use self::term::{Term, TermId};
pub use self::tree::{Hash, keccak};
