//! The names under which rollups keep their payloads apart. `spec/rollups.md` specifies them.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::digest::Digest;

const MARKER_PREFIX: &[u8; 4] = b"LkNS";
const NAME_BYTES_MAX: usize = 32 - MARKER_PREFIX.len();

/// A name for some payloads. Nobody owns one: any gateway can put a payload into any namespace.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Namespace([u8; NAME_BYTES_MAX]);

/// Text that is not a namespace.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a namespace has 1 to 28 characters, each of a-z, 0-9, - or _")]
pub struct NotANamespace;

impl Namespace {
    /// What stands in the place of a digest, in the empty entry that begins this namespace's run in a table.
    pub fn marker(self) -> Digest {
        let marker = [&MARKER_PREFIX[..], &self.0].concat();
        Digest(marker.try_into().expect("the name fills what the prefix leaves"))
    }
}

impl FromStr for Namespace {
    type Err = NotANamespace;

    fn from_str(name: &str) -> Result<Self, NotANamespace> {
        let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
        if !(1..=NAME_BYTES_MAX).contains(&name.len()) || !name.bytes().all(is_allowed) {
            return Err(NotANamespace);
        }
        let mut padded = [0; NAME_BYTES_MAX];
        padded[..name.len()].copy_from_slice(name.as_bytes());
        Ok(Self(padded))
    }
}

impl TryFrom<String> for Namespace {
    type Error = NotANamespace;

    fn try_from(name: String) -> Result<Self, NotANamespace> {
        name.parse()
    }
}

impl From<Namespace> for String {
    fn from(namespace: Namespace) -> Self {
        namespace.0.into_iter().take_while(|&byte| byte != 0).map(char::from).collect()
    }
}

impl fmt::Display for Namespace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&String::from(*self))
    }
}

impl fmt::Debug for Namespace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Namespace({self})")
    }
}

/// What tells one put from another. The same bytes in two namespaces are two puts.
///
/// As text, which is safe in a path or a URL, it is the digest in hex, and then a dot and the namespace if there is one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PutId {
    /// The digest of the payload.
    pub digest: Digest,
    /// The namespace into which it is put.
    pub namespace: Option<Namespace>,
}

impl From<Digest> for PutId {
    /// The put with no namespace, which sorts before all others of its digest.
    fn from(digest: Digest) -> Self {
        Self { digest, namespace: None }
    }
}

impl PutId {
    /// Reads the text form.
    pub fn parse(text: &str) -> Option<Self> {
        let (digits, namespace) = match text.split_once('.') {
            Some((digits, name)) => (digits, Some(name.parse().ok()?)),
            None => (text, None),
        };
        Some(Self { digest: Digest(hex::decode(digits).ok()?.try_into().ok()?), namespace })
    }
}

impl fmt::Display for PutId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.digest.0))?;
        self.namespace.map_or(Ok(()), |namespace| write!(f, ".{namespace}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_put_id_survives_its_text_form_and_no_name_leaves_a_folder() {
        for namespace in [None, Some("my-rollup_2".parse().unwrap())] {
            let id = PutId { digest: Digest([7; 32]), namespace };
            assert_eq!(PutId::parse(&id.to_string()), Some(id));
        }
        for name in ["", "..", "a/b", "A", "a b", "a\0", "é", &"a".repeat(29)] {
            assert_eq!(name.parse::<Namespace>(), Err(NotANamespace));
        }
    }
}
