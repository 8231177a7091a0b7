//! Keeping some ports mapped in the router, and knowing its own address.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use crab_nat::pcp::Nonce;

use super::lease::{LIFETIME, Lease, Mapped, attempt, noted};

/// How often the mappings are renewed, which also brings them back after the router has restarted.
const RENEW_EVERY: Duration = Duration::from_secs(20);
/// How long the last answer stands while the router gives none. Every change is told to all peers,
/// so a short outage must not make two.
const ANSWER_KEPT: Duration = Duration::from_secs(15);
/// How long to leave a router alone that has never mapped anything.
const SEARCH_EVERY: Duration = Duration::from_secs(20);

/// This machine's router, and the mappings of some ports in it.
#[derive(Debug)]
pub(super) struct Router {
    ports: Vec<u16>,
    nonce: Nonce,
    held: Option<Held>,
    answer: Option<(Mapped, Instant)>,
    searched_at: Option<Instant>,
}

/// A lease that the router has granted.
#[derive(Debug)]
struct Held {
    lease: Lease,
    /// The address of this machine that the ports are forwarded to.
    local: Ipv4Addr,
    renewed_at: Instant,
    /// When the last exchange ended, and whether the router answered.
    asked: (Instant, bool),
}

impl Router {
    /// A PCP router lets only the holder of a mapping's nonce renew it. So the nonce follows from
    /// `secret`, and a node gets its mappings back at once after a kill or a lost answer.
    pub fn new(ports: Vec<u16>, secret: &[u8; 32]) -> Self {
        let derived = blake3::derive_key("larkspur pcp nonce v1", secret);
        let nonce = std::array::from_fn(|word| u32::from_le_bytes(derived.as_chunks().0[word]));
        Self { ports, nonce, held: None, answer: None, searched_at: None }
    }

    /// Makes sure that the ports are forwarded to `local`, and says where from.
    pub async fn map(&mut self, local: Ipv4Addr) -> Option<Mapped> {
        self.held.take_if(|held| held.local != local || held.renewed_at.elapsed() >= LIFETIME);
        let mapped = match self.refresh().await {
            None if self.is_search_due() => self.search(local).await,
            mapped => mapped,
        };
        if let Some(mapped) = mapped {
            self.answer = Some((mapped, Instant::now()));
        }
        self.answer.take_if(|(_, at)| at.elapsed() >= ANSWER_KEPT);
        self.answer.as_ref().map(|(mapped, _)| mapped.clone())
    }

    /// Asks for the router's address, and renews the mappings if that has changed, if it is time, or
    /// if the router has missed a request and so may have restarted.
    async fn refresh(&mut self) -> Option<Mapped> {
        let held = self.held.as_mut().filter(|held| held.asked.0.elapsed() >= held.lease.gap())?;
        let is_fresh = held.asked.1 && held.renewed_at.elapsed() < RENEW_EVERY;
        let renewed_for = self.answer.as_ref().filter(|_| is_fresh).map(|(mapped, _)| mapped.ip);
        let outcome = attempt(held.lease.refresh(held.local, &self.ports, renewed_for)).await;
        held.asked = (Instant::now(), outcome.is_some());
        let (mapped, is_renewed) = outcome?;
        if is_renewed {
            held.renewed_at = Instant::now();
        }
        Some(mapped)
    }

    /// Whether to look for the router anew. A UPnP service may come back from a restart at another
    /// port, and a router may be replaced by one that speaks another protocol.
    fn is_search_due(&self) -> bool {
        let has_waited = self.searched_at.is_none_or(|at| at.elapsed() >= SEARCH_EVERY);
        match &self.held {
            Some(Held { asked: (_, true), .. }) => false,
            Some(Held { lease: Lease::Pmp(_), .. }) => has_waited && self.answer.is_none(),
            _ => has_waited || self.answer.is_some(),
        }
    }

    async fn search(&mut self, local: Ipv4Addr) -> Option<Mapped> {
        self.searched_at = Some(Instant::now());
        let lease = noted(Lease::new(local, &self.ports, self.nonce).await)?;
        let now = Instant::now();
        let held = self.held.insert(Held { lease, local, renewed_at: now, asked: (now, true) });
        attempt(held.lease.describe()).await
    }

    /// Gives the mappings back.
    pub async fn release(&mut self) {
        if let Some(held) = self.held.take() {
            attempt(held.lease.release()).await;
        }
    }
}
