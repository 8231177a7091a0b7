//! Where an archive's objects lie: in a folder, or in an S3-compatible store.

use std::collections::BTreeSet;
use std::error::Error;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use larkspur_runtime::tasks;
use larkspur_text::secret::hide_passwords;
use object_store::local::LocalFileSystem;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use tokio::sync::{Semaphore, mpsc};

/// How long one small request may take, with the store's own retries.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The most listings of a folder at once.
const LISTINGS_MAX: usize = 32;

/// Why a store did not answer, in its own words.
pub type Failure = Box<dyn Error + Send + Sync>;

/// What `failure` says, and each of its causes that it leaves out, but no secret.
pub fn explain(failure: &Failure) -> String {
    let (mut text, mut source) = (failure.to_string(), failure.source());
    while let Some(cause) = source {
        if !text.contains(&cause.to_string()) {
            text = format!("{text}: {cause}");
        }
        source = cause.source();
    }
    hide_passwords(&without_echo(&text))
}

/// `text` with only the code and the message of an S3 error document in it. The rest can repeat
/// the request, with its session token and its encryption key.
fn without_echo(text: &str) -> String {
    let Some(start) = ["<?xml", "<Error"].iter().filter_map(|tag| text.find(tag)).min() else {
        return text.into();
    };
    let (before, document) = text.split_at(start);
    let field = |tag| document.split_once(tag)?.1.split('<').next();
    let fields = Vec::from_iter(["<Code>", "<Message>"].into_iter().filter_map(field));
    format!("{before}{}", fields.join(": "))
}

/// Named objects. A write replaces all of an object or none of it, and is durable once it returns.
#[async_trait]
pub trait Store: Send + Sync {
    /// The content of an object, or `None` if there is no such object.
    async fn get(&self, name: &str) -> Result<Option<Bytes>, Failure>;

    /// Writes an object, and tells whether it did. It does not if the object exists, unless it
    /// `may_replace` it. Either way the object is then durable.
    async fn put(&self, name: &str, content: Bytes, may_replace: bool) -> Result<bool, Failure>;

    /// The names of all objects in and below `folder`, in any order.
    fn list(&self, folder: &str) -> BoxStream<'static, Result<String, Failure>>;

    /// Whether it is a service. All that such a store shows is durable, and a request to it can be ended.
    fn is_remote(&self) -> bool {
        false
    }
}

#[async_trait]
impl<T: ObjectStore> Store for T {
    async fn get(&self, name: &str) -> Result<Option<Bytes>, Failure> {
        match ObjectStoreExt::get(self, &name.into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            object => Ok(Some(object?.bytes().await?)),
        }
    }

    async fn put(&self, name: &str, content: Bytes, may_replace: bool) -> Result<bool, Failure> {
        let mode = if may_replace { PutMode::Overwrite } else { PutMode::Create };
        match self.put_opts(&name.into(), content.into(), mode.into()).await {
            Err(object_store::Error::AlreadyExists { .. }) if !may_replace => Ok(false),
            written => Ok(written.map(|_| true)?),
        }
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<String, Failure>> {
        let objects = ObjectStore::list(self, Some(&folder.into()));
        objects.map_ok(|object| object.location.into()).err_into().boxed()
    }
}

/// A store in a folder, each of whose writes syncs every folder above its object.
///
/// `LocalFileSystem` syncs only what it has just made. After a failed sync, by this process or
/// another, its next write would find the object or the folder there, and take that for durable.
struct Folder {
    root: PathBuf,
    files: LocalFileSystem,
    /// The folders of writes that have failed. What those left behind may look sound, and so not be
    /// written again. Each later write tries to sync them too.
    unsynced: Arc<Mutex<BTreeSet<PathBuf>>>,
    listings: Arc<Semaphore>,
}

#[async_trait]
impl Store for Folder {
    async fn get(&self, name: &str) -> Result<Option<Bytes>, Failure> {
        Store::get(&self.files, name).await
    }

    async fn put(&self, name: &str, content: Bytes, may_replace: bool) -> Result<bool, Failure> {
        let is_written = Store::put(&self.files, name, content, may_replace).await;
        let above: Vec<_> =
            Path::new(name).ancestors().skip(1).map(|it| self.root.join(it)).collect();
        let unsynced = self.unsynced.clone();
        let finish = move || {
            let unsynced = || unsynced.lock().unwrap_or_else(PoisonError::into_inner);
            let outcome = is_written
                .and_then(|it| Ok(above.iter().try_for_each(|it| sync(it)).map(|()| it)?));
            let mut left = above;
            if outcome.is_ok() {
                left = std::mem::take(&mut *unsynced()).into_iter().collect();
                left.retain(|it| sync(it).is_err_and(|error| error.kind() != ErrorKind::NotFound));
            }
            unsynced().extend(left);
            outcome
        };
        tokio::task::spawn_blocking(finish).await?
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<String, Failure>> {
        in_turn(Store::list(&self.files, folder), self.listings.clone())
    }
}

/// Runs the listing `names` in one of `turns`, which it keeps for as long as it hangs, even if its
/// caller has given up. It then holds a thread, so their number must stay bounded.
fn in_turn<T: Send + 'static>(
    mut names: BoxStream<'static, T>,
    turns: Arc<Semaphore>,
) -> BoxStream<'static, T> {
    let (sender, mut listed) = mpsc::channel(1024);
    tasks::errand(async move {
        let _turn =
            tokio::select! { turn = turns.acquire() => turn, () = sender.closed() => return };
        while let Some(name) = names.next().await
            && sender.send(name).await.is_ok()
        {}
    });
    stream::poll_fn(move |context| listed.poll_recv(context)).boxed()
}

fn sync(folder: &Path) -> io::Result<()> {
    fs::File::open(folder)?.sync_all()
}

/// Opens the store in the folder `location`, which is made if need be.
pub(super) fn open_folder(location: &str, data_dir: &Path) -> Result<Arc<dyn Store>, Failure> {
    let root = make_folder(location, data_dir).map_err(|it| format!("{location}: {it}"))?;
    let files = LocalFileSystem::new_with_prefix(&root)?.with_fsync(true);
    Ok(Arc::new(Folder {
        root,
        files,
        unsynced: Arc::default(),
        listings: Arc::new(Semaphore::new(LISTINGS_MAX)),
    }))
}

/// Makes an archive's folder, which must outlive `data_dir`: operators wipe that to repair a node.
fn make_folder(location: &str, data_dir: &Path) -> Result<PathBuf, Failure> {
    fs::create_dir_all(location)?;
    let folder = fs::canonicalize(location)?;
    if data_dir.canonicalize().is_ok_and(|data_dir| folder.starts_with(data_dir)) {
        _ = fs::remove_dir(folder);
        return Err("it is inside `data_dir`, and would be lost with it".into());
    }
    // That was once the default. To start afresh beside it would silently drop its payloads.
    if data_dir.join("archive").exists() {
        return Err("there is an archive inside `data_dir`; move it here first".into());
    }
    // The store syncs what it creates, but not the folders that lead to it.
    folder.ancestors().for_each(|it| _ = sync(it));
    Ok(folder)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    #[test]
    fn an_explanation_has_no_secret() {
        let failure = "PUT http://a:SECRET@store/b: 403: <?xml version=\"1.0\"?>\n<Error><Code>Wrong\
            </Code><Message>No match.</Message><CanonicalRequest>SECRET</CanonicalRequest></Error>";
        assert_eq!(explain(&failure.into()), "PUT http://store/b: 403: Wrong: No match.");
    }

    #[tokio::test(start_paused = true)]
    async fn listings_that_hang_are_bounded_though_their_callers_give_up() {
        let (turns, begun) =
            (Arc::new(Semaphore::new(LISTINGS_MAX)), Arc::new(AtomicUsize::new(0)));
        for _ in 0..10 * LISTINGS_MAX {
            let begun = begun.clone();
            let hung = stream::once(async move {
                begun.fetch_add(1, Ordering::Relaxed);
                std::future::pending::<()>().await
            });
            let mut names = in_turn(hung.boxed(), turns.clone());
            assert!(tokio::time::timeout(REQUEST_TIMEOUT, names.next()).await.is_err());
        }
        assert_eq!(begun.load(Ordering::Relaxed), LISTINGS_MAX);
    }
}
