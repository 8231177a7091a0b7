//! Streaming the blob to members. `journal/streaming.md` has the trials behind these numbers.

use std::ops::Range;
use std::time::Duration;

use super::ms;

// When a member streams.

/// The most rows of a blob that a member downloads from finished columns instead: 4 MiB at the full
/// grid. So few pieces a lane would not repay the search for working custodians.
pub const DOWNLOADED_ROWS_MAX: usize = 33;
/// How many more of the validators than could collude must work, for a count to pass in good time.
pub const COUNT_MARGIN: f64 = 0.25;
/// From when in a slot the supply is held to that margin. The first readings are rough: one member in ten sees
/// less than 0.85 in a healthy slot.
pub const SUPPLY_SETTLED: Duration = ms(700);
/// How many landmarks must report a poor supply for a member to believe it, among how many that it pings in a row.
/// Eleven or more of those are honest on average.
pub const POOR_REPORTS: [usize; 2] = [7, 32];
/// When a member that no count has settled starts anyway. Colluders can make a slot look healthy until
/// its count is due, so this is what they gain by that, and it must leave time for the whole blob.
/// It is when the median member's count passes in a healthy slot.
pub const STARTS_BY: Duration = ms(1050);
/// The time before the deadline that a member on a narrow link does not count on: its first round trips, the rush of
/// the samples and its sync.
pub const UNUSABLE: Duration = ms(1200);
/// The bytes on a member's downlink under attack, for each of the pieces that it needs.
pub const LINK_OVERHEAD: f32 = 1.3;
/// [`STARTS_BY`] on a network with so few colluders that the honest validators alone make a
/// count. A count that is going to pass has done so by then.
pub const STARTS_AT_LATEST: Duration = ms(2000);
/// The same on a crowded host whose supply allows a count. The yeses for seven members on one host take that long.
pub const STARTS_WHEN_CROWDED: Duration = ms(2900);
/// A host counts as crowded for so many times as long as it has had a queue: one that the pieces have filled has
/// the polls still to come.
pub const CROWDED_FOR_TIMES: u32 = 4;
/// The arrivals, in bytes a second, above which a member that has asked for no pieces is being flooded. That is
/// several times a node's share of a crowded host, and less than even empty datagrams bring over a full 250 Mbit/s.
pub const FLOODED_RATE: f32 = 10_000_000.0;
/// How long after the deadline a stream may go without a new piece before an ordinary download takes over.
pub const STALL: Duration = ms(1000);

// Requests.

/// The time between two rounds of planning.
pub const TICK: Duration = ms(5);
/// The share of a lane below which the strands that a custodian could still be asked for call for a new bitmap.
/// The lane's other custodians take about so many while one request is open.
pub const BITMAP_LOW_SHARE: f32 = 0.12;
/// The share of a lane from whose lowest strands a request draws. With fewer, all lanes would ask for a strand at
/// once, and each with its whole proof.
pub const SWEEP_SHARE: f32 = 0.25;
/// The time between two searches of all the bitmaps for the strands that half of the lanes offer.
pub const SURVEY_GAP: Duration = ms(40);
/// How long a custodian that has nothing to offer is left idle before it is asked for its bitmap alone: while its
/// lane is growing, and once that is complete.
pub const POLL_GAPS: [Duration; 2] = [ms(60), ms(400)];
/// How long a custodian may hold a request. It gets a piece or two through a full uplink, and is also how
/// long a colluder can sit on a lease.
pub const TTL: Duration = ms(200);
/// The same for a trusted custodian while its lane is far from its end. That saves requests and notices.
pub const TTL_EARLY: Duration = ms(400);
/// The round trip that is assumed of a custodian until it has answered.
pub const ROUND_TRIP_GUESS: Duration = ms(250);
/// The longest round trip that is believed. Colluders would otherwise lengthen their leases at will.
pub const ROUND_TRIP_MAX: Duration = ms(400);
/// The time after its round trip and its `ttl` from which a request's pieces earn next to no trust.
pub const OVERDUE: Duration = ms(30);
/// The time after its round trip and its `ttl` at which it has lapsed: a full queue, and jitter.
pub const LAPSED: Duration = ms(130);
/// How long after an answer's last datagram the others are waited for, which jitter may have put behind it.
pub const REORDERING: Duration = ms(6);
/// How long after a request has ended a piece for it counts as late, and not as reordered.
pub const LATE: Duration = ms(60);
/// How long a member must hear no custodian at all before it blames its own link for what lapses.
pub const DEAF_AFTER: Duration = ms(150);
/// How far a lane's working custodians, as a share of the usual number, count towards its turn on a narrow link.
pub const STRENGTHS: Range<f32> = 0.5..1.3;
/// The most pieces that a request asks for in a lane that is not behind the others.
pub const STAKE: f32 = 8.0;
/// The most that a custodian's first request asks for. A far member that begins late has only four round trips.
pub const WINDOW_FIRST: f32 = 4.0;
/// The most strands that one request lists. A custodian earns that by delivering as many.
pub const LIST_MAX: usize = 72;
/// The pause before a custodian that is not working is tried again. It doubles with each failure.
pub const RETRY_PAUSE: Duration = ms(200);
/// The pieces from a lane's end at which haste is worth fetching some twice.
pub const LAST_PIECES: usize = 24;
/// The strands whose missing pieces one job computes: about 3 ms of work.
pub const STRANDS_IN_JOB: usize = 16;
/// The share of the blob from which a member writes its pieces as they come. Few get so far in a healthy slot.
pub const WRITES_FROM_SHARE: f32 = 0.25;
/// The fewest pieces that are worth a write by themselves.
pub const PIECES_IN_WRITE: usize = 256;

// The member's rate.

/// The bytes that a piece takes on the link, with the siblings that it needs on average.
pub const PIECE_LINK_BYTES: f32 = 1140.0;
/// What a request costs the member's rate besides its pieces, in pieces. It and its bitmap or notice are small, but
/// a shared interface counts datagrams.
pub const REQUEST_PRICE: f32 = 0.5;
/// The longest time whose unused rate a member saves up.
pub const BUDGET_SAVED: Duration = ms(20);
/// The most that a member asks for beyond its rate in place of pieces that have not come, as a share of that rate.
pub const REFUND_SHARE: f32 = 0.6;
/// The least rate, in bytes a second, from which a member that has backed off can still recover in a slot.
pub const RATE_MIN: f32 = 500_000.0;
/// How far a member backs off once it has given up on a count: to this share of its first guess, or of the fastest
/// arrivals if that is less. The queue may be that of neighbours, or of colluders' chatter, which never back off.
pub const INSISTED_SHARES: [f32; 2] = [0.9, 0.92];
/// The most that a member asks for, as a multiple of the fastest arrivals so far.
pub const RATE_AHEAD: f32 = 2.2;
/// What the rate is multiplied by in each tick: while the link is idle or has shown no limit, and near its limit.
pub const RATE_GROWTH: [f32; 2] = [1.03, 1.003];
/// The same while the link is full, and while datagrams are delayed or dropped at this end.
pub const RATE_DECAY: [f32; 2] = [0.997, 0.98];
/// The ticks in which the fastest arrivals are sought, and those whose mean is compared with them.
pub const PLATEAU_TICKS: [usize; 2] = [40, 12];
/// The share of the fastest arrivals above which that mean shows a full link. Pieces from thousands of
/// senders come in bursts, and only a bottleneck makes them so even.
pub const PLATEAU_SHARE: f32 = 0.94;
/// The share up to which the rate may still grow, by a tenth at most, while the pongs show no queue at all.
pub const BRIMMING_SHARE: f32 = 0.99;
/// The share of the fastest arrivals above which a member asks for nothing that may well come twice.
pub const BUSY_SHARE: f32 = 0.75;
/// The custodians that a member pings, one in each tick, to see the queue at its own end.
pub const LANDMARKS: usize = 128;
/// How long before the slot it pings them all, twice, to learn their round trips on an idle link.
pub const LANDMARKS_PINGED_BEFORE: [Duration; 2] = [ms(2000), ms(1000)];
/// How often it looks whether a slot has a blob. It pings from then on, so that it knows a crowded host in time.
pub const BLOB_SOUGHT_EVERY: Duration = ms(50);
/// The span of the pongs of which the least delayed shows the queue. It has about seven honest ones.
pub const DELAY_SPAN: Duration = ms(100);
/// The queue from which a member backs off, and that at which it does so at its fastest.
pub const DELAYS: Range<Duration> = ms(25)..ms(100);

// The custodian's uplink.

/// How many times the pieces that rebuild a lane a node keeps for the streams. An honest builder makes fewer.
pub const LANES_WORTH_KEPT: usize = 4;
/// How many pieces a member that has been away may take at once, before [`CAUGHT_UP_BY`] and after it. The first
/// covers a late start, and the second its round trips. With no limit, colluders could stay away for two seconds
/// and then take the whole uplink.
pub const BURST_PIECES: [u64; 2] = [12, 6];
/// When in a slot a member that began at [`STARTS_BY`] has made up most of that.
pub const CAUGHT_UP_BY: Duration = ms(1800);
/// An account's portion, as a multiple of an even share of its lane. Near custodians send more than far ones.
pub const PORTION_MARGIN: f64 = 1.15;
/// The least time between two pongs of an account that go before the other replies. An honest member pings each of its
/// [`LANDMARKS`] every 640 ms.
pub const PING_GAP_MIN: Duration = ms(500);
/// How many of a relay's first pieces go to all its mates before any stream, which puts it in their fronts.
pub const FIRST_RELAYS: u32 = 3;
/// How many more a mate gets before any stream for each piece that it brings. Honest mates bring each other
/// about as many as they get.
pub const RELAYS_EARNED: u32 = 2;
/// The share of the uplink in which relaying goes before distributing, while streams compete for it. A distributor
/// is busy for a second, and would otherwise earn nothing from its mates meanwhile.
pub const RELAY_SHARE: f64 = 0.3;
/// How long a relay holds a piece back for each round before its own, while streams compete for its uplink.
/// An honest relay is about three rounds behind the last, whose copy mostly arrives within three times this.
pub const ROUND_WAIT: Duration = ms(40);
/// For how long after a streamed piece they are taken to compete.
pub const CONTENDED_FOR: Duration = ms(300);
/// Until when in a slot the relay's back goes before the streams. A healthy slot has its columns by then.
pub const BACK_UNTIL: Duration = ms(900);
/// The supply below which it does not: so many give nothing that the back is mostly colluders.
pub const BACK_SUPPLY: f64 = 0.6;
/// The share of the uplink in which pongs and notices go before relaying. Honest members cause
/// less than that.
pub const REPLY_SHARE: f64 = 0.025;
/// The share in which repair goes before the streams. Honest mates need less than that.
pub const REPAIR_SHARE: f64 = 0.015;
/// The further share in which it does for members' pages. Mates that have brought pieces may use it once members have had
/// their portions, or the samples are rushed.
pub const EARNED_REPAIR_SHARE: f64 = 0.06;
/// The share in which other nodes' samples do, so that their rounds of asking get answers.
pub const SAMPLES_SHARE: f64 = 0.01;
/// The share in which they go before accounts that have all had their portions.
pub const SAMPLES_SATED_SHARE: f64 = 0.7;
/// How long before the deadline all the samples that are owed must have left. The last of them are
/// nearly all colluders' claims. They go before the streams as soon as they would otherwise miss that.
pub const SAMPLES_LEAVE_BEFORE: Duration = ms(75);
/// The share of the uplink that they count on from then. The rest is for a member's last pieces.
pub const SAMPLES_RUSH_SHARE: f64 = 0.85;
/// The share in which streams go before the archive's answers, once the live slot is over.
pub const LATE_SHARE: f64 = 0.5;
