//! Decides whether one item is sent now, left to another relay, or tried later.
//!
//! Relays do not know of each other. One leaves an item alone for a while if its node's pending block
//! has it, or if its own last transaction lost a race. So one of two soon sends everything, and the
//! other takes over when that stops. No such wait uses over a quarter of the time that the item has left.

use std::time::Duration;

use larkspur_settlement::{Certificate, Refusal, Subject, abi};
use larkspur_text::json::Data;
use tokio::time::Instant;

use super::{Concern, POLL_EVERY, Relay};
use crate::ethereum::EthereumError;
use crate::outbox::Mined;
use crate::report::{Event, Item, RelayError, Result, Unserved};
use crate::view::View;
use crate::wallet::Call;

/// How long another relay gets to land an item. That allows for a missed block.
const RIVAL_WITHIN: Duration = Duration::from_secs(30);
/// The longest pause between two tries of an item.
const PAUSE_MAX: Duration = Duration::from_secs(20);
/// The same if the gateway says that it will never have it. Its operator may yet restore a backup.
const LONG_PAUSE_MAX: Duration = Duration::from_mins(20);
/// How long a certificate may be "not yet" there before that is worth a warning.
const QUIET_FOR: Duration = Duration::from_mins(2);

/// What has been tried for an item that the contract lacks.
#[derive(Clone, Copy, Default)]
pub(super) struct Attempts {
    /// When it was first left to another relay.
    deferred_at: Option<Instant>,
    /// The first of its failures in a row.
    failed_at: Option<Instant>,
    pub due_at: Option<Instant>,
}

impl Attempts {
    /// Whether it has failed for so long that more than a passing fault must be the cause.
    pub fn is_stuck(&self) -> bool {
        self.failed_at.is_some_and(|first| first.elapsed() >= PAUSE_MAX)
    }
}

/// What is to be done about an item.
pub(super) enum Step {
    /// Nothing, since the contract has it.
    Done,
    /// It is left to another relay for now.
    Defer,
    Send(Call),
}

/// Reads the certificate that a gateway has given for `item`.
pub(super) fn certificate_of(item: Item, Data(bytes): &Data) -> Result<Certificate> {
    let is_of_item = |certificate: &Certificate| match certificate.subject {
        Subject::Root { slot, .. } => item == Item::Root(slot),
        Subject::Handover(_) => item == Item::Handover(certificate.term.number),
    };
    Certificate::from_bytes(bytes).ok().filter(is_of_item).ok_or(RelayError::WrongAnswer)
}

impl Relay<'_> {
    pub(super) fn attempts_at(&self, item: Item) -> Attempts {
        self.attempts.get(&item).copied().unwrap_or_default()
    }

    /// Whether `item` is neither waiting for a block, nor for its next try.
    pub(super) fn is_due(&self, item: Item) -> bool {
        !self.outbox.is_waiting(item) && self.attempts_at(item).due_at <= Some(Instant::now())
    }

    /// The step for an `item` that the contract lacks.
    pub(super) async fn plan(&self, item: Item, certificate: &Certificate) -> Result<Step> {
        let deadline = match certificate.subject {
            Subject::Root { .. } => certificate.term.expiry,
            // The successor must hand over in its turn.
            Subject::Handover(next) => certificate.term.expiry.min(next.expiry),
        };
        let waited = self.attempts_at(item).deferred_at.map_or(Duration::ZERO, |at| at.elapsed());
        if self.goal.is_none() && waited < self.time_until(deadline) / 3 {
            let is_pending = || self.contract.is_pending(item);
            if waited < self.standby || (waited < RIVAL_WITHIN && is_pending().await) {
                return Ok(Step::Defer);
            }
        }
        match self.wallet.prepare(Some(self.contract.address), abi::submit(certificate)).await {
            Ok(call) => Ok(Step::Send(call)),
            Err(EthereumError::Refused { data, .. })
                if let Some(refusal) = abi::parse_refusal(&data) =>
            {
                match refusal {
                    // A block has come since the round began.
                    Refusal::Taken => Ok(Step::Defer),
                    _ => Err(RelayError::Refused(item, refusal)),
                }
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Takes a step for an item whose term has this `expiry`, and tells whether the account could send
    /// another transaction.
    pub(super) async fn take(
        &mut self,
        view: &View,
        item: Item,
        step: Result<Step>,
        expiry: u64,
    ) -> bool {
        let (now, before) = (Instant::now(), self.attempts_at(item));
        let mut after = Attempts { deferred_at: before.deferred_at, ..Attempts::default() };
        let mut can_send = true;
        if step.is_ok() {
            self.forget(item);
        }
        match step {
            Ok(Step::Done) => return true,
            Ok(Step::Defer) => {
                after.deferred_at.get_or_insert(now);
                after.due_at = Some(now + 2 * POLL_EVERY);
            }
            Ok(Step::Send(call)) => {
                let sent = self.outbox.send(item, call, &view.block).await;
                can_send = self.note(Concern::Sending, sent.map_err(RelayError::from)).is_some();
                // The others go first in the next round, in case the node refuses only this one.
                after.due_at = (!can_send).then_some(now);
            }
            Err(error) => {
                let failing_for = now - *after.failed_at.insert(before.failed_at.unwrap_or(now));
                let pause_max = match error {
                    // The tries come closer towards the expiry, so that a late repair is not missed.
                    RelayError::Gateway(Unserved::Never(_)) => {
                        (self.time_until(expiry) / 4).clamp(PAUSE_MAX, LONG_PAUSE_MAX)
                    }
                    _ => PAUSE_MAX,
                };
                after.due_at = Some(now + pause_max.min(failing_for / 4));
                match error {
                    RelayError::Gateway(Unserved::NotYet(_)) if failing_for < QUIET_FOR => {}
                    RelayError::Refused(..) => self.warn(Concern::Item(item), error.to_string()),
                    _ => self.warn(Concern::Item(item), format!("cannot relay {item}: {error}")),
                }
            }
        }
        self.attempts.insert(item, after);
        can_send
    }

    pub(super) fn forget(&mut self, item: Item) {
        self.attempts.remove(&item);
        self.troubles.remove(&Concern::Item(item));
    }

    /// Reports the transactions that have succeeded, and stands by if any has lost a race.
    pub(super) fn take_receipts(&mut self, receipts: &[(Item, Mined)]) {
        for (item, mined) in receipts.iter().filter(|(_, mined)| mined.has_succeeded()) {
            (self.report)(Event::Relayed(*item, mined.gas_used.0, mined.transaction_hash));
            self.standby = Duration::ZERO;
        }
        // Two relays may each lose a race in one block. The hash makes them wait for different times.
        if let Some((_, lost)) = receipts.iter().find(|(_, mined)| !mined.has_succeeded()) {
            self.standby = RIVAL_WITHIN + RIVAL_WITHIN * lost.transaction_hash.0[0].into() / 256;
        }
    }
}
