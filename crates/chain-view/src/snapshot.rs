//! All that a process knows at one moment, and what follows from several parts of it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use larkspur_protocol::readiness::{Abstention, Grounds};
use larkspur_protocol::{AddressBook, Backlog, DiskError};
use larkspur_runtime::Refusals;
use larkspur_wire::{
    Addresses, Evidence, Ground, HeaderId, Offence, Time, Timing, Validator, Verdict, Vote,
};

use crate::confirmation::Confirmation;
use crate::decisions::Decisions;
use crate::finality::Finality;
use crate::finding::{Check, Finding};
use crate::location::Location;
use crate::log_copy::{LogCopy, Untellable};
use crate::progress::Progress;
use crate::schedule::Schedule;

/// How late a consensus client may be with an announcement, and its host's report still be right.
pub fn client_lag_max(timing: Timing) -> Duration {
    timing.notice() / 2
}

/// The outcome of a node's readiness test, for the next slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outlook {
    /// The slot that was tested.
    pub slot: u64,
    /// Whether the node is one of that slot's validators.
    pub is_validator: bool,
    /// The grounds that its view can reach.
    pub grounds: Grounds,
    /// Why it cannot decide the slot, if it cannot.
    pub abstention: Option<Abstention>,
}

/// What a machine knows of its own addresses, and of its peers beyond where it sends to them.
#[derive(Debug, Default)]
pub struct Standing {
    /// Its addresses, with whatever more peers than can be colluding agree on.
    pub addresses: Addresses,
    /// The peers in its view that have not said that they reach it where it now is.
    pub untold: BTreeSet<Validator>,
    /// How many times a peer has said that it does.
    pub answers: u64,
    /// The addresses that peers have named in their other IP family.
    pub second_addresses: AddressBook,
}

/// What a process knows of the chain and of its own machine, as of one moment.
#[derive(Debug, Default)]
pub struct Snapshot {
    /// What the chain has announced.
    pub schedule: Schedule,
    /// What the verdict log has.
    pub log: LogCopy,
    /// The votes of this run, by slot.
    pub votes: BTreeMap<u64, Vote>,
    /// The voter and the header of each vote that the consensus client has had to sign, by slot.
    pub votes_due: BTreeMap<u64, (Validator, HeaderId)>,
    /// The latest evidence that this run has found, which the disk may not have yet.
    pub evidence: BTreeMap<(u64, Offence), Arc<Evidence>>,
    /// The slots whose blob this run has tried to fetch, or found on its disk.
    pub confirmations: BTreeMap<u64, Confirmation>,
    /// Whether the disk has listed the blobs of earlier runs. Only a node's ever does.
    pub has_earlier_confirmations: bool,
    /// The slots that had a blob's file in the last listing. Until this run has written it or read it
    /// back, `confirmations` has no outcome for it.
    pub listed_blobs: BTreeSet<u64>,
    /// The chain's recent decisions.
    pub decisions: Decisions,
    /// How long the chain takes to decide.
    pub finality: Finality,
    /// What the kernel has refused to send for the machine.
    pub refusals: Arc<Refusals>,
    /// When each decision was first heard, by slot.
    pub decided_at: BTreeMap<u64, Time>,
    /// A recent copy of the validated part of the view.
    pub peers: Arc<AddressBook>,
    /// The peers as each of `gateway.nodes` lists them. None is trusted, so none overrules another.
    pub peer_lists: Vec<Arc<AddressBook>>,
    /// How many reads that somebody waited for have failed, which may be for want of addresses.
    pub failed_reads: u64,
    /// A copy that was taken together with `peers`.
    pub standing: Arc<Standing>,
    /// Where the machine has been told that it is.
    pub location: Location,
    /// The member's signed record as text, if it runs discovery.
    pub record: Option<String>,
    /// The latest finding of each check that a running node makes of itself.
    pub findings: BTreeMap<Check, Finding>,
    /// Whether a node can decide the next slot. `None` until it has joined, and for a builder.
    pub outlook: Option<Outlook>,
    /// The custody that a node has yet to restore. `None` until it has joined, and for a builder.
    pub backlog: Option<Backlog>,
    /// Whether it lacks the network key that the chain has named for it in the latest slot.
    pub lacks_network_key: bool,
    /// A term that has not expired, and that names a signer's key for it which it lacks.
    pub term_without_key: Option<u64>,
    /// Whether a node asks its peers for lines, and hears none of them.
    pub is_cut_off: bool,
    /// The last slot that this builder has found an earlier run to have taken on.
    pub taken_earlier: Option<u64>,
    /// The latest slots that the consensus client has announced, and has not given to this process.
    pub not_given: BTreeSet<u64>,
    /// Why a builder cannot record the slots that it takes on, if it cannot.
    pub builder_disk: Option<DiskError>,
}

impl Snapshot {
    /// How far the chain has got by this host's consensus client. A slot counts as begun half the
    /// notice after its announcement, or sooner if the clock shows that it starts that soon after `now`.
    pub fn progress(&self, now: Time) -> Option<Progress> {
        let latest = self.schedule.slots.values().next_back()?;
        let lag = client_lag_max(latest.timing);
        let is_ahead = now + lag < latest.start
            && self
                .schedule
                .announced_at
                .is_some_and(|at| at.elapsed() < latest.timing.notice() - lag);
        // Not the slot before it in `slots`: the client may have missed an announcement.
        let begun = latest.slot.saturating_sub(is_ahead.into());
        let decided = self.decisions.latest().map(|latest| latest.info.slot);
        Some(Progress { begun: begun.max(decided.unwrap_or(0)), decided })
    }

    /// The same for others to rely on. There is none while the next announcement is overdue.
    pub fn reported_progress(&self, now: Time) -> Option<Progress> {
        self.progress(now)
            .filter(|_| self.schedule.is_current(now + client_lag_max(self.schedule.timing)))
    }

    /// The first slot of `builder` that is not over at `now`, and for which an earlier run may have
    /// signed a header. This one publishes nothing in it.
    pub fn skipped_slot(&self, builder: Validator, now: Time) -> Option<u64> {
        let open = self.schedule.slots.values().rev().take_while(|info| now < info.end());
        let own = open.filter(|info| info.builder.validator == builder).map(|info| info.slot);
        own.filter(|&slot| {
            Some(slot) < self.schedule.first_slot_after_join
                || Some(slot) == self.taken_earlier
                || self.not_given.contains(&slot)
        })
        .last()
    }

    /// The share of the latest slot's validators that are in the view, counting this node.
    pub fn view_share(&self) -> f64 {
        let Some(set) = self.schedule.latest_set() else { return 0.0 };
        ((self.peers.count_among(set) + 1) as f64 / set.len() as f64).min(1.0)
    }

    /// The names of the grounds that a node's view can reach in the next slot.
    pub fn grounds(&self) -> Vec<&'static str> {
        self.outlook.iter().flat_map(|it| it.grounds.iter()).map(Ground::name).collect()
    }

    /// The decisions that this node lacks and could take, newest first. It cannot take one whose
    /// validator set it has forgotten, or was never given.
    pub fn missing_decisions(&self) -> impl Iterator<Item = u64> {
        self.decisions.missing().filter(|&slot| self.schedule.set_of(slot).is_some())
    }

    /// Where the member is, with any IP address that it was not told filled in from its standing.
    pub fn own_addresses(&self) -> Addresses {
        let fill_in = |given: SocketAddr| match self.standing.addresses.like(given) {
            Some(agreed) if given.ip().is_unspecified() => {
                SocketAddr::new(agreed.ip(), given.port())
            }
            _ => given,
        };
        self.location.protocol.iter().map(fill_in).collect()
    }

    /// The latest finding of each check, in order.
    pub fn findings(&self) -> Vec<Finding> {
        self.findings.values().cloned().collect()
    }

    /// The verdict on `slot` that may be told at `now`, or `None` if there is no record.
    pub fn verdict(&self, slot: u64, now: Time) -> Result<Option<&Verdict>, Untellable> {
        self.log.verdict(&self.schedule, slot, now)
    }
}
