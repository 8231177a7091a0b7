//! Finding the copies of a durable put's payload, and confirming one.

use larkspur_rollup::bundle::Payload;
use larkspur_rollup::commitment::{Commitment, Place};
use larkspur_rollup::namespace::PutId;
use larkspur_wire::Time;
use tokio::time::sleep;

use super::record::{Put, Record};
use crate::gateway::Gateway;
use crate::refusal::PutRefusal;
use crate::retrieval::archive::ArchiveError;
use crate::retrieval::finder::{GetRefusal, OWN_READS};
use crate::sight::REPEATS_WITHIN;

/// Why a payload was not confirmed from a slot.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Unconfirmed {
    /// The slot does not have it, or is given up.
    Refuted,
    /// The slot lists it, and neither validators nor sources give its bytes.
    OutOfReach,
}

/// What a search has found.
pub(crate) struct Found {
    /// The slots that list the payload, each with its start.
    pub listed: Vec<(u64, Time)>,
    pub filed: Vec<Record>,
    /// A slot that has to be known to lack it before it is offered, and that has no record.
    pub gap: Option<u64>,
}

impl Gateway {
    /// Waits until the ledger shows all that it can of the copies of `put`. One that `is_recalled`
    /// from an old copy of the log may have ended long ago, so the archive is asked too.
    pub(crate) async fn search(&self, id: PutId, put: &Put, is_recalled: bool) -> Found {
        let (copy, filed) = loop {
            if !is_recalled {
                break Default::default();
            }
            match tokio::join!(self.keeper.confirmed_copy(id), self.log.filed(id)) {
                (Err(ArchiveError::Unreachable), _) | (_, Err(ArchiveError::Unreachable)) => {}
                (copy, filed) => break (copy.ok().flatten(), filed.unwrap_or_default()),
            }
            sleep(self.network.timing.slot() / 4).await;
        };
        self.sight.see_back_to(put.since).await;
        let recent = self.sight.find_copy(id, put.first_slot).await;
        let archived = copy.map(|(place, start)| (place.slot, start));
        let (mut listed, mut gap) = (Vec::from_iter(archived.into_iter().chain(recent)), None);
        // A retry takes the risk of all earlier offers.
        let since = put.since.max(put.first_start + REPEATS_WITHIN);
        if is_recalled && (self.clock)().since(since) >= REPEATS_WITHIN {
            let (older, missing) = loop {
                match Box::pin(self.finder.listings_since(id, since)).await {
                    Some(found) => break found,
                    None => sleep(self.network.timing.slot() / 4).await,
                }
            };
            listed.extend(older);
            // Snapshots of both folders look like an outage, after which the queue must go on. But
            // where sources will fill the gap, to wait for them costs only time.
            let is_doubted = self.log.book().may_lack_window(id) || !self.ledger.sources.is_empty();
            gap = missing.filter(|_| is_doubted);
        }
        Found { listed, filed: filed.records(id).collect(), gap }
    }

    /// A copy of `id` that the archive has without the receipt of a put, as it does after a restore.
    pub(crate) async fn recovered_copy(&self, id: PutId) -> Result<Option<Place>, PutRefusal> {
        for place in self.keeper.recovered_places(id).await? {
            // Only the bytes show that a listing is true.
            let name = Commitment::Generic(place.clone(), id.digest);
            match Box::pin(self.finder.get_for(OWN_READS, &name)).await {
                Ok(_) => return Ok(Some(place)),
                Err(GetRefusal::Unknown) => {}
                Err(_) => return Err(PutRefusal::Unsure),
            }
        }
        Ok(None)
    }

    /// Confirms the durable `put` of `id` from `slot`, which lists it.
    pub(crate) async fn confirm(
        &self,
        id: PutId,
        put: &Put,
        slot: u64,
    ) -> Result<Place, Unconfirmed> {
        let place = loop {
            match self.keeper.record_of(slot).await {
                Ok(Some(record)) => break record.place_of(id).ok_or(Unconfirmed::Refuted)?,
                Ok(None) => return Err(Unconfirmed::OutOfReach),
                Err(_) => sleep(self.network.timing.slot() / 4).await,
            }
        };
        // A blob that has the payload stands in for a spool that has lost it.
        let from_blob = async || match self
            .finder
            .get_for(OWN_READS, &Commitment::Generic(place.clone(), id.digest))
            .await
        {
            Ok((bytes, _)) => Ok(Payload { digest: id.digest, bytes, namespace: id.namespace }),
            Err(GetRefusal::Unknown) => Err(Unconfirmed::Refuted),
            Err(_) => Err(Unconfirmed::OutOfReach),
        };
        if self.keeper.is_in_custody(slot) {
            let payload = match self.payload_of(id, put).await {
                Ok(payload) => payload,
                Err(_) => Box::pin(from_blob()).await?,
            };
            tokio::select! {
                biased;
                place = self.keeper.confirm(slot, &payload) => return place.map_err(|_| Unconfirmed::Refuted),
                () = self.sight.outlast_custody(slot) => {}
            }
        }
        if self.keeper.was_confirmed(slot, id.digest).await != Ok(true) {
            Box::pin(from_blob()).await?;
            self.keeper.adopt(slot, id.digest).await.map_err(|_| Unconfirmed::OutOfReach)?;
        }
        Ok(place)
    }
}
