//! How much may be on its way into blobs at once, and whose it may be.
//!
//! A client may hold at most half of the room that the others leave. So one busy client is told to
//! wait long before the gateway is full, and a quiet one always finds room.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use larkspur_grid::Side;

use super::Refusal;

/// How many full blobs may wait. A put's patience covers them all, and two failed slots.
pub(super) const BLOBS_MAX: usize = 6;
/// A small payload counts as this share of a blob, which bounds their number.
const PUTS_PER_BLOB_MAX: usize = 256;

/// Who is putting: an address, and the name that it gave, if any.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Client(pub IpAddr, pub Option<Vec<u8>>);

#[derive(Debug)]
pub(super) struct Admission {
    blob_bytes: usize,
    /// Builders learn which payloads share a client, and nothing else about it.
    pseudonyms: RandomState,
    held_bytes: Mutex<HashMap<u64, usize>>,
}

/// Room for one payload, until it is dropped.
#[derive(Debug)]
pub(crate) struct Ticket {
    admission: Arc<Admission>,
    pub(super) pseudonym: u64,
    bytes: usize,
}

impl Admission {
    pub fn new(side: Side) -> Arc<Self> {
        let (pseudonyms, held_bytes) = Default::default();
        Arc::new(Self { blob_bytes: side.capacity_bytes(), pseudonyms, held_bytes })
    }

    pub fn admit(self: &Arc<Self>, client: &Client, bytes: usize) -> Result<Ticket, Refusal> {
        let bytes = bytes.max(self.blob_bytes / PUTS_PER_BLOB_MAX);
        let (pseudonym, mut held) = (self.pseudonyms.hash_one(client), self.held());
        let own = held.get(&pseudonym).copied().unwrap_or(0);
        let others = held.values().sum::<usize>() - own;
        if own + bytes > (BLOBS_MAX * self.blob_bytes - others) / 2 {
            return Err(Refusal::Busy);
        }
        held.insert(pseudonym, own + bytes);
        Ok(Ticket { admission: self.clone(), pseudonym, bytes })
    }

    fn held(&self) -> MutexGuard<'_, HashMap<u64, usize>> {
        self.held_bytes.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut held = self.admission.held();
        let left = held.remove(&self.pseudonym).map_or(0, |own| own - self.bytes);
        if left > 0 {
            held.insert(self.pseudonym, left);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hog_is_told_to_wait_while_another_client_still_fits_a_whole_blob() {
        let (admission, blob) = (Admission::new(Side::MIN), Side::MIN.capacity_bytes());
        let [hog, quiet] = [1, 2].map(|host| Client([10, 0, 0, host].into(), None));
        let tickets: Vec<_> = std::iter::from_fn(|| admission.admit(&hog, 1).ok()).collect();
        assert_eq!(tickets.len(), BLOBS_MAX / 2 * PUTS_PER_BLOB_MAX);
        assert!(admission.admit(&quiet, blob).is_ok());
        drop(tickets);
        assert!(admission.held().is_empty());
    }
}
