//! One bound on the sum of several [rations](super::ration) of memory.
//!
//! Each ration has some bytes of its own, and borrows the rest of its capacity from the budget while
//! that lasts. So together they never hold more than their own bytes and the budget.
//!
//! No ration waits for another, provided that its own bytes hold the longest claim that waits in it.
//! When the others have borrowed everything, it only works as a smaller ration.

use std::sync::Arc;

use parking_lot::Mutex;

/// The bytes that several rations can borrow.
#[derive(Debug)]
pub struct Budget(Arc<Mutex<usize>>);

/// The terms on which one ration takes part in a [`Budget`].
#[derive(Clone, Debug)]
pub struct Allowance {
    /// What no ration has borrowed.
    pub(crate) unlent: Arc<Mutex<usize>>,
    pub(crate) own: usize,
    pub(crate) spared: usize,
}

impl Budget {
    /// A budget that lends so many `bytes`.
    pub fn new(bytes: usize) -> Self {
        Self(Arc::new(Mutex::new(bytes)))
    }

    /// The terms for a ration that always has its `own` bytes, and leaves the last `spared` bytes of the budget to others.
    pub fn allow(&self, own: usize, spared: usize) -> Allowance {
        Allowance { unlent: self.0.clone(), own, spared }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;
    use std::time::Duration;

    use futures_util::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::Party;
    use crate::ration::{Claim, Ration};

    const SECOND: Duration = Duration::from_secs(1);

    fn fill(ration: &Ration) -> Vec<Claim> {
        from_fn(|| ration.try_claim(Party::Client(0), 1)).collect()
    }

    #[test]
    fn rations_share_the_budget_and_keep_their_own() {
        let budget = Budget::new(50);
        let [first, second, modest] = [0, 0, 20].map(|spared| {
            Ration::new("bytes", 40, f64::INFINITY).within(Some(budget.allow(10, spared)))
        });
        let claims = [&first, &second, &modest].map(fill);
        assert_eq!(claims.each_ref().map(Vec::len), [40, 30, 10]);
        drop(claims);
        let claims = [&modest, &second, &first].map(fill);
        assert_eq!(claims.each_ref().map(Vec::len), [40, 30, 10]);
        drop(claims);
        let claims = [&first, &modest, &second].map(fill);
        assert_eq!(claims.each_ref().map(Vec::len), [40, 10, 30]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_claim_is_granted_while_another_ration_has_borrowed_everything() {
        let budget = Budget::new(100);
        let [hog, ration] = [(0, f64::INFINITY), (100, 2.0)].map(|(own, alpha)| {
            Ration::new("bytes", 200, alpha).within(Some(budget.allow(own, 0)))
        });
        let _hog = fill(&hog);
        let busy = async |index: u32| {
            sleep(SECOND * index / 8).await;
            loop {
                let _claim = ration.claim(Party::Client(index.into()), 1).await;
                sleep(5 * SECOND).await;
            }
        };
        let long = async {
            sleep(21 * SECOND).await;
            timeout(15 * SECOND, ration.claim(Party::Client(99), 96)).await
        };
        tokio::select! { _ = join_all((0..40).map(busy)) => {} claim = long => assert!(claim.is_ok()) }
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiting_claim_takes_what_another_ration_gives_back() {
        let budget = Budget::new(10);
        let [hog, ration] = [0, 10]
            .map(|own| Ration::new("bytes", 20, f64::INFINITY).within(Some(budget.allow(own, 0))));
        let (borrowed, _own) = (fill(&hog), fill(&ration));
        let mut waiting = Box::pin(ration.claim(Party::Client(1), 10));
        assert!(timeout(SECOND, &mut waiting).await.is_err());
        drop(borrowed);
        assert!(timeout(SECOND, waiting).await.is_ok());
    }
}
