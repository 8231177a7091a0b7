//! Where unconfirmed puts stand, so that a repeat goes on from there, and so that none is denied.
//!
//! A chain may take longer to decide than any client waits. A repeat that began afresh would then
//! publish the payload again, and be no nearer to its confirmation.
//!
//! An offer outlives the process that made it. So its trail is saved in the notebook before it is
//! made, and the next run recalls it.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_http::Party;
use larkspur_http::ration::{Claim, Ration};
use larkspur_rollup::bundle::Digest;
use larkspur_rollup::namespace::PutId;
use larkspur_wire::{PublicKey, Time};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::FINALITY_MAX;
use crate::notebook::{Notebook, NotesError};

/// How many trails are kept. Beyond that, the party with most loses its oldest.
const TRAILS_MAX: usize = 50_000;
/// The notebook's folder. Each file is named for the time at which its offers lapse.
const FOLDER: &str = "offers";
/// The line which says that offers stood of which the notebook had no trail.
const INCOMPLETE: &str = "?";
/// Whose the trails of earlier runs are.
const EARLIER_RUNS: Party = Party::Client(0);

/// The slots that could have a payload, by the offers that have been made of it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Trail {
    /// The first that the ledger has not shown to lack it.
    pub unseen: u64,
    /// When the last offer lapses. No slot that starts later can have it.
    pub lapses: Time,
    /// The builder that had the last offer. No other's slot from `unseen` on can have it.
    pub builder: PublicKey,
}

/// The trails of one gateway.
pub(super) struct Trails {
    places: Ration,
    notebook: Notebook,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    entries: BTreeMap<PutId, Entry>,
    /// When the last offer lapses whose file could not be read. It may be of any payload.
    unread: Option<Time>,
    /// When the last offer of earlier runs lapses, if all their files have been read.
    recalled: Option<Time>,
    /// The files that have been written or recalled.
    files: BTreeSet<Time>,
}

struct Entry {
    trail: Trail,
    /// From then on a repeat starts afresh.
    expires: Instant,
    /// The file of its last offer, and that of the last whose write has ended.
    files: [Time; 2],
    place: Option<Claim>,
}

impl Trails {
    pub fn new(notebook: Notebook) -> Self {
        let places = Ration::new("puts whose outcome is not known", TRAILS_MAX, f64::INFINITY);
        Self { places, notebook, state: Mutex::default() }
    }

    /// Where earlier puts of `id` have left off.
    pub fn resume(&self, id: PutId) -> Option<Trail> {
        let state = self.state.lock();
        Some(state.entries.get(&id).filter(|entry| Instant::now() < entry.expires)?.trail)
    }

    /// Notes `trail` in memory.
    pub fn note(&self, party: Party, id: PutId, trail: Trail) {
        let entries = &mut self.state.lock().entries;
        let files = entries.get(&id).map_or([Time(0); 2], |entry| entry.files);
        let (expires, place) =
            (Instant::now() + FINALITY_MAX, self.places.seize(party, FINALITY_MAX));
        entries.insert(id, Entry { trail, expires, files, place });
        if entries.len() > 2 * TRAILS_MAX {
            entries
                .retain(|_, entry| entry.place.as_ref().is_some_and(|place| !place.is_revoked()));
        }
    }

    /// Notes the `trail` of an offer, on disk too. The offer may be made only if that has worked.
    pub async fn save(&self, party: Party, id: PutId, trail: Trail) -> Result<(), NotesError> {
        self.note(party, id, trail);
        let is_new_file = {
            let State { entries, files, .. } = &mut *self.state.lock();
            entries.entry(id).and_modify(|entry| entry.files[0] = trail.lapses);
            files.insert(trail.lapses)
        };
        let line = format!("\n{id} {} {}", trail.unseen, hex::encode(trail.builder.0));
        let note = self.notebook.append(file(trail.lapses), line);
        if is_new_file {
            self.remove_spent_files();
        }
        note.saved().await?;
        self.state.lock().entries.entry(id).and_modify(|entry| entry.files[1] = trail.lapses);
        Ok(())
    }

    /// Tells the next run that, beside the offers that end at `lapses`, others may stand that have no trail.
    pub fn note_incomplete(&self, lapses: Time) {
        self.notebook.append(file(lapses), format!("\n{INCOMPLETE}")).in_background();
    }

    /// Removes the files that no trail needs.
    fn remove_spent_files(&self) {
        let State { entries, files, unread, .. } = &mut *self.state.lock();
        let live = entries.values().filter(|entry| Instant::now() < entry.expires);
        let mut needed = BTreeSet::from_iter(live.flat_map(|entry| entry.files));
        needed.extend(unread.filter(|unread| files.last() < Some(&(*unread + FINALITY_MAX))));
        for spent in files.extract_if(.., |lapses| !needed.contains(lapses)) {
            self.notebook.remove(file(spent)).in_background();
        }
    }

    /// Takes in the trails that earlier runs have saved. It is `now` by the wall clock, which says
    /// only whether a repeat still goes on from one.
    pub async fn recall(&self, now: Time) {
        let texts = self.notebook.insist(|files| {
            let times = files.list(FOLDER)?.into_iter().filter_map(|name| name.parse().ok());
            // One file on a bad sector must not hide the others.
            let read = |lapses| (lapses, files.read(&file(lapses)));
            Ok(BTreeMap::from_iter(times.map(Time).map(read)))
        });
        let texts = texts.await;
        // A slow listing may show files that this run has begun.
        let latest =
            texts.keys().rfind(|lapses| !self.state.lock().files.contains(lapses)).copied();
        let latest = latest
            .filter(|latest| !texts[latest].as_ref().is_ok_and(|text| text.contains(INCOMPLETE)));
        for (lapses, text) in texts.into_iter().rev() {
            let expires = Instant::now() + FINALITY_MAX.saturating_sub(now.since(lapses));
            let mut state = self.state.lock();
            state.files.insert(lapses);
            let text = text.unwrap_or_else(|error| {
                tracing::warn!(%error, "some offers of the last run cannot be read");
                state.unread = state.unread.max(Some(lapses));
                String::new()
            });
            for (id, trail) in text.lines().rev().filter_map(|line| parse(line, lapses)) {
                state.entries.entry(id).or_insert_with(|| {
                    let place = self.places.seize(EARLIER_RUNS, FINALITY_MAX);
                    Entry { trail, expires, files: [lapses; 2], place }
                });
            }
        }
        let mut state = self.state.lock();
        state.recalled = latest.filter(|_| state.unread.is_none());
    }

    /// Whether the notebook has given the offers of earlier runs, up to those that end at `lapses`.
    pub fn has_recalled(&self, lapses: Time) -> bool {
        self.state.lock().recalled >= Some(lapses)
    }

    /// The trail of `id`, however old, if its outcome is not known.
    pub fn get(&self, id: PutId) -> Option<Trail> {
        Some(self.state.lock().entries.get(&id)?.trail)
    }

    /// When the last offer of `digest` in any namespace lapses, if its outcome is not known.
    pub fn lapses(&self, digest: Digest) -> Option<Time> {
        let state = self.state.lock();
        let own =
            state.entries.range(PutId::from(digest)..).take_while(|(id, _)| id.digest == digest);
        own.map(|(_, entry)| entry.trail.lapses).chain(state.unread).max()
    }

    pub fn forget(&self, id: PutId) {
        self.state.lock().entries.remove(&id);
    }
}

fn file(lapses: Time) -> String {
    format!("{FOLDER}/{}", lapses.0)
}

fn parse(line: &str, lapses: Time) -> Option<(PutId, Trail)> {
    let mut words = line.split(' ');
    let (id, unseen) = (PutId::parse(words.next()?)?, words.next()?.parse().ok()?);
    let builder = PublicKey(hex::decode(words.next()?).ok()?.try_into().ok()?);
    Some((id, Trail { unseen, lapses, builder }))
}
