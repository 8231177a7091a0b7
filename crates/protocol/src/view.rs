//! The peers that one node knows of.
//!
//! No two views need agree. A view starts as part of a [`Book`], which many nodes in one process
//! can share, and grows as strangers show their credentials and prove their addresses.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use fixedbitset::FixedBitSet;
use larkspur_grid::Context;
use rand::seq::SliceRandom;
use rand::{Rng, RngExt};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::tuning::{AMPLIFICATION_MAX, PEERS_LEARNED_MAX, ROSTERS_KEPT};
use crate::{Band, Contact, Validator};

/// A fixed list of contacts whose credentials and addresses are trusted.
#[derive(Debug, Default)]
pub struct Book {
    contacts: Vec<Contact>,
    places: FxHashMap<Validator, u32>,
    /// Sorted short hashes of the contacts' addresses.
    addresses: OnceLock<Vec<u32>>,
    rosters: Mutex<VecDeque<(Context, Arc<Roster>)>>,
}

/// Who keeps each band in one slot: places in a book.
type Roster = FxHashMap<Band, Vec<u32>>;

impl Book {
    /// A book of these contacts, in this order.
    pub fn new(contacts: Vec<Contact>) -> Self {
        let places = contacts.iter().map(|contact| contact.credential.validator).zip(0..).collect();
        Self { contacts, places, ..Self::default() }
    }

    /// Its contacts.
    pub fn contacts(&self) -> &[Contact] {
        &self.contacts
    }

    fn place(&self, validator: Validator) -> Option<usize> {
        // Most books are numbered from zero, and then no look-up is needed.
        let guess = validator.0 as usize;
        if self.contacts.get(guess).is_some_and(|it| it.credential.validator == validator) {
            return Some(guess);
        }
        self.places.get(&validator).map(|&place| place as usize)
    }

    fn roster(&self, context: &Context) -> Arc<Roster> {
        let mut rosters = self.rosters.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, roster)) = rosters.iter().find(|(known, _)| known == context) {
            return roster.clone();
        }
        let mut roster = Roster::default();
        for (contact, place) in self.contacts.iter().zip(0..) {
            for band in Band::both_assigned(context, &contact.credential.key) {
                roster.entry(band).or_default().push(place);
            }
        }
        let roster = Arc::new(roster);
        rosters.truncate(ROSTERS_KEPT - 1);
        rosters.push_front((*context, roster.clone()));
        roster
    }
}

/// A peer that is not in the view's part of the book.
#[derive(Clone, Debug)]
struct Learned {
    contact: Contact,
    /// How many more bytes it may be sent, until its address is validated.
    credit_bytes: Option<usize>,
    acquainted: bool,
}

/// The peers that one node knows of.
#[derive(Clone, Debug)]
pub struct View {
    book: Arc<Book>,
    listed: FixedBitSet,
    /// Listed peers that have sent us a sealed packet, and so need not be shown our credential.
    acquainted: FixedBitSet,
    learned: FxHashMap<Validator, Learned>,
    learned_order: VecDeque<Validator>,
}

impl View {
    /// A view of the contacts at those places of `book` for which `lists` is true.
    pub fn new(book: Arc<Book>, mut lists: impl FnMut(usize) -> bool) -> Self {
        let size = book.contacts.len();
        let mut listed = FixedBitSet::with_capacity(size);
        listed.extend((0..size).filter(|&place| lists(place)));
        let acquainted = FixedBitSet::with_capacity(size);
        Self { book, listed, acquainted, learned: Default::default(), learned_order: [].into() }
    }

    /// Every peer whose address is validated.
    pub fn contacts(&self) -> impl Iterator<Item = &Contact> {
        self.listed.ones().map(|place| &self.book.contacts[place]).chain(self.learned_contacts())
    }

    /// Up to `count` of those peers, drawn at random and in random order.
    pub fn pick(&self, rng: &mut impl Rng, count: usize) -> Vec<Validator> {
        let mut peers: Vec<_> = self.contacts().map(|it| it.credential.validator).collect();
        peers.partial_shuffle(rng, count).0.to_vec()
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

    /// A random peer whose address is validated, without going through them all.
    pub fn draw(&self, rng: &mut impl Rng) -> Option<Validator> {
        let listed = self.book.contacts.len();
        let start = rng.random_range(0..(listed + self.learned_order.len()).max(1));
        let places = (start..listed + self.learned_order.len()).chain(0..start);
        let mut peers = places.map(|place| match self.book.contacts.get(place) {
            Some(contact) => contact.credential.validator,
            None => self.learned_order[place - listed],
        });
        peers.find(|&peer| self.is_validated(peer))
    }

    /// Whether the book has a validator at `address`. A false "yes" is as rare as one in 400,000.
    pub fn lists_address(&self, address: SocketAddr) -> bool {
        let short = |address| FxBuildHasher.hash_one(address) as u32;
        let addresses = self.book.addresses.get_or_init(|| {
            let mut all: Vec<_> = self.book.contacts.iter().map(|it| short(it.address)).collect();
            all.sort_unstable();
            all
        });
        addresses.binary_search(&short(address)).is_ok()
    }

    /// Who keeps which band in the slot of `context`.
    pub fn custodians(&self, context: &Context) -> Custodians {
        let mut learned = FxHashMap::<Band, Vec<Validator>>::default();
        for Contact { credential, .. } in self.learned_contacts() {
            for band in Band::both_assigned(context, &credential.key) {
                learned.entry(band).or_default().push(credential.validator);
            }
        }
        Custodians { roster: self.book.roster(context), learned }
    }

    /// Adds a peer whose credential and address have both been checked, or moves a known one.
    pub fn add_validated(&mut self, contact: Contact) {
        let peer = contact.credential.validator;
        let acquainted = self.is_acquainted(peer);
        self.forget(peer);
        match self.book.place(peer).filter(|&place| self.book.contacts[place] == contact) {
            Some(place) => self.listed.insert(place),
            None => self.learn(contact, None),
        }
        self.set_acquainted(peer, acquainted);
    }

    /// Notes `bytes` from a peer whose credential has been checked. If its address is not yet
    /// validated, they earn it the right to be sent three times as much there.
    pub(crate) fn credit(&mut self, contact: Contact, bytes: usize) {
        let peer = contact.credential.validator;
        if self.is_validated(peer) {
            return;
        }
        let known = self.learned.get(&peer).filter(|learned| learned.contact == contact);
        let credit_bytes = known.and_then(|learned| learned.credit_bytes).unwrap_or(0);
        self.learn(contact, Some(credit_bytes + AMPLIFICATION_MAX * bytes));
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

    /// Whether `peer` is known to have our credential.
    pub fn is_acquainted(&self, peer: Validator) -> bool {
        match self.listed_place(peer) {
            Some(place) => self.acquainted[place],
            None => self.learned.get(&peer).is_some_and(|learned| learned.acquainted),
        }
    }

    pub(crate) fn set_acquainted(&mut self, peer: Validator, acquainted: bool) {
        if let Some(place) = self.listed_place(peer) {
            self.acquainted.set(place, acquainted);
        } else if let Some(learned) = self.learned.get_mut(&peer) {
            learned.acquainted = acquainted;
        }
    }

    /// Takes `peer` out of the view.
    pub(crate) fn forget(&mut self, peer: Validator) {
        if let Some(place) = self.listed_place(peer) {
            self.listed.set(place, false);
        } else if self.learned.remove(&peer).is_some() {
            // It was most likely learned a moment ago.
            let place = self.learned_order.iter().rposition(|&other| other == peer);
            self.learned_order.remove(place.expect("every learned peer is in the order"));
        }
    }

    /// A peer's address, whether or not it is validated.
    pub fn address(&self, peer: Validator) -> Option<SocketAddr> {
        self.contact(peer).map(|contact| contact.address)
    }

    fn learn(&mut self, contact: Contact, credit_bytes: Option<usize>) {
        let peer = contact.credential.validator;
        let acquainted = self.is_acquainted(peer);
        if self.learned.insert(peer, Learned { contact, credit_bytes, acquainted }).is_none() {
            self.learned_order.push_back(peer);
        }
        if self.learned_order.len() > PEERS_LEARNED_MAX
            && let Some(oldest) = self.learned_order.pop_front()
        {
            self.learned.remove(&oldest);
        }
    }

    fn listed_place(&self, peer: Validator) -> Option<usize> {
        self.book.place(peer).filter(|&place| self.listed[place])
    }

    fn learned_contacts(&self) -> impl Iterator<Item = &Contact> {
        let validated = self.learned.values().filter(|learned| learned.credit_bytes.is_none());
        validated.map(|learned| &learned.contact)
    }
}

/// Who keeps which band in one slot.
#[derive(Clone, Debug)]
pub struct Custodians {
    roster: Arc<Roster>,
    learned: FxHashMap<Band, Vec<Validator>>,
}

impl Custodians {
    /// The custodians of `band` that `view` knows of. A node is not in its own view.
    pub fn of(&self, view: &View, band: Band) -> Vec<Validator> {
        let places = self.roster.get(&band).into_iter().flatten().map(|&place| place as usize);
        let listed = places.filter(|&place| view.listed[place]);
        let learned = self.learned.get(&band).into_iter().flatten().copied();
        listed.map(|place| view.book.contacts[place].credential.validator).chain(learned).collect()
    }
}
