//! What must hold of the node, judged by what a power cut would leave on its disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use larkspur_grid::Axis;
use larkspur_protocol::{Backlog, Custody, DiskReply, DiskRequest, Event, EventKind};
use larkspur_store::{CustodyStore, Store};
use larkspur_wire::{HeaderId, Hop, Message, SLOT};

use crate::peers::Conduct;
use crate::world::{BLOBS, World};

/// One of a slot's three files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Rows,
    Columns,
    Blob,
}

pub const KINDS: [Kind; 3] = [Kind::Rows, Kind::Columns, Kind::Blob];

#[derive(Default)]
pub struct Judge {
    /// The files that have been whole and durable under the header that the chain accepts, and that
    /// the history has not damaged since.
    kept: BTreeSet<(u64, Kind)>,
    /// The files that the history has damaged, which the node may not have noticed yet.
    damaged: BTreeSet<(u64, Kind)>,
    /// The decisions that this run of the node has been told.
    pub told: BTreeSet<u64>,
    /// What this run has said last.
    pub backlog: Option<Backlog>,
    pub confirmed: BTreeMap<u64, HeaderId>,
    pub pending: BTreeSet<u64>,
    pub complaint: Option<String>,
}

impl Judge {
    /// Whether the node has said that it is ready. It may search until peers deny the rejected slots.
    fn is_ready(&self) -> bool {
        matches!(self.backlog, Some(Backlog { pending: 0, lost: 0, .. }))
    }

    pub fn excuse(&mut self, slot: u64, kind: Kind) {
        self.kept.remove(&(slot, kind));
        self.damaged.insert((slot, kind));
    }
}

impl World<'_> {
    /// The header under which a file is whole and durable.
    fn durable(&self, slot: u64, kind: Kind) -> Option<HeaderId> {
        let (folder, context) = (self.folder.snapshot(0), self.cast.population.context(slot));
        // The store does not check the builder's signature, which damage can hit too.
        let is_signed = |it: &Custody| {
            self.cast.blobs[slot as usize].iter().any(|blob| blob.header == it.header)
        };
        let axis = match kind {
            Kind::Rows => Axis::Row,
            Kind::Columns => Axis::Column,
            Kind::Blob => {
                let mut store = Store::open(Arc::new(folder)).unwrap();
                let reply = store.execute(DiskRequest::LoadBlob(context));
                let Some(DiskReply::BlobLoaded { result, .. }) = reply else { unreachable!() };
                return result.ok().filter(is_signed).map(|blob| blob.header_id());
            }
        };
        let band = CustodyStore::load(&folder, context, axis).ok().filter(is_signed)?;
        let is_whole = band.lines.iter().map(|it| it.id()).eq(self.cast.band(slot, axis).lines());
        is_whole.then(|| band.header_id())
    }

    fn has(&self, slot: u64, kind: Kind) -> bool {
        self.durable(slot, kind) == Some(self.cast.blobs[slot as usize][0].id)
    }

    fn require(&mut self, holds: bool, slot: u64, complaint: &str) {
        if !holds && self.judge.complaint.is_none() {
            self.judge.complaint = Some(format!("at {}, slot {slot}: it {complaint}", self.age()));
        }
    }

    /// Looks at a file that may have changed.
    pub fn judge_file(&mut self, slot: u64, kind: Kind) {
        if self.has(slot, kind) {
            self.judge.kept.insert((slot, kind));
        } else {
            let was_kept = self.judge.kept.contains(&(slot, kind));
            self.require(!was_kept, slot, &format!("has lost its {kind:?}"));
        }
    }

    pub fn judge_message(&mut self, message: &Message) {
        let Some(slot) = message.slot().filter(|&slot| slot < BLOBS) else { return };
        let is_of = |place: usize| {
            let blob = &self.cast.blobs[slot as usize][place];
            match message {
                Message::Page(page) => *message == blob.page(page.index().into(), Hop::ToAsker),
                Message::Cells(it) => *message == blob.cells(it.line, it.first, it.count),
                _ => true,
            }
        };
        match message {
            // Those of a live slot are the verdict's business.
            Message::Page(page) if page.hop() != Hop::ToAsker => {}
            _ if is_of(0) => {}
            _ if is_of(1) => self.require(!self.judge.told.contains(&slot), slot, "serves a rival"),
            _ => self.require(false, slot, "serves wrong bytes"),
        }
    }

    /// Takes the node's word to a reader that it has nothing of `slot`.
    pub fn judge_absent(&mut self, slot: u64) {
        let has_any = self.judge.kept.iter().any(|it| it.0 == slot);
        self.require(!has_any, slot, "denies what is on its disk");
    }

    pub fn judge_event(&mut self, Event { slot, kind }: Event) {
        match kind {
            EventKind::Backlog(backlog) => self.judge.backlog = Some(backlog),
            EventKind::Confirming | EventKind::Unconfirmed => {
                self.judge.confirmed.remove(&slot);
                match kind {
                    EventKind::Confirming => self.judge.pending.insert(slot),
                    _ => self.judge.pending.remove(&slot),
                };
            }
            EventKind::Confirmed(header) => {
                self.judge.pending.remove(&slot);
                self.judge.confirmed.insert(slot, header);
                let is_excused = self.judge.damaged.contains(&(slot, Kind::Blob));
                let is_true = is_excused || self.durable(slot, Kind::Blob) == Some(header);
                self.require(is_true, slot, "confirms a blob that is not durable");
            }
            _ => {}
        }
    }

    /// Checks that a node which says that it is ready has all lines of what has been accepted.
    pub fn judge_readiness(&mut self) {
        for slot in self.judge.told.clone() {
            let is_due = self.clock() >= self.cast.population.chain.start_of(slot) + 2 * SLOT;
            for kind in [Kind::Rows, Kind::Columns] {
                let is_sound = self.judge.kept.contains(&(slot, kind))
                    || self.judge.damaged.contains(&(slot, kind))
                    || !self.judge.is_ready()
                    || self.has(slot, kind);
                self.require(!is_due || is_sound, slot, &format!("is ready without its {kind:?}"));
            }
        }
    }

    /// What the node has yet to make good, now that the faults have ended.
    pub fn shortfall(&self) -> Option<String> {
        let Backlog { searching, .. } = self.judge.backlog.unwrap_or_default();
        if self.peers.deny_rejected && searching > 0 {
            return Some(format!("in the end it still searches for {searching} denied slots"));
        }
        (0..BLOBS).find_map(|slot| {
            let blob = &self.cast.blobs[slot as usize][0];
            let is_served = self.peers.honest == Conduct::Serving;
            let said = self.judge.confirmed.get(&slot).copied();
            let complaint = if self.judge.pending.contains(&slot) && is_served {
                "is still pending"
            } else if said.is_some() && said != self.durable(slot, Kind::Blob) {
                "calls a lost blob confirmed"
            } else if is_served && !(self.has(slot, Kind::Rows) && self.has(slot, Kind::Columns)) {
                "has not restored its lines"
            } else if is_served && !self.judge.is_ready() {
                "is not ready"
            } else if !is_served
                && self.has(slot, Kind::Blob)
                && self.peers.columns_handed(blob) < blob.layout.side().half()
            {
                "has not handed on"
            } else if self.has(slot, Kind::Blob) && !self.read.contains(&slot) {
                "does not serve its blob"
            } else {
                return None;
            };
            Some(format!("in the end, slot {slot}: it {complaint}"))
        })
    }
}
