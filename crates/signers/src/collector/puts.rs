//! The slots of a term whose roots are worth relaying.
//!
//! Another gateway may share the archive, so its list is read again and again. A gateway that has
//! not yet been told of a term files that term's slots under the one before, so the slots' numbers
//! decide whose they are.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use larkspur_gateway::retrieval::archive::ArchiveError;
use larkspur_settlement::Term;
use tokio::time::Instant;

use super::{Collector, Object};

/// How many terms' lists are kept. A relay needs three.
const LISTS_MAX: usize = 8;
/// For how long a term's list is good for finding the next term's slots in it.
const MISFILED_FOR: Duration = Duration::from_mins(10);

#[derive(Default)]
pub(super) struct Puts {
    /// The puts that this run has found in the slots in custody, even if it could not write that down.
    pub noted: BTreeSet<Object>,
    /// What `puts/TERM` had, and when that was asked.
    lists: VecDeque<(u64, Instant, BTreeSet<u64>)>,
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
        slots.retain(|slot| own_slots.contains(slot));
        (slots, is_complete)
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
        let slots = self.archive().annexed_in(&format!("puts/{term}")).await?;
        let lists = &mut self.puts.lock().lists;
        lists.retain(|(listed, ..)| *listed != term);
        lists.push_front((term, began, slots.clone()));
        lists.truncate(LISTS_MAX);
        Ok(slots)
    }
}
