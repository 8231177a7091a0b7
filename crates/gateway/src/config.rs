//! What an operator sets of an archive.

use std::path::Path;

use larkspur_rollup::namespace::Namespace;
use larkspur_text::secret::SecretUrl;
use serde::{Deserialize, Serialize};

/// The table `[archive]` of a gateway's configuration.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ArchiveConfig {
    /// A folder outside `data_dir`, or `s3://BUCKET/PREFIX`.
    pub location: String,
    /// Whether to keep every payload of every blob, and not only those put through this gateway.
    ///
    /// The gateway can then serve other gateways' payloads after their hour. That gain was not
    /// measured. It is off because full blobs make 240 GB a day (derived). Turn it on to follow a
    /// rollup whose batcher uses another archive. See `journal/archive.md`.
    pub everything: bool,
    /// The namespaces whose payloads are kept, whoever put them, with what proves each slot's listing.
    pub namespaces: Vec<Namespace>,
    /// Whether each blob is read whole, to find its false listings while that is possible.
    ///
    /// Without that a gateway downloads only tables and what it keeps, in place of 22 Mbit/s of full
    /// blobs (derived), and its answers stay right. It is on because a builder could otherwise turn a
    /// withheld batch's Keccak 404 into a 503 for good. Turn it off to follow `namespaces` by their
    /// listings. See `journal/namespaces.md`.
    pub audit: bool,
    /// The URLs of other gateways, which are asked for what this one lacks. They are not trusted.
    pub sources: Vec<SecretUrl>,
    /// The slot back to which the ledger answers, and is filled from `sources`.
    pub history_from: u64,
}

impl Default for ArchiveConfig {
    fn default() -> Self {
        Self {
            location: "archive".into(),
            everything: false,
            namespaces: Vec::new(),
            audit: true,
            sources: Vec::new(),
            history_from: 0,
        }
    }
}

impl ArchiveConfig {
    /// Whether `location`, as it is written, is a slip for a URL, or counts on a shell's expansion.
    pub fn is_mistyped(&self) -> bool {
        let text = self.location.trim_start().to_ascii_lowercase();
        let first = text.split('/').next().unwrap_or_default();
        !text.contains("://")
            && (first.starts_with(['~', '$']) || first.contains(':') || text.starts_with("s3//"))
    }

    /// Makes a folder's path relative to `base`.
    pub fn resolve(&mut self, base: &Path) {
        if !self.location.contains("://") {
            self.location = base.join(&self.location).display().to_string();
        }
    }
}
