//! How values are written in JSON and TOML, and how an operator's text files are read.

pub mod file;
pub mod json;
pub mod secret;

/// The innermost cause of `error`, which is the one that says what happened.
pub fn root_cause(error: &dyn std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}

/// `text` with its control characters spelt out, so that whoever has chosen it can neither begin a
/// line of a log nor give orders to a terminal.
pub fn escape_controls(text: &str) -> String {
    text.chars().fold(String::with_capacity(text.len()), |mut escaped, character| {
        match character.is_control() && character != '\t' {
            true => escaped.extend(character.escape_default()),
            false => escaped.push(character),
        }
        escaped
    })
}
