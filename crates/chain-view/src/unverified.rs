//! The addresses that a node has been given for validators, whether or not it could prove them.
//!
//! Peers prove their addresses only to those whom the chain has named lately. A node that has left the
//! validator set can still read from them, as anybody can, and finds them here.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError};

use larkspur_protocol::AddressBook;
use larkspur_wire::{Contact, Validator};

/// How many addresses of one validator are kept, since any of them may be a lie.
const ADDRESSES_MAX: usize = 4;
/// How many validators are kept. That is far more than a read needs.
const VALIDATORS_MAX: usize = 16_384;

/// The last few addresses that were heard for each validator.
#[derive(Clone, Debug, Default)]
pub struct Unverified(Arc<Mutex<BTreeMap<Validator, VecDeque<SocketAddr>>>>);

impl Unverified {
    /// Notes an address. Those of numbers that are not known to be in the set get a quarter of the room.
    pub(crate) fn add(&self, Contact { validator, address }: Contact, is_in_set: bool) {
        let mut all = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if is_in_set || all.len() < VALIDATORS_MAX / 4 {
            let addresses = all.entry(validator).or_default();
            addresses.retain(|known| *known != address);
            addresses.truncate(ADDRESSES_MAX - 1);
            addresses.push_front(address);
        }
        if all.len() > VALIDATORS_MAX {
            all.pop_first();
        }
    }

    /// Lists of peers: one with each validator's latest address, one with the address before, and so on.
    pub fn lists(&self) -> Vec<Arc<AddressBook>> {
        // The machine's thread adds addresses, so the lock is held only to copy them.
        let all = self.0.lock().unwrap_or_else(PoisonError::into_inner).clone();
        let list = |age: usize| {
            let contacts = all.iter().filter_map(|(&validator, addresses)| {
                Some(Contact { validator, address: *addresses.get(age)? })
            });
            Arc::new(AddressBook::new(contacts.collect()))
        };
        (0..ADDRESSES_MAX).map(list).collect()
    }
}
