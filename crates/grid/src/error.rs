//! What can be wrong with a parameter or with bytes from outside.

/// The result of an operation on a grid.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why an operation on a grid was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its variant and fields mean")]
pub enum Error {
    #[error("the grid side must be a power of two from 16 to 1024, not {0}")]
    BadSide(usize),
    #[error("the cells are not those of a grid for a blob of this length")]
    WrongShape,
    #[error("a blob of {length} bytes does not fit a grid that holds {capacity}")]
    BlobTooLong { length: usize, capacity: usize },
    #[error("cannot lay out {used_rows} rows with lane width {lane_width} and split {split}")]
    BadStrandLayout { used_rows: usize, lane_width: usize, split: usize },
    #[error("expected {expected} bytes, got {actual}")]
    WrongLength { expected: usize, actual: usize },
    #[error("no such line, cell or shard")]
    OutOfRange,
    #[error("decoding needs {needed} different shards, got {got}")]
    TooFewShards { needed: usize, got: usize },
    #[error("the manifest does not match its commitment")]
    WrongManifest,
    #[error("the cells do not match their line's root")]
    WrongRoot,
    #[error("the column does not have the expected fingerprint")]
    WrongFingerprint,
    #[error("the column has data in rows that the blob does not use")]
    DataInUnusedRows,
}

impl Error {
    /// The name that the specification gives this refusal.
    pub fn reason(self) -> &'static str {
        match self {
            Self::BadSide(_) | Self::WrongShape | Self::BadStrandLayout { .. } => "malformed",
            Self::BlobTooLong { .. } => "blob_too_long",
            Self::WrongLength { .. } => "wrong_length",
            Self::OutOfRange => "out_of_range",
            Self::TooFewShards { .. } => "too_few_shards",
            Self::WrongManifest => "wrong_manifest",
            Self::WrongRoot => "wrong_root",
            Self::WrongFingerprint => "wrong_fingerprint",
            Self::DataInUnusedRows => "data_in_unused_rows",
        }
    }
}

pub(crate) fn expect_length(bytes: &[u8], expected: usize) -> Result<()> {
    if bytes.len() != expected {
        return Err(Error::WrongLength { expected, actual: bytes.len() });
    }
    Ok(())
}
