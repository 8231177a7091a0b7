//! Reading the text files that an operator writes, however their editor saves them.

use std::io;
use std::path::Path;

/// Reads the file at `path` as [`decode`] does.
pub fn read(path: &Path) -> io::Result<String> {
    decode(&std::fs::read(path)?)
}

/// The text of `bytes`, which are UTF-8 unless a byte order mark says UTF-16. The mark is left out.
pub fn decode(bytes: &[u8]) -> io::Result<String> {
    match encoding_rs::UTF_8.decode(bytes) {
        (text, _, false) => Ok(text.into_owned()),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "is not text; save it as UTF-8")),
    }
}

/// `pem` without the blank lines and the spaces around lines that copying and pasting add.
pub fn tidy_pem(pem: &str) -> String {
    pem.lines()
        .map(str::trim)
        .filter(|line| !line.is_empty())
        .flat_map(|line| [line, "\n"])
        .collect()
}
