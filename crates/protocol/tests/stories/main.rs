//! The protocol's behaviour, told as stories on a small network with virtual time and real keys.
//!
//! Every test goes through [`larkspur_protocol::Machine`] and the wire, as a driver would.

mod addresses;
mod budgets;
mod builder;
mod chain;
mod clock_steps;
mod dripping;
mod endpoint;
mod finding_holders;
mod fooled;
mod handing_on;
mod holding;
mod margins;
mod mates;
mod mischief;
mod network_keys;
mod overlap;
mod quota;
mod readiness;
mod repeated_votes;
mod restarts;
mod resuming;
mod retimed_slot;
mod roll_call;
mod samples;
mod serving;
mod short_deadline;
mod slot;
mod slow_disk;
mod stake_splits;
mod stakes;
mod straight;
mod streaming;
mod support;
mod terms;
mod validators;
mod view;
