//! Letting calls that come together share one piece of work.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::sleep;

/// How long the first call waits for others. Those that one plan or one decision sets off come within that.
const PAUSE: Duration = Duration::from_millis(1);

/// The items that have come under one key, and then the plan that is made of them.
pub(crate) struct Gathering<I, P> {
    items: Mutex<Vec<I>>,
    plan: OnceCell<Arc<P>>,
}

/// The gatherings that are open, by key.
pub(crate) struct Gatherings<K, I, P>(Mutex<HashMap<K, Weak<Gathering<I, P>>>>);

impl<K, I, P> Default for Gatherings<K, I, P> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Eq + Hash + Clone, I, P> Gatherings<K, I, P> {
    /// Adds `item` to those that come under `key` at about this time. One of the callers makes the `plan`
    /// of them all, and each gets it with its own item's index. The item of a caller who has gone stays in it.
    pub async fn join(&self, key: K, item: I, plan: impl FnOnce(Vec<I>) -> P) -> (Arc<P>, usize) {
        let (gathering, index) = {
            let mut open = self.0.lock();
            let gathering = open.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
                let new = Arc::new(Gathering { items: Mutex::default(), plan: OnceCell::new() });
                open.retain(|_, other| other.strong_count() > 0);
                open.insert(key.clone(), Arc::downgrade(&new));
                new
            });
            let mut items = gathering.items.lock();
            items.push(item);
            (gathering.clone(), items.len() - 1)
        };
        let close = async {
            sleep(PAUSE).await;
            self.0.lock().remove(&key);
            Arc::new(plan(std::mem::take(&mut *gathering.items.lock())))
        };
        (gathering.plan.get_or_init(|| close).await.clone(), index)
    }
}
