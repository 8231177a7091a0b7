//! How values are written in JSON and TOML, and how an operator's text files are read.

pub mod file;
pub mod json;
