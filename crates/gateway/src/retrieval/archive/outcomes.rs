//! How durable puts have ended. It is kept in the archive, so that any gateway on it can tell, for good.

use larkspur_rollup::commitment::{Commitment, Place};
use larkspur_rollup::namespace::PutId;
use larkspur_wire::{Cursor, Malformed, Time};

use super::{Archive, ArchiveError, Result};

/// How a durable put has ended.
pub(crate) enum Outcome {
    /// It is at this place, in a slot that started at this time.
    Published(Place, Time),
    /// It was given up, for this cause.
    Failed(String),
}

impl Archive {
    /// The outcome of `id`. Each kind has an object of its own, so no gateway's failure hides another's success.
    pub(crate) async fn outcome(&self, id: PutId) -> Result<Outcome> {
        let published =
            |input: &mut Cursor| match (Time(input.u64()?), Commitment::from_bytes(input.rest())) {
                (start, Ok(Commitment::Generic(place, _))) => Ok(Outcome::Published(place, start)),
                _ => Err(Malformed),
            };
        match self.decode(&name("published", id), published).await {
            Err(ArchiveError::Missing) => {
                let cause = self.read(&name("failed", id)).await?;
                Ok(Outcome::Failed(String::from_utf8_lossy(&cause).into()))
            }
            outcome => outcome,
        }
    }

    pub(crate) async fn put_outcome(&self, id: PutId, outcome: &Outcome) -> Result<()> {
        match outcome {
            Outcome::Published(place, start) => {
                let commitment = Commitment::Generic(place.clone(), id.digest).to_bytes();
                self.write(
                    &name("published", id),
                    &[&start.0.to_le_bytes()[..], &commitment].concat(),
                )
                .await
            }
            Outcome::Failed(cause) => self.write(&name("failed", id), cause.as_bytes()).await,
        }
    }
}

fn name(kind: &str, id: PutId) -> String {
    format!("puts/{kind}/{:02x}/{id}", id.digest.0[0])
}
