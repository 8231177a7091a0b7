//! Which of several gateways to call, and which of their downloads to set aside.
//!
//! Downloads share the caller's link, so only one goes on for long. Invariant: one that was set aside is
//! begun again once no other is half as fast as it was. So a gateway that slows down holds up no call.
//! Only answers of one declared length compete, so a liar cannot win with one that never ends.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// How long a short call may take, and how long an answer that has begun may stand still.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(180);

/// The bytes that one call has received. The call ends once nobody else has this.
#[derive(Clone, Default)]
pub(crate) struct Progress(Arc<Received>);

#[derive(Default)]
struct Received {
    bytes: AtomicUsize,
    length: OnceLock<Option<u64>>,
}

impl Progress {
    /// Notes the `length` that the answer declares, if any.
    pub fn begin(&self, length: Option<u64>) {
        self.0.length.get_or_init(|| length);
    }

    fn length(&self) -> Option<u64> {
        *self.0.length.get()?
    }

    /// Counts `bytes` more, and says whether the call is still wanted.
    pub fn add(&self, bytes: usize) -> bool {
        self.0.bytes.fetch_add(bytes, Relaxed);
        Arc::strong_count(&self.0) > 1
    }
}

#[derive(Default)]
struct Call {
    progress: Progress,
    /// Its bytes at the last review.
    reviewed: usize,
    /// Its bytes at the last look for stalls, if its answer had begun.
    seen: Option<usize>,
    /// For how long it has stood still at those.
    idle: Duration,
}

/// The calls for one answer, by their gateways' indexes.
pub(crate) struct Race {
    /// The gateways that have yet to be called, in order, each with its pace and length if it was set aside.
    waiting: Vec<(usize, Option<(usize, u64)>)>,
    running: BTreeMap<usize, Call>,
    /// Whether a call has failed. That gateway may be back by now, so a hung one must not hold the caller.
    has_failure: bool,
}

impl Race {
    pub fn new(gateways: impl Iterator<Item = usize>) -> Self {
        Self {
            waiting: gateways.map(|index| (index, None)).collect(),
            running: BTreeMap::new(),
            has_failure: false,
        }
    }

    /// The next gateway to call, if the fastest download has this `pace`.
    pub fn next(&mut self, pace: usize) -> Option<(usize, Progress)> {
        let may_win =
            |(_, had): &(usize, Option<(usize, u64)>)| had.is_none_or(|(had, _)| had > 2 * pace);
        let (index, _) = self.waiting.remove(self.waiting.iter().position(may_win)?);
        Some((index, self.running.entry(index).or_default().progress.clone()))
    }

    /// Notes that a call has failed, and says whether that counts. It does not if it had been set aside.
    pub fn fail(&mut self, index: usize, progress: &Progress) -> bool {
        let is_it = |call: &Call| Arc::ptr_eq(&call.progress.0, &progress.0);
        let counts =
            self.running.get(&index).is_some_and(is_it) && self.running.remove(&index).is_some();
        self.has_failure |= counts;
        counts
    }

    /// How long to wait for an answer: `patience`, unless a call would stall before that.
    pub fn wait(&self, patience: Duration) -> Duration {
        let left = self.running.values().map(|call| TIMEOUT.saturating_sub(call.idle));
        left.filter(|left| !left.is_zero()).fold(patience, Duration::min)
    }

    /// Ends a call whose answer has begun and then stood still for too long, and gives its gateway. It comes
    /// before each review, with the time `waited` since the last. After a failure, one that has not begun counts too.
    pub fn end_stalled(&mut self, waited: Duration) -> Option<usize> {
        for call in self.running.values_mut() {
            let Received { bytes, length } = &*call.progress.0;
            let bytes = length.get().map(|_| bytes.load(Relaxed));
            let is_idle = std::mem::replace(&mut call.seen, bytes) == bytes
                && (bytes.is_some() || self.has_failure);
            call.idle = if is_idle { call.idle + waited } else { Duration::ZERO };
        }
        let (&index, _) = self.running.iter().find(|(_, call)| call.idle >= TIMEOUT)?;
        self.has_failure = true;
        self.running.remove(&index).map(|_| index)
    }

    /// Of the shortest downloads that have run since the last review, keeps the furthest among those that are at
    /// least half as fast as the fastest. Gives the bytes that it has received since.
    pub fn review(&mut self) -> usize {
        let declared = self.running.values().filter_map(|call| call.progress.length());
        let set_aside = self.waiting.iter().filter_map(|&(_, had)| Some(had?.1));
        let Some(shortest) = declared.chain(set_aside).min() else { return 0 };
        let mut downloads = Vec::new();
        for (&index, call) in &mut self.running {
            let bytes = call.progress.0.bytes.load(Relaxed);
            let before = std::mem::replace(&mut call.reviewed, bytes);
            if call.progress.length() != Some(shortest) {
                continue;
            }
            downloads.extend((1..bytes).contains(&before).then_some((
                bytes,
                bytes - before,
                index,
            )));
        }
        let fastest = downloads.iter().map(|&(_, pace, _)| pace).max().unwrap_or(0);
        let kept = downloads.iter().filter(|(_, pace, _)| 2 * pace >= fastest).max().copied();
        for (_, pace, index) in downloads.into_iter().filter(|&download| Some(download) != kept) {
            self.running.remove(&index);
            self.waiting.push((index, Some((pace, shortest))));
        }
        kept.map_or(0, |(_, pace, _)| pace)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two downloads that have each received these bytes before each of two reviews.
    fn raced(paces: [usize; 2]) -> (Race, [Progress; 2], usize) {
        raced_with(paces, Some(9000))
    }

    fn raced_with(paces: [usize; 2], first_length: Option<u64>) -> (Race, [Progress; 2], usize) {
        let mut race = Race::new(0..2);
        let calls = [(); 2].map(|()| race.next(0).unwrap().1);
        calls[0].begin(first_length);
        calls[1].begin(Some(9000));
        let [_, pace] = [1, 0].map(|lead| {
            assert!(calls[0].add(paces[0] + lead) && calls[1].add(paces[1]));
            race.review()
        });
        (race, calls, pace)
    }

    #[test]
    fn of_equal_downloads_only_the_furthest_goes_on() {
        let (mut race, [first, second], pace) = raced([1000, 1000]);
        assert!(first.add(0) && !second.add(0));
        assert!(!race.fail(1, &second) && race.next(pace).is_none());
    }

    #[test]
    fn a_longer_answer_sets_none_aside() {
        for length in [None, Some(1 << 27)] {
            let (_race, [_, honest], _) = raced_with([1000, 1000], length);
            assert!(honest.add(0));
        }
    }

    #[test]
    fn only_an_answer_that_has_begun_can_stall() {
        let mut race = Race::new(0..3);
        let [_waiting, stalled, moving] = [(); 3].map(|()| race.next(0).unwrap().1);
        stalled.begin(None);
        moving.begin(None);
        let ended = [(); 4].map(|()| {
            moving.add(1);
            race.end_stalled(TIMEOUT / 2)
        });
        assert_eq!(ended, [None, None, Some(1), None]);
    }

    #[test]
    fn a_silent_call_ends_after_anothers_failure() {
        let mut race = Race::new(0..2);
        let [failed, _silent] = [(); 2].map(|()| race.next(0).unwrap().1);
        assert!(race.fail(0, &failed));
        let steps = [(); 3].map(|()| {
            let wait = race.wait(Duration::from_secs(70));
            (wait.as_secs(), race.end_stalled(wait))
        });
        assert_eq!(steps, [(70, None), (70, None), (40, Some(1))]);
    }

    #[test]
    fn a_drip_gives_way() {
        let (_race, [first, second], _) = raced([10, 1000]);
        assert!(!first.add(0) && second.add(0));
    }

    #[test]
    fn a_download_that_slows_down_has_its_rival_back() {
        let (mut race, [first, _], _) = raced([1000, 1000]);
        first.add(400);
        let pace = race.review();
        assert_eq!(race.next(pace).unwrap().0, 1);
    }
}
