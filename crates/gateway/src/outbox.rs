//! The durable puts that have not ended, in one line for each client and namespace.

use std::collections::BTreeMap;

use larkspur_http::ration::Claim;
use larkspur_rollup::bundle::{Digest, Payload};
use larkspur_rollup::namespace::{Namespace, PutId};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::admission::ClientId;

/// The notebook's folder with the payloads.
pub(super) const FOLDER: &str = "puts";

/// All that is known of a durable put besides its bytes. It is the name of their file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket {
    pub serial: u64,
    pub client: ClientId,
    pub id: PutId,
}

impl Ticket {
    pub(super) fn file(&self) -> String {
        format!("{FOLDER}/{}+{:032x}+{}", self.id, self.client.0, self.serial)
    }

    pub(super) fn parse(name: &str) -> Option<Self> {
        let mut parts = name.splitn(3, '+');
        let id = PutId::parse(parts.next()?)?;
        let client = ClientId(u128::from_str_radix(parts.next()?, 16).ok()?);
        Some(Self { serial: parts.next()?.parse().ok()?, client, id })
    }

    fn in_line(&self, serial: u64) -> InLine {
        (self.client, self.id.namespace, serial)
    }
}

/// A put that has just come, with its share of the bytes that may wait.
pub(crate) type Arrival = (Ticket, Payload, Claim);

type InLine = (ClientId, Option<Namespace>, u64);

/// A durable put that had not ended when this was made.
pub(crate) struct Unended {
    pub digest: Digest,
    /// Whether it is on disk. The channel closes when it ends.
    is_written: watch::Receiver<bool>,
}

impl Unended {
    /// Waits until it is on disk or has failed to get there, and tells which.
    pub(super) async fn written(mut self) -> bool {
        self.is_written.wait_for(|is_written| *is_written).await.is_ok()
    }

    pub async fn ended(mut self) {
        while self.is_written.changed().await.is_ok() {}
    }
}

/// The durable puts of one gateway.
#[derive(Default)]
pub(crate) struct Outbox(Mutex<State>);

#[derive(Default)]
struct State {
    puts: BTreeMap<PutId, watch::Sender<bool>>,
    lines: BTreeMap<InLine, PutId>,
    last_serial: u64,
}

impl Outbox {
    /// Puts `id` at the end of its line, and gives its ticket, unless it is here already.
    pub(super) fn join(&self, client: ClientId, id: PutId) -> (Unended, Option<Ticket>) {
        let mut state = self.0.lock();
        let ticket = Ticket { serial: state.last_serial + 1, client, id };
        let is_new = state.insert(ticket, false);
        (state.find(id).expect("it is here now"), is_new.then_some(ticket))
    }

    /// Puts the `ticket` of an earlier run back in its place. False if its put is here already.
    pub(super) fn restore(&self, ticket: Ticket) -> bool {
        self.0.lock().insert(ticket, true)
    }

    pub fn find(&self, id: PutId) -> Option<Unended> {
        self.0.lock().find(id)
    }

    /// Whether a put of `digest` is here, in any namespace.
    pub fn has(&self, digest: Digest) -> bool {
        self.0
            .lock()
            .puts
            .range(PutId::from(digest)..)
            .next()
            .is_some_and(|(id, _)| id.digest == digest)
    }

    /// The put that is just before `ticket` in its line.
    pub fn before(&self, ticket: &Ticket) -> Option<Unended> {
        let state = self.0.lock();
        let (_, id) =
            state.lines.range(ticket.in_line(0)..ticket.in_line(ticket.serial)).next_back()?;
        state.find(*id)
    }

    pub(super) fn note_written(&self, ticket: &Ticket) {
        self.0.lock().puts[&ticket.id].send_replace(true);
    }

    pub(super) fn end(&self, ticket: &Ticket) {
        let mut state = self.0.lock();
        state.lines.remove(&ticket.in_line(ticket.serial));
        state.puts.remove(&ticket.id);
    }
}

impl State {
    fn insert(&mut self, ticket: Ticket, is_written: bool) -> bool {
        self.last_serial = self.last_serial.max(ticket.serial);
        if self.puts.contains_key(&ticket.id) {
            return false;
        }
        self.puts.insert(ticket.id, watch::Sender::new(is_written));
        self.lines.insert(ticket.in_line(ticket.serial), ticket.id);
        true
    }

    fn find(&self, id: PutId) -> Option<Unended> {
        Some(Unended { digest: id.digest, is_written: self.puts.get(&id)?.subscribe() })
    }
}
