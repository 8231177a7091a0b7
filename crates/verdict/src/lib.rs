//! The rules by which a node may say that a blob is available.

mod ground;

pub use ground::{Ground, Silence};
