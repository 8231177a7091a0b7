//! A live slot as a whole.

/// Slots in progress at once: the current one, the next, and one to spare for a wrong clock.
pub const SLOTS_LIVE_MAX: usize = 3;
/// The least view with which a builder or a reader goes ahead, as a share of the validators that
/// are honest and up.
pub const VIEW_HONEST_SHARE_MIN: f64 = 0.7;
