//! Signs for settlement in a validator, and gathers the certificates in a gateway.
//!
//! The chain names each term, and carries the signers' *shares* as it carries votes. A process that is
//! told of no term does nothing here. `larkspur-settlement` has the formats.
//!
//! | Module | What it is |
//! |---|---|
//! | `roster` | a term as the chain names it, and the signers that are drawn for it |
//! | `share` | one signer's signature, and the pool in which those add up |
//! | `pacing` | keeps all work away from a slot's deadline, and spaces out retries |
//! | `desk` | what a process has heard from the chain, and has to say to it |
//! | `pledges` | a signer's record of what it has signed |
//! | `leaver` | how a signer that is no validator any more gets blobs |
//! | `signer` | a validator's part |
//! | `collector` | a gateway's part |

mod collector;
mod desk;
mod leaver;
mod pacing;
mod pledges;
mod roster;
mod share;
mod signer;
#[cfg(test)]
mod tests;

pub use self::collector::{Collector, Lacking, Status};
pub use self::desk::{Desk, TermRefusal};
pub use self::roster::{CandidateJson, RegistrationJson, Roster, TermJson};
pub use self::share::{Intake, Share};
pub use self::signer::{Holdings, Signer};
