//! The slot's header and manifest, which come in pages.
//!
//! The first header that verifies is the one that this node stays with. A second is proof that the
//! builder equivocated, and is kept.
//!
//! Anybody who has the manifest can make all of its pages, so bringing one earns a mate nothing.

use std::sync::Arc;

use larkspur_grid::{Manifest, proven_page_bytes, verify_page};
use larkspur_wire::{Evidence, Header, Page};

use super::chunks::LaneChunks;
use crate::endpoint::Env;
use crate::machine::{Custody, DiskRequest, Dropped, Op};
use crate::node::context::SlotContext;

/// Checks pages against the builder's header, and watches for a second header.
#[derive(Default)]
pub(super) struct PageVerifier {
    header: Option<Header>,
    has_rival: bool,
}

impl PageVerifier {
    /// The first header that verified, if any has.
    pub fn header(&self) -> Option<&Header> {
        self.header.as_ref()
    }

    /// Checks the header of `page`, and says whether it is the one that this node stays with.
    pub fn accept_header(
        &mut self,
        env: &mut Env,
        slot: &SlotContext,
        page: &Page,
    ) -> Result<bool, Dropped> {
        // Otherwise a flood of very short pages would cost a signature check each.
        let header = page.header(&slot.context);
        if page.proven().len() != proven_page_bytes(header.commitment.shape(slot.context.side))
            || header.commitment.length as usize > slot.context.capacity
        {
            return Err(Dropped::Malformed);
        }
        if let Some(outcome) = self.without_check(&header) {
            return outcome;
        }
        env.work.add(Op::Verify, 1);
        if !header.is_valid(env.keys(), &slot.context, &slot.info.builder.key) {
            env.work.wasted_checks += 1;
            return Err(Dropped::Unverifiable);
        }
        self.accept_signed(env, slot, header)
    }

    /// Says whether `header` is the one that this node stays with, if that can be told without
    /// checking its signature. Otherwise it gives `None`.
    pub fn without_check(&self, header: &Header) -> Option<Result<bool, Dropped>> {
        // A second header settles the matter, so a third is not worth a signature check.
        if self.header() == Some(header) || self.has_rival {
            return Some(Ok(self.header() == Some(header)));
        }
        // Nor is a second signature for the same commitment, which no honest builder makes.
        let is_repeat = self.header?.commitment == header.commitment;
        is_repeat.then_some(Err(Dropped::Unverifiable))
    }

    /// Takes a header whose signature has verified, and says whether it is the one that this node
    /// stays with.
    pub fn accept_signed(
        &mut self,
        env: &mut Env,
        slot: &SlotContext,
        header: Header,
    ) -> Result<bool, Dropped> {
        if let Some(outcome) = self.without_check(&header) {
            return outcome;
        }
        let first = *self.header.get_or_insert(header);
        if first == header {
            return Ok(true);
        }
        self.has_rival = true;
        let evidence = Arc::new(Evidence::TwoHeaders([first, header]));
        env.use_disk(DiskRequest::SaveEvidence { slot: slot.info.slot, evidence });
        Ok(false)
    }

    /// Whether `page`, whose header has been accepted, belongs to that header.
    pub fn verify(&self, env: &mut Env, slot: &SlotContext, page: &Page) -> bool {
        env.work.add(Op::CheckProof, 1);
        verify_page(
            &slot.context,
            &page.header(&slot.context).commitment,
            page.index(),
            page.proven(),
        )
    }

    /// The header and the manifest, with no lines, from enough pages. It is `None` if
    /// the builder signed for pages that are not a manifest, and then no others would do better.
    pub fn decode(&self, env: &mut Env, slot: &SlotContext, pages: &LaneChunks) -> Option<Custody> {
        let header = self.header.expect("a page has verified");
        let pages = pages.chunks().iter().map(|(_, page)| (page.id().1, page.proven()));
        env.work.add(Op::Decode, pages.clone().map(|(_, proven)| proven.len()).sum());
        let manifest = Manifest::from_pages(slot.context, header.commitment, pages).ok()?;
        Some(Custody { header, manifest: Arc::new(manifest), lines: Vec::new() })
    }
}
