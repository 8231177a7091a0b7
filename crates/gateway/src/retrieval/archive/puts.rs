//! The archive as a store for the objects of puts, whose names and content are for their callers to choose.

use bytes::Bytes;
use futures_util::Stream;

use super::{Archive, Result};

impl Archive {
    /// Reads the object `name`, which has about so many `bytes`.
    pub(crate) async fn read_object(&self, name: &str, bytes: usize) -> Result<Bytes> {
        self.insist(|| self.read_sized(name, bytes)).await
    }

    /// Writes the object `name`, in place of any other.
    pub(crate) async fn write_object(&self, name: &str, content: &[u8]) -> Result<()> {
        self.write(name, content).await
    }

    /// Writes the object `name` unless there is a sound one. Tells whether it now has `content`.
    pub(crate) async fn create_object(&self, name: &str, content: &[u8]) -> Result<bool> {
        self.write_once(name, content).await
    }

    /// What `parse` makes of the names below `folder`.
    pub(crate) fn list_objects<T, P: Fn(&str) -> Option<T>>(
        &self,
        folder: &str,
        parse: P,
    ) -> impl Stream<Item = Result<T>> + use<T, P> {
        self.list(folder, parse)
    }
}
