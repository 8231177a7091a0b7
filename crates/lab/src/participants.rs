//! What each node, builder and reader of a run is given: its keys, its view and the chain.
//!
//! The simulator and the devnet both come here, so they cannot differ in what a node is told.
//! They differ only in their addresses and in their kind of [`Keys`].

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, OnceLock};

use larkspur_protocol::{AddressBook, LinkRates, Setup, View};
use larkspur_wire::{
    Addresses, Contact, DevChain, Identity, Keys, PublicKey, SecretKey, SlotBuilder, Time,
    Validator,
};
use rustc_hash::FxHashSet;

use crate::population::{Population, Who};
use crate::sharing::{Pooled, SharedPieces};

/// Makes keys from their seed.
pub type MakeKeys = fn(&[u8; 32]) -> Arc<dyn Keys>;

/// Real Ed25519 and X25519.
pub fn real_keys(seed: &[u8; 32]) -> Arc<dyn Keys> {
    Arc::new(SecretKey::from_seed(seed))
}

/// The seed from which `make_keys` makes the keys of `who`.
pub fn key_seed(population: &Population, who: Who, make_keys: MakeKeys) -> [u8; 32] {
    population.key_seed(who, |seed| make_keys(seed).public())
}

/// Everybody's public key and address: the members by number, and then the builders.
///
/// With real keys this takes a multiplication for each, so a devnet makes it once on each host.
#[derive(Clone, Debug)]
pub struct Directory(pub Vec<(PublicKey, SocketAddr)>);

impl Directory {
    /// Works out everybody's public key.
    pub fn new(
        population: &Population,
        make_keys: MakeKeys,
        address: impl Fn(Who) -> SocketAddr,
    ) -> Self {
        let everybody = (0..population.members())
            .map(Who::Node)
            .chain((0..population.builders()).map(Who::Builder));
        Self(
            everybody
                .map(|who| {
                    (make_keys(&key_seed(population, who, make_keys)).public(), address(who))
                })
                .collect(),
        )
    }
}

/// The keys, addresses and views of everybody in one run, and the chain that they follow.
pub struct Participants {
    population: Arc<Population>,
    chain: DevChain,
    book: Arc<AddressBook>,
    /// The builders by number. On the chain they are numbered after the members.
    builders: Vec<Contact>,
    /// Everybody's public key, by number on the chain.
    public_keys: Vec<PublicKey>,
    make_keys: MakeKeys,
    /// Keys that were made ahead of time.
    prepared: BTreeMap<Who, Arc<dyn Keys>>,
    shared_pieces: Option<Arc<SharedPieces>>,
    pooled: Arc<Pooled>,
    colluders: OnceLock<Arc<FxHashSet<SocketAddr>>>,
}

impl std::fmt::Debug for Participants {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Participants").field("chain", &self.chain).finish_non_exhaustive()
    }
}

impl Participants {
    /// The participants of a run whose slot 0 starts at `genesis` on the true clock.
    pub fn new(
        population: Arc<Population>,
        directory: Directory,
        genesis: Time,
        make_keys: MakeKeys,
    ) -> Self {
        let (network, turns) =
            (population.network(), population.scenario().links.builder_city.len());
        let (public_keys, addresses): (Vec<_>, Vec<_>) = directory.0.into_iter().unzip();
        let contact = |(address, number)| Contact { validator: Validator(number), address };
        let mut members: Vec<_> = addresses.into_iter().zip(0..).map(contact).collect();
        let builders = members.split_off(population.members() as usize);
        let turns = (0..turns as u64).map(|slot| {
            let Contact { validator, address } = builders[population.builder_of(slot) as usize];
            SlotBuilder { validator, key: public_keys[validator.0 as usize], address }
        });
        let key_of = |validator: Validator| public_keys[validator.0 as usize];
        let set = |first_slot| Arc::new(population.validator_set(first_slot, key_of));
        let sets = population.scenario().first_slots().into_iter().map(set).collect();
        let chain = DevChain {
            seed: population.chain_seed(),
            network,
            genesis,
            builders: turns.collect(),
            sets,
        };
        Self {
            population,
            chain,
            book: Arc::new(AddressBook::new(members)),
            builders,
            public_keys,
            make_keys,
            prepared: BTreeMap::new(),
            shared_pieces: None,
            pooled: Arc::default(),
            colluders: OnceLock::new(),
        }
    }

    /// Gives `who` this very copy of its keys, with all that they have agreed on already.
    pub fn with_keys(mut self, who: Who, keys: Arc<dyn Keys>) -> Self {
        self.prepared.insert(who, keys);
        self
    }

    /// Has all the nodes that it makes keep one copy of each piece between them.
    pub fn sharing_pieces(self) -> Self {
        Self { shared_pieces: Some(Arc::default()), ..self }
    }

    pub(crate) fn shared_pieces(&self) -> Option<Arc<SharedPieces>> {
        self.shared_pieces.clone()
    }

    pub(crate) fn pooled(&self) -> Arc<Pooled> {
        self.pooled.clone()
    }

    /// The listed addresses of the malicious nodes.
    pub(crate) fn colluders(&self) -> Arc<FxHashSet<SocketAddr>> {
        let nodes = (0..self.population.nodes()).filter(|&node| !self.population.is_honest(node));
        let addresses = nodes.map(|node| self.book.contacts()[node as usize].address);
        self.colluders.get_or_init(|| Arc::new(addresses.collect())).clone()
    }

    /// The contacts of all members.
    pub fn book(&self) -> &Arc<AddressBook> {
        &self.book
    }

    /// The run's population: roles, places and faults.
    pub fn population(&self) -> &Arc<Population> {
        &self.population
    }

    /// The development chain that announces the run's slots.
    pub fn chain(&self) -> &DevChain {
        &self.chain
    }

    /// The contact of a node or a builder. A reader has none.
    pub fn contact(&self, who: Who) -> Option<&Contact> {
        match who {
            Who::Node(node) => self.book.contacts().get(node as usize),
            Who::Builder(builder) => self.builders.get(builder as usize),
            Who::Reader(_) => None,
        }
    }

    /// The number and the public key of a node or a builder. A reader has none.
    pub fn identity(&self, who: Who) -> Option<Identity> {
        let validator = self.contact(who)?.validator;
        Some(Identity { validator, key: self.public_keys[validator.0 as usize] })
    }

    /// The keys of `who`.
    pub fn keys(&self, who: Who) -> Arc<dyn Keys> {
        match self.prepared.get(&who) {
            Some(keys) => keys.clone(),
            None => (self.make_keys)(&key_seed(&self.population, who, self.make_keys)),
        }
    }

    /// The members that `who` is told of.
    pub fn view(&self, who: Who) -> View {
        let mut known = self.population.view(who).peekable();
        View::new(self.book.clone(), |place| known.next_if_eq(&(place as u32)).is_some())
    }

    /// A view of the honest nodes alone, with which the lab rebuilds a blob.
    pub fn honest_view(&self) -> View {
        View::new(self.book.clone(), |place| self.population.is_honest_node(place as u32))
    }

    /// What `who` is told of its own addresses while it is at `address`.
    pub fn addresses(&self, who: Who, address: SocketAddr) -> Addresses {
        let (population, scenario) = (&self.population, self.population.scenario());
        let is_drawn = |purpose, share| population.rng(purpose, who.code()).chance(share);
        let is_honest = who.node().is_some_and(|node| population.is_honest(node));
        let ipv4 = match is_honest && is_drawn("unsure", scenario.views.unsure) {
            true => (Ipv4Addr::UNSPECIFIED, address.port()).into(),
            false => address,
        };
        let has_both = who.node().is_some()
            && address.ip().is_loopback()
            && is_drawn("dual", scenario.links.dual_stack);
        let ipv6 = has_both.then(|| (Ipv6Addr::LOCALHOST, address.port()).into());
        [ipv4].into_iter().chain(ipv6).collect()
    }

    /// All that a node or a builder is given when it starts its `life` (0 until a restart).
    ///
    /// # Panics
    /// If `who` is not a node or a builder of this run.
    pub fn setup(&self, who: Who, life: u32) -> Setup {
        let (me, rates) = self.identity(who).zip(self.population.rates(who)).expect("a validator");
        Setup {
            network: self.chain.network,
            keys: self.keys(who),
            me,
            addresses: self.addresses(who, self.contact(who).expect("a validator").address),
            view: self.view(who),
            link: LinkRates {
                up_bits_per_s: (rates.up_mbit * 1e6) as u64,
                down_bits_per_s: (rates.down_mbit * 1e6) as u64,
            },
            secret: self.population.secret_seed(who, life),
        }
    }
}
