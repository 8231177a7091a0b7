//! Whom a node asks for addresses and for reports on the chain.
//!
//! Anybody can make a record that names a validator and its proven address, and anybody can remove a
//! record from discv5's table. So a record that has spoken from that IP address is kept here.
//!
//! Invariant: there is one record for each validator, and one that is untried never replaces one
//! that has spoken.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard, PoisonError};

use discv5::Enr;
use larkspur_protocol::AddressBook;
use larkspur_wire::{Contact, Validator};
use rand::seq::SliceRandom;

use super::record;

/// The records of validators that have spoken, and have not failed to answer since.
#[derive(Debug, Default)]
pub struct Informants(Mutex<BTreeMap<Validator, Enr>>);

impl Informants {
    /// Notes that the owner of `record` has just spoken `from` an address, or has failed to answer.
    pub fn note(&self, record: &Enr, from: Option<SocketAddr>, peers: &AddressBook) {
        let Some(owner) = owner(record, peers) else { return };
        let mut spoken = self.spoken();
        if from.is_some_and(|it| it.ip().to_canonical() == owner.address.ip()) {
            spoken.insert(owner.validator, record.clone());
        } else if from.is_none() && spoken.get(&owner.validator) == Some(record) {
            spoken.remove(&owner.validator);
        }
    }

    /// A record for as many of `peers` as can be, in random order. One that has not spoken gets any
    /// of the `untried` that name it.
    pub fn among(&self, peers: &AddressBook, mut untried: Vec<Enr>) -> Vec<Enr> {
        untried.shuffle(&mut rand::rng());
        let mut spoken = self.spoken();
        spoken.retain(|_, record| owner(record, peers).is_some());
        let named = untried.into_iter().filter_map(|it| Some((owner(&it, peers)?.validator, it)));
        let mut records: BTreeMap<_, _> = named.collect();
        records.extend(spoken.clone());
        let mut records: Vec<_> = records.into_values().collect();
        records.shuffle(&mut rand::rng());
        records
    }

    fn spoken(&self) -> MutexGuard<'_, BTreeMap<Validator, Enr>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The validator that `record` names, if that has proven an address of the record, and the record
/// has a port for discovery at the same IP address.
fn owner(record: &Enr, peers: &AddressBook) -> Option<Contact> {
    let contact = record::contacts(record).find(|it| peers.get(it.validator) == Some(it))?;
    let port = if contact.address.is_ipv4() { record.udp4() } else { record.udp6() };
    port.map(|_| contact)
}
