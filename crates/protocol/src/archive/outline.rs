//! Getting ready after a restart although the files take many slots to read back.
//!
//! If reading back is not over after half a slot, the node first has each remaining file *outlined*: its
//! header and manifest are checked, and its length. One that has all of its lines by that no longer keeps
//! the node unready. It is still read back in its turn, and until then is no better known than a file
//! that the scrubber has yet to reach.
//!
//! Invariant: an outline changes only the backlog. No line is served or vouched for on the strength of it.

use larkspur_grid::Axis;
use larkspur_wire::HeaderId;

use super::Archive;
use super::entry::AXES;
use crate::endpoint::Env;
use crate::machine::DiskRequest;

impl Archive {
    /// Has the idle disk outline one file, if it is time for that, and says whether it has.
    pub(super) fn outline_next(&mut self, env: &mut Env) -> bool {
        let now = env.now();
        if now < self.joined_at + env.timing().slot() / 2
            || self.inventory.quiet_until(now).is_some()
        {
            return false;
        }
        // The last columns of the earlier run were written in place, so a power cut may have torn them within.
        // Only slots before some that have been read back whole are safe from that.
        let mut entries = self.inventory.in_custody(now).rev();
        entries.find(|entry| entry.holding(Axis::Column).was_found_whole);
        let next = entries.find_map(|entry| {
            let is_due = |&axis: &Axis| {
                entry.holding(axis).is_unchecked && entry.holding(axis).outline.is_none()
            };
            Some((entry, AXES.into_iter().find(is_due).filter(|_| entry.is_pending(now))?))
        });
        let Some((entry, axis)) = next else { return false };
        self.loading_since = Some(now);
        env.use_disk(DiskRequest::OutlineCustody(entry.context(env), axis));
        true
    }

    /// Takes a file's header and number of lines, if it has an outline, and goes on to the next at once.
    pub(super) fn outlined(
        &mut self,
        env: &mut Env,
        (slot, axis): (u64, Axis),
        outline: Option<(HeaderId, usize)>,
    ) {
        self.loading_since = None;
        if let Some(entry) = self.inventory.entries.get_mut(&slot) {
            let holding = entry.holding_mut(axis);
            let whole = outline.filter(|&(_, lines)| lines == holding.bands.width().into());
            holding.outline = Some(whole.map(|(header, _)| header));
        }
        self.load_for_requests(env);
        if self.loading_since.is_none() {
            self.outline_next(env);
        }
        self.review_soon(env);
    }
}
