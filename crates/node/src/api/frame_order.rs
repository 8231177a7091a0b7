//! When an OP Stack batcher's frames may be confirmed.
//!
//! op-batcher posts each commitment to L1 when its put returns, and op-node drops what comes out of
//! order there. So frames are confirmed only on one of two grounds:
//!
//! - `flights`: their client had no other frames in flight. That is all that a gateway knows by default.
//! - `watch`: what must precede them is already on L1. That needs `gateway.op_stack`.
//!
//! `channel` reads where in the rollup a channel begins. See `journal/order-of-puts.md`.

mod channel;
mod flights;
mod watch;

use std::time::Duration;

use axum::http::StatusCode;
use larkspur_http::Party;
use larkspur_http::http::Problem;
use larkspur_rollup::bundle::Payload;
use larkspur_rollup::frames::frames;
use tokio::time::{Instant, sleep, timeout_at};

use self::flights::Flights;
pub(crate) use self::watch::Watch;
use self::watch::{Payloads, Position, Sight};

/// The pause between two looks at L1 for one frame.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// For how long after a failure a client's frames are held. op-batcher sends a failed frame again
/// within its poll interval, which is 6 s by default.
const HOLD: Duration = Duration::from_secs(12);
/// Why concurrent frames are refused.
const CONCURRENT: &str = "this client has several frames in flight, which op-node may drop; \
    set the batcher's --altda.max-concurrent-da-requests=1, and give each batcher its own API key";

/// The rule by which a gateway confirms frames.
pub(crate) struct FrameOrder {
    flights: Flights,
    watch: Option<Watch>,
    allows_concurrency: bool,
    put_timeout: Duration,
}

/// A put of frames, as far as their order goes.
pub(super) struct FramePut<'a> {
    order: &'a FrameOrder,
    flight: flights::Flight<'a>,
    position: Option<Position>,
    give_up: Instant,
}

impl FrameOrder {
    /// With `allows_concurrency`, a client's frames may be in flight together even with no `watch`.
    pub fn new(watch: Option<Watch>, allows_concurrency: bool, put_timeout: Duration) -> Self {
        // A hold that outlasted the client's timeout would fail each put, and so begin anew.
        let flights = Flights::new(HOLD.min(put_timeout / 2));
        Self { flights, watch, allows_concurrency, put_timeout }
    }

    /// Takes on a put of `client`, or refuses it at once. Gives `None` if `payload` is not frames.
    pub(super) fn begin(
        &self,
        client: Party,
        payload: &Payload,
    ) -> Result<Option<FramePut<'_>>, Problem> {
        let Some(first) = frames(&payload.bytes).into_iter().flatten().next() else {
            return Ok(None);
        };
        let put = FramePut {
            order: self,
            flight: self.flights.begin(client, payload.digest),
            position: self.watch.as_ref().and_then(|_| Position::of(&first)),
            give_up: Instant::now() + self.put_timeout,
        };
        if put.position.is_none() && !self.allows_concurrency && !put.flight.is_alone() {
            return Err(concurrent());
        }
        Ok(Some(put))
    }
}

impl FramePut<'_> {
    /// Waits until the frames, which have been published, may be confirmed.
    pub async fn clear(self, payloads: &impl Payloads) -> Result<(), Problem> {
        let sight = timeout_at(self.give_up, self.look(payloads)).await.map_err(|_| {
            let message = "what precedes this frame has not been seen on L1; put it again";
            Problem::new(StatusCode::SERVICE_UNAVAILABLE, message).retry_after(LOOK_EVERY)
        })?;
        if sight == Sight::Blind && !self.order.allows_concurrency {
            self.flight.hold().await;
            if !self.flight.is_alone() {
                // op-batcher logs only the status.
                tracing::warn!("refused a put: {CONCURRENT}");
                return Err(concurrent());
            }
        }
        self.flight.confirm();
        Ok(())
    }

    async fn look(&self, payloads: &impl Payloads) -> Sight {
        let (Some(watch), Some(position)) = (&self.order.watch, self.position) else {
            return Sight::Blind;
        };
        loop {
            match watch.look(position, payloads).await {
                Sight::Wait => sleep(LOOK_EVERY).await,
                sight => return sight,
            }
        }
    }
}

fn concurrent() -> Problem {
    Problem::new(StatusCode::CONFLICT, CONCURRENT)
}

#[cfg(test)]
mod tests;
