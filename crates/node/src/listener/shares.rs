//! A capacity for which callers wait, and which no party can keep to itself.
//!
//! Callers are served in order. But each party first waits for its own half of the capacity, so
//! however many calls it makes, another waits behind that much of them at most.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::places::Party;

/// A capacity, and who holds or awaits some of it.
pub(crate) struct Shares {
    half: u32,
    all: Arc<Semaphore>,
    halves: Mutex<HashMap<Party, Weak<Semaphore>>>,
}

/// A part of the capacity, which is given back when this is dropped.
pub(crate) type Share = [OwnedSemaphorePermit; 2];

impl Shares {
    pub fn new(capacity: u32) -> Self {
        let all = Arc::new(Semaphore::new(capacity as usize));
        Self { half: capacity / 2, all, halves: Mutex::default() }
    }

    /// Waits until `party` can have `weight`, or its whole half if that is less.
    pub async fn take(&self, party: Party, weight: usize) -> Share {
        let weight = weight.min(self.half as usize) as u32;
        let own = self.half_of(party).acquire_many_owned(weight).await;
        let shared = self.all.clone().acquire_many_owned(weight).await;
        [own, shared].map(|permit| permit.expect("neither is ever closed"))
    }

    fn half_of(&self, party: Party) -> Arc<Semaphore> {
        let mut halves = self.halves.lock().unwrap_or_else(PoisonError::into_inner);
        halves.get(&party).and_then(Weak::upgrade).unwrap_or_else(|| {
            let half = Arc::new(Semaphore::new(self.half as usize));
            halves.retain(|_, it| it.strong_count() > 0);
            halves.insert(party, Arc::downgrade(&half));
            half
        })
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_party_with_many_calls_holds_half_and_keeps_no_other_waiting() {
        let (shares, [hog, other]) = (Shares::new(8), [1, 2].map(|it| Party::Key([it; 32])));
        let mut calls: Vec<_> = (0..20).map(|_| Box::pin(shares.take(hog, 2))).collect();
        let held: Vec<_> = calls.iter_mut().filter_map(|call| call.now_or_never()).collect();
        assert_eq!(held.len(), 2);
        assert!(shares.take(other, 100).now_or_never().is_some());
    }
}
