//! Deploys the settlement contract on Ethereum, and relays a gateway's certificates to it.
//!
//! | Module | What it is |
//! |---|---|
//! | `ethereum` | calls a node |
//! | `report` | what is relayed, and what can go wrong |
//! | `served` | the gateway's answers |
//! | `view` | the contract as of one block, and which blocks have been replaced |
//! | `fees`, `wallet` | prices and signs a transaction |
//! | `outbox` | gets many transactions mined, in order |
//! | `first_term` | chooses the term that a new contract trusts |
//! | `deploy` | makes the contract |
//! | `validator` | sets up a Nitro chain's validator contract |
//! | `relay` | decides what to send |

mod deploy;
mod ethereum;
mod fees;
mod first_term;
mod outbox;
mod relay;
mod report;
mod served;
mod validator;
mod view;
mod wallet;

pub use self::deploy::{Deployed, deploy};
pub use self::ethereum::{Address, Block, Ethereum, EthereumError, Quantity, Transport};
pub use self::first_term::first_term;
pub use self::relay::Relay;
pub use self::report::{Event, Item, RelayError, Unserved};
pub use self::served::{ServedProof, ServedRoot, ServedTerm, Source};
pub use self::validator::{Addition, addition, deploy_validator, provers_contract};
pub use self::view::View;
pub use self::wallet::Wallet;
