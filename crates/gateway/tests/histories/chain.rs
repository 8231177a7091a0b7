//! The world around the gateways: a chain, its builder and its custodians, in virtual time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::time::Duration;

use async_trait::async_trait;
use larkspur_builder::{Offer, Queue, Sender, Standing};
use larkspur_chain_view::testing;
use larkspur_grid::{Grid, Side};
use larkspur_http::Party;
use larkspur_protocol::Retrieved;
use larkspur_rollup::bundle::{Digest, Payload, pack};
use larkspur_wire::{
    BAND_CUSTODIANS, Certificate, Decision, FIRST_VERSION, Header, Keys, Network, SLOT, SecretKey,
    SlotBuilder, SlotInfo, Time, ValidatorSet,
};
use tokio::time::{Instant, sleep};

use super::Bug;
use crate::offer::{Answer, Builders};
use crate::retrieval::custodians::{Custodians, ReadClass, Unread};

pub const NETWORK: Network = Network {
    side: Side::MIN,
    band_custodians: BAND_CUSTODIANS,
    committee: 1,
    samples: 1,
    ..Network::full_size([0; 32])
};

pub struct Chain {
    pub network: Network,
    genesis: Instant,
    pub bug: Option<Bug>,
    truth: Mutex<Truth>,
}

/// What has really happened.
pub struct Truth {
    pub slots: Vec<Arc<SlotInfo>>,
    /// Each decision, and when it was made.
    pub decisions: Vec<(Arc<Decision>, Time)>,
    /// The accepted blobs that custodians still have.
    pub custody: BTreeMap<u64, Retrieved>,
    pub are_custodians_down: bool,
    /// Whether the builder commits to other bytes than its blobs have, so that nothing can be proven.
    pub spoils_blobs: bool,
    /// How long a gateway's link takes for a full blob.
    pub full_read: Duration,
    /// Whether the builder calls every payload too large.
    pub refuses_all: bool,
    /// Since when the builder has refused connections.
    pub builder_down_since: Option<Instant>,
    /// The gateway that cannot reach the builder.
    pub cut_off: Option<u8>,
    /// How long an offer takes on its way to the builder.
    pub offer_delay: Duration,
    /// Whether consensus clients say how far the chain had decided.
    pub tells_finality: bool,
    /// How many accepted blobs hold each payload.
    pub published: BTreeMap<Digest, usize>,
    /// How many gateways have been started.
    starts: u64,
    queue: Queue,
    /// The number of the next slot's builder.
    builder: u8,
    /// That of the latest slot's.
    announced_builder: u8,
}

/// The key of the builder with this `number`. A chain begins with builder 0.
pub fn builder_key(number: u8) -> &'static SecretKey {
    static KEYS: LazyLock<Vec<SecretKey>> =
        LazyLock::new(|| (0..=u8::MAX).map(|seed| SecretKey::from_seed(&[seed; 32])).collect());
    &KEYS[usize::from(number)]
}

impl Chain {
    pub fn new(bug: Option<Bug>) -> Arc<Self> {
        Self::of(NETWORK, bug)
    }

    pub fn of(network: Network, bug: Option<Bug>) -> Arc<Self> {
        let (slots, decisions, custody, published) = Default::default();
        let (queue, are_custodians_down, spoils_blobs) =
            (Queue::new(network.capacity(), network.timing), false, false);
        let truth = Truth {
            slots,
            decisions,
            custody,
            are_custodians_down,
            spoils_blobs,
            full_read: Duration::ZERO,
            refuses_all: false,
            builder_down_since: None,
            cut_off: None,
            offer_delay: Duration::from_millis(20),
            tells_finality: false,
            published,
            queue,
            starts: 0,
            builder: 0,
            announced_builder: 0,
        };
        Arc::new(Self { network, genesis: Instant::now(), bug, truth: Mutex::new(truth) })
    }

    pub fn now(&self) -> Time {
        Time(1_800_000_000_000_000) + self.genesis.elapsed()
    }

    pub fn truth(&self) -> MutexGuard<'_, Truth> {
        self.truth.lock().unwrap()
    }

    /// A number of its own for a gateway that starts.
    pub fn count_start(&self) -> u64 {
        let starts = &mut self.truth().starts;
        std::mem::replace(starts, *starts + 1)
    }

    /// Announces the next slot, after skipping so many numbers.
    pub fn announce(&self, skipped: u64) {
        let mut truth = self.truth();
        let slot = truth.slots.last().map_or(0, |last| last.slot + 1) + skipped;
        truth.announced_builder = truth.builder;
        let builder = SlotBuilder { key: builder_key(truth.builder).public(), ..testing::BUILDER };
        let timing = self.network.timing;
        let info =
            SlotInfo { builder, timing, ..testing::slot(slot, self.now() + timing.notice()) };
        let version = FIRST_VERSION + u8::from(self.network.blob_bytes.is_some());
        let validators =
            ValidatorSet::new(0, info.validators.iter()).unwrap().with_version(version);
        truth.slots.push(Arc::new(SlotInfo { validators: validators.into(), ..info }));
    }

    /// Hands the builder an offer that is made at the time `offered`.
    pub fn queue(&self, payload: &Payload, offer: Offer, offered: Instant) -> Answer {
        if self.truth().refuses_all {
            return Answer::TooLarge;
        }
        let queued = self.truth().queue.offer(
            payload.id(),
            Some(payload.clone()),
            offer,
            offered.into_std(),
        );
        match queued {
            Ok(()) if self.truth().queue.never_fits(payload.id()) => Answer::NeverFits,
            Ok(()) => Answer::Queued,
            Err(_) => Answer::Full,
        }
    }

    /// What the builder has waiting, which it then forgets.
    pub fn take_offers(&self) -> Vec<Payload> {
        let mut truth = self.truth();
        let start = truth.slots.last().map_or(Time(0), |info| info.start);
        truth.queue.take(start, Instant::now().into_std())
    }

    /// The same for a blob that begins with the chain's `own` payload.
    pub fn take_offers_behind(&self, own: Payload) -> Vec<Payload> {
        let mut truth = self.truth();
        let start = truth.slots.last().map_or(Time(0), |info| info.start);
        truth.queue.take_behind(own, start, Instant::now().into_std())
    }

    /// Kills the builder, which comes back with an empty queue.
    pub fn restart_builder(&self) {
        self.truth().queue = Queue::new(self.network.capacity(), self.network.timing);
    }

    /// Hands over to a builder that has never built, and that has read the table of `blob` if it is given.
    pub fn change_builder(&self, blob: Option<&[Payload]>) {
        let (mut queue, mut truth) =
            (Queue::new(self.network.capacity(), self.network.timing), self.truth());
        if let Some((blob, last)) = blob.zip(truth.slots.last()) {
            queue.follow(
                last.start + SLOT,
                blob.iter().map(|payload| payload.bytes.len()).max().unwrap_or(0),
            );
        }
        truth.queue = queue;
        truth.builder += 1;
    }

    /// Decides the latest slot. It accepts a blob of `payloads`, or none.
    pub fn decide(&self, payloads: Option<Vec<Payload>>) {
        let mut truth = self.truth();
        let info = truth.slots.last().unwrap().clone();
        let accepted = payloads.map(|payloads| {
            let (context, mut bytes) = (info.context(&self.network), Vec::new());
            pack(&payloads, &mut bytes);
            for payload in payloads.iter().filter(|it| Digest::of(&it.bytes) == it.digest) {
                *truth.published.entry(payload.digest).or_default() += 1;
            }
            let committed: Vec<_> =
                bytes.iter().map(|it| it ^ u8::from(truth.spoils_blobs)).collect();
            let manifest = Grid::commit(context, &committed).unwrap().manifest().clone();
            let signed = Header::sign(
                builder_key(truth.announced_builder),
                &context,
                *manifest.commitment(),
            );
            let (header, blob_length) = (signed.id(&context), bytes.len());
            let is_provable = !truth.spoils_blobs && info.slot.is_multiple_of(2);
            truth.custody.insert(
                info.slot,
                Retrieved { header, signed, manifest, blob_length, bytes, is_provable },
            );
            Certificate { header, votes: Vec::new() }
        });
        let previous = truth.decisions.last().map(|(last, _)| last.info.slot);
        truth.decisions.push((Arc::new(Decision { info, previous, accepted }), self.now()));
    }
}

#[async_trait]
impl Custodians for Chain {
    async fn read(
        &self,
        class: ReadClass,
        decision: &Decision,
        bytes: Range<usize>,
    ) -> Result<Retrieved, Unread> {
        let share = bytes.len() as f64 / NETWORK.side.capacity_bytes() as f64;
        let on_link = self.truth().full_read.mul_f64(share.min(1.0));
        sleep(Duration::from_millis(100) + on_link).await;
        let truth = self.truth();
        let blob = truth.custody.get(&decision.info.slot).filter(|_| !truth.are_custodians_down);
        let blob = blob.filter(|blob| Some(blob.header) == decision.header());
        let mut blob = blob.ok_or(Unread::NoPeers)?.clone();
        blob.bytes = blob.bytes[bytes.start..bytes.end.min(blob.blob_length)].to_vec();
        if self.bug == Some(Bug::OldTablesReadAsEmpty) && matches!(class, ReadClass::Background) {
            blob.bytes.fill(0);
        }
        Ok(blob)
    }
}

/// The way to the builder of the gateway whose key repeats this byte.
pub struct Port(pub Arc<Chain>, pub u8);

#[async_trait]
impl Builders for Port {
    async fn offer(
        &self,
        info: &SlotInfo,
        client: u64,
        payload: &Payload,
        said: Standing,
    ) -> Answer {
        self.0.offer_from(self.1, info, client, payload, said).await
    }

    fn are_out_of_reach(&self) -> bool {
        self.0.are_out_of_reach()
    }
}

#[async_trait]
impl Builders for Chain {
    async fn offer(
        &self,
        info: &SlotInfo,
        client: u64,
        payload: &Payload,
        said: Standing,
    ) -> Answer {
        self.offer_from(0, info, client, payload, said).await
    }

    fn are_out_of_reach(&self) -> bool {
        self.truth().builder_down_since.is_some_and(|since| since.elapsed() >= SLOT)
    }
}

impl Chain {
    async fn offer_from(
        &self,
        gateway: u8,
        info: &SlotInfo,
        client: u64,
        payload: &Payload,
        said: Standing,
    ) -> Answer {
        let delay = self.truth().offer_delay;
        sleep(delay).await;
        if self.truth().builder_down_since.is_some() || self.truth().cut_off == Some(gateway) {
            return Answer::Unsent;
        }
        let mut offered = Instant::now();
        if self.bug == Some(Bug::OffersOutliveTheirWatch) {
            offered += Duration::from_secs(60);
        }
        let sender = Sender { gateway: Party::Key([gateway; 32]), client };
        let is_unnamed =
            matches!(self.bug, Some(Bug::OffersOutliveTheirWatch | Bug::LateOffersAreNew));
        let start = (!is_unnamed).then_some(info.start);
        self.queue(
            payload,
            Offer {
                sender,
                start,
                standing: Standing {
                    after: said.after,
                    ticket: said.ticket,
                    yields: said.yields,
                    ..Standing::default()
                },
            },
            offered,
        )
    }
}
