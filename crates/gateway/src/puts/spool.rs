//! Where the payloads of durable puts wait: in *spools*, each of which has all that came together.
//!
//! A spool is the file `spool/NAME` in `data_dir`, and the objects `spool/NAME/PART` in the archive.
//! It is written once, before any record names it. An archive deletes nothing, so its objects are
//! emptied when no open put needs them.
//!
//! Invariant: no name is used twice. So a write that lands late can empty only a spool that has ended.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use larkspur_runtime::compute::compute;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, oneshot};

use super::record::{Spot, checksum};
use crate::refusal::PutRefusal;
use crate::retrieval::archive::ArchiveError;
use crate::retrieval::ledger::Ledger;

const FOLDER: &str = "spool";
/// The length of each part but the last.
const PART_BYTES: usize = 512 << 10;
/// How many parts of all spools are uploaded at once. They leave half of the store's turns to confirmations.
const UPLOADS_MAX: usize = 8;
/// How many parts of one spool are moved at once.
const PARTS_AT_ONCE: usize = 4;
/// How many spools are written at once. Payloads that come meanwhile share the next.
const WRITES_MAX: usize = 4;
/// A spool takes no further payload beyond this length.
const GROUP_BYTES_MAX: usize = 8 << 20;

/// Keeps a new spool from being emptied before a record names it.
pub(crate) type Lease = Arc<()>;

type Written = Result<(Spot, Lease), PutRefusal>;

/// One gateway's spools. They are written only while it [runs](Self::run).
pub(crate) struct Spools {
    ledger: Arc<Ledger>,
    waiting: Mutex<VecDeque<(Bytes, oneshot::Sender<Written>)>>,
    has_work: Notify,
    /// The spools that may not be empty.
    known: Mutex<BTreeMap<String, Weak<()>>>,
    uploads: Semaphore,
}

/// The length of `spool`, with which its name ends.
fn length_of(spool: &str) -> usize {
    spool.rsplit('-').next().and_then(|length| length.parse().ok()).unwrap_or(0)
}

fn parts_of(bytes: Range<usize>) -> Range<usize> {
    bytes.start / PART_BYTES..bytes.end.div_ceil(PART_BYTES)
}

fn file(spool: &str) -> String {
    format!("{FOLDER}/{spool}")
}

impl Spot {
    fn bytes(&self) -> Range<usize> {
        self.offset..self.offset + self.length
    }
}

/// Whether `bytes`, which begin at the `offset` of a spool, have the payload of each of `spots`.
async fn has_all(bytes: Bytes, offset: usize, spots: Vec<Spot>) -> bool {
    let has = move |spot: &Spot, bytes: &[u8]| {
        let own = bytes.get(spot.offset - offset..spot.offset - offset + spot.length);
        own.is_some_and(|own| checksum(own) == spot.checksum)
    };
    compute(bytes.len(), move || spots.iter().all(|spot| has(spot, &bytes))).await
}

impl Spools {
    pub fn new(ledger: Arc<Ledger>) -> Self {
        let (waiting, has_work, known) = Default::default();
        Self { ledger, waiting, has_work, known, uploads: Semaphore::new(UPLOADS_MAX) }
    }

    /// Returns once `payload` is in a spool, in `data_dir` and in the archive.
    pub async fn write(&self, payload: Bytes) -> Written {
        let (answer, written) = oneshot::channel();
        self.waiting.lock().push_back((payload, answer));
        self.has_work.notify_one();
        written.await.unwrap_or(Err(PutRefusal::NoDisk))
    }

    /// Whether spools are on their way to the archive.
    pub fn is_uploading(&self) -> bool {
        self.uploads.available_permits() < UPLOADS_MAX
    }

    /// Writes spools, until it is dropped. Each is named after a `stamp`, which must never repeat.
    pub async fn run(&self, stamp: impl Fn() -> u64) {
        let mut writes = FuturesUnordered::new();
        loop {
            while writes.len() < WRITES_MAX
                && let Some((payloads, answers)) = self.next_group()
            {
                let written = self.write_group(stamp(), payloads);
                writes.push(async move {
                    let written = written.await;
                    for (index, answer) in answers.into_iter().enumerate() {
                        let own = written.as_ref().map_err(|refusal| *refusal);
                        _ = answer
                            .send(own.map(|(all, lease)| (all[index].clone(), lease.clone())));
                    }
                });
            }
            tokio::select! {
                biased;
                Some(()) = writes.next() => {}
                () = self.has_work.notified() => {}
            }
        }
    }

    fn next_group(&self) -> Option<(Vec<Bytes>, Vec<oneshot::Sender<Written>>)> {
        let (mut waiting, mut bytes) = (self.waiting.lock(), 0);
        waiting.retain(|(_, answer)| !answer.is_closed());
        let fits =
            |(payload, _): &&(Bytes, _)| (bytes += payload.len(), bytes <= GROUP_BYTES_MAX).1;
        let count = waiting.iter().take_while(fits).count().max(1);
        (!waiting.is_empty()).then(|| waiting.drain(..count).unzip())
    }

    async fn write_group(
        &self,
        stamp: u64,
        payloads: Vec<Bytes>,
    ) -> Result<(Vec<Spot>, Lease), PutRefusal> {
        let length = payloads.iter().map(Bytes::len).sum();
        let pack = move || {
            let sums = Vec::from_iter(payloads.iter().map(|bytes| (bytes.len(), checksum(bytes))));
            (sums, if let [only] = &payloads[..] { only.clone() } else { payloads.concat().into() })
        };
        let (sums, bytes) = compute(length, pack).await;
        // Gateways on one archive may have the same stamp.
        let spool = format!("{:x}-{:x}-{stamp}-{length}", self.ledger.archive.draw(), sums[0].1);
        let (lease, mut end) = (Lease::default(), 0);
        self.known.lock().insert(spool.clone(), Arc::downgrade(&lease));
        self.store(&spool, bytes.clone()).await?;
        self.upload(&spool, &bytes).await?;
        let spot = |(length, checksum)| {
            end += length;
            Spot { spool: spool.clone(), offset: end - length, length, checksum }
        };
        Ok((sums.into_iter().map(spot).collect(), lease))
    }

    async fn store(&self, spool: &str, bytes: Bytes) -> Result<(), PutRefusal> {
        let file = file(spool);
        Ok(self.ledger.notebook.work_aside(move |files| files.store(&file, &bytes)).await?)
    }

    /// Writes every part of `spool` from `bytes`, or empty as far as those do not reach.
    async fn upload(&self, spool: &str, bytes: &[u8]) -> Result<(), PutRefusal> {
        let upload = async |part: usize| {
            let bytes = bytes.chunks(PART_BYTES).nth(part).unwrap_or_default();
            let _turn = self.uploads.acquire().await;
            self.ledger.archive.write_object(&format!("{}/{part}", file(spool)), bytes).await
        };
        let uploads = stream::iter(parts_of(0..length_of(spool)).rev()).map(upload);
        uploads.buffered(PARTS_AT_ONCE).try_collect::<()>().await?;
        Ok(self.ledger.check_identity().await?)
    }

    async fn read_file(&self, spool: &str, bytes: Range<usize>) -> Bytes {
        let file = file(spool);
        let read = self.ledger.notebook.work_aside(move |files| files.load_range(&file, bytes));
        read.await.unwrap_or_default().into()
    }

    /// These `parts` of `spool`, with zeros for any that is lost.
    async fn download(&self, spool: &str, parts: Range<usize>) -> Result<Bytes, PutRefusal> {
        let read = async |part: usize| {
            let length = PART_BYTES.min(length_of(spool).saturating_sub(part * PART_BYTES));
            let name = format!("{}/{part}", file(spool));
            match self.ledger.archive.read_object(&name, length).await {
                Err(error @ ArchiveError::Unreachable) => Err(error),
                Ok(bytes) if bytes.len() == length => Ok(bytes),
                _ => Ok(vec![0; length].into()),
            }
        };
        let parts: Vec<_> =
            stream::iter(parts).map(read).buffered(PARTS_AT_ONCE).try_collect().await?;
        Ok(parts.concat().into())
    }

    /// The payload at `spot`, from `data_dir` or else from the archive.
    pub async fn read(&self, spot: &Spot) -> Result<Bytes, PutRefusal> {
        let bytes = self.read_file(&spot.spool, spot.bytes()).await;
        if has_all(bytes.clone(), spot.offset, vec![spot.clone()]).await {
            return Ok(bytes);
        }
        let parts = parts_of(spot.bytes());
        let (offset, bytes) = (parts.start * PART_BYTES, self.download(&spot.spool, parts).await?);
        match has_all(bytes.clone(), offset, vec![spot.clone()]).await {
            true => Ok(bytes.slice(spot.offset - offset..spot.bytes().end - offset)),
            false => Err(PutRefusal::Damaged),
        }
    }

    /// Copies `spool` to the side that lacks any of its `spots`, if the other has them.
    pub async fn repair(&self, spool: &str, spots: Vec<Spot>) -> Result<(), PutRefusal> {
        let whole = if spots.is_empty() { 0..0 } else { 0..length_of(spool) };
        let own = self.read_file(spool, whole.clone()).await;
        let stored = self.download(spool, parts_of(whole)).await?;
        let has_own = has_all(own.clone(), 0, spots.clone()).await;
        match (has_own, has_all(stored.clone(), 0, spots).await) {
            (true, false) => self.upload(spool, &own).await,
            (false, true) => self.store(spool, stored).await,
            _ => Ok(()),
        }
    }

    /// Notes that the spools in `data_dir`, and those that are `named` by records, may not be empty.
    pub async fn recall(&self, named: Vec<String>) {
        let files = self.ledger.notebook.insist(|files| files.list(FOLDER)).await;
        let mut known = self.known.lock();
        files.into_iter().chain(named).for_each(|spool| _ = known.entry(spool).or_default());
    }

    /// The spools that may not be empty, but for those that are leased.
    pub fn unleased(&self) -> Vec<String> {
        let known = self.known.lock();
        let unleased = known.iter().filter(|(_, lease)| lease.strong_count() == 0);
        unleased.map(|(spool, _)| spool.clone()).collect()
    }

    /// Empties `spool`, which no committed record may need.
    pub async fn empty(&self, spool: String) -> Result<(), PutRefusal> {
        let (file, archive) = (file(&spool), &self.ledger.archive);
        let is_sound = !spool.ends_with(crate::notebook::DRAFT);
        // The first part is emptied last.
        if is_sound
            && archive.read_object(&format!("{file}/0"), PART_BYTES).await != Ok(Bytes::new())
        {
            self.upload(&spool, &[]).await?;
        }
        if self.ledger.notebook.has_files() {
            self.ledger.notebook.work_aside(move |files| files.remove(&file)).await?;
        }
        self.known.lock().remove(&spool);
        Ok(())
    }
}
