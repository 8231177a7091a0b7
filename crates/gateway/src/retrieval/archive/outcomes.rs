//! What the archive keeps of puts, so that any gateway on it can tell, whatever became of its `data_dir`.
//!
//! | Object | Content |
//! |---|---|
//! | `puts/published/XX/PUT` | the start of the slot that has the durable put, and its commitment |
//! | `puts/failed/XX/PUT` | why a durable put of that payload was last given up, and which published one it repeated |
//! | `puts/dropped/XX/PUT+SERIAL` | the same, for the one put whose ticket had that number |
//! | `puts/retried/XX/PUT+SERIAL` | nothing; the put with that ticket came after a failure of its payload |
//! | `puts/offered/KEY` | the last slot for which the gateway with that key has made an offer |

use bytes::Bytes;
use futures_util::Stream;
use larkspur_rollup::commitment::{Commitment, Place};
use larkspur_rollup::namespace::PutId;
use larkspur_wire::{Cursor, Malformed, PublicKey, Time};

use super::{Archive, ArchiveError, Receipt, Result};
use crate::trails::Trail;

/// Ends the cause of a failure that came after a success, before the slot of that. Without it, a
/// payload that has both outcomes is published.
const REPEATED: &str = "; it repeated a put of slot ";

/// The slot of the published put that came before the one which failed for this `cause`.
pub(crate) fn repeated_slot(cause: &str) -> Option<u64> {
    cause.rsplit_once(REPEATED)?.1.parse().ok()
}

/// How a durable put has ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    /// It is at this place, in a slot that started at this time.
    Published(Place, Time),
    /// It was given up, for this cause.
    Failed(String),
}

impl Outcome {
    /// The word for its kind, and the content of its object.
    pub fn encode(&self, id: PutId) -> (&'static str, Vec<u8>) {
        match self {
            Self::Published(place, start) => {
                let commitment = Commitment::Generic(place.clone(), id.digest).to_bytes();
                ("published", [&start.0.to_le_bytes()[..], &commitment].concat())
            }
            Self::Failed(cause) => ("failed", cause.clone().into()),
        }
    }

    pub fn decode(kind: &str, content: &[u8]) -> Option<Self> {
        if kind == "failed" {
            return Some(Self::Failed(String::from_utf8_lossy(content).into()));
        }
        let (start, commitment) = content.split_first_chunk()?;
        match Commitment::from_bytes(commitment) {
            Ok(Commitment::Generic(place, _)) => {
                Some(Self::Published(place, Time(u64::from_le_bytes(*start))))
            }
            _ => None,
        }
    }
}

impl Archive {
    /// The outcome of `id`. Each kind has an object of its own, so no gateway's failure hides another's success.
    pub(crate) async fn outcome(&self, id: PutId) -> Result<Outcome> {
        for kind in ["published", "failed"] {
            let name = name(kind, id);
            match self.insist(|| self.read(&name)).await {
                Err(ArchiveError::Missing) => {}
                content => return Outcome::decode(kind, &content?).ok_or(ArchiveError::Damaged),
            }
        }
        Err(ArchiveError::Missing)
    }

    /// Writes `outcome` durably, unless `id` is known to be published in `first_slot` or later. Gives
    /// the outcome that stands.
    pub(crate) async fn put_outcome(
        &self,
        id: PutId,
        first_slot: u64,
        outcome: &Outcome,
    ) -> Result<Outcome> {
        let (kind, content) = outcome.encode(id);
        if matches!(outcome, Outcome::Published(..)) {
            match self.write_once(&name(kind, id), &content).await {
                Ok(true) => return Ok(outcome.clone()),
                Ok(false) | Err(ArchiveError::Unreadable) => {}
                Err(error) => return Err(error),
            }
        }
        let repeated = match self.outcome(id).await {
            Ok(Outcome::Published(place, start)) if place.slot >= first_slot => {
                return Ok(Outcome::Published(place, start));
            }
            Ok(Outcome::Published(place, _)) => Some(place.slot),
            Ok(Outcome::Failed(_)) | Err(ArchiveError::Missing) => None,
            Err(error @ ArchiveError::Unreachable) => return Err(error),
            // An earlier success may come back.
            Err(ArchiveError::Damaged | ArchiveError::Unreadable) => first_slot.checked_sub(1),
        };
        let outcome = match (outcome, repeated) {
            (Outcome::Failed(cause), Some(slot)) if repeated_slot(cause).is_none() => {
                Outcome::Failed(format!("{cause}{REPEATED}{slot}"))
            }
            _ => outcome.clone(),
        };
        self.write(&name(kind, id), &outcome.encode(id).1).await.map(|()| outcome)
    }

    /// Writes the failure of `id` as it is, whatever other outcome it has.
    pub(crate) async fn put_failure(&self, id: PutId, cause: &str) -> Result<()> {
        self.write(&name("failed", id), cause.as_bytes()).await
    }

    /// Why a put was given up that repeated the one of `id` which is published in `slot`.
    pub(crate) async fn failure_after(&self, id: PutId, slot: u64) -> Result<Option<String>> {
        let name = name("failed", id);
        let cause = match self.insist(|| self.read(&name)).await {
            Err(ArchiveError::Missing) => return Ok(None),
            cause => String::from_utf8_lossy(&cause?).into_owned(),
        };
        Ok((repeated_slot(&cause) >= Some(slot)).then_some(cause))
    }

    /// Every durable put that has been published, in any order.
    pub(crate) fn published_puts(&self) -> impl Stream<Item = Result<PutId>> {
        self.list("puts/published", id_in)
    }

    /// Gives a published put its receipt back, if the object `name` with this `content` is its outcome.
    /// A copy of a live archive may have only the outcome. The checks then mend the payload or report it.
    pub(super) async fn keep_receipt_of(&self, name: &str, content: &[u8]) -> Result<()> {
        let id = name.strip_prefix("puts/published/").and_then(id_in);
        let (Some(id), Some(Outcome::Published(place, _))) =
            (id, Outcome::decode("published", content))
        else {
            return Ok(());
        };
        let (slot, receipt) = (place.slot, Receipt::Payload(id.digest));
        // One that has been reported, and is gone, has been given up.
        if self.has_receipt(slot, receipt).await? || self.reported(slot).await?.contains(&receipt) {
            return Ok(());
        }
        // The outcome may rest on a false record that has been removed. Its receipt would put the
        // true one in doubt. A slot with no record is left for a later round.
        let record = self.if_there(|| self.record(slot)).await?;
        if record.and_then(|record| record.blob).is_none_or(|blob| blob.header != place.header) {
            return Ok(());
        }
        self.return_receipt(slot, receipt).await
    }

    /// Why the put of `id` with the ticket number `serial` was given up, if it was.
    pub(crate) async fn dropped(&self, id: PutId, serial: u64) -> Result<Option<String>> {
        self.cause_in(&format!("{}+{serial}", name("dropped", id))).await
    }

    /// The cause of a failure, if there is an object `name`.
    async fn cause_in(&self, name: &str) -> Result<Option<String>> {
        let cause = match self.insist(|| self.read(name)).await {
            Err(ArchiveError::Missing) => return Ok(None),
            Err(ArchiveError::Damaged) => {
                Bytes::from("the cause is lost; it may have been published")
            }
            cause => cause?,
        };
        Ok(Some(String::from_utf8_lossy(&cause).into()))
    }

    pub(crate) async fn put_dropped(&self, id: PutId, serial: u64, cause: &str) -> Result<()> {
        self.write(&format!("{}+{serial}", name("dropped", id)), cause.as_bytes()).await
    }

    /// Notes that a failure of `id`, if it has one, is older than the ticket with the number `serial`.
    pub(crate) async fn note_retry(&self, id: PutId, serial: u64) -> Result<()> {
        let failed = name("failed", id);
        match self.insist(|| self.read(&failed)).await {
            Err(ArchiveError::Missing) => Ok(()),
            Err(error @ ArchiveError::Unreachable) => Err(error),
            _ => self.write(&format!("{}+{serial}", name("retried", id)), &[]).await,
        }
    }

    /// Why `id` was given up, if that came after [`Self::note_retry`] for the ticket number `serial`.
    pub(crate) async fn failure_since(&self, id: PutId, serial: u64) -> Result<Option<String>> {
        let Some(cause) = self.cause_in(&name("failed", id)).await? else { return Ok(None) };
        Ok((!self.is_retry(id, serial).await?).then_some(cause))
    }

    /// Whether the put with the ticket number `serial` came after a failure of `id`.
    pub(crate) async fn is_retry(&self, id: PutId, serial: u64) -> Result<bool> {
        let name = format!("{}+{serial}", name("retried", id));
        match self.insist(|| self.read(&name)).await {
            Err(ArchiveError::Missing) => Ok(false),
            Ok(_) | Err(ArchiveError::Damaged) => Ok(true),
            Err(error) => Err(error),
        }
    }

    /// The trail of a payload that the gateway with `key` had first offered in the last slot of its offers.
    pub(crate) async fn last_offer(&self, key: PublicKey) -> Result<Trail> {
        let name = format!("puts/offered/{}", hex::encode(key.0));
        let decode = |input: &mut Cursor| {
            let (unseen, lapses) = (input.u64()?, Time(input.u64()?));
            Ok::<_, Malformed>(Trail { unseen, lapses, builder: PublicKey(input.array()?) })
        };
        self.insist(|| self.decode(&name, decode)).await
    }

    pub(crate) async fn put_last_offer(&self, key: PublicKey, trail: Trail) -> Result<()> {
        let content =
            [&trail.unseen.to_le_bytes()[..], &trail.lapses.0.to_le_bytes(), &trail.builder.0];
        self.write(&format!("puts/offered/{}", hex::encode(key.0)), &content.concat()).await
    }
}

fn name(kind: &str, id: PutId) -> String {
    format!("puts/{kind}/{:02x}/{id}", id.digest.0[0])
}

/// The put that an object is of, by its `name` within the folder of its kind.
fn id_in(name: &str) -> Option<PutId> {
    PutId::parse(name.split_once('/')?.1)
}
