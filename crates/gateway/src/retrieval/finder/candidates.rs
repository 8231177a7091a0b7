//! Finding the slots that may list a payload, and trying one after another.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::{BoxStream, FuturesUnordered};
use larkspur_rollup::namespace::PutId;
use larkspur_wire::Time;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep_until};

use super::{Finder, Found, GetRefusal, OWN_READS, Query};
use crate::retrieval::archive::ArchiveError;
use crate::retrieval::index::Volume;

/// How long a slot may wait for the sources before the next one is tried beside it. One source may be
/// silent about a slot that the others lack.
const HEDGE_AFTER: Duration = Duration::from_secs(1);

impl Finder {
    /// The slots that list `id`, each with its start, and the last one after the time `since` that has
    /// no record. `None` if the ledger cannot be read, or has yet to be.
    pub(crate) async fn listings_since(
        &self,
        id: PutId,
        since: Time,
    ) -> Option<(Vec<(u64, Time)>, Option<u64>)> {
        let (gap, mut slots, volumes) = {
            let catalogue = self.ledger.catalogue.borrow();
            let gap = catalogue.gaps(None, *catalogue.recent.keys().next_back()?).pop();
            let slots = Vec::from_iter(catalogue.index.search(id.digest));
            (gap, slots, Vec::from_iter(catalogue.index.sealed.values().rev().cloned()))
        };
        let is_later = async |slot: u64| {
            let record = self.keeper.record_of(slot).await.ok()?;
            Some(record.is_none_or(|record| record.start() > since))
        };
        let gap = match gap.map(|gap| *gap.end()) {
            Some(slot) if is_later(slot + 1).await? => {
                self.keeper.record_of(slot).await.ok()?.is_none().then_some(Some(slot))?
            }
            _ => None,
        };
        let (party, digest, asked) = (OWN_READS, id.digest, Instant::now());
        let query = Query { party, digest, place: None, needs_proof: false, asked };
        let revision = OnceCell::new();
        for volume in volumes {
            if !is_later(volume.settles.end().saturating_add(1)).await? {
                break;
            }
            slots.extend(self.search_volume(volume, &revision, &query).await.ok()?);
        }
        let mut listed = Vec::new();
        for slot in slots {
            let Some(record) = self.keeper.record_of(slot).await.ok()? else {
                return Some((listed, Some(slot)));
            };
            listed.extend(record.place_of(id).map(|_| (slot, record.start())));
        }
        Some((listed, gap))
    }

    /// Gives the payload from the first of `slots` to have it. Any doubt on the way becomes the `refusal`.
    pub(super) async fn try_slots(
        &self,
        slots: BoxStream<'_, Result<u64, ArchiveError>>,
        query: &Query<'_>,
        refusal: &mut GetRefusal,
    ) -> Option<Found> {
        let (mut slots, mut running, mut hedge_at) = (slots.fuse(), FuturesUnordered::new(), None);
        loop {
            let (may_begin, not_before) = (running.is_empty() || hedge_at.is_some(), hedge_at);
            let next = async {
                if let Some(instant) = not_before {
                    sleep_until(instant).await;
                }
                slots.next().await
            };
            tokio::select! {
                biased;
                Some(outcome) = running.next() => {
                    hedge_at = hedge_at.filter(|_| !running.is_empty()).map(|_| Instant::now());
                    match outcome {
                        Ok(found) => return Some(found),
                        // Another digest starts alike, or the listing is false.
                        Err(GetRefusal::Unknown) => {}
                        Err(doubt) => *refusal = doubt,
                    }
                }
                Some(slot) = next, if may_begin => match slot {
                    Ok(slot) => {
                        let needs_sources = !self.ledger.sources.is_empty() && self.ledger.decision(slot).is_none();
                        hedge_at = needs_sources.then(|| Instant::now() + HEDGE_AFTER);
                        running.push(self.try_slot(slot, query));
                    }
                    Err(doubt) => *refusal = doubt.into(),
                },
                else => return None,
            }
        }
    }

    /// Searches `volume` as of the `revision` that the index has had since the get came.
    pub(super) async fn search_volume(
        &self,
        volume: Arc<Volume>,
        revision: &OnceCell<u64>,
        query: &Query<'_>,
    ) -> Result<Vec<u64>, ArchiveError> {
        let _turn = self.volumes.claim(query.party, 1).await;
        let archive = &self.ledger.archive;
        let revision = *revision.get_or_try_init(|| archive.revision()).await?;
        let search = || async {
            if volume.revision == Some(revision) {
                return volume.search(archive, query.digest).await;
            }
            let current = Volume::load(archive, volume.number, revision).await?;
            let slots = current.search(archive, query.digest).await?;
            self.ledger.catalogue.send_modify(|catalogue| catalogue.renew(current));
            Ok(slots)
        };
        archive.insist(search).await.inspect_err(|error| self.ledger.rebuild(volume.number, *error))
    }
}
