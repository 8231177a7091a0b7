//! Following a namespace at one gateway after another.
//!
//! Invariant: every slot from the first on is given once, and in order.

use std::collections::BTreeSet;
use std::time::Duration;

use larkspur_rollup::namespace::Namespace;

use crate::error::ClientError;
use crate::gateway::Gateway;
use crate::stream::{Listing, Stream};

/// The pause after every gateway has failed in turn.
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// The listings of [`Gateways::follow`](crate::Gateways::follow). It waits through any outage, and
/// gives an error only if every gateway refuses the call itself, as for a wrong API key.
#[derive(Debug)]
pub struct Following<'a> {
    gateways: &'a [Gateway],
    namespace: Namespace,
    next_slot: u64,
    /// The index of the gateway that is being asked.
    turn: usize,
    stream: Option<Stream>,
    /// The indices of the gateways that have given a listing, and whose URLs are therefore right.
    proven: BTreeSet<usize>,
}

impl<'a> Following<'a> {
    pub(crate) fn new(gateways: &'a [Gateway], namespace: Namespace, from: u64) -> Self {
        Self {
            gateways,
            namespace,
            next_slot: from,
            turn: 0,
            stream: None,
            proven: BTreeSet::new(),
        }
    }

    /// The next listing, or an error as soon as each gateway has failed once. It may be called again.
    pub fn try_next(&mut self) -> Result<Listing, ClientError> {
        let mut errors = Vec::new();
        for _ in self.gateways {
            match self.read() {
                Ok(listing) => {
                    self.proven.insert(self.turn);
                    return Ok(listing);
                }
                Err(ClientError::Foreign(url)) if self.proven.contains(&self.turn) => {
                    errors.push(ClientError::Unreachable(
                        url,
                        "something else answers in its place".into(),
                    ));
                }
                Err(error) => errors.push(error),
            }
            self.turn = (self.turn + 1) % self.gateways.len();
        }
        Err(ClientError::least_final(errors))
    }

    fn read(&mut self) -> Result<Listing, ClientError> {
        let (gateway, from) = (&self.gateways[self.turn], self.next_slot);
        let mut stream =
            self.stream.take().map_or_else(|| gateway.stream(self.namespace, from), Ok)?;
        let listing =
            stream.next().ok_or_else(|| gateway.unreachable("its stream has ended".into()))?;
        if listing.first_slot != from || !(from..u64::MAX).contains(&listing.slot) {
            return Err(gateway.wrong());
        }
        (self.next_slot, self.stream) = (listing.slot + 1, Some(stream));
        Ok(listing)
    }
}

impl Iterator for Following<'_> {
    type Item = Result<Listing, ClientError>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            match self.try_next() {
                Err(error) if !error.is_final() => std::thread::sleep(RETRY_AFTER),
                outcome => return Some(outcome),
            }
        }
    }
}
