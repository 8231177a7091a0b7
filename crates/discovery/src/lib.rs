//! Finding the validators' addresses from one boot address, over discv5.
//!
//! A view needs most of the network, and a discv5 table has a few hundred nodes at best. So discv5
//! finds the first peers by their [`record`]s, and those are asked about the rest (`exchange`). The
//! chain says who the validators are, so a node knows exactly whom it lacks. In each *sweep* it
//! asks about all of those, a few at a time, each question to another peer drawn at random. The same
//! port lets other nodes measure themselves against this one (`probe`, `path`), and ask how far the chain has got (`report`).
//!
//! Invariants:
//! - Nothing waits for a peer, and no peer chooses what is asked next or of whom. One that is slow,
//!   silent or lying costs the questions that fell to it, which the next sweep asks of others.
//! - All that is learned is unverified, and so are the addresses of the node's last run. The machine
//!   proves each, under the key that the chain has named, before it counts on a peer.
//! - No such question is asked or answered, and nothing is passed on, while a slot is being decided.

mod exchange;
mod informants;
mod meter;
pub mod nat;
mod path;
mod probe;
pub mod record;
pub mod referral;
mod report;
mod service;
mod sockets;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use discv5::{Enr, Event};
use enr::NodeId;
use futures_util::future::join_all;
use larkspur_chain_view::location::Location;
use larkspur_chain_view::snapshot::Snapshot;
use larkspur_chain_view::state::NodeState;
use larkspur_grid::Hash;
use larkspur_protocol::{AddressBook, Input};
use larkspur_runtime::{InputSender, system_time, tasks};
use larkspur_wire::{Addresses, Contact, KeyRing, Keys, Signature, Validator, is_public};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::mpsc::Receiver;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use self::exchange::QUESTION_MAX;
pub use self::path::Passage;
use self::probe::Helper;
pub use self::probe::{COUNTED_FOR, Direction, Skew};
use self::referral::Callers;
pub use self::service::Service;
pub use self::sockets::Sockets;

/// The least time between two questions. It keeps the hellos that follow under 1 Mbit/s.
const QUESTION_GAP: Duration = Duration::from_millis(20);
/// The peers that a sweep asks even if one question would do. Where a third are honest, all eight
/// are useless once in 25 sweeps.
const INFORMANTS_MIN: usize = 8;
/// The time between sweeps: the shortest while peers are being found, doubling up to the longest.
const SWEEP_GAPS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(300));
/// The share of the validators below which the view is thin. A few are always down.
const VIEW_SHARE_CONTENT: f64 = 0.9;
/// The longest time between sweeps while the view is thin.
const SWEEP_GAP_THIN: Duration = Duration::from_secs(12);

/// How long a service that has ended stays so, in case what ended it goes on.
const RESTART_AFTER: Duration = Duration::from_secs(1);

/// What discovery needs of its node.
pub struct Discovery {
    /// This node.
    pub me: Validator,
    /// The chain's ID.
    pub chain: Hash,
    /// The discv5 service that it speaks through.
    pub service: Arc<Service>,
    /// Its keys. The network key of the latest set signs its reports.
    pub keys: Arc<KeyRing>,
    /// Where the validators were in the node's last run.
    pub remembered: Arc<AddressBook>,
    /// The rate of this node's uplink.
    pub up_bits_per_s: u64,
    /// The records that the boot nodes gave when they were last asked. It starts empty.
    pub referred: Mutex<Vec<Enr>>,
    /// Where it reads the validators and the view.
    pub state: NodeState,
    /// How it gives the machine the addresses that it learns.
    pub send_input: InputSender,
}

impl Discovery {
    /// Signs this node's record, and starts to answer `events` and to search from `boot`.
    pub fn start(self, events: Receiver<Event>, boot: Vec<Enr>) {
        let this = Arc::new(self);
        let published = this.publish();
        tasks::spawn(this.clone().attend(events, published));
        tasks::spawn(meter::run(this.service.clone(), this.state.clone(), this.up_bits_per_s));
        tasks::spawn(this.search(boot));
    }

    /// Signs a record of where this node is now, and gives the addresses that went into it.
    fn publish(&self) -> Location {
        let location @ Location { protocol, discovery, .. } = self.state.read(location_of);
        let record = self.service.publish(self.me, protocol, discovery);
        self.state.update(|snapshot| snapshot.record = Some(record));
        location
    }

    /// Answers `events`, and keeps the record up to date. It starts the service again if this machine's
    /// sockets or IP families must change, or if the service has ended or is worn out.
    async fn attend(self: Arc<Self>, mut events: Receiver<Event>, mut published: Location) {
        let needs = |location: &Location| {
            let families = location.protocol.iter().map(|own| (own.is_ipv6(), is_public(own.ip())));
            (Vec::from_iter(families), location.local)
        };
        let mut started = Location { protocol: self.service.own(), ..published };
        let (mut helper, mut callers) = (Helper::new(), Callers::default());
        loop {
            let moved = self.state.wait_for(|it| (location_of(it) != published).then_some(()));
            let has_ended = tokio::select! {
                () = self.serve(&mut events, &mut helper, &mut callers) => true,
                () = moved => false,
                () = self.service.wear_out(|| self.is_deciding()) => {
                    events = self.restart(&started).await;
                    continue;
                }
            };
            if has_ended {
                tracing::error!("discovery has ended, and is started again");
                sleep(RESTART_AFTER).await;
            }
            published = self.publish();
            if has_ended || needs(&published) != needs(&started) {
                (events, started) = (self.restart(&published).await, published);
            }
        }
    }

    async fn restart(&self, location: &Location) -> Receiver<Event> {
        self.service.restart(location).await.expect("discv5 has started on this port")
    }

    /// Answers other nodes until the service ends. A request that is dropped gets an empty answer.
    ///
    /// It never waits, since all askers share one short queue. The [`meter`] limits what is sent.
    async fn serve(
        &self,
        events: &mut Receiver<Event>,
        helper: &mut Helper,
        callers: &mut Callers,
    ) {
        while let Some(event) = events.recv().await {
            let request = match event {
                Event::TalkRequest(request) => request,
                Event::SessionEstablished(record, source) => {
                    if record::filter_for(self.service.own())(&record) {
                        self.service.informants.note(&record, Some(source), &self.peers());
                    }
                    callers.note(record, source.ip());
                    continue;
                }
                Event::UnrecognizedFrame(frame) => {
                    self.service.receive_frame(frame.src_address, &frame.packet, || {
                        !self.is_deciding() && helper.may_echo()
                    });
                    continue;
                }
                _ => continue,
            };
            let (body, is_busy) = (request.body(), self.is_deciding());
            self.service.handed_on(request.protocol().len() + body.len());
            let answer = match request.protocol() {
                exchange::PROTOCOL if !is_busy => Some(exchange::answer(body, &self.state)),
                referral::PROTOCOL if !is_busy => Some(callers.answer()),
                probe::PROTOCOL => {
                    helper.answer(body, is_busy, |to, bytes| self.service.dial(to, bytes))
                }
                report::PROTOCOL => {
                    let named = self.state.read(|snapshot| {
                        self.keys.get(snapshot.schedule.latest_set()?.network_key(self.me)?)
                    });
                    let key: Arc<dyn Keys> = named.map_or(self.keys.clone() as _, |key| key as _);
                    self.report(body, |digest| key.sign(digest))
                }
                report::BOOT_PROTOCOL => {
                    self.report(body, |digest| self.service.sign_as_boot_node(digest))
                }
                _ => None,
            };
            _ = answer.map(|answer| request.respond(answer));
        }
    }

    /// The answer to a `question` about the chain's progress, unless this node may be behind.
    fn report(&self, question: &[u8], sign: impl FnOnce(&Hash) -> Signature) -> Option<Vec<u8>> {
        let own = self.state.read(|snapshot| snapshot.reported_progress(system_time()))?;
        report::answer(sign, question, &self.chain, own)
    }

    /// Sweeps for ever, and sooner whenever there is [news](Self::news).
    async fn search(self: Arc<Self>, boot: Vec<Enr>) {
        let (shortest, longest) = SWEEP_GAPS;
        let (mut gap, mut known) = (shortest, 0);
        let mut lookup: Option<JoinHandle<_>> = None;
        loop {
            self.state.wait_until_idle().await;
            let news = self.state.read(|snapshot| self.news(snapshot));
            for record in &boot {
                tasks::errand(self.service.enter_by(record.clone()));
            }
            // A lookup fills the table for later sweeps. Its peers can make it last a minute.
            if lookup.as_ref().is_none_or(JoinHandle::is_finished) {
                lookup = Some(tasks::errand(self.service.discv5().find_node(NodeId::random())));
            }
            self.sweep(&boot).await;
            sleep(shortest).await;
            let has_news =
                self.state.wait_for(|snapshot| (self.news(snapshot) != news).then_some(()));
            let has_news = timeout(gap - shortest, has_news).await.is_ok();

            let peers = self.peers().contacts().len();
            let has_grown = peers > std::mem::replace(&mut known, peers);
            if has_grown {
                tracing::info!(peers, "found more peers");
            }
            let is_thin = self.state.read(|snapshot| snapshot.view_share() < VIEW_SHARE_CONTENT);
            if is_thin && !has_grown {
                tasks::errand(self.clone().ask_for_records(boot.clone()));
            }
            let longest = if is_thin { SWEEP_GAP_THIN } else { longest };
            gap = if has_grown || has_news { shortest } else { longest.min(2 * gap) };
        }
    }

    /// Asks the boot nodes for a [`referral`]. Anybody can fill their tables, and this node's, with
    /// made-up records, and no look-up then leads to a validator.
    async fn ask_for_records(self: Arc<Self>, boot: Vec<Enr>) {
        self.state.wait_until_idle().await;
        let asked = boot.iter().map(|peer| referral::ask(&self.service, peer));
        let mut records = join_all(asked).await.concat();
        records.retain(record::filter_for(self.service.own()));
        *self.referred.lock() = records;
    }

    /// The newest validator set, and the newest slot that this member builds. Peers answer only
    /// those whom the chain has named, so either may make a sweep worth while. So may a move.
    fn news(&self, snapshot: &Snapshot) -> ([Option<u64>; 2], Addresses) {
        let mut slots = snapshot.schedule.slots.values().rev();
        let own = slots.find(|info| info.builder.validator == self.me);
        let named = [snapshot.schedule.sets.keys().next_back().copied(), own.map(|info| info.slot)];
        (named, snapshot.location.protocol)
    }

    /// Looks for every validator that the view lacks.
    async fn sweep(self: &Arc<Self>, boot: &[Enr]) {
        let (peers, mut missing) = (self.peers(), self.missing());
        let mut records = self.service.discv5().table_entries_enr();
        records.extend(self.referred.lock().clone());
        let is_proven = |it: Contact| peers.get(it.validator) == Some(&it);
        let unproven = records.iter().filter(|record| !record::contacts(record).any(is_proven));
        let mut unverified: Vec<_> = unproven.flat_map(record::contacts).collect();
        unverified.extend(missing.iter().filter_map(|&validator| self.remembered.get(validator)));
        for contacts in unverified.chunks(QUESTION_MAX) {
            self.pass_on(contacts).await;
            sleep(QUESTION_GAP).await;
        }

        // The boot nodes have a turn in every sweep, since the operator chose them.
        let mut asked = self.service.informants.among(&peers, records);
        asked.splice(..0, boot.iter().cloned());
        missing.shuffle(&mut rand::rng());
        let count = missing.len().div_ceil(QUESTION_MAX);
        let count = count.max(asked.len().min(boot.len() + INFORMANTS_MIN));
        let questions = missing.chunks(QUESTION_MAX).cycle().take(count);
        for (wanted, informant) in questions.zip(asked.into_iter().cycle()) {
            self.state.wait_until_idle().await;
            let (this, wanted) = (self.clone(), wanted.to_vec());
            tasks::errand(async move {
                let own = this.state.read(|snapshot| snapshot.location.protocol);
                let answer = exchange::ask(&this.service, &informant, &wanted, own).await;
                let from = answer.as_ref().and(this.service.address_of(&informant));
                this.service.informants.note(&informant, from, &this.peers());
                this.pass_on(&answer.unwrap_or_default()).await;
            });
            sleep(QUESTION_GAP).await;
        }
    }

    /// The validators of the last hour and of the future that this node is not settled with.
    fn missing(&self) -> Vec<Validator> {
        let (sets, is_unsettled) =
            (self.state.read(|snapshot| snapshot.schedule.sets.clone()), self.unsettled());
        let all: BTreeSet<_> = sets.values().flat_map(|set| set.numbers()).copied().collect();
        all.into_iter().filter(|&it| it != self.me && is_unsettled(it)).collect()
    }

    /// Has the machine try each of `contacts` that it is not settled with.
    async fn pass_on(&self, contacts: &[Contact]) {
        self.state.wait_until_idle().await;
        let is_unsettled = self.unsettled();
        for contact in contacts.iter().filter(|it| is_unsettled(it.validator)) {
            _ = (self.send_input)(Input::Peer(*contact));
        }
    }

    /// Tells whether a validator is not in the view, or has not answered since this node moved. In
    /// the second case it may have moved too.
    fn unsettled(&self) -> impl Fn(Validator) -> bool + use<> {
        let (peers, standing) = self.state.read(|it| (it.peers.clone(), it.standing.clone()));
        move |peer| peers.get(peer).is_none() || standing.untold.contains(&peer)
    }

    fn is_deciding(&self) -> bool {
        self.state.read(|snapshot| snapshot.schedule.is_deciding(system_time()))
    }

    fn peers(&self) -> Arc<AddressBook> {
        self.state.read(|snapshot| snapshot.peers.clone())
    }
}

/// Where the node is, with any IP address that enough peers agree on filled in.
fn location_of(snapshot: &Snapshot) -> Location {
    Location { protocol: snapshot.own_addresses(), ..snapshot.location }
}
