//! The choices that a node's operator makes.

use std::fmt;
use std::time::Duration;

use larkspur_grid::{Line, LineId, Manifest};
use larkspur_verdict::Silence;

use crate::{RETENTION, Seeding};

/// What a committee member does when its samples verify but too many peers say "no".
///
/// It cannot tell false deniers from the honest victims of a withholding builder, so it has to
/// choose which promise to keep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OnDenial {
    /// Say "unavailable". Nobody is ever fooled, but enough false deniers can stall the chain.
    #[default]
    Refuse,
    /// Fetch some whole columns, and say "available" if they pass. False denial stalls nothing,
    /// but a coalition with the builder can fool a few members.
    Download,
}

impl fmt::Display for OnDenial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Self::Refuse { "refuse" } else { "download" })
    }
}

/// A node's own choices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodeSettings {
    /// How long to keep and serve each slot's lines. By default it is [`RETENTION`].
    pub retention: Duration,
    /// Whether it may say "available" on the ground of silence.
    pub silence: Silence,
    /// See [`OnDenial`].
    pub on_denial: OnDenial,
    /// How it seeds, if it is a builder.
    pub seeding: Seeding,
    /// Unsafe: decide on samples alone. It exists to show what the roll call prevents.
    #[cfg(feature = "unsafe-switches")]
    pub skip_roll_call: bool,
    /// Unsafe: accept columns without their fingerprints. It exists to show what they prevent.
    #[cfg(feature = "unsafe-switches")]
    pub skip_encoding_check: bool,
}

impl NodeSettings {
    /// Whether "available" waits for the roll call. Only the lab can make this false.
    pub(super) fn needs_roll_call(&self) -> bool {
        #[cfg(feature = "unsafe-switches")]
        if self.skip_roll_call {
            return false;
        }
        true
    }

    /// The function that builds and checks a column. Only the lab can make it skip the fingerprint.
    pub(super) fn column_check(&self) -> ColumnCheck {
        #[cfg(feature = "unsafe-switches")]
        if self.skip_encoding_check {
            return Line::from_data_without_fingerprint;
        }
        Line::from_data
    }
}

/// Extends the first half of a column to the whole of it, and checks that against the manifest.
pub(super) type ColumnCheck = fn(&Manifest, LineId, &[u8]) -> larkspur_grid::Result<Line>;

impl Default for NodeSettings {
    fn default() -> Self {
        let (retention, on_denial) = (RETENTION, OnDenial::default());
        Self {
            retention,
            silence: Silence::default(),
            on_denial,
            seeding: Seeding::Auto,
            #[cfg(feature = "unsafe-switches")]
            skip_roll_call: false,
            #[cfg(feature = "unsafe-switches")]
            skip_encoding_check: false,
        }
    }
}
