//! Arbitrum Nitro's API for an external provider of data availability, which a gateway serves at `/nitro`.
//!
//! | Module | What it is |
//! |---|---|
//! | `failure` | the errors, some of whose texts Nitro acts on |
//! | `calls` | the JSON-RPC methods and their parameters |
//! | `backend` | what is needed of the gateway |
//! | `contract` | whether a certificate is valid, by the contract's receipts |
//! | `streams` | batches that come in chunks |
//! | `reader`, `writer` | the answers |
//! | `text` | an answer that quotes a batch |
//! | `socket` | a WebSocket's messages |
//! | `routes` | calls over HTTP and WebSocket |
//!
//! Invariant: a certificate is called invalid only if the contract will always say so. Nitro then
//! counts its batch as empty for good, so all that a gateway lacks or cannot reach is "not now".

mod backend;
mod calls;
mod contract;
mod failure;
mod reader;
mod routes;
mod socket;
mod streams;
#[cfg(test)]
mod tests;
mod text;
mod writer;

pub use self::backend::Backend;
pub use self::contract::{Contract, Earlier};
pub use self::routes::{Memory, routes};
