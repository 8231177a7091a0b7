//! The text of an answer that quotes a batch.
//!
//! The base64 is made chunk by chunk as it is sent, so the answer takes no more memory than the
//! batch for which that was claimed.

use std::ops::Range;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use larkspur_http::answers::Content;

/// Pieces of text, with the same batch in base64 between each two.
#[derive(Clone)]
pub(crate) struct Text {
    pub pieces: Vec<String>,
    pub batch: Bytes,
}

impl Text {
    fn encoded_length(&self) -> usize {
        self.batch.len().div_ceil(3) * 4
    }
}

impl Content for Text {
    fn length(&self) -> usize {
        let plain: usize = self.pieces.iter().map(String::len).sum();
        plain + (self.pieces.len() - 1) * self.encoded_length()
    }

    fn copy(&self, mut range: Range<usize>) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(range.len());
        // Which of the next `length` bytes are wanted.
        let mut pass = |length: usize| {
            let wanted = range.start.min(length)..range.end.min(length);
            range = range.start - wanted.start..range.end - wanted.end;
            wanted
        };
        for piece in &self.pieces {
            bytes.extend(&piece.as_bytes()[pass(piece.len())]);
            let wanted = pass(self.encoded_length());
            if !wanted.is_empty() {
                let end = self.batch.len().min(wanted.end.div_ceil(4) * 3);
                let groups = BASE64_STANDARD.encode(&self.batch[wanted.start / 4 * 3..end]);
                bytes.extend(&groups.as_bytes()[wanted.start % 4..][..wanted.len()]);
            }
        }
        bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_range_is_that_of_the_whole() {
        for (count, length) in (1..=3).flat_map(|count| (0..8).map(move |length| (count, length))) {
            let pieces = ["{a", "bcd", "}"].map(String::from)[..count].to_vec();
            let text = Text { pieces, batch: Bytes::from_iter(200..200 + length) };
            let whole = text.pieces.join(&BASE64_STANDARD.encode(&text.batch)).into_bytes();
            assert_eq!(text.length(), whole.len());
            for end in 0..=whole.len() {
                (0..=end).for_each(|start| assert_eq!(text.copy(start..end), whole[start..end]));
            }
        }
    }
}
