//! The slots of a term whose roots are worth relaying.
//!
//! Another gateway may share the archive, so its list is read again and again. A gateway that has
//! not yet been told of a term files that term's slots under the one before, so the slots' numbers
//! decide whose they are.
//!
//! A put is filed only after it is confirmed, so a crash or an outage can leave it out. Its receipt is
//! older than that, and a list is complete only once this run has looked for each slot's receipts.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use larkspur_gateway::retrieval::archive::ArchiveError;
use larkspur_settlement::Term;
use rangemap::RangeInclusiveSet;
use tokio::time::Instant;

use super::{Collector, Object};

/// How many terms' lists are kept. A relay asks for each unexpired term, and most often for the latest.
const LISTS_MAX: usize = 64;
/// For how long a term's list is good for finding the next term's slots in it.
const MISFILED_FOR: Duration = Duration::from_mins(10);
/// How long one request goes on looking for receipts. The next goes on from there.
const SEARCH_FOR: Duration = Duration::from_secs(1);
/// How many slots' receipts are looked for at once.
const SEARCHED_AT_ONCE: usize = 16;

#[derive(Default)]
pub(super) struct Puts {
    /// The puts that this run has found in the slots in custody, even if it could not write that down.
    pub noted: BTreeSet<Object>,
    /// What `puts/TERM` had, and when that was asked.
    lists: VecDeque<(u64, Instant, BTreeSet<u64>)>,
    /// The search of each term that has been asked for, and has not expired.
    searches: BTreeMap<u64, Search>,
}

/// How far a term has been searched for puts that were never filed.
#[derive(Default)]
struct Search {
    /// The Unix second at which the term expires.
    expiry: u64,
    done: RangeInclusiveSet<u64>,
    found: BTreeSet<u64>,
}

impl Puts {
    /// Leaves a slot whose custody has ended to the searches, since its put may not have been filed.
    pub fn forget(&mut self, object: Object) {
        self.noted.remove(&object);
        if let Object::Put { slot, .. } = object {
            self.searches.values_mut().for_each(|search| search.done.remove(slot..=slot));
        }
    }

    fn search_of(&mut self, term: &Term) -> &mut Search {
        let new = Search { expiry: term.expiry, ..Search::default() };
        self.searches.entry(term.number).or_insert(new)
    }
}

impl Collector {
    /// The slots of `term` in which a gateway on this archive has confirmed a put, and whether those
    /// are sure to be all. `previous` is [the term before](Self::term_before).
    pub async fn slots_with_puts(
        &self,
        term: &Term,
        previous: Option<u64>,
    ) -> (BTreeSet<u64>, bool) {
        let own = self.filed_under(term.number, self.desk.network.timing.slot()).await;
        let misfiled = match previous {
            Some(previous) => self.filed_under(previous, MISFILED_FOR).await,
            None => Ok(BTreeSet::new()),
        };
        let is_complete = own.is_ok() && misfiled.is_ok();
        let mut slots = BTreeSet::from_iter([own, misfiled].into_iter().flatten().flatten());
        slots.extend(self.puts.lock().noted.iter().filter_map(|object| match object {
            Object::Put { slot, .. } => Some(slot),
            _ => None,
        }));
        let next = self.desk.rosters().into_iter().find(|roster| roster.term.number > term.number);
        let own_slots = term.first_slot..next.map_or(u64::MAX, |next| next.term.first_slot);
        let is_complete = is_complete && self.search(term, own_slots.end, &slots).await;
        if let Some(search) = self.puts.lock().searches.get(&term.number) {
            slots.extend(&search.found);
        }
        slots.retain(|slot| own_slots.contains(slot));
        (slots, is_complete)
    }

    /// Goes on searching `term` from the slot `last` down, and tells whether that is done. Some puts are `known`.
    async fn search(&self, term: &Term, last: u64, known: &BTreeSet<u64>) -> bool {
        let Some(latest) = self.desk.latest_decision() else { return false };
        let (began, now_s) = (Instant::now(), latest.info.start.0 / 1_000_000);
        self.puts.lock().searches.retain(|_, search| now_s < search.expiry);
        let decided = term.first_slot..=last.min(latest.info.slot);
        // No contract takes the roots of a term that has expired.
        if term.expiry <= now_s || decided.is_empty() {
            return true;
        }
        loop {
            let gaps = Vec::from_iter(self.puts.lock().search_of(term).done.gaps(&decided));
            let slots = Vec::from_iter(gaps.into_iter().flatten().rev().take(SEARCHED_AT_ONCE));
            if slots.is_empty() || began.elapsed() >= SEARCH_FOR {
                return slots.is_empty();
            }
            let Ok(answers) = self.gateway.keeper.find_puts(&slots, known).await else {
                return false;
            };
            let mut puts = self.puts.lock();
            let search = puts.search_of(term);
            for (settled, has_put) in answers {
                search.found.extend(has_put.then_some(*settled.end()));
                search.done.insert(settled);
            }
        }
    }

    async fn filed_under(
        &self,
        term: u64,
        age_max: Duration,
    ) -> Result<BTreeSet<u64>, ArchiveError> {
        let is_fresh =
            |(listed, at, _): &&(u64, Instant, _)| *listed == term && at.elapsed() < age_max;
        if let Some((.., slots)) = self.puts.lock().lists.iter().find(is_fresh) {
            return Ok(slots.clone());
        }
        let began = Instant::now();
        let slots = self.gateway.ledger.annexed_in(&format!("puts/{term}")).await?;
        let lists = &mut self.puts.lock().lists;
        lists.retain(|(listed, ..)| *listed != term);
        lists.push_front((term, began, slots.clone()));
        lists.truncate(LISTS_MAX);
        Ok(slots)
    }
}
