//! The formats that a rollup relies on. They need no network and no disk.
//!
//! A [`bundle`] lays payloads out in a blob, a [`commitment`] names one of them, and a [`proof`] shows
//! a third party that it was published. [`frames`] recognises an OP Stack batcher's payloads.
//! A [`namespace`] keeps one rollup's apart from the others.

pub mod bundle;
pub mod commitment;
mod digest;
pub mod frames;
pub mod namespace;
pub mod proof;
