//! Which of a client's puts of frames have been in flight together.
//!
//! All of them count as concurrent, even the first to come, because that may be the later frame.
//! A repeat of the same bytes does not count: a proxy may keep open a put that its client gave up.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_http::Party;
use larkspur_rollup::bundle::Digest;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// The puts of frames that are in progress.
pub(super) struct Flights {
    state: Mutex<State>,
    hold: Duration,
}

#[derive(Default)]
struct State {
    /// The puts, by client and serial number.
    puts: BTreeMap<(Party, u64), Put>,
    serials: u64,
    /// Until when each client that has had a failure lately is held.
    held_until: BTreeMap<Party, Instant>,
}

struct Put {
    digest: Digest,
    is_alone: bool,
}

/// One put of frames. To drop it unconfirmed is to fail.
pub(super) struct Flight<'a> {
    flights: &'a Flights,
    key: (Party, u64),
}

impl Flights {
    /// After a failure, a client's frames are held for `hold`.
    pub fn new(hold: Duration) -> Self {
        Self { state: Mutex::default(), hold }
    }

    /// Notes a put by `client` of the frames with this `digest`.
    pub fn begin(&self, client: Party, digest: Digest) -> Flight<'_> {
        let (mut state, mut is_alone) = (self.state.lock(), true);
        for (_, other) in state.puts.range_mut((client, 0)..=(client, u64::MAX)) {
            if other.digest != digest {
                (other.is_alone, is_alone) = (false, false);
            }
        }
        state.serials += 1;
        let key = (client, state.serials);
        state.puts.insert(key, Put { digest, is_alone });
        Flight { flights: self, key }
    }
}

impl Flight<'_> {
    /// Whether no other frames of its client have been in flight since it began.
    pub fn is_alone(&self) -> bool {
        self.flights.state.lock().puts[&self.key].is_alone
    }

    /// Waits for long enough that a concurrent batcher would have sent a failed frame again.
    pub async fn hold(&self) {
        let until = self.flights.state.lock().held_until.get(&self.key.0).copied();
        if let Some(until) = until {
            sleep_until(until).await;
        }
    }

    /// Ends the put well.
    pub fn confirm(self) {
        self.flights.state.lock().puts.remove(&self.key);
    }
}

impl Drop for Flight<'_> {
    fn drop(&mut self) {
        let (mut state, now) = (self.flights.state.lock(), Instant::now());
        if state.puts.remove(&self.key).is_some() {
            state.held_until.retain(|_, until| *until > now);
            state.held_until.insert(self.key.0, now + self.flights.hold);
        }
    }
}
