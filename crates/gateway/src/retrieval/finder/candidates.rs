//! Finding the slots that may list a payload, and trying one after another.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::{BoxStream, FuturesUnordered};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep_until};

use super::{Finder, Found, GetRefusal, Query};
use crate::retrieval::archive::ArchiveError;
use crate::retrieval::index::Volume;

/// How long a slot may wait for the sources before the next one is tried beside it. One source may be
/// silent about a slot that the others lack.
const HEDGE_AFTER: Duration = Duration::from_secs(1);

impl Finder {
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
