//! Who is who: some nodes numbered from zero, then one builder, on the smallest grid.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};

use bytes::Bytes;
use larkspur_grid::{Axis, Context, Side};
use larkspur_protocol::{AddressBook, LinkRates, Setup, View};
use larkspur_wire::{
    Band, Channel, Contact, DevChain, Identity, Keys, Message, Network, SecretKey, Share,
    SlotBuilder, Time, Timing, Validator, ValidatorSet,
};

/// A validator's number.
pub type Who = usize;

/// Everybody's link.
pub const LINK: LinkRates = LinkRates::new(25_000_000, 50_000_000);

const GENESIS: Time = Time(1_800_000_000_000_000);

/// The keys, the contacts and the chain of one network.
pub struct Population {
    pub network: Network,
    pub chain: DevChain,
    pub keys: Vec<Arc<dyn Keys>>,
    pub contacts: Vec<Contact>,
    pub builder: Who,
    pub book: Arc<AddressBook>,
    nonce: AtomicU16,
}

impl Population {
    /// `nodes` nodes with real keys, half of whom vote.
    pub fn new(nodes: usize) -> Self {
        let addresses = (0..=nodes).map(|who| ([10, 0, 0, 1], 1000 + who as u16).into());
        Self::with(addresses.collect(), |seed| Arc::new(SecretKey::from_seed(&seed)))
    }

    /// A node at each address but the last, which is the builder's.
    pub fn with(addresses: Vec<SocketAddr>, make_keys: fn([u8; 32]) -> Arc<dyn Keys>) -> Self {
        let builder = addresses.len() - 1;
        let network = Network {
            blob_bytes: None,
            timing: Timing::DEFAULT,
            chain: [1; 32],
            side: Side::MIN,
            committee: builder as u32 / 2,
            samples: 12,
            band_custodians: 1,
            // A few dozen nodes in four bands are too few to be sure of anything if most collude.
            colluders_max: if builder < 256 {
                Share::at_least(0.0).unwrap()
            } else {
                Network::COLLUDERS_MAX
            },
            member_down_mbit: Network::MEMBER_DOWN_MBIT,
        };
        let keys: Vec<_> = (0..=builder).map(|who| make_keys(seed("key", who))).collect();
        let contact = |(who, address)| Contact { validator: Validator(who as u32), address };
        let contacts: Vec<_> = addresses.into_iter().enumerate().map(contact).collect();
        let Contact { validator, address } = contacts[builder];
        let builders = vec![SlotBuilder { validator, key: keys[builder].public(), address }];
        let chain = DevChain { seed: [2; 32], network, genesis: GENESIS, builders, sets: vec![] };
        let book = Arc::new(AddressBook::new(contacts[..builder].to_vec()));
        Self { network, chain, keys, contacts, builder, book, nonce: AtomicU16::new(0) }
            .with_set(0, 0..builder)
    }

    /// The same network, whose validators are `members` from `first_slot` on.
    pub fn with_set(mut self, first_slot: u64, members: impl IntoIterator<Item = Who>) -> Self {
        let set = ValidatorSet::new(first_slot, members.into_iter().map(|who| self.identity(who)));
        self.chain.sets.retain(|set| set.first_slot() < first_slot);
        self.chain.sets.push(Arc::new(set.expect("the members are distinct")));
        self
    }

    /// The same network, with this slot, deadline and notice in milliseconds.
    pub fn with_timing(mut self, [slot, deadline, notice]: [u64; 3]) -> Self {
        self.network.timing =
            Timing::new(slot, deadline, Some(notice), 3600).expect("a valid timing");
        self.chain.network = self.network;
        self
    }

    pub fn identity(&self, who: Who) -> Identity {
        Identity { validator: Validator(who as u32), key: self.keys[who].public() }
    }

    pub fn nodes(&self) -> std::ops::Range<Who> {
        0..self.builder
    }

    pub fn address(&self, who: Who) -> SocketAddr {
        self.contacts[who].address
    }

    pub fn at(&self, address: SocketAddr) -> Option<Who> {
        self.contacts.iter().position(|contact| contact.address == address)
    }

    pub fn context(&self, slot: u64) -> Context {
        // The slot's own context would cost a draw of its committee, and stories ask for thousands.
        let (Network { chain, side, .. }, validators) = (self.network, self.chain.validators(slot));
        let randomness = DevChain::randomness(&self.chain.seed, slot);
        Context {
            bands: self.network.bands(validators),
            version: validators.version(),
            ..Context::square(chain, slot, randomness, side)
        }
    }

    pub fn committee(&self, slot: u64) -> Vec<Who> {
        self.chain.slot(slot).committee.iter().map(|member| member.0 as Who).collect()
    }

    pub fn column_band(&self, who: Who, slot: u64) -> Band {
        Band::assigned(&self.context(slot), &self.keys[who].public(), Axis::Column)
    }

    /// The other custodians of a node's column band.
    pub fn mates(&self, who: Who, slot: u64) -> Vec<Who> {
        let band = self.column_band(who, slot);
        self.nodes().filter(|&it| it != who && self.column_band(it, slot) == band).collect()
    }

    /// What `who` starts with, knowing those nodes for which `knows` is true.
    pub fn setup(&self, who: Who, knows: impl FnMut(Who) -> bool) -> Setup {
        Setup {
            network: self.network,
            keys: self.keys[who].clone(),
            me: self.identity(who),
            addresses: self.address(who).into(),
            view: View::new(self.book.clone(), knows),
            link: LINK,
            secret: seed("secret", who),
        }
    }

    /// A new datagram with `message`, as `from` would send it in `epoch`.
    pub fn datagram(&self, from: Who, to: Who, epoch: u64, message: &Message) -> Bytes {
        self.datagram_as(from, to, epoch, message, Validator(from as u32))
    }

    /// The same, but claiming to be from `sender`.
    pub fn datagram_as(
        &self,
        from: Who,
        to: Who,
        epoch: u64,
        message: &Message,
        sender: Validator,
    ) -> Bytes {
        let secret = self.keys[from].shared(&self.keys[to].public()).expect("a sound key");
        let nonce = self.nonce.fetch_add(1, Ordering::Relaxed);
        let (chain, recipient) = (self.network.chain, Validator(to as u32));
        Channel { secret, chain, sender, recipient }.encode(epoch, nonce, message)
    }
}

fn seed(purpose: &str, who: Who) -> [u8; 32] {
    blake3::derive_key(purpose, &(who as u64).to_le_bytes())
}
