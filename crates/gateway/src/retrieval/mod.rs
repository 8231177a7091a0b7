//! A gateway's dealings with blobs that are already published: confirming puts, answering gets,
//! proving, and keeping the archive.
//!
//! The archive is a ledger of the chain's decisions, and the only ground for saying that a payload
//! was left out of a slot or was never published. Each module uses only those above it:
//!
//! | Module | What it does |
//! |---|---|
//! | `clock` | is the wall clock, which tests replace |
//! | `shared_work` | lets callers share one read |
//! | `own` | names the namespace of an archive's own puts |
//! | `informants` | chooses among the lists of peers |
//! | `custodians` | runs the protocol's readers, and remembers what they have just read |
//! | `record` | what is remembered of a slot, and its encoding |
//! | `parts` | what gateways give each other of a blob, and its checks |
//! | `sources` | fetches those parts from other gateways |
//! | `archive` | names the objects in the store, and notices damage to them |
//! | `index` | says which records list a digest |
//! | `catalogue` | knows which slots have their record |
//! | `pace` | remembers the most punctual announcement |
//! | `ledger` | turns each decision into a record, unless it contradicts one, and closes old gaps |
//! | `migration` | takes in what earlier versions stored |
//! | `blob` | copies parts of a blob from the custodians to the archive |
//! | `receipts` | keeps a copy of the receipts outside the archive |
//! | `wanted` | says which of others' payloads are kept |
//! | `keeper` | confirms puts, and checks and mends the archive in the background |
//! | `horizon` | finds out how far the ledger must reach before a 404 |
//! | `finder` | answers gets, lists namespaces, and makes proofs |

pub mod archive;
mod blob;
mod catalogue;
pub(crate) mod clock;
pub mod custodians;
pub mod finder;
// They put faults between the private parts, so they are compiled into the crate.
#[cfg(test)]
#[path = "../../tests/histories/mod.rs"]
mod histories;
mod horizon;
pub mod index;
mod informants;
pub mod keeper;
pub mod ledger;
mod migration;
pub mod own;
mod pace;
mod parts;
mod receipts;
mod record;
mod shared_work;
pub mod sources;
pub mod wanted;
