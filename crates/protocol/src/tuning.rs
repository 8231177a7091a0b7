//! Every tuning number, with its unit and the reason for its value.
//!
//! The first group is part of the wire format: all nodes of a network must agree on it.

use std::time::Duration;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

// The shape of the grid's custody.

/// Columns in a band. A band is as slow as its share of honest custodians is low, and a wider band
/// has more custodians, so a less extreme share. It also doubles what each must receive.
pub const COLUMN_BAND_WIDTH: u16 = 4;
/// Rows in a band. Two cells of a column share one proof and one datagram.
pub const ROW_BAND_WIDTH: u16 = 2;
/// Strands in a row's worth of data. It makes a piece 1,024 B, which is all that a datagram holds.
pub const SPLIT: usize = 2;
/// Strands under one signature. A node checks a signature per batch, and each piece carries a path
/// within it.
pub const BATCH_STRANDS: usize = 32;

// The door.

/// The share of its uplink that a machine uses, leaving room for a clock that runs a little fast.
pub const PACER_SHARE: f64 = 0.995;
/// How far ahead of its uplink a machine sends: how late its timer may fire without idling the
/// link, and how long an urgent message may wait behind others.
pub const PACER_LEAD: Duration = ms(5);
/// A downlink that is busier than this share for long may be dropping datagrams.
pub const DROWNED_SHARE: f64 = 0.9;
/// How long is long: a full link exceeds this backlog after 72 ms, before a usual queue overflows.
pub const DROWNED_BACKLOG: Duration = ms(8);
/// Bytes sent to an address that is not validated, for each byte received from it, as in QUIC.
pub const AMPLIFICATION_MAX: usize = 3;
/// Datagrams in each of the door's own queues.
pub const DOOR_QUEUE_MAX: usize = 256;
/// The share of the uplink in which challenges and echoes go ahead of everything else.
pub const DOOR_SHARE: f64 = 0.1;
/// Tags in a generation of the replay filter: several slots' worth of honest traffic.
pub const REPLAY_TAGS_MAX: usize = 28_000;
/// Peers that a view learns on top of its book before it forgets the oldest.
pub const PEERS_LEARNED_MAX: usize = 32_768;
/// Slots for which a book remembers who keeps what. Working it out again takes a hash per peer.
pub const ROSTERS_KEPT: usize = 4;

// The builder.

/// The most of a strand that one datagram carries. The erasure code wants a multiple of 64.
pub const SEED_SHARD_BYTES_MAX: usize = 1408;
/// The loss for which a strand's parity is sized. At twice as much, one strand in 16 is lost.
pub const SEED_LOSS: f64 = 0.015;
/// Batches kept ready: enough to keep the link busy while the grid is being committed.
pub const BATCHES_AHEAD: usize = 8;
/// The least time between strands. A faster builder would only fill the nodes' downlinks.
pub const STRAND_GAP_MIN: Duration = Duration::from_micros(560);
/// Spinners to be that are greeted again at the start, in multiples of the strands needed.
pub const RECALL_SEATS: usize = 4;
/// When those that have not answered are passed over. Losing a slow one is no loss.
pub const RECALL_WAIT: Duration = ms(250);
/// The share of every band that must say "done" for the builder to stop. Liars alone are too few.
pub const DONE_SHARE: f64 = 0.9;
/// A strand that leaves later than this before the deadline cannot lead to a verdict in time.
pub const SEEDING_ENDS_BEFORE: Duration = ms(300);
/// Manifests' worth of pages that go out at once: enough if nearly everybody is honest.
pub const PAGES_AT_ONCE: f64 = 1.4;
/// The time over which each further manifest's worth goes out.
pub const PAGE_GAP: Duration = ms(130);
/// How many spinners each page is given to, at most, while seeding lasts.
pub const PAGE_ROUNDS: usize = 2;

// A live slot.

/// Slots in progress at once: the current one, the next, and one to spare for a wrong clock.
pub const SLOTS_LIVE_MAX: usize = 3;
/// How long after the deadline a slot is kept, for peers whose clocks are behind.
pub const AFTERMATH: Duration = ms(400);
/// How long before the deadline a voter gives up: several slow syncs.
pub const VERDICT_MARGIN_MIN: Duration = ms(250);
/// The same, on a disk that has been seen to be slow.
pub const VERDICT_MARGIN_MAX: Duration = ms(1000);
/// When a node acts as if the data were out, even if its own band has seen little of it.
pub const RIPE_AT_LATEST: Duration = ms(2600);

// Greetings.

/// The time between rounds of greetings: several round trips, and all rounds fit the notice.
pub const GREETING_GAP: Duration = ms(1400);
/// Rounds of greetings. Lists are compared in the second and third.
pub const GREETING_ROUNDS: u32 = 5;
/// Mates with which a list is compared in one round.
pub const MATES_COMPARED: usize = 4;
/// Contacts that fit one datagram.
pub const INTRODUCTIONS_MAX: usize = 11;
/// Mates that a node keeps track of, which is as many as fit one list.
pub const MATES_MAX: usize = 320;
/// Greetings and introductions with which one mate is answered in a slot.
pub const MATE_REPLIES_MAX: u8 = 8;

// Spinning and relaying.

/// How long a strand is given to arrive before it counts against the supply.
pub const SUPPLY_LAG: Duration = ms(300);
/// The fewest strands from which the supply is judged.
pub const SUPPLY_STRANDS_MIN: u16 = 12;
/// Below this supply a slot is *lean*, and nodes spend their uplinks freely. Otherwise it is *easy*.
pub const SUPPLY_LEAN: f64 = 0.6;
/// Strands and pages that one node spins in a slot. More than one is rare but in tiny networks.
pub const SPINS_MAX: usize = 128;
/// How many times its even share of a slot's strands a node spins: enough if most nodes are down.
pub const SPIN_SHARES_MAX: usize = 6;
/// Rounds that go before the spinner's own relaying.
pub const SPIN_ROUNDS_URGENT: usize = 5;
/// Rounds in a lean slot. They leave a band that is a fifth honest without 3% of the pieces.
pub const SPIN_ROUNDS_LEAN: usize = 14;
/// Rounds in an easy slot.
pub const SPIN_ROUNDS_EASY: usize = 4;
/// Rounds once the spinner's own band has long been done.
pub const SPIN_ROUNDS_LATE: usize = 2;
/// The time between rounds in an easy slot: long enough for most relays to have heard the last.
pub const SPIN_GAP_EASY: Duration = ms(180);
/// How long after its own band is done a spinner keeps going in a lean slot, for weaker bands.
pub const SPIN_LINGER: Duration = ms(500);
/// The vital strands, in multiples of the number needed. A healthy network is done before the
/// first, and one that is a third honest before the last.
pub const SPIN_VITAL: std::ops::Range<f64> = 2.0..3.6;
/// Parcels at once that make a relay crowded. Honest traffic gives it one or two.
pub const RELAY_CROWDED: usize = 5;
/// Copies from mates at which a crowded relay drops a parcel that it has begun to pass on.
pub const RELAY_COPIES_MAX: usize = 2;
/// How long after it has enough pieces a node still relays new ones, for mates that lost some.
pub const RELAY_LINGER_PIECES: Duration = ms(150);
/// The same for pages.
pub const RELAY_LINGER_PAGES: Duration = ms(80);
/// Parcels waiting to be relayed.
pub const RELAY_QUEUE_MAX: usize = 256;

// Mending.

/// The time between requests for pieces or pages: a round trip to most mates.
pub const MEND_GAP: Duration = ms(240);
/// Mates asked for pieces at the least. Where a third are honest, one usually is.
pub const MEND_MATES: usize = 4;
/// Pieces asked of one mate at once.
pub const MEND_PIECES_MAX: usize = 32;
/// Pieces and pages that one mate may have in a slot.
pub const MATE_PIECES_MAX: u16 = 96;
/// The share of mates saying "done" at which a node that is far from done asks them.
pub const MEND_DONE_SHARE: f64 = 0.15;
/// When a node that still lacks the manifest starts to ask for it.
pub const PAGES_OVERDUE: Duration = ms(1200);
/// Mates, and other peers, asked for pages at once.
pub const PAGES_ASKED_OF: usize = 6;
/// Pages asked of each.
pub const PAGES_ASKED_MAX: usize = 24;

// Sampling.

/// How eagerly a node asks for its samples.
#[derive(Clone, Copy, Debug)]
pub struct Asking {
    /// Custodians asked for each sample as soon as it is drawn.
    pub at_once: usize,
    /// The chance that none of those asked ahead of time for a sample is working.
    pub miss_chance: f64,
    /// The time between further rounds, once the data is out.
    pub patience: Duration,
    /// How many times more custodians a further round asks than all rounds before it.
    pub growth: usize,
    /// The most requests in a further round, so that the answers fit the downlink's queue.
    pub retry_requests: usize,
}

/// A committee member spends bytes to save a round trip.
pub const ASKING_COMMITTEE: Asking =
    Asking { at_once: 3, miss_chance: 0.001, patience: ms(100), growth: 2, retry_requests: 400 };
/// Anybody else spends round trips to save bytes.
pub const ASKING_OTHERS: Asking =
    Asking { at_once: 0, miss_chance: 0.3, patience: ms(380), growth: 2, retry_requests: 300 };
/// How long before its own band is done a node asks, so that its requests are there in time.
pub const ASK_AHEAD: Duration = ms(400);
/// The most downlink time that the answers to those requests may be expected to take. They come
/// all at once, and a roll call is not trusted while the downlink is full.
pub const ASK_BURST_MAX: Duration = ms(55);
/// Requests that a custodian takes from one asker on top of its expected share.
pub const ASKS_SPARE: usize = 6;
/// Requests from outside the committee that a custodian holds: several times the honest load.
pub const ASKS_HELD_MAX: usize = 4096;

// The roll call. Its error bound rests on the first seven.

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
/// The tallies among which the error budget is shared: two rules for two looks, at every gap.
pub const TALLIES_MAX: u128 = 4 * crate::DEADLINE.as_micros() / TALLY_GAP.as_micros();
/// The time between a committee member's tallies.
pub const TALLY_GAP: Duration = ms(10);
/// How late a tally may be before the node assumes that it was not listening meanwhile.
pub const STALL_MAX: Duration = ms(100);
/// The time between anybody else's.
pub const TALLY_GAP_OTHERS: Duration = ms(40);
/// The least time between repeated answers. A "no" that is not repeated lapses after two beats.
pub const BEAT_MIN: Duration = ms(30);
/// The most, on a slow downlink.
pub const BEAT_MAX: Duration = ms(250);
/// Beats are multiples of this.
pub const BEAT_STEP: Duration = ms(10);
/// The share of a member's downlink that beats may take, if everybody polled answers.
pub const BEAT_DOWNLINK_SHARE: f64 = 0.49;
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
/// Peers that a member polls in an easy slot.
pub const LOOK_COMMITTEE_EASY: usize = 1000;
/// How long an easy look is given before a beating one replaces it.
pub const LOOK_GAP: Duration = ms(650);
/// How long a member with all its samples waits for the narrow look before it polls everybody.
pub const WIDE_LOOK_DELAY: Duration = ms(300);
/// Answers that a node outside the committee aims for.
pub const LOOK_OTHERS_ANSWERS: usize = 370;
/// The time over which it gathers them.
pub const LOOK_OTHERS_SPAN: Duration = ms(500);
/// How long a poll stays in its sample: that time, the wait for slow answers, and a little more.
pub const TRICKLE_MEMORY: Duration = ms(1050);
/// Peers that it polls at most.
pub const LOOK_OTHERS_MAX: usize = 3000;
/// How long after its own band is done it polls, by when the weakest bands are done too.
pub const LOOK_OTHERS_DELAY: Duration = ms(330);
/// Looks that a node takes in a slot, and so polls that it answers for one peer.
pub const LOOKS_MAX: usize = 6;
/// Polls from outside the committee that a node remembers in order to follow "no" with "yes".
pub const POLLS_HELD_MAX: usize = 2048;

/// Fetching from custodians. A *unit* is one datagram: a page, or a pair of cells.
pub mod fetch {
    use super::{Duration, ms};

    /// Unproven peers that are tried at first. Where a third serve, all fail once in 170 times.
    pub const TRIALS: usize = 12;
    /// Those that are tried at once after many have failed.
    pub const TRIALS_MAX: usize = 96;
    /// Units asked of an unproven peer: all that a corrupt one can make us receive.
    pub const TRIAL_UNITS: u16 = 2;
    /// The share of trials that the downlink is held free for.
    pub const TRIAL_ODDS: f32 = 0.5;
    /// Datagrams that came unbooked and are still set against bookings that nothing comes for.
    pub const UNBOOKED_UNITS_MAX: f32 = 256.0;
    /// Units in one request, which come in a burst: 20 KB.
    pub const REQUEST_UNITS: u16 = 16;
    /// Units that a peer may owe once it has delivered one: 20 ms of a usual uplink.
    pub const WINDOW_UNITS_MIN: u16 = 48;
    /// Units that it may owe at most, so that no fetch leans on one custodian.
    pub const WINDOW_UNITS_MAX: u16 = 96;
    /// One unit in this many is asked for twice over, so that a loss costs no round trip.
    pub const SPARE_SHARE: usize = 12;
    /// Spare units when fetching across lines, where the last round is then rarely in vain.
    pub const ACROSS_SPARE_UNITS: usize = 6;
    /// The lowest odds that are put on a trial across lines, which bounds the surplus.
    pub const ACROSS_ODDS_MIN: f32 = 0.25;
    /// The longest round trip that is waited for, and what an unknown one is taken to be.
    pub const ROUND_TRIP_MAX: Duration = super::ROUND_TRIP_MAX;
    /// What a request is given on top of its round trip, for jitter and a load from disk.
    pub const LAPSE_SLACK: Duration = ms(45);
    /// What it is given for each unit that the peer owes: a datagram at 10 Mbit/s.
    pub const LAPSE_PER_UNIT: Duration = ms(1);
    /// How long a peer is left alone after it has let a request lapse.
    pub const REST: Duration = ms(200);
    /// How often that doubles with further lapses.
    pub const REST_DOUBLINGS_MAX: u8 = 4;
    /// The least time between calls for more peers of one band.
    pub const REFILL_GAP: Duration = ms(250);
    /// The least time between rounds of planning, which then serve many datagrams each.
    pub const PLAN_GAP: Duration = ms(2);
    /// The most, by when a peer may have rested.
    pub const PLAN_GAP_MAX: Duration = ms(250);
}

/// Keeping the hour.
pub mod archive {
    use super::{Duration, ms};
    use crate::{RETENTION, SLOT};

    /// Slots kept before the newest that is announced: the hour, the notice, and one to spare.
    pub const SLOTS_KEPT: u64 = RETENTION.as_secs() / SLOT.as_secs() + 2;
    /// Bands in memory. At the full size, one of columns takes 1.2 MB.
    pub const SHELF_BANDS: usize = 4;
    /// How long a band that nobody asks for stays in memory.
    pub const SHELF_IDLE: Duration = ms(6000);
    /// The same for a manifest's coded pages, which are quick to make again.
    pub const PAGES_IDLE: Duration = ms(500);

    /// What one class of askers may take.
    #[derive(Clone, Copy, Debug)]
    pub struct ClassBudget {
        /// Its share of the uplink, in the long run.
        pub uplink_share: f64,
        /// Datagrams that it may have on top of that after a lull.
        pub burst_datagrams: f64,
        /// Parties that may be waiting at once.
        pub parties_max: usize,
    }

    /// Members that download. An honest slot takes about a hundred datagrams from each custodian.
    pub const MEMBERS: ClassBudget =
        ClassBudget { uplink_share: 0.6, burst_datagrams: 256.0, parties_max: 512 };
    /// Peers that claim their dues, which the assignment bounds already.
    pub const OWED: ClassBudget =
        ClassBudget { uplink_share: 1.0, burst_datagrams: 1024.0, parties_max: 1024 };
    /// Other requests of validators. The burst covers an honest slot, and a flood gets a trickle.
    pub const VALIDATORS: ClassBudget =
        ClassBudget { uplink_share: 0.03, burst_datagrams: 768.0, parties_max: 64 };
    /// Readers.
    pub const GUESTS: ClassBudget =
        ClassBudget { uplink_share: 0.5, burst_datagrams: 1024.0, parties_max: 64 };
    /// Requests that one party may have waiting.
    pub const ORDERS_PER_PARTY_MAX: usize = 64;
    /// How long a request is kept. By then its sender has asked somebody else.
    pub const ORDER_LIFE: Duration = ms(1000);
    /// The credit at which a class that has run out goes on, so that timers are few.
    pub const RESUME_DATAGRAMS: f64 = 8.0;
    /// Requests of one class that may wait for the disk.
    pub const WAITING_MAX: usize = 64;
    /// What a class is charged for a load. It keeps guests to 36 a second on a usual uplink.
    pub const LOAD_COST_DATAGRAMS: u16 = 32;
    /// Custodians of each column band that owe one asker its cells. Where a quarter are honest and
    /// known, four bands in five have one who is, and half would do.
    pub const PATRONS_PER_BAND: u64 = 6;
    /// Pairs that a mate is owed. A dozen honest mates then owe a whole band between them.
    pub const MATE_DUE_DATAGRAMS: u16 = 50;

    /// How long before a slot's start the archive stops fetching: one round trip to most peers.
    pub const QUIET_LEAD: Duration = ms(200);
    /// The time over which nodes start on their rows, once the live slot is over.
    pub const COMPLETION_SPREAD: Duration = ms(1500);
    /// Slots that are fetched at once. Each holds up to 2 MB meanwhile.
    pub const ERRANDS_MAX: usize = 3;
    /// The share of the downlink for each of them.
    pub const DOWNLINK_SHARE: f64 = 0.2;
    /// How long a fetch may bring nothing before it tries the other way, or ends: three rounds.
    pub const STALL: Duration = ms(1500);
    /// The same for a slot that may never have had a header: one round.
    pub const RUMOUR_PATIENCE: Duration = ms(480);
    /// The wait before a slot's second attempt.
    pub const RETRY: Duration = ms(2000);
    /// How much longer each wait is than the last.
    pub const RETRY_GROWTH: u32 = 7;
    /// The time between checks of what an earlier life left on disk. An hour's take under a minute.
    pub const CHECK_GAP: Duration = ms(40);
}

/// Reading.
pub mod reader {
    use super::{Duration, ms};

    /// Custodians of a band that are asked for a cookie at once, so that the nearest can be used.
    pub const KNOCKS: usize = 48;
    /// How long until one that has not answered is asked again.
    pub const KNOCK_AGAIN: Duration = ms(1000);
    /// How long a read may bring nothing before it tries a wider way.
    pub const STALL: Duration = ms(1200);
    /// How long a header is sought: longer than a live slot can keep every uplink busy.
    pub const HEADER_PATIENCE: Duration = ms(6000);
    /// Up to this many missing columns are sought in the rows before other columns stand in.
    pub const ACROSS_FIRST_COLUMNS_MAX: usize = 16;
}

/// Downloading columns when denials stand.
pub mod download {
    use super::{Duration, ms};

    /// How long after its last sample a member lets truthful noes turn before it downloads.
    pub const DELAY: Duration = ms(100);
    /// The share of those polled whose noes end the roll call. Polling everybody survives 18%.
    pub const HOPELESS_NOES_SHARE: f64 = 0.25;
    /// Columns that it downloads. Fooling 23 members then gives away half of all 512.
    pub const COLUMNS_MAX: usize = 16;
    /// The same when time is short.
    pub const COLUMNS_MIN: usize = 8;
    /// Custodians of each column that it tries at first. Even in the weakest band, where a sixth
    /// are honest, all fail only once in 300 times.
    pub const TRIALS: usize = 32;
    /// The time that a download spends finding custodians that serve, and waiting for the last.
    pub const ROUND_TRIPS: Duration = ms(600);
    /// Its share of the downlink, which must not look drowned to the roll call that goes on.
    pub const DOWNLINK_SHARE: f64 = 0.55;
    /// Its share once the roll call has been closed, which leaves room for other nodes' questions.
    pub const DOWNLINK_SHARE_ALONE: f64 = 0.85;
    /// Custodians that each column is handed to. Where a third are honest, four in five reach one.
    pub const HANDOVER_COPIES: usize = 4;
    /// One pair in this many is sent on top, since nobody asks again for what is lost.
    pub const HANDOVER_SPARE_SHARE: usize = 10;
}
