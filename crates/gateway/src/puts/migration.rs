//! Taking in what 4bc85499 and earlier versions stored of puts. No other module knows those formats.
//!
//! | In `data_dir` | In the archive | Becomes |
//! |---|---|---|
//! | `puts/TICKET`, `shares/TICKET` | `queues/KEY/…` | a put in the log, with its payload in a spool |
//! | `offers/LAPSES` | `puts/offered/KEY` | windows |
//! | `quotas/KEY` | | debts and charges |
//! | `outcomes/SLOT` | `puts/{published,failed,dropped,retried}/…` | a filed record, unless the ledger says as much |
//!
//! It runs at every start, and finds nothing to do unless old data is there, as after a restore. Its
//! records have stamps that follow from the old data, so a second run changes nothing, and undoes
//! nothing that came after the first. Old data is removed only once those records are committed.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use larkspur_builder::hash_payload;
use larkspur_http::Party;
use larkspur_rollup::bundle::ENTRY_BYTES;
use larkspur_rollup::commitment::{Commitment, Place};
use larkspur_rollup::namespace::PutId;
use larkspur_wire::{Cursor, Time};
use tokio::time::sleep;

use super::log::RETRY_AFTER;
use super::planner::EVERYBODY;
use super::record::{Charge, Confirmed, Debt, Intent, Put, Record, Window, Words};
use crate::admission::{Client, ClientId};
use crate::gateway::{Gateway, Stage};
use crate::refusal::PutRefusal;
use crate::retrieval::archive::ArchiveError;
use crate::sight::REPEATS_WITHIN;

/// The least number of a ticket that is its put's time in microseconds. bb811bb2 counted from one.
const DATED_FROM: u64 = 1 << 40;
/// The length of each part of a queued payload but the last.
const PART_BYTES: usize = 512 << 10;
/// Ends the cause of a failure that came after a success, before the slot of that.
const REPEATED: &str = "; it repeated a put of slot ";
/// How many puts are seen to at once.
const AT_ONCE: usize = 16;

type Result<T, E = PutRefusal> = std::result::Result<T, E>;

/// A queued put, as the name of its file describes it.
#[derive(Clone)]
struct Ticket {
    file: String,
    id: PutId,
    client: ClientId,
    serial: u64,
    first_slot: u64,
}

impl Ticket {
    fn parse(file: &str) -> Option<Self> {
        let mut parts = file.split_once('/')?.1.splitn(4, '+');
        let id = PutId::parse(parts.next()?)?;
        let client = ClientId(u128::from_str_radix(parts.next()?, 16).ok()?);
        let (serial, first_slot) =
            (parts.next()?.parse().ok()?, parts.next().unwrap_or("0").parse().ok()?);
        Some(Self { file: file.into(), id, client, serial, first_slot })
    }

    fn time(&self) -> Option<Time> {
        (self.serial >= DATED_FROM).then_some(Time(self.serial))
    }
}

/// The archive's copy of each file of the queue: the name of its cell, and its length.
type Cells = BTreeMap<String, (String, usize)>;

/// The stamp of an old success in `slot`, or of a failure that no copy before `slot` counts for. Every
/// put of a queue has a greater one.
fn outcome_stamp(slot: u64, is_success: bool) -> u64 {
    2 * slot.min(DATED_FROM / 8) + 1 + u64::from(is_success)
}

fn outcome_name(kind: &str, id: PutId) -> String {
    format!("puts/{kind}/{:02x}/{id}", id.digest.0[0])
}

fn parse_success(content: &[u8]) -> Option<(Place, Time)> {
    let (start, commitment) = content.split_first_chunk()?;
    let Ok(Commitment::Generic(place, _)) = Commitment::from_bytes(commitment) else { return None };
    Some((place, Time(u64::from_le_bytes(*start))))
}

impl Gateway {
    /// Takes in the queue, the offers and the quotas, however long that takes.
    pub(crate) async fn migrate_queue(&self) {
        while self.try_to_migrate_queue().await.is_err() {
            sleep(4 * RETRY_AFTER).await;
        }
        self.log.set_held_up(false);
    }

    /// The old object `name`, unless it is missing. A damaged one is empty, and one that cannot be read is waited for.
    async fn old_object(&self, name: &str) -> Result<Option<Bytes>> {
        match self.ledger.archive.read_object(name, PART_BYTES / 8).await {
            Err(ArchiveError::Missing) => Ok(None),
            Err(ArchiveError::Damaged) => Ok(Some(Bytes::new())),
            Err(ArchiveError::Unreadable) => {
                tracing::error!(
                    object = name,
                    "puts wait for an object that cannot be read; to give it up, remove it"
                );
                self.log.set_held_up(true);
                Err(PutRefusal::NoArchive)
            }
            content => Ok(Some(content?)),
        }
    }

    /// The paths of the old files in `folder`.
    async fn old_files(&self, folder: &'static str) -> Result<Vec<String>> {
        if !self.ledger.notebook.has_files() {
            return Ok(Vec::new());
        }
        let names = self.ledger.notebook.work_aside(move |files| files.list(folder)).await;
        let go_ahead = |_: &_| self.stage.send_modify(|stage| *stage = Stage::Read.max(*stage));
        Ok(names.inspect_err(go_ahead)?.iter().map(|name| format!("{folder}/{name}")).collect())
    }

    async fn remove_old_files(&self, files: Vec<String>) -> Result<()> {
        let remove =
            |file: String| self.ledger.notebook.work_aside(move |files| files.remove(&file));
        Ok(stream::iter(files).map(remove).buffered(AT_ONCE).try_collect().await?)
    }

    async fn try_to_migrate_queue(&self) -> Result<()> {
        let (archive, folder) =
            (&self.ledger.archive, format!("queues/{}", hex::encode(self.builders.key().0)));
        let count = self.old_object(&format!("{folder}/cells")).await?;
        let cells = self.old_cells(&folder, count.as_deref()).await?;
        let mut files = Vec::new();
        for folder in ["puts", "shares", "offers", "quotas"] {
            files.extend(self.old_files(folder).await?);
        }
        if files.is_empty() && cells.is_empty() {
            return Ok(());
        }
        let trails = self.old_trails(&files).await?;
        let mut tickets =
            Vec::from_iter(files.iter().chain(cells.keys()).filter_map(|file| Ticket::parse(file)));
        let shares = tickets.extract_if(.., |ticket| ticket.file.starts_with("shares/"));
        let shared = BTreeSet::from_iter(shares.map(|share| share.id.namespace));
        // A put has two files if the first could not be removed when it ended. The later one counts.
        tickets.sort_by_key(|ticket| ticket.serial);
        let tickets = BTreeMap::from_iter(tickets.into_iter().map(|ticket| (ticket.id, ticket)));
        let last = self
            .old_object(&format!("puts/offered/{}", hex::encode(self.builders.key().0)))
            .await?;
        let last = last.and_then(|last| {
            let mut input = Cursor::new(&last);
            Some((input.u64().ok()?, Time(input.u64().ok()?)))
        });
        let take_in = async |mut ticket: Ticket| {
            // An undated ticket names its client in a way that cannot be matched.
            if shared.contains(&ticket.id.namespace) || ticket.time().is_none() {
                ticket.client = EVERYBODY;
            }
            let trail = trails.get(&ticket.id).copied();
            self.migrate_put(ticket, trail, last, &cells).await
        };
        let taken_in = stream::iter(tickets.values().cloned()).map(take_in);
        taken_in.buffer_unordered(AT_ONCE).try_collect::<()>().await?;
        for (id, (slot, lapses)) in trails.iter().filter(|(id, _)| !tickets.contains_key(id)) {
            let window = Window { stamp: 1, put: 0, slot: *slot, lapses: *lapses, builder: None };
            self.log.append(Record::Window(*id, window));
        }
        for file in files.iter().filter(|file| file.starts_with("quotas/")) {
            self.migrate_quota(file, &self.ledger.notebook.read(file.clone()).await?);
        }
        self.log.committed().await?;
        self.ledger.check_identity().await?;
        tracing::info!(puts = tickets.len(), "took in the queue of an earlier version");
        for (cell, length) in cells.values() {
            archive.write_object(cell, &[]).await?;
            for part in 0..length.div_ceil(PART_BYTES) {
                archive.write_object(&format!("{cell}-{part}"), &[]).await?;
            }
        }
        if count.is_some() {
            archive.write_object(&format!("{folder}/cells"), &0_u64.to_le_bytes()).await?;
        }
        if self.ledger.notebook.has_files() {
            self.remove_old_files([files, vec!["ended".into()]].concat()).await?;
        }
        Ok(())
    }

    /// The cells in use in `folder`. If their `count` is damaged, a listing tells.
    async fn old_cells(&self, folder: &str, count: Option<&[u8]>) -> Result<Cells> {
        let numbers: Vec<u64> = match count.map(|count| Cursor::new(count).u64()) {
            None => Vec::new(),
            Some(Ok(count)) => (0..count).collect(),
            Some(Err(_)) => {
                self.ledger
                    .archive
                    .list_objects(folder, |name| name.parse::<u64>().ok())
                    .try_collect()
                    .await?
            }
        };
        let read = async |number: u64| {
            let cell = format!("{folder}/{number}");
            let label = self.old_object(&cell).await?.unwrap_or_default();
            let label = str::from_utf8(&label).ok().and_then(|label| label.split_once(' '));
            Ok(label
                .and_then(|(length, file)| Some((file.to_owned(), (cell, length.parse().ok()?)))))
        };
        let cells: Result<Vec<_>> =
            stream::iter(numbers).map(read).buffered(AT_ONCE).try_collect().await;
        Ok(cells?.into_iter().flatten().collect())
    }

    /// For each payload with an offer among `files`, the first slot that may have it, and when that offer lapses.
    async fn old_trails(&self, files: &[String]) -> Result<BTreeMap<PutId, (u64, Time)>> {
        let named = files
            .iter()
            .filter_map(|file| Some((file.strip_prefix("offers/")?.parse().ok()?, file)));
        let mut trails = BTreeMap::new();
        for (lapses, file) in BTreeMap::<u64, _>::from_iter(named) {
            for line in self.ledger.notebook.read(file.clone()).await?.lines() {
                let words = &mut Words::new(line);
                let trail = (words.id(), words.parse(), words.hex::<[u8; 32]>());
                if let (Some(id), Some(slot), Some(_builder)) = trail {
                    trails.insert(id, (slot, Time(lapses)));
                }
            }
        }
        Ok(trails)
    }

    /// How soon after it came the last release could report a put of so many bytes as failed.
    fn old_limit(&self, length: usize) -> Duration {
        let slot = self.network.timing.slot();
        let limit = 10 * self.admission.patience.min(Duration::from_secs(64).max(5 * slot));
        let is_large = length + 2 * ENTRY_BYTES > self.filling_bytes() / 2;
        if is_large { limit.min(8 * slot) } else { limit }
    }

    /// Logs the put of `ticket`. It may have been offered by its `trail`, or by the gateway's `last` offer.
    async fn migrate_put(
        &self,
        ticket: Ticket,
        trail: Option<(u64, Time)>,
        last: Option<(u64, Time)>,
        cells: &Cells,
    ) -> Result<()> {
        let Ticket { id, client, serial, .. } = ticket;
        let (stamp, entry) = (
            ticket.time().map_or_else(|| DATED_FROM / 2 + serial / 2, |came| came.0),
            self.log.entry(id),
        );
        let stamps = [entry.put.map(|put| put.stamp), entry.confirmed.map(|copy| copy.stamp)];
        if stamps.iter().any(|known| *known >= Some(stamp)) {
            return Ok(());
        }
        let has =
            async |kind| self.old_object(&format!("{}+{serial}", outcome_name(kind, id))).await;
        let has_failed = self.old_object(&outcome_name("failed", id)).await?.is_some();
        let may_have_failed = has_failed && has("retried").await?.is_none();
        let payload = self.old_payload(&ticket, cells).await?;
        let limit = self.old_limit(payload.as_ref().map_or(0, Bytes::len));
        // No put fails once this run has begun, so a slow start holds none back.
        let is_young = ticket.time().is_some_and(|came| self.started.0.since(came) < limit);
        let intent = match has("dropped").await? {
            Some(cause) => Intent::Failed(String::from_utf8_lossy(&cause).into()),
            None if is_young && !may_have_failed => Intent::Offer,
            None => Intent::Hold,
        };
        let spooled = match payload {
            Some(payload) => Some(self.spools.write(payload).await?),
            None => None,
        };
        let since = ticket.time().unwrap_or(self.started.0);
        let trail = trail
            .filter(|(_, lapses)| ticket.time().is_none() || since.since(*lapses) < REPEATS_WITHIN);
        let (first_slot, first_start) = match (ticket.time(), trail) {
            (None, Some((slot, _))) => (slot, Time(0)),
            _ => (ticket.first_slot, since - REPEATS_WITHIN),
        };
        let offers = || trail.into_iter().chain(last);
        if let Some((slot, lapses)) =
            offers().map(|(slot, _)| slot).min().zip(offers().map(|(_, lapses)| lapses).max())
            && (trail.is_some() || lapses > since)
        {
            let window = Window { stamp, put: stamp, slot, lapses, builder: None };
            self.log.append(Record::Window(id, window));
        }
        let spot = spooled.as_ref().map(|(spot, _)| spot.clone());
        let put = Put { stamp, intent, client, turn: serial, since, first_slot, first_start, spot };
        self.log.append(Record::Put(id, put));
        Ok(())
    }

    /// The payload of `ticket`, from its file or else from its cell, unless both are damaged.
    async fn old_payload(&self, ticket: &Ticket, cells: &Cells) -> Result<Option<Bytes>> {
        let sound = async |bytes: Vec<u8>| {
            let payload = hash_payload(bytes.into()).await;
            (payload.digest == ticket.id.digest).then_some(payload.bytes)
        };
        let file = ticket.file.clone();
        let own = self.ledger.notebook.work_aside(move |files| files.load(&file)).await;
        if let Some(bytes) = sound(own.clone().unwrap_or_default()).await {
            return Ok(Some(bytes));
        }
        let mut bytes = Vec::new();
        if let Some((cell, length)) = cells.get(&ticket.file) {
            for part in 0..length.div_ceil(PART_BYTES) {
                bytes.extend(self.old_object(&format!("{cell}-{part}")).await?.unwrap_or_default());
            }
        }
        match sound(bytes).await {
            // A file that cannot be read now may still be the only copy.
            None => Ok(own.map(|_| None)?),
            bytes => Ok(bytes),
        }
    }

    /// Logs a quota's `file`. Each line of its `text` has a time and the debt then, and each later one a hold too.
    fn migrate_quota(&self, file: &str, text: &str) {
        let Some(key) = file.strip_prefix("quotas/").and_then(|key| Words::new(key).hex()) else {
            return;
        };
        let client = Client { party: Party::Key(key), name: String::new(), quota: None }.id();
        let (mut debt, mut holds) = (Debt::default(), BTreeMap::new());
        for (number, line) in text.lines().enumerate() {
            let words = &mut Words::new(line);
            let (Some(time), Some(bytes)) = (words.parse(), words.parse()) else { continue };
            match (words.id(), words.parse::<usize>(), words.word()) {
                (Some(id), Some(length), Some(stage @ ("open" | "paid" | "closed"))) => {
                    holds.insert(id, (length, stage));
                }
                (None, ..) if number == 0 => {}
                _ => continue,
            }
            debt = Debt { stamp: 1, time: Time(time), bytes };
        }
        for (id, (length, stage)) in holds.into_iter().filter(|(_, (_, stage))| *stage != "closed")
        {
            let (held, is_spent) =
                (if stage == "open" { length as u64 } else { 0 }, stage == "paid");
            debt.bytes += held;
            let charge =
                Charge { stamp: debt.time.0, client, first_slot: 0, length, held, is_spent };
            self.log.append(Record::Charge(id, charge));
        }
        self.log.append(Record::Debt(client, debt));
    }

    /// Takes in the outcomes, however long that takes. Puts do not wait for it.
    pub(crate) async fn migrate_outcomes(&self) {
        while self.try_to_migrate_outcomes().await.is_err() {
            sleep(self.network.timing.slot()).await;
        }
    }

    async fn try_to_migrate_outcomes(&self) -> Result<()> {
        let (archive, mark) = (&self.ledger.archive, self.log.object("migrated"));
        let files = self.old_files("outcomes").await?;
        // The notes have the last week's, which a restored archive may lack.
        let numbered =
            files.iter().filter_map(|file| Some((file.split_once('/')?.1.parse().ok()?, file)));
        for file in BTreeMap::<u64, _>::from_iter(numbered).into_values().rev() {
            let text = self.ledger.notebook.read(file.clone()).await?;
            let noted = text.lines().rev().filter_map(|line| {
                let words = &mut Words::new(line);
                Some((words.id()?, words.hex::<Vec<u8>>()?, words.word()?.to_owned()))
            });
            let take_in = async |(id, content, kind): (PutId, Vec<u8>, String)| {
                self.migrate_outcome(id, &kind, &content).await
            };
            stream::iter(Vec::from_iter(noted))
                .map(take_in)
                .buffered(AT_ONCE)
                .try_collect::<()>()
                .await?;
        }
        if archive.read_object(&mark, 0).await.is_err() {
            for kind in ["published", "failed"] {
                let ids = archive.list_objects(&format!("puts/{kind}"), |name| {
                    PutId::parse(name.split_once('/')?.1)
                });
                let take_in = async |id: Result<PutId, ArchiveError>| match archive
                    .read_object(&outcome_name(kind, id?), 0)
                    .await
                {
                    Err(error @ ArchiveError::Unreachable) => Err(error.into()),
                    Ok(content) => self.migrate_outcome(id?, kind, &content).await,
                    Err(_) => {
                        self.migrate_outcome(
                            id?,
                            kind,
                            b"the cause is lost; it may have been published",
                        )
                        .await
                    }
                };
                pin!(ids.map(take_in).buffer_unordered(AT_ONCE)).try_collect::<()>().await?;
            }
            self.ledger.check_identity().await?;
            archive.write_object(&mark, &[]).await?;
        }
        if !files.is_empty() {
            self.remove_old_files([files, vec!["outcomes-copied".into()]].concat()).await?;
        }
        Ok(())
    }

    /// Files an outcome of this `kind` and `content`, unless the ledger gives the same status.
    async fn migrate_outcome(&self, id: PutId, kind: &str, content: &[u8]) -> Result<()> {
        let copy = match self.keeper.confirmed_copy(id).await {
            Err(error @ ArchiveError::Unreachable) => return Err(error.into()),
            copy => copy.ok().flatten().map(|(place, _)| place.slot),
        };
        if kind == "published" {
            let Some((place, start)) =
                parse_success(content).filter(|(place, _)| Some(place.slot) > copy)
            else {
                return Ok(());
            };
            return self
                .log
                .file(
                    id,
                    Record::Confirmed(
                        id,
                        Confirmed { stamp: outcome_stamp(place.slot, true), place, start },
                    ),
                )
                .await;
        }
        let cause = String::from_utf8_lossy(content).into_owned();
        let repeated = cause.rsplit_once(REPEATED).and_then(|(_, slot)| slot.parse::<u64>().ok());
        let has_success =
            match self.ledger.archive.read_object(&outcome_name("published", id), 0).await {
                Err(error @ ArchiveError::Unreachable) => return Err(error.into()),
                success => {
                    success != Err(ArchiveError::Missing)
                        || self.log.filed(id).await.is_ok_and(|filed| filed.confirmed.is_some())
                }
            };
        // A failure that names no slot came before any success, as far as was ever told. That goes for
        // a copy in the ledger too, which may be of a put since the upgrade.
        let first_slot = match repeated {
            Some(slot) => slot.saturating_add(1),
            None if has_success || kind != "failed" => return Ok(()),
            None => 0,
        };
        let (stamp, intent, since, first_start) =
            (outcome_stamp(first_slot, false), Intent::Failed(cause), Time(0), Time(0));
        let put = Put {
            stamp,
            intent,
            client: EVERYBODY,
            turn: 0,
            since,
            first_slot,
            first_start,
            spot: None,
        };
        self.log.file(id, Record::Put(id, put)).await
    }
}
