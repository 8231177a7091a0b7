//! Arbitrum Nitro's API for an external provider of data availability, which a gateway serves at `/nitro`.
//!
//! | Module | What it is |
//! |---|---|
//! | `ethereum` | blocks, and the failures of a node |
//! | `rollup` | the validator contract that the chain's prover asks, and its verdicts |
//! | `failure` | the errors, some of whose texts Nitro acts on |
//! | `settlement` | the contract in which batches are stored now |
//! | `calls` | the JSON-RPC methods and their parameters |
//! | `backend` | what is needed of the gateway |
//! | `streams` | batches that come in chunks |
//! | `text` | an answer that quotes a batch |
//! | `reader`, `writer` | the answers |
//! | `routes` | calls over HTTP |
//!
//! Invariant: a batch is called invalid only if the prover's contract has said that it always will be.
//! Nitro then counts it as empty for good, so all that a gateway lacks or cannot reach is "not now".

mod backend;
mod calls;
mod ethereum;
mod failure;
mod reader;
mod rollup;
mod routes;
mod settlement;
mod streams;
#[cfg(test)]
mod tests;
mod text;
mod writer;

pub use self::backend::Backend;
pub use self::rollup::Rollup;
pub use self::routes::{Memory, routes};
