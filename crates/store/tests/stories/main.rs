//! The stores by themselves, and then under whole nodes in a small net.

mod blobs;
mod checksums;
mod custody;
mod damage;
mod drafts;
mod evidence;
mod net;
mod node;
mod piece_logs;
mod reader;
mod seal;
mod sizes;
mod tall;
mod upkeep;
mod verdicts;

use net::{blob, open};
