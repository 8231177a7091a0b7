//! What an archive owes for a slot.

use larkspur_rollup::bundle::Digest;
use larkspur_rollup::namespace::Namespace;

/// A note that some payloads of a slot were archived, by which their loss can be noticed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Receipt {
    /// For a put that was confirmed.
    Payload(Digest),
    /// For all that the blob lists.
    All,
    /// For all that it lists in a namespace, and for the table, which proves that list.
    Namespace(Namespace),
    /// For segment 0, if that is kept only for the table, which proofs of later payloads need.
    Table,
}

impl Receipt {
    pub fn name(self) -> String {
        match self {
            Self::Payload(digest) => hex::encode(digest.0),
            Self::All => "all".into(),
            Self::Namespace(namespace) => format!("in-{namespace}"),
            Self::Table => "table".into(),
        }
    }

    pub fn parse(name: &str) -> Option<Self> {
        match name {
            "all" => Some(Self::All),
            "table" => Some(Self::Table),
            _ if let Some(name) = name.strip_prefix("in-") => {
                name.parse().ok().map(Self::Namespace)
            }
            _ => Some(Self::Payload(Digest(hex::decode(name).ok()?.try_into().ok()?))),
        }
    }
}
