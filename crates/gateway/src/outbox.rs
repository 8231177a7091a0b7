//! The puts that are in progress, and the order among the durable ones. It does no I/O.
//!
//! Each client has a *line* of durable puts in each namespace. A payload is *owned* by the line of
//! the first client to put it, and only that decides when it is offered. It can stand in other lines too.
//!
//! Invariants:
//! - One put at a time publishes a payload. Other puts of it wait for that one.
//! - A payload joins a line only if it cannot be published before those that are in that line.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use larkspur_rollup::bundle::Digest;
use larkspur_rollup::namespace::{Namespace, PutId};
use larkspur_runtime::watch;
use larkspur_wire::Time;

use crate::admission::ClientId;
use crate::refusal::PutRefusal;
use crate::ticket::{SERIAL_MIN, Ticket};

/// How far a durable put has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// Its file is being written, or is an earlier run's and may be of a put that has ended.
    Unsure,
    Queued,
    /// It has last been offered for this slot.
    Offered(u64),
    /// An accepted blob lists it, so it holds up nobody.
    Listed,
}

/// A durable put that had not ended when this was made.
pub(crate) struct Unended(watch::Receiver<Stage>);

impl Unended {
    /// Waits until it is sure to be queued or has ended, and tells which.
    pub async fn gets_queued(mut self) -> bool {
        while *self.0.borrow_and_update() == Stage::Unsure {
            if self.0.changed().await.is_err() {
                return false;
            }
        }
        true
    }

    /// Waits until it has come to another stage, or has ended.
    pub async fn moved(mut self) {
        _ = self.0.changed().await;
    }

    pub async fn ended(mut self) {
        while self.0.changed().await.is_ok() {}
    }
}

/// Whoever holds this lock may publish the payload. Each put of it keeps it alive.
pub(crate) type Publisher = Arc<tokio::sync::Mutex<()>>;

/// The puts of one gateway.
#[derive(Default)]
pub(crate) struct Outbox {
    in_progress: BTreeMap<PutId, Weak<tokio::sync::Mutex<()>>>,
    /// How many entries `in_progress` had after those of ended puts were last taken out.
    swept_length: usize,
    durable: BTreeMap<PutId, Durable>,
    /// The durable puts that are not listed.
    lines: BTreeMap<InLine, PutId>,
    /// Those of them that an older version has queued. They go before all others of their namespace.
    inherited: BTreeSet<(Option<Namespace>, PutId)>,
    last_serial: u64,
}

type InLine = (ClientId, Option<Namespace>, u64);

struct Durable {
    /// The first is its owner's.
    tickets: Vec<Ticket>,
    stage: watch::Sender<Stage>,
}

fn in_line(ticket: &Ticket) -> InLine {
    (ticket.client, ticket.id.namespace, ticket.serial)
}

impl Outbox {
    /// Notes that a put of `id` is in progress, for as long as the result is kept.
    pub fn begin(&mut self, id: PutId) -> Publisher {
        if self.in_progress.len() > 2 * self.swept_length {
            self.in_progress.retain(|_, put| put.strong_count() > 0);
            self.swept_length = self.in_progress.len();
        }
        let publisher = self.in_progress.get(&id).and_then(Weak::upgrade).unwrap_or_default();
        self.in_progress.insert(id, Arc::downgrade(&publisher));
        publisher
    }

    /// Whether a put of `digest` is in progress, in any namespace.
    pub fn has(&self, digest: Digest) -> bool {
        let first = PutId::from(digest);
        let mut puts = self.in_progress.range(first..).take_while(|(id, _)| id.digest == digest);
        puts.any(|(_, put)| put.strong_count() > 0)
            || self.durable.range(first..).next().is_some_and(|(id, _)| id.digest == digest)
    }

    pub fn find(&self, id: PutId) -> Option<Unended> {
        Some(Unended(self.durable.get(&id)?.stage.subscribe()))
    }

    /// Whether the durable put `id` has a ticket of `client`.
    pub fn is_of(&self, client: ClientId, id: PutId) -> bool {
        self.durable
            .get(&id)
            .is_some_and(|put| put.tickets.iter().any(|ticket| ticket.client == client))
    }

    /// Puts a new durable put at the end of its line. An earlier put of it may have left an offer
    /// that `stands`. It is `now` by the wall clock.
    pub fn join(
        &mut self,
        (client, id): (ClientId, PutId),
        first_slot: u64,
        stands: bool,
        now: Time,
    ) -> Result<Ticket, PutRefusal> {
        assert!(!self.durable.contains_key(&id), "a payload has one owner");
        let is_in_progress = self.in_progress.get(&id).is_some_and(|put| put.strong_count() > 0);
        if (stands || is_in_progress)
            && self.last_before((client, id.namespace, u64::MAX)).is_some()
        {
            return Err(PutRefusal::OutOfTurn);
        }
        let ticket =
            Ticket { serial: self.next_serial(now), client, id, first_slot: Some(first_slot) };
        self.restore(ticket);
        Ok(ticket)
    }

    /// Has the durable put `id` stand in the line of `client` too. Gives its ticket there, unless
    /// that client owns it.
    pub fn share(
        &mut self,
        (client, id): (ClientId, PutId),
        now: Time,
    ) -> Result<Option<Ticket>, PutRefusal> {
        let tickets = &self.durable[&id].tickets;
        let owner = tickets[0];
        if let Some(known) = tickets.iter().find(|ticket| ticket.client == client) {
            return Ok((*known != owner).then_some(*known));
        }
        let mut line =
            self.lines.range((client, id.namespace, 0)..=(client, id.namespace, u64::MAX));
        let is_before = |ticket: &Ticket| ticket.client == owner.client && *ticket < owner;
        if !line.all(|(_, earlier)| self.durable[earlier].tickets.iter().any(is_before)) {
            return Err(PutRefusal::OutOfTurn);
        }
        let ticket = Ticket { serial: self.next_serial(now), client, ..owner };
        self.restore_share(ticket);
        Ok(Some(ticket))
    }

    /// Has new tickets get greater numbers than `serial`, whatever the clock says.
    pub fn number_after(&mut self, serial: u64) {
        self.last_serial = self.last_serial.max(serial);
    }

    /// Puts an owner's `ticket` in its place. False if its payload has an owner.
    pub fn restore(&mut self, ticket: Ticket) -> bool {
        self.number_after(ticket.serial);
        let is_new = !self.durable.contains_key(&ticket.id);
        if is_new {
            let stage = watch::Sender::new(Stage::Unsure);
            self.durable.insert(ticket.id, Durable { tickets: vec![ticket], stage });
            self.stand_in_lines(ticket.id, true);
        }
        is_new
    }

    /// Puts a further client's `ticket` in its place. False if it is of a put that has ended.
    pub fn restore_share(&mut self, ticket: Ticket) -> bool {
        self.number_after(ticket.serial);
        let Some(put) = self.durable.get_mut(&ticket.id).filter(|put| put.tickets[0] < ticket)
        else {
            return false;
        };
        put.tickets.push(ticket);
        let stands = *put.stage.borrow() != Stage::Listed;
        self.stand_in_lines(ticket.id, stands);
        true
    }

    pub fn advance(&mut self, id: PutId, stage: Stage) {
        self.stand_in_lines(id, stage != Stage::Listed);
        self.durable[&id].stage.send_if_modified(|old| std::mem::replace(old, stage) != stage);
    }

    /// Notes that `ticket` is offered for `slot`, and gives the payload that it must follow there.
    ///
    /// A blob takes it only together with that one. An offer for any other slot would be in vain, and
    /// yet rule out a new one until its slots are decided. The error is then the put to wait for.
    pub fn offer(&mut self, ticket: &Ticket, slot: u64) -> Result<Option<Digest>, Unended> {
        let namespace = ticket.id.namespace;
        let inherited = self.inherited.range((namespace, Digest([0; 32]).into())..).next();
        let inherited =
            inherited.filter(|(own, _)| *own == namespace && ticket.first_slot.is_some());
        let earlier = self.last_before(in_line(ticket));
        let unoffered =
            earlier.filter(|id| *self.durable[id].stage.borrow() != Stage::Offered(slot));
        if let Some(id) = unoffered.or(inherited.map(|(_, id)| *id)) {
            return Err(self.find(id).expect("it is in a line"));
        }
        self.advance(ticket.id, Stage::Offered(slot));
        Ok(earlier.map(|id| id.digest))
    }

    /// Whether `ticket` is the first of a line that has others.
    pub fn leads_others(&self, ticket: &Ticket) -> bool {
        let (client, namespace, _) = in_line(ticket);
        let mut line = self.lines.range((client, namespace, 0)..=(client, namespace, u64::MAX));
        line.next().is_some_and(|(_, id)| *id == ticket.id) && line.next().is_some()
    }

    /// Lets a durable put go, and gives the tickets of its further clients.
    pub fn end(&mut self, id: PutId) -> Vec<Ticket> {
        self.stand_in_lines(id, false);
        self.durable.remove(&id).expect("it ends once").tickets.split_off(1)
    }

    fn stand_in_lines(&mut self, id: PutId, stands: bool) {
        for ticket in &self.durable[&id].tickets {
            if stands {
                self.lines.insert(in_line(ticket), id);
                self.inherited.extend(ticket.first_slot.is_none().then_some((id.namespace, id)));
            } else {
                self.lines.remove(&in_line(ticket));
                self.inherited.remove(&(id.namespace, id));
            }
        }
    }

    fn last_before(&self, (client, namespace, serial): InLine) -> Option<PutId> {
        let mut earlier = self.lines.range((client, namespace, 0)..(client, namespace, serial));
        earlier.next_back().map(|(_, id)| *id)
    }

    fn next_serial(&self, now: Time) -> u64 {
        now.0.max(self.last_serial + 1).max(SERIAL_MIN)
    }
}
