//! Checking what peers send, and turning enough of it into the manifest or a line.
//!
//! Invariant: a bare pair never counts against the builder. If its line fails, that line and every
//! other that was sought bare are sought again with proofs.

use std::sync::Arc;

use larkspur_grid::{Manifest, verify_page};
use larkspur_wire::{Cells, Declined, Keys, Message, Page, Time, Validator};

use super::credit::Credit;
use super::{Fetcher, Goal, Subject};
use crate::machine::{Dropped, Op, Work};

impl Fetcher {
    /// Takes in a page, cells, or a peer's word that it is busy. What it has no use for is ignored
    /// without being checked. Only what proves itself is taken from a sender that is not known.
    pub fn receive(
        &mut self,
        now: Time,
        from: Option<Validator>,
        message: &Message,
        keys: &dyn Keys,
        work: &mut Work,
    ) -> Result<(), Dropped> {
        if message.is_data() {
            self.downlink.arrived();
        }
        match (message, from) {
            _ if message.slot() != Some(self.subject.context.slot) => Err(Dropped::Misdirected),
            (Message::Page(page), _) => self.receive_page(now, page, keys, work),
            (Message::Cells(cells @ Cells { count: 2, .. }), _) if !cells.is_bare() => {
                self.receive_proven(now, cells, work)
            }
            (Message::Cells(cells @ Cells { count: 2, .. }), Some(peer)) => {
                self.receive_bare(now, peer, cells, work)
            }
            (Message::Decline { reason, .. }, Some(peer)) => {
                if *reason == Declined::Busy {
                    self.sources.mark_busy(now, peer);
                }
                Ok(())
            }
            _ => Err(Dropped::Misdirected),
        }
    }

    fn lacks(&self, goal: Goal, unit: u16) -> bool {
        self.transfers.get(&goal).is_some_and(|transfer| transfer.lacks(unit))
    }

    fn receive_page(
        &mut self,
        now: Time,
        page: &Page,
        keys: &dyn Keys,
        work: &mut Work,
    ) -> Result<(), Dropped> {
        if !self.lacks(Goal::Manifest, page.index()) {
            return Ok(());
        }
        let Subject { context, builder, .. } = &self.subject;
        let header = page.header(context);
        work.add(Op::CheckProof, 1);
        if !verify_page(context, &header.commitment, page.index(), page.proven()) {
            return Err(Dropped::Unverifiable);
        }
        if self.header != Some(header) {
            // An honest peer may have another header, so that is no fault. But it is checked only once.
            let id = header.id(context);
            if self.saw_other_header && self.subject.header != Some(id) {
                return Err(Dropped::Misdirected);
            }
            work.add(Op::Verify, 1);
            if !header.is_valid(keys, context, builder) {
                work.wasted_checks += 1;
                return Err(Dropped::Unverifiable);
            }
            if *self.subject.header.get_or_insert(id) != id {
                self.saw_other_header = true;
                return Err(Dropped::Misdirected);
            }
            if self.header.replace(header).is_none() {
                let shape = header.commitment.shape(self.subject.context.side);
                self.resize_goals(now, |transfer| transfer.reshape(shape));
            }
        }
        self.add(now, Goal::Manifest, page.index(), page.proven(), work);
        Ok(())
    }

    fn receive_proven(&mut self, now: Time, cells: &Cells, work: &mut Work) -> Result<(), Dropped> {
        let uses = Goal::served_by(cells);
        let is_of_use = uses.iter().any(|&(goal, unit)| self.lacks(goal, unit));
        let Some(manifest) = self.manifest.as_ref().filter(|_| is_of_use) else { return Ok(()) };
        work.add(Op::CheckProof, 1);
        let pair = manifest.verify(cells.line, cells.first, 2, &cells.proven);
        let pair = pair.map_err(|_| Dropped::Unverifiable)?;
        uses.into_iter().for_each(|(goal, unit)| self.add(now, goal, unit, pair.bytes(), work));
        Ok(())
    }

    /// Takes in a bare pair. Only a peer that was asked is given the chance to spoil a line.
    fn receive_bare(
        &mut self,
        now: Time,
        from: Validator,
        cells: &Cells,
        work: &mut Work,
    ) -> Result<(), Dropped> {
        let (context, goal, unit) = (self.subject.context, Goal::Bare(cells.line), cells.first / 2);
        if !self.lacks(goal, unit) {
            return Ok(());
        }
        if self.manifest.is_none()
            || !cells.first.is_multiple_of(2)
            || !self.sources.has_asked(goal.holders(&context, unit), from)
        {
            return Err(Dropped::Misdirected);
        }
        self.add(now, goal, unit, &cells.proven, work);
        if self.was_spoilt { Err(Dropped::Unverifiable) } else { Ok(()) }
    }

    /// Adds a unit to `goal`, if that lacks it.
    pub(super) fn add(&mut self, now: Time, goal: Goal, unit: u16, bytes: &[u8], work: &mut Work) {
        let Some(transfer) = self.transfers.get_mut(&goal).filter(|it| it.lacks(unit)) else {
            return;
        };
        transfer.add(now, &mut self.sources, unit, bytes);
        self.progressed_at = now;
        self.credit.iter_mut().for_each(Credit::unit_came);
        self.stride.1 -= 1;
        if self.stride.1 == 0 {
            self.begin_stride(now);
        }
        // A scattered goal needs only a few units of each source, so an answer is no reason to ask
        // that source for more.
        if !goal.is_scattered() {
            self.plan_soon();
        }
        self.conclude(now, goal, work);
    }

    /// Ends `goal` if enough of it is here. Some need nothing, because their line is all zeros.
    pub(super) fn conclude(&mut self, now: Time, goal: Goal, work: &mut Work) {
        let Some(transfer) = self.transfers.get(&goal).filter(|it| it.is_complete()) else {
            return;
        };
        let (context, header) = (self.subject.context, self.header.expect("a page has brought it"));
        let Some(manifest) = &self.manifest else {
            work.add(Op::Decode, Manifest::byte_length(header.commitment.shape(context.side)));
            let Ok(manifest) = Manifest::from_pages(context, header.commitment, transfer.units())
            else {
                return self.cancel_all();
            };
            self.set_manifest(header, Arc::new(manifest));
            let goals: Vec<_> = self.transfers.keys().copied().collect();
            return goals.into_iter().for_each(|goal| self.conclude(now, goal, work));
        };
        let lacking = goal.lines().filter(|line| self.lacking.contains(line));
        let rebuilt: Vec<_> =
            lacking.map(|id| (id, goal.rebuild(manifest, id, transfer.units(), work))).collect();
        self.cancel(|other| other == goal);
        for (id, line) in rebuilt {
            self.is_forged |= line.is_err() && !matches!(goal, Goal::Bare(_));
            match (line, goal) {
                (Ok(line), _) => self.supply(Arc::new(line)),
                (Err(_), Goal::Bare(_)) => self.insist_on_proofs(now, id, work),
                // A line that fails by its own proven cells would fail whoever sent them.
                (Err(_), Goal::Line(_)) => {
                    self.stop_seeking(id);
                    self.refused.push(id);
                }
                // It was rebuilt from the lines that cross it, and those may be what is wrong. So
                // the line itself is still sought.
                (Err(_), _) => {}
            }
        }
    }
}
