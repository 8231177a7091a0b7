//! The subcommands of `larkspurd`: arguments and output only. The lab's `larkspur` has them too.

mod commands;
pub mod exit;
pub mod remote;

pub use commands::Command;

/// The version of this program, and the commit that it is built from.
pub const VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), "+", env!("LARKSPUR_COMMIT"));
