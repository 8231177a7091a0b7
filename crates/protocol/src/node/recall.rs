//! Repeats the verdict and the vote of an earlier run, in a slot that has yet to reach its deadline.
//!
//! A run may end between its sync and its vote, or before its client has the vote. The next run decides
//! nothing anew, so it needs no leave of the restart guard: it signs what the log has, and that gives the
//! same signature.
//!
//! Invariant: no vote is signed after the deadline, or on anything but the log's durable record.

use std::sync::Arc;

use larkspur_wire::{SlotInfo, SyncedVerdict, Time};

use crate::endpoint::Env;
use crate::machine::DiskRequest;

/// How far the repetition of the log's newest verdict has got. It only ever moves down this list.
#[derive(Default)]
pub(super) enum Recall {
    /// The log ends at this slot, of which the chain has yet to tell.
    Logged(u64),
    /// The slot is open, and the log has been asked for its record.
    Asked(Arc<SlotInfo>),
    /// The record is a member's "available", and the next tick signs it.
    Found(Arc<SlotInfo>, SyncedVerdict),
    /// There is nothing more to repeat.
    #[default]
    Closed,
}

impl Recall {
    /// Asks the log for its record, if it ends at the slot that has been announced and that is still open.
    pub fn announced(&mut self, env: &mut Env, info: &Arc<SlotInfo>) {
        if matches!(*self, Self::Logged(slot) if slot == info.slot) && is_open(env, info) {
            let (slot, randomness, deadline) = (info.slot, info.randomness, info.deadline());
            env.use_disk(DiskRequest::RecallVerdict { slot, randomness, deadline });
            *self = Self::Asked(info.clone());
        }
    }

    /// Takes the log's answer.
    pub fn recalled(&mut self, env: &Env, synced: SyncedVerdict) {
        if let Self::Asked(info) = std::mem::take(self)
            && synced.verdict().is_available()
            && info.in_committee(env.me().validator)
        {
            *self = Self::Found(info, synced);
        }
    }

    /// When it next has something to do.
    pub fn wake_at(&self) -> Option<Time> {
        matches!(self, Self::Found(..)).then_some(Time::ZERO)
    }

    /// Signs what has been found. The clock is read again, because the process may have stalled meanwhile.
    pub fn tick(&mut self, env: &mut Env) {
        if let Self::Found(info, synced) = self {
            if is_open(env, info) {
                env.vote(synced);
            }
            *self = Self::Closed;
        }
    }
}

fn is_open(env: &Env, info: &SlotInfo) -> bool {
    env.wall_time() <= info.deadline()
}
