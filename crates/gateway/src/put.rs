//! A [`Gateway`], and how it puts a payload: offer it, and read the ledger to see what came of that.
//!
//! Invariant: a payload is offered again only once the ledger shows that every slot which could have
//! taken it has left it out, even if the put has been repeated meanwhile.
//! Nothing that a builder says counts towards a confirmation.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use larkspur_builder::{Standing, offer_stands};
use larkspur_chain_view::state::NodeState;
use larkspur_http::Party;
use larkspur_rollup::bundle::{Digest, Payload, payload_bytes_max};
use larkspur_rollup::commitment::Place;
use larkspur_wire::{Network, SlotInfo, Time, Timing};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::Clock;
use super::admission::{Admission, Client};
use super::offer::{Answer, Builders};
use super::order::{InLine, Lines};
use super::refusal::PutRefusal;
use super::retrieval::finder::Finder;
use super::retrieval::keeper::Keeper;
use super::retrieval::ledger::Ledger;
use super::trails::{Trail, Trails};

/// How long to leave a builder that does not answer alone.
fn offer_again_after(timing: Timing) -> Duration {
    timing.notice() / 4
}

/// How long before a slot an offer that stands may still be renewed. If a renewal reached an older
/// builder just after it had taken the payload, it would be a new offer, and publish it twice.
fn renewal_margin(timing: Timing) -> Duration {
    timing.notice() / 4
}

/// How old a blob may be, for a put of a payload that it holds to be confirmed from it. Gateways on
/// other archives then have at least as long again to get that payload.
const REPEATS_WITHIN: Duration = Duration::from_mins(30);
/// How long after a hang-up its quota is saved. A process that was stopping has ended by then.
const SAVE_HANG_UP_AFTER: Duration = Duration::from_secs(2);

/// A gateway. It works only while its keeper [runs](Keeper::run).
pub struct Gateway {
    network: Network,
    state: NodeState,
    clock: Clock,
    /// The record of the chain's decisions.
    pub ledger: Arc<Ledger>,
    /// What confirms puts, and keeps the archive.
    pub keeper: Arc<Keeper>,
    /// What answers gets, and makes proofs.
    pub finder: Finder,
    admission: Admission,
    lines: Lines,
    /// The digests of the puts in progress. Each of those keeps its entry alive.
    in_progress: Mutex<HashMap<Digest, Weak<()>>>,
    trails: Trails,
    /// The start of the last slot in which each client had a payload of over half a blob.
    last_large: Mutex<HashMap<u64, Time>>,
    /// Saves the quotas of puts whose clients have hung up. A stop ends it, so the puts that it cuts short are free.
    late_saves: Mutex<JoinSet<()>>,
    builders: Arc<dyn Builders>,
    are_notes_failing: AtomicBool,
}

impl Gateway {
    /// A gateway on `ledger`, which archives others' payloads too if it is to keep `everything`. A
    /// put waits for `patience` at most.
    pub fn new(
        network: Network,
        ledger: Ledger,
        builders: Arc<dyn Builders>,
        clock: Clock,
        everything: bool,
        patience: Duration,
    ) -> Self {
        let (state, ledger) = (ledger.state.clone(), Arc::new(ledger));
        let keeper = Arc::new(Keeper::new(ledger.clone(), everything));
        let finder = Finder::new(ledger.clone(), keeper.clone(), clock.clone());
        let admission = Admission::new(network.side, network.timing.slot(), patience);
        Self {
            network,
            state,
            clock,
            ledger,
            keeper,
            finder,
            admission,
            lines: Lines::default(),
            in_progress: Mutex::default(),
            trails: Trails::new(),
            last_large: Mutex::default(),
            late_saves: Mutex::default(),
            builders,
            are_notes_failing: false.into(),
        }
    }

    /// The length of the longest payload.
    pub fn payload_bytes_max(&self) -> usize {
        payload_bytes_max(self.network.side)
    }

    /// Tells whether a put of `bytes` would be taken on now, so that a refusal need not wait for
    /// the upload. It reserves nothing.
    pub fn would_take(&self, client: &Client, bytes: usize) -> Result<(), PutRefusal> {
        // A repeat is free, and before the upload only its length can tell that it may be one.
        if let Some(Err(wait)) = client.quota.as_ref().map(|quota| quota.check(bytes))
            && !self.keeper.has_recent_listing_of_length(bytes, REPEATS_WITHIN)
        {
            return Err(PutRefusal::QuotaSpent(wait));
        }
        if self.ledger.archive.is_down() {
            return Err(PutRefusal::NoArchive);
        }
        self.admission.admit(client, bytes).map(drop)
    }

    /// Gives a put that has just come its place among those of `client`.
    pub fn join_line(&self, client: &Client) -> InLine<'_> {
        self.lines.join(self.admission.pseudonym(client))
    }

    /// Whether a put of `digest` is in progress here, or has left an offer that may yet be taken.
    pub fn may_yet_publish(&self, digest: Digest) -> bool {
        let decided = self.state.read(|snapshot| Some(snapshot.decisions.latest()?.info.start));
        self.in_progress.lock().get(&digest).is_some_and(|puts| puts.strong_count() > 0)
            || self.trails.lapses(digest).is_some_and(|lapses| decided < Some(lapses))
    }

    /// Returns once `payload` is in an accepted blob, and in the archive.
    pub async fn put(&self, client: &Client, payload: &Payload) -> Result<Place, PutRefusal> {
        let bytes = payload.bytes.len();
        self.sync_quota(client).await;
        let (_room, pseudonym) =
            (self.admission.admit(client, bytes)?, self.admission.pseudonym(client));
        let spent = match client.quota.as_ref().map(|quota| quota.spend(bytes)).transpose() {
            Ok(spent) => spent,
            Err(wait) => {
                let repeat = Box::pin(self.confirm_free_repeat(payload));
                let place = timeout(self.admission.patience, repeat).await.ok().flatten();
                return place.ok_or(PutRefusal::QuotaSpent(wait));
            }
        };
        let (_in_progress, mut unsaved) =
            (self.note_in_progress(payload.digest), Unsaved(self, Some(client)));
        // A future that is passed on by value is stored again at each level, in each of thousands of puts.
        let publish = Box::pin(async {
            match self.confirm_earlier_copy(payload).await {
                Some(confirmed) => Ok(confirmed),
                None => Ok((self.publish(client.party, pseudonym, payload).await?, false)),
            }
        });
        let in_time = async {
            timeout(self.admission.patience, publish).await.unwrap_or(Err(PutRefusal::Late))
        };
        let outcome = self.admission.watch(in_time, || self.finality()).await;
        if let Ok((place, false)) = &outcome {
            self.note_if_large(pseudonym, place);
            drop(spent);
            self.sync_quota(client).await;
        } else if let Some(spent) = spent {
            spent.refund();
        }
        unsaved.1 = None;
        outcome.map(|(place, _)| place)
    }

    /// Whether builders have been refusing this gateway's offers, or could not be reached with them.
    pub fn cannot_offer(&self) -> bool {
        self.builders.are_out_of_reach()
    }

    /// Whether the last probe of `data_dir` has failed.
    pub fn cannot_take_notes(&self) -> bool {
        self.are_notes_failing.load(Ordering::Relaxed)
    }

    /// Tries each slot's builder and `data_dir`, so that a gateway that gets no puts still knows its health.
    pub async fn probe(self: Arc<Self>) {
        let mut next = 0;
        loop {
            let latest = self.state.wait_for(|snapshot| {
                Some(snapshot.schedule.slots.range(next..).next_back()?.1.clone())
            });
            let info = latest.await;
            let note = self.ledger.notebook.work(|files| files.replace("probe", "probe\n"));
            let (noted, ()) = tokio::join!(note, self.builders.probe(&info));
            self.are_notes_failing.store(noted.is_none(), Ordering::Relaxed);
            let Some(after) = info.slot.checked_add(1) else { return };
            next = after;
        }
    }

    fn note_if_large(&self, client: u64, place: &Place) {
        let start =
            self.state.read(|snapshot| Some(snapshot.schedule.slots.get(&place.slot)?.start));
        if let Some(start) = start.filter(|_| place.bytes().len() > self.payload_bytes_max() / 2) {
            let mut last_large = self.last_large.lock();
            last_large.retain(|_, last| start.since(*last) < self.network.timing.custody());
            last_large.entry(client).and_modify(|last| *last = start.max(*last)).or_insert(start);
        }
    }

    fn note_in_progress(&self, digest: Digest) -> Arc<()> {
        let mut puts = self.in_progress.lock();
        if puts.len() == puts.capacity() {
            puts.retain(|_, put| put.strong_count() > 0);
        }
        let put = puts.get(&digest).and_then(Weak::upgrade).unwrap_or_default();
        puts.insert(digest, Arc::downgrade(&put));
        put
    }

    /// Confirms `payload` from a recent blob that lists it, so that a repeated put is not published
    /// again. It goes by the ledger, and so works after a restart and at another gateway too.
    /// It also tells whether the archive had the payload already, in which case the put is free.
    async fn confirm_earlier_copy(&self, payload: &Payload) -> Option<(Place, bool)> {
        let slot = self.keeper.recent_listing(payload.digest, REPEATS_WITHIN)?;
        let was_archived = self.finder.is_archived(payload.digest).await;
        // If that blob cannot be read, a second copy is better than none.
        let place = timeout(self.network.timing.slot(), self.keeper.confirm(slot, payload))
            .await
            .ok()?
            .ok()?;
        self.trails.forget(payload.digest);
        Some((place, was_archived))
    }

    /// Confirms `payload` only if that costs no quota: a recent blob lists it, and the archive has it.
    async fn confirm_free_repeat(&self, payload: &Payload) -> Option<Place> {
        self.keeper.recent_listing(payload.digest, REPEATS_WITHIN)?;
        self.finder.is_archived(payload.digest).await.then_some(())?;
        Some(self.confirm_earlier_copy(payload).await?.0)
    }

    /// Reads the quota of `client` from `data_dir` the first time, and after that saves it there.
    fn sync_quota(&self, client: &Client) -> impl Future<Output = ()> + use<> {
        let (client, notebook, clock) =
            (client.clone(), self.ledger.notebook.clone(), self.clock.clone());
        async move {
            if let (Some(quota), Party::Key(key)) = (&client.quota, client.party) {
                quota.sync(&notebook, format!("quotas/{}", hex::encode(key)), clock()).await;
            }
        }
    }

    /// How long the chain has lately taken to decide a slot.
    fn finality(&self) -> Duration {
        self.state.read(|snapshot| snapshot.finality.delay())
    }

    /// Offers `payload` for one slot after another, until a blob has it or there is no prospect.
    async fn publish(
        &self,
        party: Party,
        client: u64,
        payload: &Payload,
    ) -> Result<Place, PutRefusal> {
        let (give_up, digest) = (Instant::now() + self.admission.patience, payload.digest);
        // A little less, since the last repeat's patience began just before it was resumed.
        let patience = self.admission.patience - offer_again_after(self.network.timing);
        let mut trail = self.trails.resume(digest, self.ledger.latest_decided(), patience);
        let mut is_newcomer = true;
        loop {
            // The ledger does not answer for slots before its origin, so nothing is put there.
            let origin = self.ledger.known_origin();
            let first = trail.map_or(0, |trail| trail.unseen).max(origin);
            let next = timeout(2 * self.network.timing.slot(), self.next_slot(first, trail)).await;
            let (info, is_open) = next.map_err(|_| self.why_no_slot(origin))?;
            let builder = info.builder.key;
            let mut current =
                trail.unwrap_or(Trail { unseen: info.slot, lapses: Time(0), builder });
            if is_open {
                // That is noted first, since the client may hang up while the offer is on its way.
                (current.lapses, current.builder) =
                    (info.start + offer_stands(info.timing), builder);
                self.trails.note(party, digest, current);
                let answer = tokio::select! {
                    biased;
                    answer = self.offer(&info, client, payload, give_up) => answer?,
                    () = self.builder_changes(&info) => Answer::None,
                };
                let refusal = match answer {
                    Answer::Full => Some(PutRefusal::Overloaded),
                    Answer::TooLarge => Some(PutRefusal::TooLargeForNow),
                    Answer::Queued | Answer::None => None,
                };
                // Only a newcomer is turned away, so that one builder cannot end the puts that wait.
                if let Some(refusal) = refusal.filter(|_| is_newcomer) {
                    match trail {
                        Some(trail) => self.trails.note(party, digest, trail),
                        None => self.trails.forget(digest),
                    }
                    return Err(refusal);
                }
                // An older builder counts from when the offer arrived, which may have been late.
                current.lapses = current.lapses.max((self.clock)() + offer_stands(info.timing));
                is_newcomer = false;
                self.trails.note(party, digest, current);
            }
            // The blob is worth a look even after a refusal: an earlier offer may have stood.
            while current.unseen <= info.slot {
                match self.keeper.confirm(current.unseen, payload).await {
                    Ok(place) => {
                        self.trails.forget(digest);
                        return Ok(place);
                    }
                    Err(left_out_of) => current.unseen = left_out_of + 1,
                }
                self.trails.note(party, digest, current);
            }
            trail = Some(current);
        }
    }

    fn why_no_slot(&self, origin: u64) -> PutRefusal {
        match self.state.read(|snapshot| snapshot.schedule.slots.keys().next_back().copied()) {
            Some(latest) if latest < origin => PutRefusal::BeforeOrigin(origin),
            _ => PutRefusal::NoSlot,
        }
    }

    /// Offers `payload` to the builder of a slot, until that answers or the slot starts.
    async fn offer(
        &self,
        info: &SlotInfo,
        client: u64,
        payload: &Payload,
        give_up: Instant,
    ) -> Result<Answer, PutRefusal> {
        let give_up = (self.clock)() + (give_up - Instant::now());
        // This slot and the next are then the last that the client will wait for.
        let is_urgent = info.deadline() + 2 * self.network.timing.slot() > give_up;
        // A put that ends before this slot is decided should not use up a large payload's turn.
        let last_large = match give_up < info.start + self.network.timing.slot() / 2 {
            true => info.start,
            false => self.last_large.lock().get(&client).copied().unwrap_or_default(),
        };
        let standing = Standing { is_urgent, last_large };
        loop {
            match self.builders.offer(info, client, payload, standing).await {
                Answer::None if self.builders.are_out_of_reach() => {
                    return Err(PutRefusal::NoBuilder);
                }
                Answer::None
                    if (self.clock)() + offer_again_after(self.network.timing) < info.start =>
                {
                    sleep(offer_again_after(self.network.timing)).await;
                }
                answer => return Ok(answer),
            }
        }
    }

    /// The first announced slot from `first` on that could have a payload, and whether it is still
    /// open to offers. One that is not could have it only by the last offer of its `trail`.
    async fn next_slot(&self, first: u64, trail: Option<Trail>) -> (Arc<SlotInfo>, bool) {
        let (lapses, builder) =
            trail.map_or((Time(0), None), |trail| (trail.lapses, Some(trail.builder)));
        let next = self.state.wait_for(|snapshot| {
            let (now, decided) =
                ((self.clock)(), snapshot.decisions.latest().map(|it| it.info.slot));
            let mut before =
                snapshot.schedule.slots.range(..first).next_back().map(|(_, info)| info);
            snapshot.schedule.slots.range(first..).find_map(|(&slot, info)| {
                // A slot whose announcement was missed may have taken the offer. It is looked for first.
                let follows_unheard = before.replace(info).is_some_and(|it| {
                    first.max(it.slot + 1) < slot
                        && it.start + self.network.timing.slot() < lapses
                        && it.start + 2 * self.network.timing.slot() <= info.start
                });
                if follows_unheard {
                    return Some((info.clone(), false));
                }
                let is_covered = info.start < lapses && builder == Some(info.builder.key);
                let arrives_by =
                    if is_covered { now + renewal_margin(self.network.timing) } else { now };
                let is_open = arrives_by < info.start && decided < Some(slot);
                (is_open || is_covered).then(|| (info.clone(), is_open))
            })
        });
        next.await
    }

    /// Returns when the slot of `info` is decided, and another builder is next. An upload that is
    /// still running would then only keep its payload from that one.
    async fn builder_changes(&self, info: &SlotInfo) {
        let changes = self.state.wait_for(|snapshot| {
            let (_, next) = snapshot.schedule.slots.range(info.slot + 1..).next()?;
            (next.builder.key != info.builder.key)
                .then(|| snapshot.decisions.settling(info.slot))?
                .map(drop)
        });
        changes.await;
    }
}

/// The client of a put in progress. If the put is dropped, its client has hung up, and may yet be published.
struct Unsaved<'a>(&'a Gateway, Option<&'a Client>);

impl Drop for Unsaved<'_> {
    fn drop(&mut self) {
        if let Some(client) = self.1.filter(|client| client.quota.is_some()) {
            let (mut saves, save) = (self.0.late_saves.lock(), self.0.sync_quota(client));
            while saves.try_join_next().is_some() {}
            saves.spawn(async { (sleep(SAVE_HANG_UP_AFTER).await, save.await).1 });
        }
    }
}
