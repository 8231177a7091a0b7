//! How eagerly a node polls in the roll call. No verdict's safety rests on these numbers: those that
//! it does rest on are in [`larkspur_verdict`].

use std::time::Duration;

use larkspur_verdict::Class;

use super::ms;

/// Polls and "not yet"s leave in batches this far apart, and answers are judged as often.
pub const BATCH: Duration = ms(10);
/// How far a node may fall behind with its polls or its "not yet"s, and still send all of them.
pub const CATCH_UP_MAX: Duration = ms(100);

/// The rate at which a node shows its header.
pub const SHOW_BATCHES_PER_S: u32 = 250;
/// How many more it shows at that rate than it must, since a batch may have no receipt.
pub const SPARE_SHOWS: usize = 8;
/// The rate at which it goes on until enough have.
pub const SPARE_BATCHES_PER_S: u32 = 3;

/// How one class of listeners polls.
#[derive(Clone, Copy, Debug)]
pub struct Polling {
    /// The polls for its count in a second.
    pub count_per_s: u32,
    /// Its polls of its witnesses in a second. Their receipts show that its link works.
    pub window_per_s: u32,
}

/// A member spends datagrams to be early and to outlast false deniers. The other nodes are many, and
/// their polls are most of a roll call's datagrams.
pub const fn polling(class: Class) -> Polling {
    match class {
        Class::Member => Polling { count_per_s: 1400, window_per_s: 600 },
        Class::Other => Polling { count_per_s: 110, window_per_s: 180 },
    }
}
