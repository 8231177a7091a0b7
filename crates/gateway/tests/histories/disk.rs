//! A store in memory that fills up, hangs, goes away and rots.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::stream::{self, BoxStream, StreamExt};
use rand::RngExt;
use rand::rngs::StdRng;
use tokio::time::{Instant, sleep};

use super::Bug;
use super::chain::NETWORK;
use crate::retrieval::archive::checksum;
use larkspur_objects::lane::allowance;
use larkspur_objects::store::{Failure, Store};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Sound,
    /// It can be read, and not written.
    Full,
    Down,
    /// Requests take longer than a gateway waits, and then take effect all the same.
    Hung,
    /// Some requests fail, before or after they have taken effect.
    Flaky,
    /// Writes take effect, and then fail to sync. A power cut undoes them.
    Unsynced,
    /// It takes one write a second for each name, and refuses the others.
    Throttled,
}

pub struct Disk(Mutex<Contents>);

pub struct Snapshot(BTreeMap<String, Bytes>);

pub struct Contents {
    pub objects: BTreeMap<String, Bytes>,
    pub condition: Condition,
    /// Objects on a bad sector. Each read of one fails, until it has been written anew.
    pub unreadable: BTreeSet<String>,
    /// Objects that were made by a write which failed to sync, and have had no other.
    pub volatile: BTreeSet<String>,
    /// Objects that have ever been durable.
    pub synced: BTreeSet<String>,
    /// Every content that a gateway has written for each record.
    records: BTreeMap<String, BTreeSet<Bytes>>,
    /// When each name was last written.
    pub written: BTreeMap<String, Instant>,
    /// Folders in which each write takes almost as long as a gateway waits for it.
    pub slow_folders: &'static [&'static str],
    /// Whether it says that it is a service.
    pub is_remote: bool,
    bug: Option<Bug>,
    rng: StdRng,
}

/// The objects that a command leaves in an empty store, if it draws this `identity`.
pub fn new_archive(identity: u64) -> BTreeMap<String, Bytes> {
    let object = |(name, content): (String, &[u8])| {
        let path = format!("{}/{name}", hex::encode(NETWORK.chain));
        let object = [content, &checksum(&path, content)].concat().into();
        (path, object)
    };
    let bytes = identity.to_le_bytes();
    [("identity".into(), &bytes[..]), (format!("identities/{identity}"), &[])].map(object).into()
}

impl Disk {
    /// A store with an archive that has nothing but its identity.
    pub fn new(mut rng: StdRng, bug: Option<Bug>) -> Arc<Self> {
        let (objects, condition) = (new_archive(rng.random()), Condition::Sound);
        let (unreadable, volatile, synced, records, written) = Default::default();
        Arc::new(Self(Mutex::new(Contents {
            objects,
            condition,
            unreadable,
            volatile,
            synced,
            records,
            written,
            slow_folders: &[],
            is_remote: false,
            bug,
            rng,
        })))
    }

    pub fn lock(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().unwrap()
    }

    /// A copy of the objects, as a store that answers at once.
    pub fn snapshot(&self) -> Snapshot {
        Snapshot(self.lock().objects.clone())
    }

    /// Each content that a gateway has written for the record `name`, as a store of its own.
    pub fn versions(&self, name: &str) -> Vec<Snapshot> {
        let contents = self.lock().records.get(name).cloned().unwrap_or_default();
        contents.into_iter().map(|it| Snapshot([(name.into(), it)].into())).collect()
    }

    /// A number that depends on how many requests there have been, and on what they have left.
    pub fn fingerprint(&self) -> u64 {
        let (mut disk, mut hasher) = (self.lock(), DefaultHasher::new());
        (disk.rng.random::<u64>(), &disk.objects).hash(&mut hasher);
        hasher.finish()
    }

    async fn reach(&self) -> Result<(), Failure> {
        let delay = match &mut *self.lock() {
            Contents { condition: Condition::Hung, .. } => 11_000,
            Contents { rng, .. } => rng.random_range(1..60),
        };
        sleep(Duration::from_millis(delay)).await;
        self.lock().answer()
    }
}

impl Contents {
    /// Removes an object, cuts it short, flips a bit of it, or puts another's content in its place.
    /// A receipt is never removed by itself, for nothing could then tell that it was there.
    pub fn damage(&mut self, name: &str) {
        let mut content = self.objects[name].to_vec();
        let at = self.rng.random_range(0..content.len().max(1));
        match self.rng.random_range(0..4) {
            0 if !name.contains("/kept/") => return drop(self.objects.remove(name)),
            1 => content.truncate(at),
            2 => content = self.objects.values().cycle().nth(at).unwrap().to_vec(),
            _ => content.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1),
        }
        self.objects.insert(name.into(), content.into());
    }

    fn answer(&mut self) -> Result<(), Failure> {
        match self.condition {
            Condition::Down => Err("it is down".into()),
            Condition::Flaky if self.rng.random_bool(0.2) => Err("the connection broke".into()),
            _ => Ok(()),
        }
    }

    fn hides(&self, name: &str) -> bool {
        match self.bug {
            Some(Bug::ReceiptsAreIgnored) => name.contains("/kept/"),
            Some(Bug::RecordsAreOverwritten) => name.contains("/slots/"),
            _ => false,
        }
    }
}

#[async_trait]
impl Store for Disk {
    fn is_remote(&self) -> bool {
        self.lock().is_remote
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Failure> {
        self.reach().await?;
        let disk = self.lock();
        if disk.unreadable.contains(name) && disk.objects.contains_key(name) {
            return Err("Input/output error".into());
        }
        Ok(disk.objects.get(name).filter(|_| !disk.hides(name)).cloned())
    }

    async fn put(&self, name: &str, content: Bytes, may_replace: bool) -> Result<bool, Failure> {
        self.reach().await?;
        if self.lock().slow_folders.iter().any(|folder| name.contains(folder)) {
            sleep(allowance(content.len()) - Duration::from_secs(1)).await;
        }
        let mut disk = self.lock();
        if disk.condition == Condition::Full {
            return Err("no space is left".into());
        }
        let is_too_soon = disk.written.get(name).is_some_and(|at| at.elapsed().as_secs() == 0);
        if disk.condition == Condition::Throttled && is_too_soon {
            return Err("too many requests".into());
        }
        disk.written.insert(name.into(), Instant::now());
        let is_new = !disk.objects.contains_key(name);
        let is_written = may_replace || is_new || disk.hides(name);
        if is_written {
            if name.contains("/slots/") {
                disk.records.entry(name.into()).or_default().insert(content.clone());
            }
            disk.objects.insert(name.into(), content);
            disk.unreadable.remove(name);
        }
        if disk.condition == Condition::Unsynced {
            disk.volatile.extend(is_new.then(|| name.into()));
            return Err("the sync failed".into());
        }
        if is_written || disk.bug != Some(Bug::WhatIsThereIsNotSynced) {
            disk.volatile.remove(name);
            disk.synced.insert(name.into());
        }
        disk.answer().map(|()| is_written)
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<String, Failure>> {
        let (mut disk, prefix) = (self.lock(), format!("{folder}/"));
        if let Err(failure) = disk.answer() {
            return stream::iter([Err(failure)]).boxed();
        }
        let names = disk.objects.range(prefix.clone()..).map(|(name, _)| name);
        let names = names.take_while(|it| it.starts_with(&prefix)).filter(|it| !disk.hides(it));
        stream::iter(names.cloned().map(Ok).collect::<Vec<_>>()).boxed()
    }
}

#[async_trait]
impl Store for Snapshot {
    async fn get(&self, name: &str) -> Result<Option<Bytes>, Failure> {
        Ok(self.0.get(name).cloned())
    }

    async fn put(&self, _: &str, _: Bytes, _: bool) -> Result<bool, Failure> {
        Err("a snapshot is only read".into())
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<String, Failure>> {
        let prefix = format!("{folder}/");
        let names = self.0.keys().filter(|name| name.starts_with(&prefix));
        stream::iter(names.cloned().map(Ok).collect::<Vec<_>>()).boxed()
    }
}
