//! Decides whether one item is sent now, left to another relay, or tried later.
//!
//! Relays do not know of each other. One leaves an item alone for a while if its node's pending block
//! has it, or if its own last transaction lost a race. So one of two soon sends everything, and the
//! other takes over when that stops. No such wait uses over a quarter of the time that the item has left.

use std::time::Duration;

use larkspur_settlement::{Certificate, Refusal, Subject, abi};
use larkspur_text::json::Data;
use tokio::time::Instant;

use super::lasting::Lasting;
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
/// How long the contract may refuse a root before it is given up. A gateway may find a better
/// certificate for a slot of its last hour.
const REFUSED_FOR_MAX: Duration = Duration::from_hours(1);
/// How long a certificate may be "not yet" there before that is worth a warning.
const QUIET_FOR: Duration = Duration::from_mins(2);

/// What has been tried for an item that the contract lacks.
#[derive(Clone, Copy, Default)]
pub(super) struct Attempts {
    /// When it was first left to another relay.
    deferred_at: Option<Instant>,
    /// The first and the last of its failures in a row.
    pub failed_at: Option<(Instant, Instant)>,
    /// For how much of that time the contract has refused it.
    refused: Lasting,
    /// Whether the gateway has last said that it will never have its certificate, or has long given one that is refused.
    pub is_gone: bool,
    pub due_at: Option<Instant>,
}

/// What is to be done about an item.
pub(super) enum Step {
    /// Nothing, since the contract has it as of the block with this number.
    Done(u64),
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

    /// The step for an `item` that the contract lacks, and must get by the Unix second `deadline`.
    /// Its transaction takes effect only if the contract has the roots of the slots that it comes `after`.
    pub(super) async fn plan(
        &self,
        item: Item,
        certificate: &Certificate,
        after: &[u64],
        deadline: u64,
    ) -> Result<Step> {
        let waited = self.attempts_at(item).deferred_at.map_or(Duration::ZERO, |at| at.elapsed());
        if self.goal.is_none() && waited < self.time_until(deadline) / 3 {
            let is_pending = || self.contract.is_pending(item);
            if waited < self.standby || (waited < RIVAL_WITHIN && is_pending().await) {
                return Ok(Step::Defer);
            }
        }
        let (to, data) = match after {
            [] => (Some(self.contract.address), abi::submit(certificate)),
            _ => (None, abi::submit_after(self.contract.address.0, after, certificate)),
        };
        match self.wallet.prepare(to, data).await {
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

    /// Takes a step, and tells whether the account could send another transaction.
    pub(super) async fn take(&mut self, view: &View, item: Item, step: Result<Step>) -> bool {
        let (now, before) = (Instant::now(), self.attempts_at(item));
        let mut after = Attempts { deferred_at: before.deferred_at, ..Attempts::default() };
        let first_failure = before.failed_at.map_or(now, |(first, _)| first);
        let pause = (now - first_failure) / 4;
        let mut can_send = true;
        if step.is_ok() {
            self.forget(item);
        }
        match step {
            Ok(Step::Done(_)) => return true,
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
                after.failed_at = Some((first_failure, now));
                after.refused = before.refused;
                after.is_gone = match error {
                    RelayError::Gateway(Unserved::Never(_)) => true,
                    RelayError::Refused(Item::Root(_), _) => after.refused.see() >= REFUSED_FOR_MAX,
                    _ => false,
                };
                after.due_at =
                    Some(now + pause.min(if after.is_gone { LONG_PAUSE_MAX } else { PAUSE_MAX }));
                match error {
                    RelayError::Gateway(Unserved::NotYet(_)) if now - first_failure < QUIET_FOR => {
                    }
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
