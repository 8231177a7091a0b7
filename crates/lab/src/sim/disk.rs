//! A node's disk: the real store, on a fake folder, in virtual time.
//!
//! Verdicts and custody each have a lane, as each has a thread in a real node. A request takes
//! effect when its first sync ends, and is answered when its last one does. If the power fails
//! before then, it is cut off at a random step, and the folder tears what was not synced.
//!
//! Written bytes cost nothing until a sync. That waits for all of them, of either lane, at the
//! disk's rate.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use larkspur_grid::{CELL_BYTES, PIECE_BYTES_MAX};
use larkspur_protocol::{Custody, DiskReply, DiskRequest, LogEnd, Op, Work};
use larkspur_store::{FakeFolder, Fault, Pool, Store, VerdictLog};
use larkspur_wire::{Time, Verdict};

use super::costs;
use crate::rng::SeededRng;
use crate::scenario::Machines;
use crate::timer_queue::NEVER;

/// Allowances, not measured, for reaching the disk's thread and for copying at 1 GB/s.
const REQUEST: Duration = Duration::from_micros(50);
const NS_PER_BYTE: u64 = 1;
/// No request takes more steps than this: remove, create, append, sync, rename, sync.
const STEPS_MAX: u64 = 6;
/// How many deviations of a normal distribution its 99th percentile lies above its median.
const P99_DEVIATIONS: f64 = 2.326;

/// A disk, with the store that a running node has on it.
pub(super) struct Disk {
    folder: FakeFolder,
    store: Option<Store>,
    lanes: [Lane; 2],
    full_until: Duration,
    machines: Machines,
    /// When the disk has written all that syncs have asked of it so far.
    flushed_at: Duration,
    rng: SeededRng,
}

#[derive(Default)]
struct Lane {
    /// The waiting requests, each with the time at which it was made.
    requests: VecDeque<(Duration, DiskRequest)>,
    /// When the first waiting request takes effect.
    next_at: Option<Duration>,
    free_at: Duration,
}

impl Disk {
    pub(super) fn new(pool: &Pool, machines: Machines, rng: SeededRng) -> Self {
        let (folder, lanes) = (FakeFolder::new(pool), Default::default());
        let (full_until, flushed_at) = (Duration::ZERO, Duration::ZERO);
        Self { folder, store: None, lanes, full_until, machines, flushed_at, rng }
    }

    /// Opens the store for a node that is starting, and says when that is done.
    pub(super) fn open(&mut self, now: Duration) -> Duration {
        self.check_room(now);
        let store = Store::open(Arc::new(self.folder.clone()));
        self.store = Some(store.expect("losing power frees the lock, and nothing else can fail"));
        self.flush(now) + self.syncs(self.folder.take_syncs())
    }

    /// What earlier processes have left in the verdict log, whose ID is `fresh` unless it is provably theirs.
    pub(super) fn log_end(&self, fresh: u64) -> Option<LogEnd> {
        self.store.as_ref().map(|store| store.verdicts.end(fresh))
    }

    pub(super) fn submit(&mut self, now: Duration, request: DiskRequest) {
        let lane = usize::from(!request.is_for_verdicts());
        self.lanes[lane].requests.push_back((now, request));
        self.begin(lane);
    }

    pub(super) fn next_at(&self) -> Duration {
        self.lanes[0].next_at.unwrap_or(NEVER).min(self.lanes[1].next_at.unwrap_or(NEVER))
    }

    /// Carries out the request that is due at `now`. Gives any reply, and when it is ready. The
    /// node's own clock showed `origin` when lab time began.
    pub(super) fn advance(&mut self, now: Duration, origin: Time) -> Option<(Duration, DiskReply)> {
        let lane = self.lanes.iter().position(|lane| lane.next_at == Some(now))?;
        let (_, request) = self.lanes[lane].requests.pop_front()?;
        let (mut paid_syncs, mut synced) = (usize::from(syncs_for_sure(&request)), now);
        self.check_room(now);
        let is_for_band = matches!(request, DiskRequest::LoadHeldBand(..));
        let used = is_for_band.then(|| self.folder.used_bytes());
        let mut store = self.store.take()?;
        let mut clock = || {
            let syncs = self.folder.take_syncs();
            synced = if syncs > 0 { self.flush(synced) } else { synced };
            synced += self.syncs(syncs.saturating_sub(paid_syncs));
            paid_syncs = paid_syncs.saturating_sub(syncs);
            origin + synced
        };
        let reply = match request.is_for_verdicts() {
            true => store.verdicts.execute_by(request, &mut clock),
            false => store.custody.execute(request),
        };
        clock();
        self.store = Some(store);
        // The first band that is read of a blob has the store work out its other half, and write it.
        let spread = used.map_or(0, |before| self.folder.used_bytes().saturating_sub(before));
        let done = synced + spreading(spread) + reply.as_ref().map_or(Duration::ZERO, loading);
        (self.lanes[lane].next_at, self.lanes[lane].free_at) = (None, done);
        self.begin(lane);
        Some((done, reply?))
    }

    /// Cuts the power, in the middle of whatever the lanes are doing.
    pub(super) fn lose_power(&mut self, now: Duration) {
        let Some(mut store) = self.store.take() else { return };
        for mut lane in std::mem::take(&mut self.lanes) {
            let begun = lane.requests.pop_front().filter(|(at, _)| lane.free_at.max(*at) <= now);
            if let Some((_, request)) = begun.filter(|_| now >= self.full_until) {
                self.folder.fail_after(self.rng.below(STEPS_MAX) as usize);
                store.execute(request);
            }
        }
        drop(store);
        self.folder.lose_power(self.rng.bits());
        self.folder.take_syncs();
    }

    /// Makes writes fail until `end`.
    pub(super) fn fill_until(&mut self, end: Duration) {
        self.full_until = self.full_until.max(end);
    }

    /// A copy of what is durable now.
    pub(super) fn snapshot(&mut self) -> FakeFolder {
        self.folder.snapshot(self.rng.bits())
    }

    /// Swaps in another folder, while the power is off.
    pub(super) fn replace(&mut self, folder: FakeFolder) {
        self.folder = folder;
    }

    /// The verdicts that the running node would give if it were asked.
    pub(super) fn replies(&mut self) -> Vec<Verdict> {
        let synced = self.store.as_mut().and_then(|store| store.verdicts.all().ok());
        self.folder.take_syncs();
        synced.into_iter().flatten().map(|synced| synced.verdict().clone()).collect()
    }

    /// The verdicts that can be read from the disk.
    pub(super) fn logged(&self) -> Vec<Verdict> {
        VerdictLog::inspect(&self.folder).unwrap_or_default()
    }

    /// Tells the folder whether it is full.
    fn check_room(&self, now: Duration) {
        self.folder.set_fault((now < self.full_until).then_some(Fault::Full));
    }

    /// Starts on a lane's first request, unless the lane is busy.
    fn begin(&mut self, lane: usize) {
        let Lane { requests, next_at: None, free_at } = &self.lanes[lane] else { return };
        let Some((at, request)) = requests.front() else { return };
        let written = match request {
            DiskRequest::SaveCustody(custody) | DiskRequest::SaveSomeBands(custody) => {
                copying(custody)
            }
            DiskRequest::HoldColumns(columns) => copying(columns),
            DiskRequest::HoldPieces { pieces, .. } => {
                Duration::from_nanos((pieces.len() * PIECE_BYTES_MAX) as u64 * NS_PER_BYTE)
            }
            DiskRequest::TidyBlob(context) => spreading(context.capacity),
            _ => Duration::ZERO,
        };
        let (began, syncs) = (*free_at.max(at), syncs_for_sure(request).into());
        self.lanes[lane].next_at = Some(began + REQUEST + written + self.syncs(syncs));
    }

    /// When the bytes are written for which the syncs that began at `now` must wait.
    fn flush(&mut self, now: Duration) -> Duration {
        let seconds = self.folder.take_flushed_bytes() as f64 / (self.machines.disk_mb_per_s * 1e6);
        self.flushed_at = self.flushed_at.max(now) + Duration::from_secs_f64(seconds);
        self.flushed_at
    }

    /// The time for `count` syncs, each log-normal and capped at twice its p99.
    fn syncs(&mut self, count: usize) -> Duration {
        let [median, p99] = self.machines.fsync_ms;
        let deviation = if median > 0.0 { (p99 / median).ln() / P99_DEVIATIONS } else { 0.0 };
        let one = |_| (median * (deviation * self.rng.normal()).exp()).min(2.0 * p99);
        Duration::from_micros(((0..count).map(one).sum::<f64>() * 1e3) as u64)
    }
}

fn syncs_for_sure(request: &DiskRequest) -> bool {
    matches!(
        request,
        DiskRequest::RecordVerdict(_) | DiskRequest::SaveCustody(_) | DiskRequest::SaveSomeBands(_)
    )
}

fn cells(custody: &Custody) -> usize {
    custody.lines.iter().map(|line| line.shape().cells(line.id().axis())).sum()
}

fn copying(custody: &Custody) -> Duration {
    let lines = cells(custody) / 2 * CELL_BYTES;
    Duration::from_nanos((lines + custody.manifest.as_bytes().len()) as u64 * NS_PER_BYTE)
}

/// What it took to read a blob, and to work out and write so many more `bytes` of it.
fn spreading(bytes: usize) -> Duration {
    let mut work = Work::default();
    work.add(Op::Decode, bytes);
    work.add(Op::Encode, bytes);
    work.add(Op::BuildLine, 4 * bytes / CELL_BYTES);
    Duration::from_nanos(2 * bytes as u64 * NS_PER_BYTE) + costs::of(work)
}

/// What reading and checking the lines in `reply` took.
fn loading(reply: &DiskReply) -> Duration {
    let mut work = Work::default();
    let custody = match reply {
        DiskReply::CustodyLoaded { result: Ok(custody), .. }
        | DiskReply::HeldBandLoaded { result: Ok(custody), .. } => custody,
        DiskReply::BlobLoaded { result: Ok(blob), .. } => {
            work.add(Op::Decode, blob.manifest.layout().length());
            work.add(Op::Encode, blob.manifest.layout().length());
            blob
        }
        _ => return Duration::ZERO,
    };
    work.add(Op::BuildLine, cells(custody));
    copying(custody) + costs::of(work)
}
