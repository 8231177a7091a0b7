//! The peers that one node knows of.
//!
//! No two views need agree. A view starts as part of an [`AddressBook`], which many nodes in one
//! process can share, and grows as validators prove their addresses. It holds only addresses: the
//! chain says who the validators are, and what their keys are.
//!
//! Invariant: a view sends to one address at most for each validator.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError};

use fixedbitset::FixedBitSet;
use larkspur_grid::Context;
use larkspur_wire::{Contact, Network, Validator, ValidatorSet};
use rand::{Rng, RngExt};
use rustc_hash::FxHashMap;

use super::Custodians;
use crate::tuning::endpoint::ROSTERS_KEPT;

/// A fixed list of contacts whose addresses are trusted.
#[derive(Debug, Default)]
pub struct AddressBook {
    contacts: Vec<Contact>,
    places: FxHashMap<Validator, u32>,
    rosters: Mutex<VecDeque<(RosterKey, Custodians)>>,
}

/// What a cached roster was computed for: a slot's context, and the first slot of its validator
/// set.
type RosterKey = (Context, u64);

impl AddressBook {
    /// A book of these contacts, in this order.
    pub fn new(contacts: Vec<Contact>) -> Self {
        let places = contacts.iter().map(|contact| contact.validator).zip(0..).collect();
        Self { contacts, places, ..Self::default() }
    }

    /// Its contacts.
    pub fn contacts(&self) -> &[Contact] {
        &self.contacts
    }

    /// The contact of `validator`, if it has one.
    pub fn get(&self, validator: Validator) -> Option<&Contact> {
        Some(&self.contacts[self.place(validator)?])
    }

    /// How many of `validators` it has an address for, [measured by stake](ValidatorSet::equivalent_of).
    pub fn count_among(&self, validators: &ValidatorSet) -> usize {
        validators.equivalent_of(self.contacts.iter().map(|contact| contact.validator))
    }

    fn place(&self, validator: Validator) -> Option<usize> {
        // Most books are numbered from zero, and then no look-up is needed.
        let guess = validator.0 as usize;
        if self.contacts.get(guess).is_some_and(|it| it.validator == validator) {
            return Some(guess);
        }
        self.places.get(&validator).map(|&place| place as usize)
    }

    fn roster(
        &self,
        network: &Network,
        context: &Context,
        validators: &ValidatorSet,
    ) -> Custodians {
        let mut rosters = self.rosters.lock().unwrap_or_else(PoisonError::into_inner);
        let key = (*context, validators.first_slot());
        if let Some((_, roster)) = rosters.iter().find(|(known, _)| *known == key) {
            return roster.clone();
        }
        let roster = Custodians::new(network, context, validators);
        rosters.truncate(ROSTERS_KEPT - 1);
        rosters.push_front((key, roster.clone()));
        roster
    }
}

/// A peer that is not in the view's part of the book.
#[derive(Clone, Debug)]
struct Learned {
    contact: Contact,
    /// How many more bytes it may be sent while its address is unproven, or `None` once that is
    /// validated.
    credit_bytes: Option<usize>,
}

/// The peers that one node knows of.
#[derive(Clone, Debug)]
pub struct View {
    book: Arc<AddressBook>,
    listed: FixedBitSet,
    learned: FxHashMap<Validator, Learned>,
    /// The second address of each dual-stack peer, in the IP family that this view does not use for
    /// it. It is unproven, and is kept only to be passed on.
    second_addresses: FxHashMap<Validator, SocketAddr>,
}

impl View {
    /// A view of the contacts at those places of `book` for which `lists` is true.
    pub fn new(book: Arc<AddressBook>, mut lists: impl FnMut(usize) -> bool) -> Self {
        let size = book.contacts.len();
        let mut listed = FixedBitSet::with_capacity(size);
        listed.extend((0..size).filter(|&place| lists(place)));
        Self { book, listed, learned: FxHashMap::default(), second_addresses: FxHashMap::default() }
    }

    /// Every peer whose address is validated, whichever slots it has a part in.
    pub fn contacts(&self) -> impl Iterator<Item = &Contact> {
        self.listed.ones().map(|place| &self.book.contacts[place]).chain(self.learned_contacts())
    }

    /// The unproven addresses that peers have named in the IP family that this view does not use
    /// for them.
    pub fn second_contacts(&self) -> impl Iterator<Item = Contact> {
        self.second_addresses.iter().map(|(&validator, &address)| Contact { validator, address })
    }

    /// Those of `validators` whose address is validated, in ascending order.
    pub fn peers(&self, validators: &ValidatorSet) -> impl Iterator<Item = Validator> {
        validators.numbers().iter().copied().filter(|&peer| self.is_validated(peer))
    }

    /// A peer's contact, whether or not its address is validated.
    pub fn contact(&self, peer: Validator) -> Option<&Contact> {
        match self.listed_place(peer) {
            Some(place) => Some(&self.book.contacts[place]),
            None => self.learned.get(&peer).map(|learned| &learned.contact),
        }
    }

    /// Whether `peer` is known, and known to be at its address.
    pub fn is_validated(&self, peer: Validator) -> bool {
        self.listed_place(peer).is_some()
            || self.learned.get(&peer).is_some_and(|learned| learned.credit_bytes.is_none())
    }

    /// The address of `peer`, if it is known to be there.
    pub fn validated_address(&self, peer: Validator) -> Option<SocketAddr> {
        self.address(peer).filter(|_| self.is_validated(peer))
    }

    /// One of [`View::peers`], at random and by stake, without going through them all.
    pub fn draw(&self, rng: &mut impl Rng, among: &ValidatorSet) -> Option<Validator> {
        let first = among.owner_of(rng.random_range(0..among.total_stake() as usize) as u64);
        let (before, after) = among.numbers().split_at(among.index_of(first)?);
        after.iter().chain(before).copied().find(|&peer| self.is_validated(peer))
    }

    /// Who keeps which band in the slot of `context`, whose validators are `validators`.
    pub fn custodians(
        &self,
        network: &Network,
        context: &Context,
        validators: &ValidatorSet,
    ) -> Custodians {
        self.book.roster(network, context, validators)
    }

    /// Adds a peer whose address has been checked, or moves a known one.
    pub fn add_validated(&mut self, contact: Contact) {
        let peer = contact.validator;
        self.forget(peer);
        match self.book.place(peer).filter(|&place| self.book.contacts[place] == contact) {
            Some(place) => self.listed.insert(place),
            None => self.learn(contact, None),
        }
    }

    /// Notes which address `peer` has named in its other IP family, if any.
    pub(crate) fn set_second_address(&mut self, peer: Validator, address: Option<SocketAddr>) {
        match address {
            Some(address) => self.second_addresses.insert(peer, address),
            None => self.second_addresses.remove(&peer),
        };
    }

    /// Lets `bytes` more be sent to a peer whose address is not yet validated.
    pub(crate) fn credit(&mut self, contact: Contact, bytes: usize) {
        let peer = contact.validator;
        if self.is_validated(peer) {
            return;
        }
        let known = self.learned.get(&peer).filter(|learned| learned.contact == contact);
        let credit_bytes = known.and_then(|learned| learned.credit_bytes).unwrap_or(0);
        self.learn(contact, Some(credit_bytes + bytes));
    }

    /// Whether `bytes` may be sent to `peer`. If so they are taken from its credit.
    pub(crate) fn spend(&mut self, peer: Validator, bytes: usize) -> bool {
        if self.listed_place(peer).is_some() {
            return true;
        }
        match self.learned.get_mut(&peer).map(|learned| &mut learned.credit_bytes) {
            Some(None) => true,
            Some(Some(credit)) if *credit >= bytes => {
                *credit -= bytes;
                true
            }
            _ => false,
        }
    }

    /// Takes `peer` out of the view.
    pub(crate) fn forget(&mut self, peer: Validator) {
        if let Some(place) = self.listed_place(peer) {
            self.listed.set(place, false);
        }
        self.learned.remove(&peer);
    }

    /// Forgets the learned peers for which `is_named` is false, so that a view stays bounded.
    pub(crate) fn retain(&mut self, is_named: impl Fn(Validator) -> bool) {
        self.learned.retain(|&peer, _| is_named(peer));
        self.second_addresses.retain(|&peer, _| is_named(peer));
    }

    /// A peer's address, whether or not it is validated.
    pub fn address(&self, peer: Validator) -> Option<SocketAddr> {
        self.contact(peer).map(|contact| contact.address)
    }

    fn learn(&mut self, contact: Contact, credit_bytes: Option<usize>) {
        debug_assert!(self.listed_place(contact.validator).is_none(), "a peer has one address");
        self.learned.insert(contact.validator, Learned { contact, credit_bytes });
    }

    fn listed_place(&self, peer: Validator) -> Option<usize> {
        self.book.place(peer).filter(|&place| self.listed[place])
    }

    fn learned_contacts(&self) -> impl Iterator<Item = &Contact> {
        let validated = self.learned.values().filter(|learned| learned.credit_bytes.is_none());
        validated.map(|learned| &learned.contact)
    }
}
