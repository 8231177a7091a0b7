//! How values are written in JSON and TOML, and how an operator's text files are read.

pub mod file;
pub mod json;

/// The innermost cause of `error`, which is the one that says what happened.
pub fn root_cause(error: &dyn std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}
