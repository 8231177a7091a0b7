//! A node's HTTP interface, all on one port.
//!
//! | Routes | For | Served |
//! |---|---|---|
//! | `public`: `/health`, `/metrics`, `/v1/...` | operators, readers and newcomers | always |
//! | `alt_da`: `/put`, `/get`, with `durable_puts`, `namespaces` and `settlement` | rollups | by a gateway, to those whom `access` lets in |
//! | `nitro`: `/nitro` | Arbitrum chains | likewise, with `gateway.nitro` |
//! | `page`: `/`, `/v1/slots` | people with a browser | by a gateway |
//! | `chain`: `/chain/v1/...` | a consensus client | with a JWT secret |
//!
//! `openapi.yaml`, beside this file, describes them all, and is served too. Every error is JSON of
//! the form `{code, message}`.

pub(crate) mod access;
pub(crate) mod alt_da;
mod blobs;
pub(crate) mod chain;
mod client;
mod confirmations;
mod decisions;
mod durable_puts;
mod evidence;
mod fence;
pub(crate) mod frame_order;
mod history;
pub mod jwt;
mod lenient;
pub(crate) mod limits;
mod namespaces;
mod nitro;
mod notices;
pub(crate) mod page;
pub(crate) mod parameters;
mod payloads;
pub(crate) mod public;
pub(crate) mod session;
mod settlement;
pub(crate) mod slots;
mod terms;

pub use larkspur_client::ClientError;

pub use self::client::Client;
pub use self::public::About;
