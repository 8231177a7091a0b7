//! The `streams` table of a `[[malicious]]` group: what it does with the messages of members' streams.

use serde::{Deserialize, Serialize};
use smart_default::SmartDefault;

/// A group's tricks against members who stream the blob. A group that has no such table
/// plays [those of its behaviour](super::Group::streams).
#[derive(Clone, Copy, Debug, PartialEq, SmartDefault, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Streams {
    /// How it answers an honest member's request, once it has turned on that member.
    pub answers: Answer,
    /// The good pieces that it sends each member before it turns, so as to be counted on.
    pub bait: u16,
    /// The span of the slot in which it turns on each member, if the bait is spent by then.
    pub turns_ms: [u64; 2],
    /// The share of the bands, weakest first, in which it serves well until it turns. Members then
    /// choose weak lanes, and pass over strong ones.
    #[default(1.0)]
    pub bait_share: f64,
    /// How long after a request's `ttl` a stalled, dripped or late answer leaves. It may be negative.
    #[default(60)]
    pub lag_ms: i64,
    /// How it answers a request that only measures the round trip.
    pub pings: Pings,
    /// What it says that it has, when a member asks for its bitmap.
    pub bitmaps: Bitmaps,
    /// Whether colluders pass the pieces of their own strands to each other, and serve those first.
    /// A member then learns of strands that no honest custodian has.
    pub strays: bool,
    /// Whether it gives the pieces of its own strands to honest members, and to nobody else. Their own
    /// lanes then fill early, with strands that no honest custodian has.
    pub decoys: bool,
    /// From when its members claim all that honest custodians owe them; 0 for never.
    pub hoards_ms: u64,
    /// The requests for nothing that its members send each honest custodian in focus, in each
    /// round of hoarding.
    pub empty_wants: u8,
    /// If above 0, its hoarding members give each request so little time, and ask again once that is over.
    /// Each then costs the custodian a notice, behind which those for honest members wait.
    pub hoard_ttl_ms: u16,
    /// The span of the slot in which its hoarding members spend all their pings at every honest
    /// custodian, so that honest members' pongs wait; empty for never.
    pub pings_ms: [u64; 2],
}

impl Streams {
    /// Whether it needs pieces of its own, to send or to know which strands exist.
    pub fn needs_pieces(&self) -> bool {
        use Answer::{Busy, Lacking, Nothing, Stall};
        self.bait > 0
            || self.hoards_ms > 0
            || self.turns_ms[1] > 0
            || !matches!(self.answers, Nothing | Busy | Lacking | Stall)
    }
}

/// An answer to a request for pieces. None has more pieces than were asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Answer {
    /// None.
    #[default]
    Nothing,
    /// What an honest custodian with the same pieces would send.
    Good,
    /// "Busy", at once.
    Busy,
    /// "I lack those", at once.
    Lacking,
    /// "I lack those", at the last moment.
    Stall,
    /// One piece, at the last moment.
    Drip,
    /// One piece at once, as if it lacked the others.
    One,
    /// One piece while that still earns trust, and "I lack the others" at the last moment.
    Tease,
    /// Every other piece, as if the rest were lost.
    Half,
    /// Every piece, when the member has asked elsewhere.
    Late,
    /// Every piece, at the next of the moments at which all colluders' answers arrive together.
    Burst,
    /// Every piece, with a wrong bit.
    Wrong,
    /// Copies of one piece.
    Echo,
    /// Valid pieces that were not asked for, strays first, as if for an earlier request.
    Unlisted,
    /// One of the answers that break no rule, drawn for each request.
    Mixed,
}

/// An answer to a request that only measures the round trip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Pings {
    /// None.
    Never,
    /// At once.
    #[default]
    Prompt,
    /// Ahead of the next ping or request, so as to seem near.
    Early,
    /// At once before the slot and late within it, as if the member's downlink had a queue.
    Swelling,
    /// Late before the slot and at once within it, which hides a real queue.
    Shrinking,
    /// At once, with a false report of a poor supply, so that members stream in a healthy slot.
    Alarming,
    /// The last from before the slot is held back until the slot's first pieces come, and no later one is
    /// answered. Until an honest pong is back, the member's link seems to have a queue of a second.
    Held,
    /// The same, but all arrive together, with a false report of a poor supply.
    Massed,
}

/// A bitmap of the strands that a custodian has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Bitmaps {
    /// None.
    #[default]
    Never,
    /// Every strand.
    Full,
    /// Just the strands that honest custodians lack.
    Inverted,
}
