//! Whether a node has a slot's whole blob, as its operator and its consensus client see that.
//!
//! A verdict never changes, so this is how a node says whether a blob that it counted is really there,
//! or that one which was unproven is out after all. The machine does the fetching. The
//! only record is the blob on the disk, so after a restart a slot without one is unconfirmed.

use larkspur_protocol::EventKind;
use larkspur_wire::{Ground, HeaderId};

/// How far a node has come with fetching one slot's whole blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Confirmation {
    /// It is fetching the blob or is about to, or has yet to read back an earlier run's file.
    Pending,
    /// It has the blob of this header on its disk.
    Confirmed(HeaderId),
    /// It does not have the blob, and is not fetching it.
    Unconfirmed,
}

impl Confirmation {
    /// What an event of the machine says about confirmation, if anything.
    pub fn from_event(kind: &EventKind) -> Option<Self> {
        match *kind {
            EventKind::Confirming | EventKind::StillConfirming => Some(Self::Pending),
            EventKind::Confirmed(header) => Some(Self::Confirmed(header)),
            EventKind::Unconfirmed => Some(Self::Unconfirmed),
            _ => None,
        }
    }

    /// Its name in JSON and in metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Pending => "pending",
            Self::Confirmed(_) => "confirmed",
            Self::Unconfirmed => "unconfirmed",
        }
    }

    /// Logs an outcome for `slot`, in which the node's verdict had this `ground`.
    pub fn log(self, slot: u64, ground: Option<Ground>) {
        match (self, ground.map(Ground::name)) {
            (Self::Pending, _) => {}
            (Self::Confirmed(_), _) => tracing::info!(slot, "confirmed: the whole blob is on disk"),
            (Self::Unconfirmed, None) => tracing::info!(slot, "unconfirmed: the blob did not come"),
            (Self::Unconfirmed, Some(ground)) => tracing::warn!(
                slot,
                ground,
                "\"available\" but unconfirmed: the blob was withheld, or this node's link is \
                 flooded or too slow"
            ),
        }
    }
}
