//! Putting a payload: offer it, await the verdict, read it back, and otherwise try the next slot.
//!
//! Nothing that a builder says counts. A put is confirmed only when this node's own verdict on a
//! blob is "available", and that very blob, read from its custodians, has the payload both in its
//! table and in its bytes. So every other gateway will find it too.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use larkspur_protocol::{HeaderId, Read, Retrieved, SLOT, SlotInfo};
use reqwest::StatusCode;
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};

use super::admission::{BLOBS_MAX, Ticket};
use super::reads::Errand;
use super::{Client, Gateway, Place, Refusal};
use crate::bundle::{Payload, Table, offer_url, payload_bytes_max};
use crate::runtime::system_time;

/// How long a put may take before the client is told to try elsewhere.
const PATIENCE: Duration = SLOT.saturating_mul(BLOBS_MAX as u32 + 2);
/// How long an upload to a builder may take.
const OFFER_TIMEOUT: Duration = SLOT.saturating_mul(2);
/// How long to leave a builder that is down or full alone.
const OFFER_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// How long after the deadline a verdict's sync may still end.
const VERDICT_GRACE: Duration = Duration::from_secs(1);
/// Blobs are read back in stretches of this size, which all puts of a slot share. The first has
/// the whole table.
const STRETCH_BYTES: usize = 1 << 20;

/// A stretch of a blob. It is empty until it has been read, and `None` if that failed.
type Stretch = OnceCell<Option<Arc<Retrieved>>>;

/// The stretches that some put is using, by slot and index.
#[derive(Default)]
pub(super) struct Stretches(Mutex<HashMap<(u64, usize), Weak<Stretch>>>);

impl Stretches {
    fn share(&self, slot: u64, index: usize) -> Arc<Stretch> {
        let mut stretches = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        stretches.get(&(slot, index)).and_then(Weak::upgrade).unwrap_or_else(|| {
            let stretch = Arc::default();
            stretches.retain(|_, stretch| stretch.strong_count() > 0);
            stretches.insert((slot, index), Arc::downgrade(&stretch));
            stretch
        })
    }
}

impl Gateway {
    /// The length of the longest payload.
    pub fn payload_bytes_max(&self) -> usize {
        payload_bytes_max(self.network.side)
    }

    /// Makes room for a payload of up to `bytes`, before it is received.
    pub fn admit(&self, client: &Client, bytes: usize) -> Result<Ticket, Refusal> {
        self.admission.admit(client, bytes)
    }

    /// Returns once `payload` is in an available blob.
    pub async fn put(&self, ticket: Ticket, payload: &Payload) -> Result<Place, Refusal> {
        let attempts = async {
            loop {
                if let Some(place) = self.try_next_slot(ticket.pseudonym, payload).await {
                    return place;
                }
            }
        };
        let late = Refusal::NotNow("no available blob has taken the payload; it may be put again");
        timeout(PATIENCE, attempts).await.map_err(|_| late)
    }

    async fn try_next_slot(&self, client: u64, payload: &Payload) -> Option<Place> {
        let info = self.next_slot().await;
        while let Err(error) = self.offer(&info, client, payload).await {
            tracing::debug!(slot = info.slot, %error, "the builder did not take an offer");
            if system_time() + OFFER_AGAIN_AFTER > info.start {
                break;
            }
            sleep(OFFER_AGAIN_AFTER).await;
        }
        // The blob is worth a look even after a refusal: an earlier offer may have stood.
        let header = self.available_header(&info).await?;
        let range = self.read_back(&info, header, payload).await?;
        Some(Place { slot: info.slot, header, range })
    }

    /// The first slot that has been announced and has not started.
    async fn next_slot(&self) -> Arc<SlotInfo> {
        let open = |info: &&Arc<SlotInfo>| info.start > system_time();
        self.ledger
            .wait_for(|facts| facts.slots.values().rev().take_while(open).last().cloned())
            .await
    }

    async fn offer(&self, info: &SlotInfo, client: u64, payload: &Payload) -> reqwest::Result<()> {
        let url = offer_url(info.builder.address, info.slot, client, payload.digest);
        let send = |body: Bytes| self.builders.put(&url).timeout(OFFER_TIMEOUT).body(body).send();
        let mut answer = send(Bytes::new()).await?;
        if answer.status() == StatusCode::NOT_FOUND {
            answer = send(payload.bytes.clone()).await?;
        }
        answer.error_for_status().map(drop)
    }

    /// Waits for this node's verdict, and gives its header if it is "available".
    async fn available_header(&self, info: &SlotInfo) -> Option<HeaderId> {
        let patience = info.deadline().since(system_time()) + VERDICT_GRACE;
        let verdict = self.ledger.wait_for(|facts| facts.verdicts.get(&info.slot).cloned());
        let verdict = timeout(patience, verdict).await.ok()?;
        verdict.header.filter(|_| verdict.is_available())
    }

    /// Where the blob has `payload`, if its table and its bytes agree on that.
    async fn read_back(
        &self,
        info: &Arc<SlotInfo>,
        header: HeaderId,
        payload: &Payload,
    ) -> Option<Range<u64>> {
        // Holding the first stretch keeps it shared, in case the payload is in it too.
        let (_first, start) = self.stretch(info, header, 0).await?;
        let range = Table::parse(&start.bytes, start.blob_length).find(payload.digest)?;
        let (from, to) = (range.start as usize, range.end as usize);
        let indices = from / STRETCH_BYTES..to.div_ceil(STRETCH_BYTES);
        let stretches = join_all(indices.map(|index| self.stretch(info, header, index))).await;
        let stretches: Vec<_> = stretches.into_iter().collect::<Option<_>>()?;
        let bytes = stretches.iter().flat_map(|(_, stretch)| &stretch.bytes);
        bytes.skip(from % STRETCH_BYTES).take(to - from).eq(&payload.bytes).then_some(range)
    }

    async fn stretch(
        &self,
        info: &Arc<SlotInfo>,
        header: HeaderId,
        index: usize,
    ) -> Option<(Arc<Stretch>, Arc<Retrieved>)> {
        let stretch = self.stretches.share(info.slot, index);
        let bytes = index * STRETCH_BYTES..(index + 1) * STRETCH_BYTES;
        let read = Read { slot: info.clone(), header: Some(header), bytes, patience: SLOT };
        let read = || async { self.custodians.read(Errand::Put, read).await.ok().map(Arc::new) };
        let retrieved = stretch.get_or_init(read).await.clone()?;
        Some((stretch, retrieved))
    }
}
