//! Confirming each client's puts in the order in which they came.
//!
//! op-batcher posts a commitment as soon as its put returns, and op-node drops frames that are out
//! of order. So a put that is ready waits until its client's earlier puts have ended. It is published
//! meanwhile, and refusals never wait.
//!
//! If an earlier put fails, a batcher sends it again. Its later frames are then refused too, or they
//! would reach L1 first. Payloads that are not frames neither fail with others nor make others fail.
//!
//! Invariant: a put waits only for earlier ones, and each of those ends within a slot and a timeout.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use larkspur_http::Party;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::refusal::PutRefusal;

/// How long an upload keeps its place in its client's order.
const UPLOAD_WAIT_MAX: Duration = Duration::from_secs(12);

/// The pause between two confirmations, in which a client can act on the first.
const PAUSE: Duration = Duration::from_millis(20);
/// With more puts than this in a client's line, the pauses shrink, so that they add up to under a second.
const FULL_PAUSES_MAX: usize = 10;

/// The puts in progress, in one line for each client.
#[derive(Default)]
pub(crate) struct Lines(Mutex<State>);

#[derive(Default)]
struct State {
    /// Each client's puts, by serial number.
    lines: BTreeMap<u64, BTreeMap<u64, Entry>>,
    serials: u64,
}

#[derive(Default)]
struct Entry {
    is_first: Arc<Notify>,
    follows_failure: bool,
}

/// A put's place in its client's line. To drop it unconfirmed is to fail.
pub struct InLine<'a> {
    lines: &'a Lines,
    client: u64,
    serial: u64,
    /// Whether the payload may be a batcher's frames that have not been confirmed.
    fails_later_frames: bool,
}

impl Lines {
    /// Puts a put at the end of the line of `client`.
    pub fn join(&self, client: u64) -> InLine<'_> {
        let mut state = self.0.lock();
        state.serials += 1;
        let (serial, entry) = (state.serials, Entry::default());
        let line = state.lines.entry(client).or_default();
        if line.is_empty() {
            entry.is_first.notify_one();
        }
        line.insert(serial, entry);
        InLine { lines: self, client, serial, fails_later_frames: true }
    }
}

impl InLine<'_> {
    /// Whose line it is.
    pub fn party(&self) -> Party {
        Party::Client(self.client)
    }

    /// Waits for the put's `upload`. One that takes over a slot leaves the line and joins it again
    /// when it ends, so that it holds up nobody who shares its key or its address.
    pub async fn during<T>(self, upload: impl Future<Output = T>) -> (Self, T) {
        let (lines, client, mut upload) = (self.lines, self.client, std::pin::pin!(upload));
        if let Ok(body) = timeout(UPLOAD_WAIT_MAX, &mut upload).await {
            return (self, body);
        }
        drop(self);
        let body = upload.await;
        (lines.join(client), body)
    }

    /// Says whether the body that has come `is_frames`. If not, no refusal of it fails a later put.
    pub fn has_come(&mut self, is_frames: bool) {
        self.fails_later_frames = is_frames;
    }

    /// Runs `put`, and if it succeeds, waits for its turn to be confirmed.
    pub async fn confirm<T>(
        mut self,
        put: impl Future<Output = Result<T, PutRefusal>>,
    ) -> Result<T, PutRefusal> {
        let is_frames = self.fails_later_frames;
        let confirmed = put.await?;
        self.entry(|entry, _| entry.is_first.clone()).notified().await;
        let (follows_failure, length) = self.entry(|entry, length| (entry.follows_failure, length));
        // The failure has marked all who were in line. Those who came later are the repeats.
        self.fails_later_frames = false;
        if is_frames && follows_failure {
            return Err(PutRefusal::OutOfOrder);
        }
        pause(length).await;
        Ok(confirmed)
    }

    /// Waits until the puts before it have been answered. It pauses only if there were any.
    pub(crate) async fn turn(self) {
        let is_first = self.entry(|entry, _| entry.is_first.clone());
        if is_first.notified().now_or_never().is_none() {
            is_first.notified().await;
            pause(self.entry(|_, length| length)).await;
        }
    }

    /// Reads this put's entry, and the length of its line.
    fn entry<T>(&self, read: impl FnOnce(&Entry, usize) -> T) -> T {
        let line = &self.lines.0.lock().lines[&self.client];
        read(&line[&self.serial], line.len())
    }
}

/// The pause before a confirmation in a line of `length`.
async fn pause(length: usize) {
    let pause = PAUSE * FULL_PAUSES_MAX as u32 / length.max(FULL_PAUSES_MAX) as u32;
    // A timer rounds up to a millisecond.
    if pause >= Duration::from_millis(1) {
        sleep(pause).await;
    }
}

impl Drop for InLine<'_> {
    fn drop(&mut self) {
        let mut state = self.lines.0.lock();
        let line = state.lines.get_mut(&self.client).expect("this put is in it");
        line.remove(&self.serial);
        if self.fails_later_frames {
            line.range_mut(self.serial..).for_each(|(_, later)| later.follows_failure = true);
        }
        match line.first_key_value() {
            Some((_, first)) => first.is_first.notify_one(),
            None => drop(state.lines.remove(&self.client)),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::Instant;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// A put of `client` that ends so many `seconds` from now. Gives its answer, and when that came.
    async fn put(
        lines: &Lines,
        client: u64,
        is_frames: bool,
        (seconds, outcome): (u32, Result<(), PutRefusal>),
    ) -> (Result<(), PutRefusal>, Instant) {
        let work = async { (sleep(SECOND * seconds).await, outcome).1 };
        let mut in_line = lines.join(client);
        in_line.has_come(is_frames);
        (in_line.confirm(work).await, Instant::now())
    }

    #[tokio::test(start_paused = true)]
    async fn a_clients_puts_are_confirmed_in_order_across_slots_and_hold_up_no_other_client() {
        let (lines, began) = (Lines::default(), Instant::now());
        let puts = [(1, 28), (1, 4), (2, 4), (1, 16)];
        let puts = puts.map(|(client, seconds)| put(&lines, client, false, (seconds, Ok(()))));
        let times = Vec::from_iter(join_all(puts).await.iter().map(|(_, at)| *at - began));
        let slowest = 28 * SECOND;
        let expected =
            [slowest + PAUSE, slowest + 2 * PAUSE, 4 * SECOND + PAUSE, slowest + 3 * PAUSE];
        assert_eq!(times, expected);
        assert!(lines.0.lock().lines.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_failed_frame_fails_later_frames_but_no_other_payload_and_no_repeat() {
        let lines = Lines::default();
        let repeat = async {
            sleep(9 * SECOND).await;
            put(&lines, 1, true, (1, Ok(()))).await
        };
        let answers = tokio::join!(
            biased;
            put(&lines, 1, false, (4, Err(PutRefusal::Late))),
            put(&lines, 1, true, (1, Ok(()))),
            put(&lines, 1, true, (8, Err(PutRefusal::Late))),
            put(&lines, 1, true, (16, Ok(()))),
            put(&lines, 1, false, (1, Ok(()))),
            repeat,
        );
        let answers = [answers.1, answers.3, answers.4, answers.5].map(|(answer, _)| answer);
        assert_eq!(answers, [Ok(()), Err(PutRefusal::OutOfOrder), Ok(()), Ok(())]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_durable_put_is_answered_after_a_slower_one_ahead_and_a_lone_one_at_once() {
        let (lines, began) = (Lines::default(), Instant::now());
        let answered = async |in_line: InLine<'_>, write| {
            sleep(write).await;
            in_line.turn().await;
            began.elapsed()
        };
        let times =
            tokio::join!(answered(lines.join(1), 3 * SECOND), answered(lines.join(1), SECOND));
        assert_eq!(times, (3 * SECOND, 3 * SECOND + PAUSE));
    }

    #[tokio::test(start_paused = true)]
    async fn a_stalled_upload_holds_up_later_puts_for_one_slot() {
        let (lines, began) = (Lines::default(), Instant::now());
        let stalled = lines.join(1).during(sleep(60 * SECOND));
        let (_, (answer, at)) = tokio::join!(stalled, put(&lines, 1, false, (1, Ok(()))));
        assert_eq!((answer, at - began), (Ok(()), UPLOAD_WAIT_MAX + PAUSE));
    }

    #[tokio::test(start_paused = true)]
    async fn the_pauses_between_a_blobs_worth_of_puts_add_up_to_under_a_second() {
        let (lines, began) = (Lines::default(), Instant::now());
        let puts: Vec<_> = (0..2048).map(|_| lines.join(1)).collect();
        for put in puts {
            put.confirm(async { Ok(()) }).await.unwrap();
        }
        assert!(began.elapsed() < SECOND, "{:?}", began.elapsed());
    }
}
