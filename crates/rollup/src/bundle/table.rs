//! What a blob's table lists, in either of its forms.
//!
//! Invariant: nothing reads a table without its slot's version of the protocol, since the first has no paged form.

use std::collections::HashSet;
use std::ops::Range;

use bytes::Bytes;

use super::format::{Directory, Entry, Form, plain_entries};
use crate::digest::Digest;
use crate::namespace::Namespace;

/// What a blob says that it holds. A gateway keeps an hour of these, at 48 bytes for each payload.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Table {
    /// The table as the blob has it.
    bytes: Bytes,
    form: Option<Form>,
    blob_bytes: usize,
    /// Sorted by digest. The first entry for a digest has its place, and the others only put it into namespaces.
    entries: Vec<Entry>,
    /// Sorted by the offset at which each begins.
    runs: Vec<Entry>,
}

impl Table {
    /// How much of a blob [`Table::parse`] needs, given its start and its slot's `version`.
    pub fn bytes_needed(start: &[u8], version: u8) -> usize {
        Form::read(start, version).map_or(0, Form::bytes)
    }

    /// Reads the table from the start of a blob of `blob_bytes`, in a slot of this `version`.
    /// A blob that is not a bundle there holds nothing.
    pub fn parse(start: &[u8], blob_bytes: usize, version: u8) -> Self {
        let form = Form::read(start, version);
        let bytes = Bytes::copy_from_slice(&start[..form.map_or(0, Form::bytes).min(start.len())]);
        let (mut entries, mut runs) = (Vec::new(), Vec::new());
        match form.filter(|form| form.bytes() == bytes.len()) {
            Some(Form::Plain { .. }) => {
                entries.extend(plain_entries(&bytes, blob_bytes));
                runs.extend(entries.iter().filter(|entry| entry.place(&bytes).is_empty()));
                entries.sort_by_key(|entry| entry.digest(&bytes));
            }
            Some(form) if let Some(directory) = Directory::read(form, &bytes, blob_bytes) => {
                entries = paged_entries(&directory, &bytes);
                runs.extend(directory.runs(&bytes));
                runs.sort_by_key(|run| run.offset);
            }
            _ => {}
        }
        entries.shrink_to_fit();
        Self { bytes, form, blob_bytes, entries, runs }
    }

    /// Where a blob of `blob_bytes` lists `digest`, by as little of it as a proof shows: its `start`,
    /// and some `more` bytes at an offset.
    pub fn look_up(
        start: &[u8],
        more: Option<(usize, &[u8])>,
        blob_bytes: usize,
        version: u8,
        digest: Digest,
    ) -> Option<Range<u64>> {
        let Some(directory) = Directory::read(Form::read(start, version)?, start, blob_bytes)
        else {
            return Self::parse(start, blob_bytes, version).find(digest);
        };
        let page = directory.page_of(&digest.0);
        let (wanted, (offset, bytes)) = (directory.bytes_of(page), more.unwrap_or((0, start)));
        let bytes = bytes.get(wanted.start.checked_sub(offset)?..wanted.end - offset)?;
        let mut entries = directory.entries(page, bytes, 0);
        entries.find(|entry| *entry.digest(bytes) == digest.0).map(|entry| wide(entry.place(bytes)))
    }

    /// What [`Table::look_up`] needs for `digest`: the blob's start up to some length, and its page if the table has pages.
    pub fn parts_for(&self, digest: Digest) -> (usize, Option<Range<usize>>) {
        let directory =
            self.form.and_then(|form| Directory::read(form, &self.bytes, self.blob_bytes));
        let page = directory.map(|directory| directory.bytes_of(directory.page_of(&digest.0)));
        (self.form.map_or(0, Form::front_bytes), page)
    }

    /// The table as the blob has it, or as much of it as fits the blob.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Where in the blob the payload with this digest is said to be.
    pub fn find(&self, digest: Digest) -> Option<Range<u64>> {
        self.entries_of(digest).next().map(|entry| wide(entry.place(&self.bytes)))
    }

    /// Each payload that is listed, in the order of their digests, with where in the blob it is said to be.
    pub fn entries(&self) -> impl Iterator<Item = (Digest, Range<usize>)> {
        let groups = self.entries.chunk_by(|one, next| self.digest(one) == self.digest(next));
        groups.map(|group| (self.digest(&group[0]), group[0].place(&self.bytes)))
    }

    /// Whether `digest` is among [those in `namespace`](Table::digests_in).
    pub fn lists_in(&self, namespace: Namespace, digest: Digest) -> bool {
        let marker = namespace.marker();
        self.has_bytes(digest) && self.entries_of(digest).any(|entry| self.is_under(marker, entry))
    }

    /// The digests that the blob lists in `namespace`, each once and in the order of their bytes.
    /// [`Table::find`] gives the places, none of which is empty.
    pub fn digests_in(&self, namespace: Namespace) -> Vec<Digest> {
        let (marker, mut seen) = (namespace.marker(), HashSet::new());
        if self.runs.iter().all(|run| self.digest(run) != marker) {
            return Vec::new();
        }
        let mut own = Vec::from_iter(self.entries.iter().filter(|own| self.is_under(marker, own)));
        own.sort_unstable_by_key(|entry| (entry.offset, entry.at));
        let digests = own.into_iter().map(|entry| self.digest(entry));
        digests.filter(|digest| self.has_bytes(*digest) && seen.insert(*digest)).collect()
    }

    fn digest(&self, entry: &Entry) -> Digest {
        Digest(*entry.digest(&self.bytes))
    }

    fn entries_of(&self, digest: Digest) -> impl Iterator<Item = &Entry> {
        let first = self.entries.partition_point(|entry| self.digest(entry) < digest);
        self.entries[first..].iter().take_while(move |entry| self.digest(entry) == digest)
    }

    fn has_bytes(&self, digest: Digest) -> bool {
        self.find(digest).is_some_and(|place| !place.is_empty())
    }

    /// Whether `entry` has bytes, which begin in a run with this `marker`.
    fn is_under(&self, marker: Digest, entry: &Entry) -> bool {
        let begun = &self.runs[..self.runs.partition_point(|run| run.offset <= entry.offset)];
        begun.last().is_some_and(|run| self.digest(run) == marker)
            && !entry.place(&self.bytes).is_empty()
    }
}

/// The entries of the digests that have a place, sorted by digest, each with its place first.
fn paged_entries(directory: &Directory, table: &[u8]) -> Vec<Entry> {
    let mut all = Vec::new();
    for page in directory.pages() {
        let entries = directory.entries(page, table, directory.bytes_of(page).start);
        all.extend(entries.map(|entry| (entry, directory.page_of(entry.digest(table)) != page)));
    }
    all.sort_by_key(|(entry, is_astray)| (entry.digest(table), *is_astray));
    let groups = all.chunk_by(|(one, _), (next, _)| one.digest(table) == next.digest(table));
    groups.filter(|group| !group[0].1).flatten().map(|(entry, _)| *entry).collect()
}

fn wide(place: Range<usize>) -> Range<u64> {
    place.start as u64..place.end as u64
}
