//! A live slot as a whole.

/// Slots in progress at once: the current one, the next, and one to spare for a wrong clock.
pub const SLOTS_LIVE_MAX: usize = 3;
/// The share of the honest validators that are up which a view must have to send and fetch data.
pub const VIEW_HONEST_SHARE_MIN: f64 = 0.7;
