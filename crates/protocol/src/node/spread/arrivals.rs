//! What [`Spread`] does with each seed, piece and page that arrives.

use std::time::Duration;

use larkspur_grid::pages_needed;
use larkspur_wire::{Hop, Message, Page, Piece, ROUNDS_ACCEPTED, Seed, SlimPiece, Validator};

use super::chunks::{Chunk, ChunkId};
use super::direct::Direct;
use super::{Milestone, Spread, order};
use crate::endpoint::Env;
use crate::machine::{Dropped, EventKind};
use crate::node::context::SlotContext;
use crate::tuning::straight::SUPPLIERS_KNOWN_AT;

impl Spread {
    /// Takes a seed from the builder, and begins to distribute its strand once that is whole.
    pub fn receive_seed(
        &mut self,
        env: &mut Env,
        slot: &SlotContext,
        from: Validator,
        seed: Seed,
    ) -> Result<(), Dropped> {
        slot.require_builder(from)?;
        let slack = Duration::from_millis(seed.slack_ms.into());
        if let Some(direct) = self.direct_for(seed.used_rows.into()) {
            direct.sender.start_clocks(env.now());
            direct.reporter.begin(env.now(), slot);
            direct.set_timer(slot);
        }
        let Some(strand) = self.distributor.receive_seed(env, slot, seed)? else { return Ok(()) };
        // With only one band, the distributor is an honest custodian of all the strand's pieces. It
        // relays them itself, which saves a hop and every duplicate.
        let hop = if slot.kept.home().is_only { Hop::ToRelay } else { Hop::ToMate };
        for lane in slot.kept.lanes() {
            self.receive_piece(env, slot, env.me().validator, strand.piece(lane, hop))?;
        }
        if let Some(direct) = self.direct_for(strand.layout.used_rows()) {
            direct.sender.add_strand(env, strand, slack.is_zero());
            direct.set_timer(slot);
        } else if !slot.kept.home().is_only {
            self.distributor.add_strand(env, slot, strand, slack);
        }
        Ok(())
    }

    /// Takes a piece for one of this node's lanes, and queues it for the mates if asked to relay it.
    pub fn receive_piece(
        &mut self,
        env: &mut Env,
        slot: &SlotContext,
        from: Validator,
        piece: Piece,
    ) -> Result<(), Dropped> {
        if slot.kept.place_of_lane(piece.lane()).is_none() {
            return Err(Dropped::Unverifiable);
        }
        let chunk = Chunk::Piece(piece.clone());
        if self.is_needless(env, from) || self.is_duplicate(&chunk)? {
            return Ok(());
        }
        let layout = self.pieces.verify(env, slot, &piece).ok_or(Dropped::Unverifiable)?;
        let (strand, asker) = (piece.strand(), piece.proof().distributor);
        let may_ask = [asker, slot.info.builder.validator].contains(&from);
        let is_to_relay = piece.hop() == Hop::ToRelay && may_ask;
        self.keep_piece(env, slot, from, piece, layout.needed());
        if let Some(direct) = self.direct_for(layout.used_rows()) {
            let orphans = direct.intake.take_orphans(from, strand);
            return orphans
                .into_iter()
                .try_for_each(|slim| self.receive_slim(env, slot, from, slim));
        }
        if is_to_relay {
            self.take_on(env, slot, from, chunk.id());
        }
        Ok(())
    }

    /// Takes a piece that has come without its strand's proof.
    pub fn receive_slim(
        &mut self,
        env: &mut Env,
        slot: &SlotContext,
        from: Validator,
        slim: SlimPiece,
    ) -> Result<(), Dropped> {
        if self.is_needless(env, from) {
            return Ok(());
        }
        let direct = self.direct.as_mut().ok_or(Dropped::Misdirected)?;
        let held = slot.kept.place_of_lane(slim.lane).map(|place| &self.store.lanes()[place]);
        let held = held.ok_or(Dropped::Unverifiable)?;
        if held.completed_at().is_some() || held.get(slim.strand).is_some() {
            return Ok(());
        }
        if !self.pieces.has_proof(slim.strand) {
            direct.intake.keep_orphan(slot, from, slim);
            return Ok(());
        }
        let (piece, layout) = self.pieces.verify_slim(env, slim).ok_or(Dropped::Unverifiable)?;
        self.keep_piece(env, slot, from, piece, layout.needed());
        Ok(())
    }

    /// Whether the blob goes straight and this node has all its pieces, so that one `from` a peer is of no use.
    fn is_needless(&mut self, env: &Env, from: Validator) -> bool {
        let is_needless = self.store.band_completed_at().is_some() && self.is_straight();
        if let Some(direct) = self.direct.as_mut().filter(|_| is_needless) {
            direct.intake.needless(env.now(), from);
        }
        is_needless
    }

    /// Keeps a new piece that has verified, of a lane that takes `needed` of them.
    fn keep_piece(
        &mut self,
        env: &mut Env,
        slot: &SlotContext,
        from: Validator,
        piece: Piece,
        needed: usize,
    ) {
        let place = slot.kept.place_of_lane(piece.lane()).expect("the lane is kept");
        let (strand, used_rows) = (piece.strand(), piece.used_rows().into());
        let was_complete = self.store.band_completed_at().is_some();
        let is_far = self.header().is_some()
            && self.store.lanes()[place].chunks().len() as f64
                >= SUPPLIERS_KNOWN_AT * needed as f64;
        if let Some(direct) = self.direct_for(used_rows) {
            direct.sender.start_clocks(env.now());
            direct.piece_is_read(env, slot);
            let suppliers = direct.intake.supplied(from, is_far);
            self.milestones.extend(suppliers.map(Milestone::SuppliersKnown));
        }
        self.new_pieces.iter_mut().for_each(|new| new.push(piece.clone()));
        self.store.insert(env.now(), Chunk::Piece(piece), needed);
        if self.mates.delivered(from) {
            self.relay.reward(from, slot.custodians.is_weighted());
        }
        if !was_complete && place == 0 {
            self.supply.observe(env.now(), strand, &self.store.lanes()[0]);
            let (supply, have) = (self.supply.supply(), self.store.lanes()[0].chunks().len());
            if let Some(direct) = self.direct_for(used_rows) {
                direct.intake.review(env, slot, supply, have * slot.kept.lanes().count());
            }
        }
        if !was_complete && self.store.band_completed_at().is_some() {
            env.note(slot.info.slot, EventKind::PiecesComplete);
            if let Some(direct) = self.direct_for(used_rows) {
                direct.intake.has_pieces(env, slot);
            }
            self.say_done(slot);
        }
        if self.store.lanes()[place].chunks().len() == needed {
            self.rebuild_columns(env, slot);
        }
    }

    /// The parts that send straight, if a blob of so many `used_rows` goes that way.
    fn direct_for(&mut self, used_rows: usize) -> Option<&mut Direct> {
        self.direct.as_mut().filter(|direct| direct.route.is_straight(used_rows))
    }

    /// Whether the pieces go straight. It is false until one has verified.
    pub(super) fn is_straight(&self) -> bool {
        let route = self.direct.as_ref().map(|direct| direct.route);
        route
            .zip(self.pieces.layout())
            .is_some_and(|(route, layout)| route.is_straight(layout.used_rows()))
    }

    /// Takes a page of the manifest, and relays it if asked to.
    ///
    /// Unlike with pieces, anybody may ask for that. Only a page that is new to this node is
    /// relayed, so whoever abuses this soon completes the node's manifest, and the relaying stops.
    pub fn receive_page(
        &mut self,
        env: &mut Env,
        slot: &SlotContext,
        from: Validator,
        page: Page,
    ) -> Result<(), Dropped> {
        if page.hop() == Hop::ToDistributor {
            slot.require_builder(from)?;
        }
        if !self.pages.accept_header(env, slot, &page)? {
            self.milestones.push_back(Milestone::Equivocation);
            return Ok(());
        }
        let chunk = Chunk::Page(page.clone());
        let is_new = !self.is_duplicate(&chunk)?;
        if is_new && !self.pages.verify(env, slot, &page) {
            return Err(Dropped::Unverifiable);
        }
        let shape = page.header(&slot.context).commitment.shape(slot.context.side);
        let used_rows =
            slot.context.side.used_rows(page.header(&slot.context).commitment.length as usize);
        if page.hop() == Hop::ToDistributor && self.distributor.admits_page(env, slot, shape) {
            match self.direct_for(used_rows) {
                Some(direct) => direct.sender.add_page(env, &page),
                None => self.distributor.add_page(env, slot, &page),
            }
            self.direct.iter().for_each(|direct| direct.set_timer(slot));
        }
        if !is_new {
            return Ok(());
        }
        let was_complete = self.store.pages().completed_at().is_some();
        let id = chunk.id();
        self.store.insert(env.now(), chunk, pages_needed(shape));
        if page.hop() == Hop::ToRelay && self.direct_for(used_rows).is_none() {
            self.take_on(env, slot, from, id);
        }
        if !was_complete && self.store.pages().completed_at().is_some() {
            if let Some(direct) = self.direct_for(used_rows) {
                direct.intake.has_pages(env, slot);
            }
            self.rebuild_manifest(env, slot);
        }
        Ok(())
    }

    /// Whether `chunk` is held already. If this copy comes from a mate that is relaying it, this
    /// node cancels its own relaying of it.
    fn is_duplicate(&mut self, chunk: &Chunk) -> Result<bool, Dropped> {
        let id @ (lane, index) = chunk.id();
        let Some(ours) = self.store.of(lane).and_then(|held| held.get(index)) else {
            return Ok(false);
        };
        if ours.proven() != chunk.proven() {
            return Err(Dropped::Unverifiable);
        }
        if chunk.hop() == Hop::ToMate {
            self.relay.cancel(id);
        }
        Ok(true)
    }

    /// Queues a new chunk that `from` asks this node to relay, if an honest distributor might have.
    fn take_on(&mut self, env: &mut Env, slot: &SlotContext, from: Validator, chunk: ChunkId) {
        let round = match from == slot.info.builder.validator || from == env.me().validator {
            true => Some(0),
            false => order::seat(env, slot, from)
                .map(|seat| order::round(seat, chunk, self.mates.crowd(env, chunk.0))),
        };
        let is_kept = self.store.of(chunk.0).is_some_and(|held| held.get(chunk.1).is_some());
        if let Some(round) = round.filter(|&round| is_kept && round < ROUNDS_ACCEPTED) {
            self.relay.enqueue(env, chunk, round);
        }
    }

    fn rebuild_manifest(&mut self, env: &mut Env, slot: &SlotContext) {
        self.manifest = self.pages.decode(env, slot, self.store.pages());
        if let Some(known) = &self.manifest {
            env.note(slot.info.slot, EventKind::ManifestKnown(known.header.id(&slot.context)));
            self.milestones.push_back(Milestone::ManifestKnown(known.clone()));
            self.say_done(slot);
            self.rebuild_columns(env, slot);
        }
    }

    /// Tells the builder that this node has all that it needs, if it has.
    fn say_done(&mut self, slot: &SlotContext) {
        if self.manifest.is_some() && self.store.band_completed_at().is_some() {
            self.done = Some((slot.info.builder.validator, Message::Done { slot: slot.info.slot }));
        }
    }

    /// Decodes and checks each lane that has become complete, if the manifest is known.
    fn rebuild_columns(&mut self, env: &mut Env, slot: &SlotContext) {
        if let (Some(known), Some(layout)) = (&self.manifest, self.pieces.layout())
            && let Some(columns) = self.rebuilder.begin(env, known, layout, self.store.lanes())
        {
            self.columns_rebuilt(env, slot, columns);
        }
    }
}
