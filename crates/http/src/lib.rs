//! The one accept loop behind every TCP port: HTTP, a builder's offers and the development chain.
//!
//! A connection is a *stranger's* until its handler has seen a key and calls
//! [`Connection::identify`]. The loop keeps five invariants, whatever is spoken on the port:
//!
//! 1. A new connection is always taken. When there are too many, `ration` closes another, so
//!    nobody can hold a port by coming first, and no handler needs a timeout for safety.
//! 2. Strangers never close or slow a connection that has been identified, and nobody closes one
//!    whose call has been taken on.
//! 3. All that strangers make a port do, TLS handshakes included, takes a quarter of one core at
//!    most. `turns` shares that out by address.
//! 4. Identified connections share the rest by party, in `shares`. They leave room for the process's
//!    own tasks, and for the connections that it [trusts](Connection::trust).
//! 5. A connection ends with the [`Pass`] of its key, whatever it is doing.

mod accept;
pub mod answers;
pub mod budget;
mod gate;
pub mod http;
mod party;
pub mod ration;
mod shares;
pub mod tls;
mod turns;
pub mod uploads;

pub use self::accept::{Connection, Pass, bind, calls_max, serve};
pub use self::party::Party;
