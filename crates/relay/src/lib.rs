//! Deploys the settlement contract on Ethereum, and relays a gateway's certificates to it.
//!
//! `ethereum` calls a node, `wallet` sends transactions, `served` has the gateway's answers, and
//! `relay` decides what to send.

mod ethereum;
mod relay;
mod served;
mod wallet;

pub use self::ethereum::{Address, Block, Ethereum, EthereumError, Quantity};
pub use self::relay::{Item, Relay, RelayError, Source, Unserved, deploy};
pub use self::served::{ServedProof, ServedRoot, ServedTerm};
pub use self::wallet::{Mined, Wallet};
