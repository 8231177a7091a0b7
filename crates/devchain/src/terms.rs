//! The development chain's part in settlement: it names terms, and carries the signers' shares.
//!
//! It keeps them only in memory, and checks no share. Those who hear them do.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU64;
use std::sync::Arc;

use larkspur_settlement::Registration;
use larkspur_signers::{CandidateJson, TermJson};
use larkspur_text::json::{Decimal, Hex};
use larkspur_wire::{Identity, Network, SlotInfo, Validator};

/// The first byte of a frame with a term, in JSON.
pub(super) const TERM: u8 = 0;
/// The first byte of a frame with a share.
pub(super) const SHARE: u8 = 1;
/// The most frames that are kept for those who begin to listen.
const FRAMES_MAX: usize = 1 << 17;

/// What has been registered, named and signed.
#[derive(Default)]
pub(super) struct Board {
    pub registrations: BTreeMap<Validator, Registration>,
    /// Each frame has its place in the order of posting.
    frames: VecDeque<(u64, Arc<[u8]>)>,
}

impl Board {
    pub fn post(&mut self, kind: u8, content: &[u8]) {
        let place = self.frames.back().map_or(0, |(last, _)| last + 1);
        self.frames.push_back((place, [&[kind], content].concat().into()));
        if self.frames.len() > FRAMES_MAX {
            // A long term outlasts many shares.
            let is_term = |(_, frame): &(u64, Arc<[u8]>)| frame[0] == TERM;
            self.frames
                .remove(self.frames.iter().take(3).position(|entry| !is_term(entry)).unwrap_or(0));
        }
    }

    /// The first frame at the place `from` or after it.
    pub fn frame(&self, from: u64) -> Option<(u64, Arc<[u8]>)> {
        self.frames.get(self.frames.partition_point(|(place, _)| *place < from)).cloned()
    }

    /// The term `number` of so many `slots`, from the slot of `first` on. It expires when the next term's last blob leaves custody.
    pub fn draft(
        &self,
        network: &Network,
        number: u64,
        first: &SlotInfo,
        slots: NonZeroU64,
    ) -> TermJson {
        let candidate = |Identity { validator, key }| CandidateJson {
            validator: Decimal(validator.0),
            key: Hex(key.0),
            stake: Decimal(first.validators.stake(validator)),
            signer: self.registrations.get(&validator).map(|&registration| registration.into()),
        };
        let length_s = slots.get().saturating_mul(network.timing.slot().as_millis() as u64) / 1000;
        TermJson {
            term: Decimal(number),
            first_slot: Decimal(first.slot),
            expiry_unix_s: Decimal(
                first.start.0 / 1_000_000 + 2 * length_s + network.timing.custody().as_secs(),
            ),
            randomness: Hex(first.randomness),
            validators: first.validators.iter().map(candidate).collect(),
        }
    }
}
