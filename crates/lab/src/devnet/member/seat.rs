//! A committee member's share of a host's processors.
//!
//! A member needs ten times the processor time of another node, and on a real network has cores of its own.
//! A busy host gives all its processes equal shares, so the member's socket overflows while it waits for one.

use larkspur_protocol::Input;
use larkspur_runtime::Observer;
use larkspur_wire::{Time, Validator};
use rustix::process::{getpriority_process, setpriority_pgrp};

/// So many steps of niceness give a process nine times the share.
const MEMBER_STEPS: i32 = 10;

/// Gives this process a larger share from the announcement of a slot in whose committee it sits until that of
/// the next, whether or not it is honest. Where that is not allowed, as without root, nothing changes.
pub(super) struct Seat {
    me: Validator,
    usual_niceness: i32,
}

impl Seat {
    pub(super) fn new(me: Validator) -> Self {
        Self { me, usual_niceness: getpriority_process(None).unwrap_or_default() }
    }
}

impl Observer for Seat {
    fn input(&mut self, _: Time, input: &Input) {
        if let Input::Slot(info) = input {
            let steps = if info.in_committee(self.me) { MEMBER_STEPS } else { 0 };
            // Its group is this process alone, with all its threads.
            _ = setpriority_pgrp(None, self.usual_niceness - steps);
        }
    }
}
