//! Repeats the verdicts and the votes of an earlier process, in slots that have yet to reach their deadline.
//!
//! A process may end between its sync and its vote, or before its client has the vote. The next one decides
//! nothing anew, so the fence need not let it: it signs what the log has, and that gives the same signature.
//!
//! Invariant: no vote is signed after the deadline, or on anything but the log's durable record.

use std::collections::BTreeMap;
use std::sync::Arc;

use larkspur_wire::{SlotInfo, SyncedVerdict, Time};

use crate::endpoint::Env;
use crate::machine::DiskRequest;

/// The open slots whose records are being repeated.
#[derive(Default)]
pub(super) struct Recall {
    /// Those for whose record the log has been asked.
    asked: BTreeMap<u64, Arc<SlotInfo>>,
    /// Those whose record is a member's "available", which the next tick signs.
    found: Vec<(Arc<SlotInfo>, SyncedVerdict)>,
}

impl Recall {
    /// Asks the log for its record of a slot that an earlier process has closed, unless the deadline has passed.
    pub fn ask(&mut self, env: &mut Env, info: &Arc<SlotInfo>) {
        self.asked.retain(|_, earlier| is_open(env, earlier));
        if is_open(env, info) {
            let (slot, randomness) = (info.slot, info.randomness);
            env.use_disk(DiskRequest::RecallVerdict { slot, randomness });
            self.asked.insert(slot, info.clone());
        }
    }

    /// Takes the log's answer.
    pub fn recalled(&mut self, env: &Env, synced: SyncedVerdict) {
        if let Some(info) = self.asked.remove(&synced.verdict().slot)
            && synced.verdict().is_available()
            && info.in_committee(env.me().validator)
        {
            self.found.push((info, synced));
        }
    }

    /// When it next has something to do.
    pub fn wake_at(&self) -> Option<Time> {
        (!self.found.is_empty()).then_some(Time::ZERO)
    }

    /// Signs what has been found. The clock is read again, because the process may have stalled meanwhile.
    pub fn tick(&mut self, env: &mut Env) {
        for (info, synced) in self.found.drain(..) {
            if is_open(env, &info) {
                env.vote(&synced);
            }
        }
    }
}

fn is_open(env: &Env, info: &SlotInfo) -> bool {
    env.wall_time() <= info.deadline()
}
