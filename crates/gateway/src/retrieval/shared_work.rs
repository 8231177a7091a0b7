//! Doing a piece of work once for all who want it at the same time.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::OnceCell;

/// The work in progress, by key. No outcome is kept for later callers.
pub(super) struct SharedWork<K, T>(Mutex<HashMap<K, Weak<OnceCell<T>>>>);

impl<K, T> Default for SharedWork<K, T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Eq + Hash, T: Clone> SharedWork<K, T> {
    /// The outcome of the work on `key` that is in progress, or else of `work`. If the caller who is
    /// doing it goes away, the next one does its own.
    pub async fn share(&self, key: K, work: impl Future<Output = T>) -> T {
        let outcome = {
            let mut all = self.0.lock();
            all.retain(|_, outcome| {
                outcome.upgrade().is_some_and(|outcome| !outcome.initialized())
            });
            let outcome = all.get(&key).and_then(Weak::upgrade).unwrap_or_default();
            all.insert(key, Arc::downgrade(&outcome));
            outcome
        };
        outcome.get_or_init(|| work).await.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn callers_share_work_in_progress_and_take_it_over_from_one_who_leaves() {
        let (shared, second) = (SharedWork::default(), Duration::from_secs(1));
        let call = |key, caller| shared.share(key, async move { (sleep(second).await, caller).1 });
        assert_eq!(tokio::join!(biased; call(1, 'a'), call(1, 'b'), call(2, 'c')), ('a', 'a', 'c'));
        let (left, stayed) = tokio::join!(biased; timeout(second / 2, call(1, 'd')), call(1, 'e'));
        assert_eq!((left.ok(), stayed), (None, 'e'));
    }
}
