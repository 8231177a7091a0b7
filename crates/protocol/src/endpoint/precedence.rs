//! How far the proof of addresses may go ahead of the role's messages.
//!
//! Validators can cause hellos at a moment of their choosing, and a hostile slot has no tenth of its uplinks
//! to spare. So their share is for a burst only.
//!
//! Invariant: for as long as the role has messages waiting, hellos hold those up by no more than
//! [`HELLO_BURST`] and [`HELLO_LASTING_SHARE`] of the time.

use larkspur_wire::{HEADERS_BYTES, Time};

use super::gauge::Pacer;
use crate::tuning::endpoint::{HELLO_BURST, HELLO_LASTING_SHARE, VALIDATION_SHARE};

/// The part of the uplink in which validation goes first.
pub(super) struct Precedence {
    pacer: Pacer,
    burst_bytes: f64,
    /// What is left of the burst.
    credit_bytes: f64,
}

impl Precedence {
    pub fn new(up_bits_per_s: u64) -> Self {
        let burst_bytes = up_bits_per_s as f64 / 8.0 * HELLO_BURST.as_secs_f64();
        let pacer = Pacer::new((up_bits_per_s as f64 * VALIDATION_SHARE) as u64);
        Self { pacer, burst_bytes, credit_bytes: burst_bytes }
    }

    /// Whether anything of validation's may go first at `now`.
    pub fn is_ready(&self, now: Time) -> bool {
        self.pacer.is_ready(now)
    }

    /// Whether that may be a hello.
    pub fn admits_hello(&self) -> bool {
        self.credit_bytes > 0.0
    }

    /// Notes a datagram that has gone first. It uses up the burst if it `is_provoked` as easily as a hello.
    pub fn went_first(&mut self, now: Time, payload_bytes: usize, is_provoked: bool) {
        self.pacer.sent(now, payload_bytes);
        if is_provoked {
            self.credit_bytes -= (payload_bytes + HEADERS_BYTES) as f64;
        }
    }

    pub fn role_has_sent(&mut self, payload_bytes: usize) {
        let earned = (payload_bytes + HEADERS_BYTES) as f64 * HELLO_LASTING_SHARE;
        self.credit_bytes = self.burst_bytes.min(self.credit_bytes + earned);
    }

    pub fn role_is_idle(&mut self) {
        self.credit_bytes = self.burst_bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ms that endless hellos take of a busy uplink of 8 Mbit/s, from `now` on for 3 s.
    fn hello_ms(precedence: &mut Precedence, now: &mut Time) -> u64 {
        let (end, mut taken_us) = (now.0 + 3_000_000, 0);
        while now.0 < end {
            if precedence.is_ready(*now) && precedence.admits_hello() {
                precedence.went_first(*now, 100 - HEADERS_BYTES, true);
                taken_us += 100;
            } else {
                precedence.role_has_sent(100 - HEADERS_BYTES);
            }
            now.0 += 100;
        }
        taken_us / 1000
    }

    #[test]
    fn hellos_get_one_burst_of_a_busy_uplink_and_then_a_trickle() {
        let (precedence, now) = (&mut Precedence::new(8_000_000), &mut Time(1));
        assert!((33..=35).contains(&hello_ms(precedence, now)));
        assert!((14..=15).contains(&hello_ms(precedence, now)));
        precedence.role_is_idle();
        assert!((33..=35).contains(&hello_ms(precedence, now)));
    }
}
