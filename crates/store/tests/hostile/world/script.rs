//! What happens to the machines in a run: the chain's slots, the builders' blobs, noise and mishaps.

use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use larkspur_grid::{Axis, pages_needed};
use larkspur_protocol::*;
use larkspur_store::Fault;
use larkspur_wire::Timing;
use larkspur_wire::*;
use rand::RngExt;

use super::{BUILDER, Mood, NODES, READER, STRANGER, Step, World, address, identity, keys, ms};
use crate::blobs::Blob;

impl World {
    pub(super) fn plan_chain(&mut self) {
        let mut slot = self.pick(&[0, 0, 254, SLOT_NUMBER_MAX - 30]);
        let (mut start, mut set) = (self.now + 3 * SLOT, None);
        for _ in 0..self.rng.random_range(3..8) {
            if set.is_none() || self.rng.random_bool(0.15) {
                let share = if set.is_none() { 1.0 } else { self.pick(&[1.0, 0.8, 0.3, 0.0]) };
                let last = self.size - 1;
                let mut stays = |&who: &usize| who == last || self.rng.random_bool(share);
                let members =
                    (0..self.size).filter(|it| *it != BUILDER && *it != READER && stays(it));
                let new = ValidatorSet::new(slot, members.map(identity)).unwrap();
                let is_tall = self.network.blob_bytes.is_some();
                let new =
                    if is_tall { new.with_version(larkspur_wire::LATEST_VERSION) } else { new };
                set = Some(Arc::new(new.with_builders([identity(BUILDER)]).unwrap()));
            }
            let (validators, randomness) = (set.clone().unwrap(), self.rng.random());
            let who = self.pick(&[BUILDER, READER, READER, READER, self.size - 1]);
            let Identity { validator, key } = identity(who);
            let builder = SlotBuilder { validator, key, address: address(who) };
            let seats = if self.rng.random_bool(0.05) { 0 } else { self.network.committee };
            let committee = draw_committee(randomness, validators.numbers(), seats);
            let info = SlotInfo {
                timing: Timing::DEFAULT,
                slot,
                start,
                randomness,
                validators,
                committee,
                builder,
            };
            self.slots.insert(slot, info.into());
            let notice = self.pick(&[8000, 8000, 8000, 8000, 8000, 8000, 8000, 30_000, 5000, 100]);
            let late =
                if self.rng.random_bool(0.05) { self.pick(&[9000, 14_000, 25_000]) } else { 0 };
            self.at(start - ms(notice) + ms(late), Step::Announce(slot));
            let early = self.pick(&[0, 0, 0, 0, 4000]);
            self.at(start - ms(early), Step::Publish(slot));
            slot += self.pick(&[1, 1, 1, 1, 1, 1, 2, 4]);
            start = start + self.pick(&[SLOT, SLOT, SLOT, SLOT, 2 * SLOT]);
        }
        self.at(self.now, Step::Noise);
        if self.rng.random_bool(0.6) {
            self.at(self.now + 2 * SLOT, Step::Mishap);
        }
    }

    fn scripted(&mut self) -> usize {
        self.rng.random_range(READER..self.size)
    }

    pub(super) fn take(&mut self, life: Option<u64>, step: Step) {
        match step {
            Step::Give(who, input) if life.is_none_or(|it| it == self.hosts[who].life) => {
                self.feed(who, input)
            }
            Step::Give(..) => {}
            Step::Announce(slot) => self.announce(slot),
            Step::Publish(slot) => self.publish(slot),
            Step::Noise => {
                (0..self.pick(&[1, 1, 1, 1, 4, 40])).for_each(|_| self.make_noise());
                let gap = self.rng.random_range(0..40);
                self.at(self.now + ms(gap), Step::Noise);
            }
            Step::Mishap => {
                self.mishap();
                let gap = self.rng.random_range(0..5000);
                self.at(self.now + ms(gap), Step::Mishap);
            }
        }
    }

    fn announce(&mut self, slot: u64) {
        let mood = Mood {
            not_vouching: self.pick(&[0.0, 0.0, 0.6, 1.0, 1.0]),
            not_serving: self.pick(&[0.0, 0.0, 0.3, 0.6, 0.95]),
            has_dead_band: self.rng.random_bool(0.2),
            repairs: self.rng.random_bool(0.7),
            confusion: self.pick(&[0.0, 0.0, 0.0, 0.0, 0.002, 0.5]),
        };
        self.moods.insert(slot, mood);
        self.latest = self.latest.max(slot);
        for who in 0..READER {
            self.feed(who, Input::Slot(self.slots[&slot].clone()));
        }
    }

    /// Has the slot's builder give the nodes some or all of what they need, at any pace.
    fn publish(&mut self, slot: u64) {
        let info = self.slots[&slot].clone();
        let (who, context) = (info.builder.validator.0 as usize, self.context(slot));
        let named = [0; BATCH_STRANDS].map(|_| Validator(self.pick(&[0, 1, self.size as u32 - 1])));
        let is_sound = [who == BUILDER || self.rng.random_bool(0.6), self.rng.random()];
        let blobs =
            is_sound.map(|it| Rc::new(Blob::new(&mut self.rng, (&keys(who), context), named, it)));
        self.blobs.insert(slot, blobs.to_vec());
        for to in 0..NODES {
            let accepted =
                self.pick(&[None, Some(0), Some(0), Some(0), Some(1)]).map(|it| blobs[it].id);
            let after = self.pick(&[2000, 4100, 4100, 6000, 15_000]);
            self.at(self.now + ms(after), Step::Give(to, Input::Decided { slot, accepted }));
        }
        if who == BUILDER {
            return self.feed(BUILDER, Input::Blob { slot, bytes: blobs[0].bytes.clone().into() });
        }
        for to in 0..NODES {
            let span = self.pick(&[300, 300, 1500, 3500, 6000]);
            let [pages, pieces] = [0; 2].map(|_| self.pick(&[1.0, 1.0, 1.0, 1.0, 0.3, 0.0]));
            let mut messages = Vec::new();
            for at in 0..((pages_needed(context.tallest()) + 2) as f64 * pages) as usize {
                let hop = self.pick(&[Hop::ToDistributor, Hop::ToRelay, Hop::ToMate]);
                messages.extend(self.blob(slot).map(|blob| blob.page(at, hop, false)));
            }
            for at in 0..(blobs[0].strands.len() as f64 * pieces) as usize {
                let Some(blob) = self.blob(slot) else { break };
                let strand = &blob.strands[at % blob.strands.len()];
                if self.rng.random_bool(0.05) {
                    let slack_ms = self.pick(&[0, 500, u16::MAX]);
                    messages.extend(
                        strand.seeds().into_iter().map(|it| Message::Seed(Seed { slack_ms, ..it })),
                    );
                }
                let hop = self.pick(&[Hop::ToRelay, Hop::ToMate, Hop::ToMate]);
                let lanes = self.band(to, slot, Axis::Column).lanes();
                messages.extend(lanes.map(|lane| Message::Piece(strand.piece(lane, hop))));
            }
            for message in messages {
                let is_own = !matches!(message, Message::Piece(_)) || self.rng.random();
                let from = if is_own { who } else { self.scripted() };
                let after = ms(self.rng.random_range(0..span));
                self.say((from, to), after, message);
            }
        }
    }

    fn make_noise(&mut self) {
        let builder = self.slots.get(&self.latest).map(|it| it.builder.validator.0 as usize);
        let builder = builder.filter(|&it| it != BUILDER && self.rng.random_bool(0.1));
        let from = builder.unwrap_or_else(|| self.scripted());
        let to = self.pick(&[0, 0, 0, 1, 1, 1, BUILDER, READER]);
        let Some(message) = self.invent((from, to)) else { return };
        if matches!(message, Message::Fetch(_) | Message::FetchPages { .. })
            && to < NODES
            && self.rng.random()
        {
            let bytes = Datagram::Request(self.hosts[to].reader_cookie, message).encode();
            return self.feed(to, Input::datagram(STRANGER, bytes));
        }
        self.say((from, to), Duration::ZERO, message);
        if self.reader.is_none() && self.rng.random_bool(0.01) {
            self.begin_read();
        }
    }

    fn begin_read(&mut self) {
        let slot = self.latest.saturating_sub(self.rng.random_range(0..3));
        let Some(blob) = self.blob(slot) else { return };
        let capacity = self.network.capacity();
        let bytes = self.pick(&[0..1, 0..capacity, 700..9000, capacity - 1..usize::MAX, 5..5]);
        let header = self.pick(&[None, Some(blob.id)]);
        let read = Read { slot: self.slots[&slot].clone(), header, bytes, patience: SLOT };
        let setup = ReaderSetup {
            network: self.network,
            keys: Arc::new(keys(READER)),
            view: View::new(self.book.clone(), |who| who != READER),
            link: LinkRates::new(100_000_000, 100_000_000),
            secret: self.rng.random(),
        };
        self.reader = Some((Reader::new(setup, read), slot));
    }

    fn mishap(&mut self) {
        let who = self.rng.random_range(0..READER);
        match self.rng.random_range(0..12) {
            0 => self.start(who),
            1 => {
                self.hosts[who].lag = ms(self.pick(&[0, 0, 30, 2000, 15_000]));
                self.feed(who, Input::ClockStepped);
            }
            2 => self.feed(who, Input::Overrun),
            3 => {
                let (own, port) = (address(who), address(who).port());
                let (unsure, six) =
                    (([0, 0, 0, 0], port).into(), ([0x2001, 0, 0, 0, 0, 0, 0, 1], port).into());
                let options: [&[SocketAddr]; 5] = [&[own], &[own], &[unsure], &[own, six], &[]];
                let addresses = self.pick(&options).iter().copied().collect();
                self.feed(who, Input::Addresses(addresses));
            }
            4 => self.hosts[who].disk_delay = ms(self.pick(&[0, 5, 300, 3000])),
            5 => {
                let fault = self.pick(&[None, None, Some(Fault::Full)]);
                self.hosts[who].folder.set_fault(fault);
            }
            6 => self.hosts[who].folder.fail_next_read(),
            7 => {
                let (peer, at) = (self.scripted(), self.scripted());
                let contact = Contact { validator: Validator(peer as u32), address: address(at) };
                self.feed(who, Input::Peer(contact));
            }
            _ => {
                let slot = self.latest.saturating_sub(self.rng.random_range(0..4));
                self.feed(who, Input::Confirm { slot });
            }
        }
    }
}
