//! The data-availability protocol, free of I/O.
//!
//! Start at [`Machine`], the boundary with the world, then read [`wire::Message`] for what is said.

mod archive;
mod assignment;
mod builder;
mod chain;
mod disk;
mod endpoint;
mod event;
mod fetch;
mod header;
mod identity;
mod machine;
mod node;
mod reader;
pub mod rival;
pub mod seeding;
mod time;
pub mod tuning;
mod verdict;
mod view;
pub mod wire;

pub use assignment::Band;
pub use builder::Builder;
pub use chain::{DevChain, Network, SlotInfo, Tally, VoteError};
pub use disk::{Custody, DiskError, DiskReply, DiskRequest};
pub use endpoint::{Endpoint, Env, LinkRates, Party, Role, Setup};
pub use event::{Counters, Dropped, Event, EventKind, Publication, Purpose};
pub use header::{Header, HeaderId, HeaderTag};
pub use identity::{Contact, Credential, Keys, PublicKey, SecretKey, Signature, Validator};
pub use machine::{Computed, Input, Job, Machine, Op, Output, Work};
pub use node::roll_call::Threshold;
pub use node::{Node, NodeSettings, OnDenial};
pub use reader::{Progress, Read, ReadError, Reader, ReaderSetup, Retrieved};
pub use time::{DEADLINE, NOTICE, RETENTION, SLOT, Time};
pub use verdict::{Heard, Reason, SyncedVerdict, Verdict, Vote};
pub use view::{Book, Custodians, View};
