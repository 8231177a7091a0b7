//! The formats that a rollup relies on. They need no network and no disk.
//!
//! A [`bundle`] lays payloads out in a blob, a [`commitment`] names one of them, and a [`proof`] shows
//! a third party that it was published. [`frames`] recognises an OP Stack batcher's payloads.

pub mod bundle;
pub mod commitment;
pub mod frames;
pub mod proof;
