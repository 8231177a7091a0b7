//! The roll call. Its error bound rests on the first seven numbers.

use std::ops::Range;
use std::time::Duration;

use super::ms;

/// The chance, for one node and slot, that the roll call passes though the blob is lost.
pub const FALSE_ACCEPT_MAX: f64 = 1e-9;
/// The largest share of all nodes that collude.
pub const MALICIOUS_SHARE_MAX: f64 = 0.6;
/// The smallest share that is honest and stays up.
pub const HONEST_SHARE_MIN: f64 = 0.35;
/// The smallest share of the honest nodes that a view holds.
pub const VIEW_HONEST_SHARE_MIN: f64 = 0.7;
/// The most loss, each way, that honest answers suffer and colluders' do not.
pub const LOSS_MAX: f64 = 0.03;
/// The slowest round trip to an honest peer: the far side of the world, and some queueing.
pub const ROUND_TRIP_MAX: Duration = ms(400);
/// The tallies among which the error budget is shared: three rules for two looks, at every gap.
pub const TALLIES_MAX: u128 = 6 * crate::DEADLINE.as_micros() / TALLY_GAP.as_micros();
/// The time between a committee member's tallies.
pub const TALLY_GAP: Duration = ms(10);
/// The time between anybody else's.
pub const TALLY_GAP_OTHERS: Duration = ms(40);
/// How late a tally may be, or a datagram be read, before the node assumes that it is not listening.
pub const STALL_MAX: Duration = ms(100);
/// The least time between repeated answers. A "no" that is not repeated lapses after two beats.
pub const BEAT_MIN: Duration = ms(30);
/// The least for a look that replaces a failed one. Where all answer, the quickest beat is 20
/// million packets a second over the whole committee.
pub const BEAT_RETRY: Duration = ms(90);
/// The most, on a slow downlink.
pub const BEAT_MAX: Duration = ms(250);
/// Beats are multiples of this.
pub const BEAT_STEP: Duration = ms(10);
/// The share of a member's downlink that beats may take, if everybody polled answers.
pub const BEAT_DOWNLINK_SHARE: f64 = 0.49;
/// The beats that the whole committee may ask of one peer each second. It slows the beat only where
/// the committee is a large share of the nodes.
pub const BEATS_PER_S_MAX: u64 = 2000;
/// What jitter may add to two beats.
pub const BEAT_SLACK: Duration = ms(10);
/// The longest silence in which a look still trusts its link. A cut does not silence near and far
/// peers at the same moment, so the answers on either side of one are no fair sample.
pub const SILENCE_MAX: Duration = ms(130);
/// Peers that a look without beats asks again in each round trip, to hear that its link is up.
/// Where a third answer, that leaves a long silence in one look of a few hundred.
pub const PROBES: usize = 80;
/// How long a beating look is used. Replacing one costs a round trip, so it outlasts most slots.
pub const BEATS_LAST: Duration = ms(2400);
/// How long before its own band is done a member polls, on top of the time that sending takes.
pub const LOOK_AHEAD: Duration = ms(380);
/// Peers that a member polls in a lean slot, where a third may answer.
pub const LOOK_COMMITTEE: usize = 1500;
/// Peers that owe one member their beats: enough to choose from in a view of 60% of the nodes.
pub const BEATS_OWED: u32 = 2500;
/// Peers that a member polls in an easy slot.
pub const LOOK_COMMITTEE_EASY: usize = 1000;
/// How long an easy look is given before a beating one replaces it. It begins about 450 ms before
/// the columns are done, and the last "yes" comes 250 ms after.
pub const LOOK_GAP: Duration = ms(800);
/// How long a member with all its samples waits for the narrow look before it polls everybody.
pub const WIDE_LOOK_DELAY: Duration = ms(300);
/// Answers that a node outside the committee paces itself for: enough to pass with two noes.
pub const LOOK_OTHERS_ANSWERS: usize = 370;
/// The time over which it gathers them. The longer, the lighter the load on shared hosts.
pub const LOOK_OTHERS_SPAN: Range<Duration> = ms(500)..ms(1400);
/// When in the slot it aims to have polled: with time for slow answers, and then for a mishap.
pub const LOOK_OTHERS_END: Duration = ms(3300);
/// The longest time between two of its polls. Where all answer, there is little load to spread.
pub const TRICKLE_GAP_MAX: Duration = ms(2);
/// How long a poll stays in a sample with noes: the least span, the slow answers, and a little more.
pub const TRICKLE_MEMORY: Duration = ms(1050);
/// How late a timer may fire on a host that has processors to spare.
pub const TRICKLE_LAG_USUAL: Duration = ms(6);
/// For each millisecond beyond that, a trickle pauses for this many.
pub const TRICKLE_PAUSE_PER_LAG: u32 = 3;
/// The longest pause at one tally. It leaves enough answers to hear that the link is up.
pub const TRICKLE_PAUSE_MAX: Duration = ms(30);
/// Answers that it must expect beyond its need before it stops: twice the estimate's deviation.
pub const TRICKLE_SPARE_ANSWERS: usize = 24;
/// Peers that it polls at most.
pub const LOOK_OTHERS_MAX: usize = 3000;
/// How long after its own band is done it polls, by when the weakest bands are done too.
pub const LOOK_OTHERS_DELAY: Duration = ms(330);
/// Looks that a node takes in a slot, and so polls that it answers for one peer.
pub const LOOKS_MAX: usize = 6;
/// Polls from outside the committee that a node remembers in order to follow "no" with "yes".
pub const POLLS_HELD_MAX: usize = 2048;

// Where packets are scarcer than bits.

/// The share of its allowance that a node outside the committee spends on questions.
/// Their answers take as much again.
pub const ASK_ALLOWANCE_SHARE: f64 = 0.4;
/// The polls from which a look judges whether there is a jam.
pub const JAM_POLLS_MIN: usize = 160;
/// The share of them that the honest alone answer in time, in the worst view and with the worst loss.
pub const JAM_HONEST_SHARE: f64 = 0.26;
/// How far luck may leave them short of that, in square roots of the polls: over five deviations.
pub const JAM_LUCK: f64 = 2.3;
/// The late answers that must follow, to show that the link was not just cut. In a deep jam most
/// are lost, so they are few.
pub const JAM_LATE_MIN: usize = 3;
/// The packets a second that a node then allows itself: enough for the committee in a hostile slot.
pub const ALLOWANCE_AFTER_JAM: u32 = 1000;
/// The least to which further jams bring that: enough to go on noticing them.
pub const ALLOWANCE_MIN: u32 = 400;
/// What it grows by in each slot.
pub const ALLOWANCE_REGROWTH: u32 = 20;
/// Where an allowance ceases to matter: about what everybody needs to be on time in a hostile slot.
pub const ALLOWANCE_AMPLE: u32 = 4000;
