//! A node, a builder or a gateway as an operator runs it: one [`Config`], one process, until a
//! signal.
//!
//! `member` runs a node or a builder, and `gateway` a gateway that is neither. `frontend` is what
//! they share. Everything that can be wrong with a configuration is found before any of them
//! starts.

mod access;
mod archive;
mod capacity;
mod chain_feed;
mod checkup;
mod colluders_mark;
pub mod config;
mod data_dir;
mod duties;
pub mod files;
mod frontend;
mod gateway;
pub mod key;
mod location;
mod log;
mod member;
mod network_keys;
mod outlook;
mod peers;
mod publishing;
mod reload;
mod resume;
mod signals;
mod signing;
mod survey;
mod taken;
mod twin;
mod versions;

pub use self::archive::{adopt_archive, begin_ledger};
pub use self::chain_feed::{ChainFeed, History, Settling};
pub use self::checkup::examine;
pub use self::config::Config;
pub use self::gateway::run_gateway;
pub use self::member::{run_builder, run_node};
pub use self::signing::registration as signer_registration;
pub use crate::error::{InvalidSetting, RunError};
