//! What an archive owes for a slot.

use std::collections::BTreeSet;

use futures_util::{Stream, TryStreamExt};
use larkspur_rollup::bundle::Digest;
use larkspur_rollup::namespace::Namespace;

use super::{Archive, ArchiveError, Result};

/// A note that some payloads of a slot were archived, by which their loss can be noticed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Receipt {
    /// For a put that was confirmed.
    Payload(Digest),
    /// For all that the blob lists.
    All,
    /// For all that it lists in a namespace, and for the table, which proves that list.
    Namespace(Namespace),
    /// For the evidence and the table's segments, if those are kept only to prove what the table lists.
    Table,
    /// For the segment with this number, which a get has fetched from a source.
    Segment(usize),
    /// For the column with this number, which is kept without its segment.
    Column(usize),
}

impl Receipt {
    /// The payload that was confirmed, if it is for one.
    pub fn digest(self) -> Option<Digest> {
        if let Self::Payload(digest) = self { Some(digest) } else { None }
    }

    pub fn name(self) -> String {
        match self {
            Self::Payload(digest) => hex::encode(digest.0),
            Self::All => "all".into(),
            Self::Namespace(namespace) => format!("in-{namespace}"),
            Self::Table => "table".into(),
            Self::Segment(number) => format!("segment-{number}"),
            Self::Column(number) => format!("column-{number}"),
        }
    }

    pub fn parse(name: &str) -> Option<Self> {
        match name {
            "all" => Some(Self::All),
            "table" => Some(Self::Table),
            _ if let Some(name) = name.strip_prefix("in-") => {
                name.parse().ok().map(Self::Namespace)
            }
            _ if let Some(number) = name.strip_prefix("segment-") => {
                number.parse().ok().map(Self::Segment)
            }
            _ if let Some(number) = name.strip_prefix("column-") => {
                number.parse().ok().map(Self::Column)
            }
            _ => Some(Self::Payload(Digest(hex::decode(name).ok()?.try_into().ok()?))),
        }
    }
}

impl Archive {
    pub(in crate::retrieval) async fn receipts(&self, slot: u64) -> Result<BTreeSet<Receipt>> {
        self.list(&format!("kept/{slot}"), Receipt::parse).try_collect().await
    }

    /// The slot of every receipt for a put, in any order.
    pub(super) fn slots_with_puts(&self) -> impl Stream<Item = Result<u64>> {
        self.list("kept", |name| {
            let (slot, receipt) = name.split_once('/')?;
            Receipt::parse(receipt)?.digest().and(slot.parse().ok())
        })
    }

    /// Whether there is this `receipt`. It takes no listing.
    pub(in crate::retrieval) async fn has_receipt(
        &self,
        slot: u64,
        receipt: Receipt,
    ) -> Result<bool> {
        let name = format!("kept/{slot}/{}", receipt.name());
        match self.insist(|| self.read(&name)).await {
            Err(error @ ArchiveError::Unreachable) => Err(error),
            read => Ok(read != Err(ArchiveError::Missing)),
        }
    }

    pub(in crate::retrieval) async fn put_receipt(
        &self,
        slot: u64,
        receipt: Receipt,
    ) -> Result<()> {
        self.write(&format!("kept/{slot}/{}", receipt.name()), &[]).await
    }

    /// Writes again a `receipt` that the archive has lost.
    pub(in crate::retrieval) async fn return_receipt(
        &self,
        slot: u64,
        receipt: Receipt,
    ) -> Result<()> {
        // A write that fails may have taken effect.
        self.returned_puts.lock().extend(receipt.digest().and(Some(slot)));
        self.put_receipt(slot, receipt).await
    }

    /// The receipts of `slot` that this archive has had while it lacked something that they cover.
    pub(in crate::retrieval) async fn reported(&self, slot: u64) -> Result<BTreeSet<Receipt>> {
        let name = format!("reported/{slot}");
        let names = self.if_there(|| self.read(&name)).await?.unwrap_or_default();
        Ok(String::from_utf8_lossy(&names).lines().filter_map(Receipt::parse).collect())
    }

    /// Adds the slot's present receipts to those if it `is_damaged`, and otherwise takes them out.
    pub(in crate::retrieval) async fn set_reported(
        &self,
        slot: u64,
        is_damaged: bool,
    ) -> Result<()> {
        let (before, present) = (self.reported(slot).await?, self.receipts(slot).await?);
        let reported = if is_damaged { &before | &present } else { &before - &present };
        if reported == before {
            return Ok(());
        }
        let names = Vec::from_iter(reported.into_iter().map(Receipt::name));
        self.write(&format!("reported/{slot}"), names.join("\n").as_bytes()).await
    }
}
