//! Polling ahead: how many polls leave before they can be answered.
//!
//! A peer keeps a poll until it can say "yes". So a count whose polls have all arrived by then passes one hop
//! after the data is out. The supply shows what share of the network is working, and so how many polls that
//! takes. The node sends that batch, and sends another only when the yeses have ebbed. While they keep coming
//! the rest may be in a queue, which more polls would lengthen.
//!
//! Invariant: colluders can steer the supply, and so when polls leave. But they prolong a pause only by
//! saying "yes".

use larkspur_verdict::{Class, Counter, DOWN_MAX, Premises};
use larkspur_wire::Time;

use crate::node::context::Estimate;
use crate::tuning::roll_call::{
    ANSWERED_SHARE, EBB, EBB_SHARE, OTHERS_POLL_BEFORE, VOUCHED_EBB_SHARE, YESES_TAKE,
    honest_make_a_count,
};

/// The batches of one count.
pub(super) struct Ahead {
    class: Class,
    colluders: f64,
    /// Whether the honest validators' yeses alone pass the count.
    is_sure: bool,
    has_vouchers: bool,
    /// The supply that the first batch was worked out for, and the size of that batch.
    supply: f64,
    first_batch: usize,
    /// The number of polls with which the latest further batch ends.
    batch_end: usize,
    /// When the data is expected to be out.
    out_at: Time,
    /// Whether the first batch waits for that, because polls would queue with the pieces.
    gives_way: bool,
    was_crowded: bool,
    /// When the yeses will have ebbed unless more come, and how many there were when that was set.
    ebbs_at: Time,
    yeses_before: usize,
}

impl Ahead {
    /// The first batch of a `count` in which only vouchers have had turns, in a slot that is taken to be healthy.
    pub fn new(premises: &Premises, class: Class, count: &impl Counter) -> Self {
        let mut ahead = Self {
            class,
            colluders: f64::from(premises.colluders) / f64::from(premises.validators),
            is_sure: honest_make_a_count(premises),
            has_vouchers: count.progress().0 > 0,
            supply: 1.0,
            first_batch: 0,
            batch_end: 0,
            out_at: Time::ZERO,
            gives_way: false,
            was_crowded: false,
            ebbs_at: Time::ZERO,
            yeses_before: 0,
        };
        ahead.first_batch = ahead.forecast(count);
        ahead
    }

    /// Follows the `estimate` and the yeses of `count`.
    ///
    /// A queue makes distributors' later rounds duplicate their first, which lengthens the queue. So until the
    /// data is out no polls go from a crowded host, nor from the many nodes on which no vote depends.
    pub fn revise(&mut self, now: Time, estimate: &Estimate, count: &impl Counter) {
        self.out_at = estimate.out_at;
        self.was_crowded |= estimate.is_crowded;
        self.gives_way = match self.class {
            Class::Member if estimate.is_crowded => now < self.out_at,
            // Early readings of the supply are rough, and its vouchers will mostly do.
            Class::Member => self.has_vouchers && now + YESES_TAKE < self.out_at,
            Class::Other => now + OTHERS_POLL_BEFORE < self.out_at,
        };
        if let Some(supply) = estimate.supply.filter(|&supply| supply != self.supply) {
            self.supply = supply;
            self.first_batch = self.forecast(count);
        }
        let (polled, yeses) = count.progress();
        let ebb_share = if self.has_vouchers { VOUCHED_EBB_SHARE } else { EBB_SHARE };
        if yeses.saturating_sub(self.yeses_before) as f64 > ebb_share * polled as f64 {
            // The longer they have taken, the longer are the gaps between them.
            let ebb = EBB.max(now.since(self.out_at) / 3);
            (self.ebbs_at, self.yeses_before) = (self.ebbs_at.max(now + ebb), yeses);
        }
    }

    /// Whether the supply is so poor that only colluders' yeses could pass the count. No batch goes then.
    /// A listener that has vouchers goes by their yeses instead.
    pub fn is_hopeless(&self) -> bool {
        self.first_batch == 0 && !self.has_vouchers
    }

    /// The number of polls with which the current batch ends.
    pub fn polls(&self) -> usize {
        if self.gives_way { 0 } else { self.first_batch.max(self.batch_end) }
    }

    /// Notes that a poll of the batch leaves `now`.
    pub fn polled(&mut self, now: Time) {
        self.ebbs_at = now + YESES_TAKE;
    }

    /// Until when no poll follows the batch.
    pub fn pause_ends_at(&self) -> Time {
        self.ebbs_at.max(self.out_at + YESES_TAKE)
    }

    /// Adds a batch that is enough if yeses come as they have to `count`, and a quarter more at least.
    pub fn add_batch(&mut self, count: &impl Counter) {
        let (polled, yeses) = count.progress();
        let needed = count.polls_needed(yeses as f64 / polled.max(1) as f64);
        self.batch_end = needed.unwrap_or(usize::MAX).max(polled + polled.div_ceil(4));
    }

    fn forecast(&self, count: &impl Counter) -> usize {
        let share = match (self.is_sure, self.class) {
            // Colluders may spread the data and then keep quiet, which must not delay a vote.
            (true, Class::Member) => return usize::MAX,
            (true, Class::Other) => self.supply,
            (false, _) if self.supply <= self.colluders => return 0,
            // Pieces that are late count against the supply, though their senders work.
            (false, _) if self.was_crowded => 1.0,
            (false, Class::Member) => self.supply,
            (false, Class::Other) => self.supply.max(ANSWERED_SHARE * (1.0 - DOWN_MAX)),
        };
        let in_doubt = if self.has_vouchers && !self.is_sure { 0 } else { usize::MAX };
        count.polls_needed(share.min(ANSWERED_SHARE)).unwrap_or(in_doubt)
    }
}
