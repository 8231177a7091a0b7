//! Fetching whole blobs, and handing them on.

use std::time::Duration;

use super::ms;

/// The time in a slot before which no member fetches the blob. With a blob that can be held, a
/// healthy slot has passed by count by then.
pub const HOLD_FROM: Duration = ms(900);
/// The time on the downlink that the largest blob which can be held takes. The rest of the time
/// until a member gives up goes to round trips, syncs, and colluders who answer in part.
pub const HOLD_LINK_TIME: Duration = ms(900);
/// Bytes on the link for each byte of a piece or of a proven pair of cells.
pub const PIECE_OVERHEAD: f64 = 1.3;
/// The time that a download takes on top of its time on the link, at best: a round trip to find
/// custodians that serve, one for the data, and two syncs.
pub const HOLD_OVERHEAD: Duration = ms(400);
/// A download's share of the downlink. Little else arrives meanwhile, and the link's queue takes that.
pub const DOWNLINK_SHARE: f64 = 0.99;
/// How long a download may take if it was asked for after its live slot. It has to pause for the
/// live slots in between.
pub const LATE_PATIENCE: Duration = ms(24_000);
/// The least time between two loads of a whole blob, which keeps them to a tenth of a core.
pub const LOAD_GAP: Duration = ms(3000);

/// How long after a slot's start its blob may be handed on. It bounds the uplink that colluders who
/// accept can waste, and the bands that they can leave unfinished in a custodian's memory.
pub const HANDOVER_SPAN: Duration = ms(300_000);
/// One datagram in this many is sent on top in a handover's first round, against loss, two in
/// the second, and so on.
pub const HANDOVER_SPARE_SHARE: usize = 32;
/// The least time from a round's last offer to the next round: the longest round trip, twice. The
/// first round waits as long after the live slot, for custodians that were only late.
pub const ROUND_GAP: Duration = ms(800);
