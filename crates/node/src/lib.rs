//! Sockets, clock and disk around the protocol, and its HTTP interfaces.

pub mod devchain;
pub mod runtime;
