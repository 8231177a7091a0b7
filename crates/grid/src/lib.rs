//! The blob, its erasure codes, its commitment and its fingerprints. Pure functions.
//!
//! A blob fills the top left quarter of a grid of [`Cells`] (see [`Layout`]). That is a square, unless
//! the blob is too long for one, and then it is taller (see [`Shape`]). A
//! Reed-Solomon [`code`] extends every row and column to twice its length. Committing to the
//! cells makes a [`Grid`], and its [`Manifest`]: the Merkle root of every [`Line`], and the
//! fingerprints with which the holder of one column can tell that it belongs to the same blob as
//! all others. The builder signs only the short [`Commitment`] to that manifest.
//!
//! The square and its line roots follow Al-Bassam, Sonnino and Buterin, *Fraud and Data
//! Availability Proofs* (2018). Fingerprints, which are of ZODA's family, replace their fraud proofs.
//!
//! Two more codes carry these to the custodians. The manifest travels as [`Pages`], and the
//! columns as pieces of [`Strand`]s (see [`StrandLayout`]). In both, any large enough subset will do.
//!
//! Only [`Grid`], [`extend`] and [`StrandEncoder`], which are the builder's, use more than one thread.
//!
//! # Example
//!
//! A builder commits to a blob. A sampler checks one cell, a custodian rebuilds a column from half
//! of its cells, and a reader gets the blob back from the parity columns alone.
//!
//! ```
//! use larkspur_grid::{Column, Context, Grid, Line, LineId, Side, rebuild_blob};
//!
//! let side = Side::new(16)?;
//! let context = Context::square([1; 32], 7, [2; 32], side);
//! let blob = b"a rollup's batch ".repeat(1000);
//! let grid = Grid::commit(context, &blob)?;
//! let manifest = grid.manifest();
//!
//! let id = LineId::Column(Column(11));
//! let column = grid.line(id);
//! let mut sample = column.prove(5, 1);
//! assert_eq!(manifest.verify(id, 5, 1, &sample)?.bytes(), column.cell(5));
//! sample[0] ^= 1;
//! assert!(manifest.verify(id, 5, 1, &sample).is_err());
//!
//! let odd_cells = (1..16).step_by(2).map(|row| (row, column.cell(row)));
//! assert_eq!(Line::rebuild(manifest, id, odd_cells)?.data(), column.data());
//!
//! let parity: Vec<Line> = (8..16).map(|it| grid.line(LineId::Column(Column(it)))).collect();
//! assert_eq!(rebuild_blob(manifest, &parity)?, blob);
//! # Ok::<(), larkspur_grid::Error>(())
//! ```

pub mod code;
mod commitment;
mod committer;
mod error;
mod fingerprint;
mod geometry;
mod grid;
mod hash;
mod inclusion;
mod layout;
mod line;
mod line_body;
mod manifest;
pub mod memo;
mod pages;
mod strand;
mod strand_encoder;
mod tree;

pub use commitment::{Commitment, Context};
pub use error::{Error, Result};
pub use geometry::{
    Axis, BLOB_BYTES_MAX, CELL_BYTES, Column, DATA_ROWS_MAX, LineId, Position, Row, Shape, Side,
};
pub use grid::{Cells, Grid, extend};
pub use hash::{Hash, ShortHash};
pub use inclusion::Inclusion;
pub use layout::{Layout, parity_columns};
pub use line::{Line, other_columns, rebuild_blob};
pub use manifest::{Manifest, VerifiedCells};
pub use pages::{
    Pages, check_page, page_bytes, page_count, pages_needed, pages_root, proven_page_bytes,
    verify_page,
};
pub use strand::{PIECE_BYTES_MAX, SQUARE_STRANDS_MAX, STRANDS_MAX, Strand, StrandLayout};
pub use strand_encoder::StrandEncoder;
pub use tree::ShortTree;
