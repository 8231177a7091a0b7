//! Reading, writing and listing an archive's objects, whatever they hold. Each ends with its checksum.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::OptionFuture;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use larkspur_http::Party;
use larkspur_objects::lane::allowance;
use larkspur_objects::store::{Failure, REQUEST_TIMEOUT, Store, explain};
use larkspur_wire::{Cursor, Malformed};
use tokio::time::timeout;

use super::{Archive, ArchiveError, Result};

impl Archive {
    /// Does `read`. An object that twice cannot be read from a store that otherwise works is
    /// [unreadable](ArchiveError::Unreadable), as when it lies on a bad sector.
    pub(in crate::retrieval) async fn insist<T, F>(&self, read: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        for _ in 0..2 {
            match read().await {
                Err(ArchiveError::Unreachable) => self.probe().await?,
                outcome => return outcome,
            }
        }
        Err(ArchiveError::Unreadable)
    }

    /// Does `read`, and turns an object that is missing, damaged or unreadable into `None`.
    pub(in crate::retrieval) async fn if_there<T, F>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<Option<T>>
    where
        F: Future<Output = Result<T>>,
    {
        match self.insist(read).await {
            Err(error @ ArchiveError::Unreachable) => Err(error),
            object => Ok(object.ok()),
        }
    }

    pub(super) async fn decode<T>(
        &self,
        name: &str,
        decode: impl FnOnce(&mut Cursor) -> Result<T, Malformed>,
    ) -> Result<T> {
        decode(&mut Cursor::new(&self.read(name).await?)).map_err(|_| ArchiveError::Damaged)
    }

    /// Reads a small object.
    pub(super) async fn read(&self, name: &str) -> Result<Bytes> {
        self.read_sized(name, 0).await
    }

    /// Reads an object whose content never changes, together with all who want it now.
    pub(super) async fn read_shared(
        &self,
        party: Option<Party>,
        name: String,
        bytes: usize,
    ) -> Result<Bytes> {
        let read = async || {
            let _turn =
                OptionFuture::from(party.map(|party| self.gets_bytes.claim(party, bytes))).await;
            self.read_sized(&name, bytes).await
        };
        let mut is_own = false;
        let own = async {
            is_own = true;
            read().await
        };
        match self.shared_reads.share(name.clone(), own).await {
            // Another's read may have begun before the object was written.
            Err(ArchiveError::Missing | ArchiveError::Damaged) if !is_own => read().await,
            outcome => outcome,
        }
    }

    /// Reads an object of about so many `bytes`.
    pub(super) async fn read_sized(&self, name: &str, bytes: usize) -> Result<Bytes> {
        let (path, store) = (self.path(name), self.store.clone());
        let source = path.clone();
        let read = self.reads.request(bytes, async move { store.get(&source).await });
        let read = timeout(2 * allowance(bytes), read).await.ok().flatten();
        let mut content = read.ok_or(ArchiveError::Unreachable)?.ok_or(ArchiveError::Missing)?;
        let hash = content.split_off(content.len().saturating_sub(blake3::OUT_LEN));
        (hash[..] == checksum(&path, &content)).then_some(content).ok_or(ArchiveError::Damaged)
    }

    pub(super) async fn write(&self, name: &str, content: &[u8]) -> Result<()> {
        self.put(name, content, true).await.map(drop)
    }

    /// Writes an object unless a sound one has that name. Tells whether it now has `content`.
    pub(super) async fn write_once(&self, name: &str, content: &[u8]) -> Result<bool> {
        self.test_store().await?;
        if self.put(name, content, false).await? {
            return Ok(true);
        }
        match self.insist(|| self.read(name)).await {
            Err(ArchiveError::Damaged) => self.put(name, content, true).await,
            standing => Ok(standing? == content),
        }
    }

    /// Writes an object unless a sound and readable one has that name, which must have `content`.
    pub(super) async fn keep(&self, name: &str, content: &[u8]) -> Result<()> {
        if self.store.is_remote() && self.read(name).await.is_ok_and(|standing| standing == content)
        {
            return Ok(());
        }
        match self.write_once(name, content).await {
            Err(ArchiveError::Unreadable) => self.write(name, content).await,
            is_there => is_there?.then_some(()).ok_or(ArchiveError::Damaged),
        }
    }

    pub(super) async fn put(&self, name: &str, content: &[u8], may_replace: bool) -> Result<bool> {
        self.send(name, content, move |store, path, object| async move {
            store.put(&path, object, may_replace).await
        })
        .await
    }

    /// Has the store `write` an object, with its checksum, at its path.
    async fn send<F>(
        &self,
        name: &str,
        content: &[u8],
        write: impl FnOnce(Arc<dyn Store>, String, Bytes) -> F,
    ) -> Result<bool>
    where
        F: Future<Output = Result<bool, Failure>> + Send + 'static,
    {
        let path = self.path(name);
        let object = [content, &checksum(&path, content)].concat().into();
        let write = write(self.store.clone(), path, object);
        let outcome = self.writes.request(content.len(), write).await;
        self.note_room(content.len(), outcome);
        outcome.ok_or(ArchiveError::Unreachable)
    }

    /// The slot numbers that follow `folder` in the names of its objects.
    pub(super) fn slots_in(&self, folder: &str) -> impl Stream<Item = Result<u64>> + use<> {
        self.list(folder, |name| name.split('/').next()?.parse().ok())
    }

    /// What `parse` makes of the names below `folder`. A long list may take any time, so long as
    /// it keeps coming.
    pub(super) fn list<T, P: Fn(&str) -> Option<T>>(
        &self,
        folder: &str,
        parse: P,
    ) -> impl Stream<Item = Result<T>> + use<T, P> {
        let folder = self.path(folder);
        let prefix = format!("{folder}/");
        let listing = (self.store.list(&folder), self.listing_failure.clone());
        let names = stream::try_unfold(listing, |(mut names, failure)| async {
            let name = async { timeout(REQUEST_TIMEOUT, names.next()).await?.transpose() }.await;
            let cause = name.as_ref().err().map(explain);
            match (std::mem::replace(&mut *failure.lock(), cause.clone()), cause) {
                (None, Some(error)) => tracing::error!(error, "the archive cannot be listed"),
                (Some(_), None) => tracing::info!("the archive can be listed again"),
                _ => {}
            }
            Ok::<_, Failure>(name?.map(|name| (name, (names, failure))))
        });
        names
            .map_err(|_| ArchiveError::Unreachable)
            // S3 lists a folder's marker too, which has the folder's own name.
            .try_filter_map(move |name| {
                std::future::ready(Ok(name.strip_prefix(&prefix).and_then(&parse)))
            })
    }

    pub(super) fn path(&self, name: &str) -> String {
        format!("{}/{name}", hex::encode(self.network.chain))
    }
}

pub(crate) fn checksum(path: &str, content: &[u8]) -> [u8; blake3::OUT_LEN] {
    let key = blake3::derive_key("larkspur archive v1", path.as_bytes());
    blake3::keyed_hash(&key, content).into()
}
