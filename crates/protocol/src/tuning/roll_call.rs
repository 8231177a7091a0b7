//! How eagerly a node polls in the roll call. No verdict's safety rests on these numbers: those that
//! it does rest on are in [`larkspur_verdict`].

use std::time::Duration;

use larkspur_verdict::Class;

use super::ms;

/// Polls and "not yet"s leave in batches this far apart, and answers are judged as often.
pub const BATCH: Duration = ms(10);
/// How far a node may fall behind with its polls or its "not yet"s, and still send all of them.
pub const CATCH_UP_MAX: Duration = ms(100);

/// How one class of listeners polls.
#[derive(Clone, Copy, Debug)]
pub struct Polling {
    /// The polls for its count in a second.
    pub count_per_s: u32,
    /// Its polls of its witnesses, as a multiple of those without which no window could pass. More
    /// let it pass despite more noes.
    pub surplus: f64,
}

/// A member spends datagrams to be early and to outlast false deniers. The other nodes are many, and
/// their polls are most of a roll call's datagrams.
pub const fn polling(class: Class) -> Polling {
    match class {
        Class::Member => Polling { count_per_s: 1400, surplus: 4.2 },
        Class::Other => Polling { count_per_s: 110, surplus: 2.8 },
    }
}
