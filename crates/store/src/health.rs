//! Whether the disk works, for the log and for whoever asks.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use larkspur_protocol::DiskError;

/// The kinds of data, whose writes fail and recover apart.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Part {
    Verdicts,
    Custody,
    Evidence,
}

/// The outcome of each store's latest write. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Health(Arc<Mutex<[Option<DiskError>; 3]>>);

impl Health {
    /// What is wrong, if anything. It clears within a slot of the disk's recovery.
    pub fn trouble(&self) -> Option<DiskError> {
        self.parts().iter().flatten().next().cloned()
    }

    pub(crate) fn is_failing(&self, part: Part) -> bool {
        self.parts()[part as usize].is_some()
    }

    /// Notes the outcome of a write, logs it if it is news, and hands it back.
    pub(crate) fn note<T>(
        &self,
        part: Part,
        outcome: Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        let trouble = outcome.as_ref().err();
        let before = std::mem::replace(&mut self.parts()[part as usize], trouble.cloned());
        match (trouble, part) {
            _ if before.as_ref() == trouble => {}
            (Some(error), Part::Verdicts) => {
                tracing::error!(
                    "cannot record verdicts, and will not vote until that ends: {error}"
                )
            }
            (Some(error), Part::Custody) => tracing::error!("cannot save custody: {error}"),
            (Some(error), Part::Evidence) => tracing::error!("cannot save evidence yet: {error}"),
            (None, Part::Evidence) => tracing::info!("all evidence has been saved"),
            (None, Part::Verdicts) => tracing::info!("verdicts can be recorded again"),
            (None, Part::Custody) => tracing::info!("custody can be saved again"),
        }
        outcome
    }

    fn parts(&self) -> MutexGuard<'_, [Option<DiskError>; 3]> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
