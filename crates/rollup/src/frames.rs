//! Recognising what an OP Stack batcher puts, so that a gateway needs no setting to protect one.
//!
//! A batcher's payload is a zero byte and then frames. A frame is a channel ID of 16 bytes, a number
//! of 2, a length of 4, that much data, and a byte that is 0 or 1. Other bytes fit this layout to
//! their very end by a chance of about one in 2^47.

use bytes::Buf;

/// The most data in a frame that op-node can parse. It drops the whole payload of a longer one.
pub const OP_NODE_FRAME_BYTES_MAX: usize = 1_000_000;

/// The length of the data in the longest frame of `payload`, or `None` if it is not a batcher's.
pub fn longest_frame(payload: &[u8]) -> Option<usize> {
    let (mut rest, mut longest) = (payload.strip_prefix(&[0])?, 0);
    while !rest.is_empty() {
        let mut frame = rest.get(16 + 2..)?;
        let length = frame.try_get_u32().ok()? as usize;
        let [0 | 1, next @ ..] = frame.get(length..)? else { return None };
        (rest, longest) = (next, longest.max(length));
    }
    // A run of zeros would pass for empty frames.
    (longest > 0).then_some(longest)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(length: usize) -> Vec<u8> {
        [&[7; 18][..], &(length as u32).to_be_bytes(), &vec![9; length], &[1]].concat()
    }

    #[test]
    fn only_bytes_that_are_frames_to_their_end_are_a_batchers() {
        let frames = [vec![0], frame(5), frame(300), frame(0)].concat();
        assert_eq!(longest_frame(&frames), Some(300));
        let longer = [&frames[..], &[0]].concat();
        for other in [&frames[1..], &frames[..frames.len() - 1], &longer, &[0; 24], &[0], &[]] {
            assert_eq!(longest_frame(other), None);
        }
    }
}
