//! The bytes of a table, in its two forms. `spec/rollups.md` specifies them.
//!
//! A *plain* table lists its entries in the order of their bytes, so a proof must show all of it.
//! A *paged* table sorts them by digest and cuts them into pages, behind a directory. The directory
//! names the one page in which a digest counts, so a proof shows only those two.
//!
//! Invariant: the lengths of a table's entries add up to no more than the blob's, so no table makes
//! its readers hash more than that.

use std::ops::Range;

use bytes::{Buf, BufMut};
use larkspur_wire::FIRST_VERSION;

use crate::digest::Digest;

const MAGIC: [u8; 7] = *b"LARKSPR";
const PLAIN: u8 = 1;
const PAGED: u8 = 2;
/// The bytes at the start of a bundle, which give the size of its table.
pub const HEAD_BYTES: usize = MAGIC.len() + 1 + 4;
/// The bytes of a digest and a number: an entry of a plain table, a row of a directory, or a run.
pub const ENTRY_BYTES: usize = 32 + 4;
/// An entry of a page has its offset too.
const PAGED_ENTRY_BYTES: usize = ENTRY_BYTES + 4;
const PAGE_ENTRIES: usize = 256;
/// The most payloads and markers in a plain table.
pub const PLAIN_ENTRIES_MAX: usize = 2048;
/// The most payloads in a bundle.
pub const PAYLOADS_MAX: usize = 1 << 16;
/// The most namespaces in a bundle.
pub const RUNS_MAX: usize = u16::MAX as usize;
/// The length of the longest table.
pub const TABLE_BYTES_MAX: usize = Form::Paged { count: PAYLOADS_MAX, runs: RUNS_MAX }.bytes();

/// The form and the size of a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Form {
    Plain { count: usize },
    Paged { count: usize, runs: usize },
}

/// An entry or a run, which has been read from a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Entry {
    /// Where in the table its digest is. Its length follows that.
    pub at: u32,
    /// Where in the blob its bytes begin.
    pub offset: u32,
}

impl Entry {
    pub fn digest(self, table: &[u8]) -> &[u8; 32] {
        table[self.at as usize..].first_chunk().expect("an entry is within its table")
    }

    pub fn place(self, table: &[u8]) -> Range<usize> {
        let offset = self.offset as usize;
        offset..offset + number_at(table, self.at as usize + 32)
    }
}

fn number_at(bytes: &[u8], at: usize) -> usize {
    (&bytes[at..]).get_u32_le() as usize
}

impl Form {
    /// The form that the head at the `start` of a blob names, if a slot of this `version` has that form.
    pub fn read(start: &[u8], version: u8) -> Option<Self> {
        let mut head = start.get(..HEAD_BYTES)?.strip_prefix(&MAGIC)?;
        match head.get_u8() {
            PLAIN => {
                let count = head.get_u32_le() as usize;
                (count <= PLAIN_ENTRIES_MAX).then_some(Self::Plain { count })
            }
            PAGED if version > FIRST_VERSION => {
                let count = usize::from(head.get_u16_le()) + 1;
                Some(Self::Paged { count, runs: head.get_u16_le().into() })
            }
            _ => None,
        }
    }

    /// The shorter form that holds so many `payloads` in so many `runs`.
    pub fn holding(payloads: usize, runs: usize) -> Self {
        match payloads + runs {
            count @ ..=PLAIN_ENTRIES_MAX => Self::Plain { count },
            _ => Self::Paged { count: payloads, runs },
        }
    }

    /// The length of the table.
    pub const fn bytes(self) -> usize {
        match self {
            Self::Plain { .. } => self.front_bytes(),
            Self::Paged { count, runs } => {
                self.front_bytes() + count * PAGED_ENTRY_BYTES + runs * ENTRY_BYTES
            }
        }
    }

    /// The length of the part that every proof shows: a plain table, or the head and the directory.
    pub const fn front_bytes(self) -> usize {
        match self {
            Self::Plain { count } => HEAD_BYTES + count * ENTRY_BYTES,
            Self::Paged { count, .. } => HEAD_BYTES + count.div_ceil(PAGE_ENTRIES) * ENTRY_BYTES,
        }
    }

    /// Writes a table of `entries` and `runs`, which are in the order of their bytes. Offsets count from the table's end.
    pub fn write(
        self,
        mut entries: Vec<(Digest, Range<usize>)>,
        runs: &[(Digest, usize)],
        out: &mut impl BufMut,
    ) {
        out.put_slice(&MAGIC);
        if let Self::Plain { count } = self {
            out.put_u8(PLAIN);
            out.put_u32_le(count as u32);
            entries.splice(..0, runs.iter().map(|&(marker, start)| (marker, start..start)));
            entries.sort_by_key(|(_, place)| place.start);
            return entries.iter().for_each(|(digest, place)| put_row(out, digest, place.len()));
        }
        out.put_u8(PAGED);
        out.put_u16_le(u16::try_from(entries.len() - 1).expect("a bundle has no more payloads"));
        out.put_u16_le(u16::try_from(runs.len()).expect("a bundle has no more namespaces"));
        entries.sort_by_key(|(digest, _)| *digest);
        for page in entries.chunks(PAGE_ENTRIES) {
            put_row(out, &page[0].0, page.iter().map(|(_, place)| place.len()).sum());
        }
        for (digest, place) in &entries {
            put_row(out, digest, place.len());
            out.put_u32_le((self.bytes() + place.start) as u32);
        }
        runs.iter().for_each(|(marker, start)| put_row(out, marker, self.bytes() + start));
    }
}

fn put_row(out: &mut impl BufMut, digest: &Digest, number: usize) {
    out.put_slice(&digest.0);
    out.put_u32_le(number as u32);
}

/// The entries of a whole plain `table`, up to the first that would end after the blob.
pub(super) fn plain_entries(table: &[u8], blob_bytes: usize) -> impl Iterator<Item = Entry> {
    let mut end = table.len();
    (HEAD_BYTES..table.len()).step_by(ENTRY_BYTES).map_while(move |at| {
        let entry = Entry { at: at as u32, offset: end as u32 };
        end += number_at(table, at + 32);
        (end <= blob_bytes).then_some(entry)
    })
}

/// The directory of a paged table.
pub(super) struct Directory {
    count: usize,
    form: Form,
    blob_bytes: usize,
    /// The digests that the pages after the first begin with, in ascending order.
    fences: Vec<[u8; 32]>,
    /// For each page, the most that its entries' lengths may add up to.
    budgets: Vec<usize>,
}

impl Directory {
    /// Reads it from the `start` of a blob. There is none if that `form` is not paged, or it claims more bytes than the blob has.
    pub fn read(form: Form, start: &[u8], blob_bytes: usize) -> Option<Self> {
        let Form::Paged { count, .. } = form else { return None };
        let (rows, _) = start.get(HEAD_BYTES..form.front_bytes())?.as_chunks::<ENTRY_BYTES>();
        let budgets = Vec::from_iter(rows.iter().map(|row| number_at(row, 32)));
        let mut fences =
            Vec::from_iter(rows[1..].iter().flat_map(|row| row.first_chunk().copied()));
        fences.sort_unstable();
        let fits = form.bytes() + budgets.iter().sum::<usize>() <= blob_bytes;
        fits.then_some(Self { count, form, blob_bytes, fences, budgets })
    }

    pub fn pages(&self) -> Range<usize> {
        0..self.budgets.len()
    }

    /// The only page that can give `digest` its place.
    pub fn page_of(&self, digest: &[u8; 32]) -> usize {
        self.fences.partition_point(|fence| fence <= digest)
    }

    /// Where in the blob `page` is.
    pub fn bytes_of(&self, page: usize) -> Range<usize> {
        let at = |page: usize| {
            self.form.front_bytes() + self.count.min(page * PAGE_ENTRIES) * PAGED_ENTRY_BYTES
        };
        at(page)..at(page + 1)
    }

    /// The entries of `page`, which begins at `first` in `bytes`, up to the first that is out of bounds.
    pub fn entries(&self, page: usize, bytes: &[u8], first: usize) -> impl Iterator<Item = Entry> {
        let mut left = self.budgets[page];
        let starts = (first..first + self.bytes_of(page).len()).step_by(PAGED_ENTRY_BYTES);
        starts.map_while(move |at| {
            let entry = Entry { at: at as u32, offset: number_at(bytes, at + ENTRY_BYTES) as u32 };
            let place = entry.place(bytes);
            left = left.checked_sub(place.len())?;
            (self.form.bytes() <= place.start && place.end <= self.blob_bytes).then_some(entry)
        })
    }

    /// The runs of the whole `table`, in its order.
    pub fn runs(&self, table: &[u8]) -> impl Iterator<Item = Entry> {
        let starts = (self.bytes_of(self.budgets.len()).start..table.len()).step_by(ENTRY_BYTES);
        starts.map(|at| Entry { at: at as u32, offset: number_at(table, at + 32) as u32 })
    }
}
