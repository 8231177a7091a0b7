//! Recognising what an OP Stack batcher puts, so that a gateway needs no setting to protect one.
//!
//! A batcher's payload is a zero byte and then frames. A frame is a channel ID of 16 bytes, a number
//! of 2, a length of 4, that much data, and a byte that is 0 or 1. Other bytes fit this layout to
//! their very end by a chance of about one in 2^47.

use bytes::Buf;

/// The most data in a frame that op-node can parse. It drops the whole payload of a longer one.
pub const OP_NODE_FRAME_BYTES_MAX: usize = 1_000_000;

/// The name of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameId {
    /// The ID of its channel, which is a compressed run of the rollup's blocks.
    pub channel: u128,
    /// Its place in that channel, from 0.
    pub number: u16,
}

/// A piece of a channel.
#[derive(Clone, Copy, Debug)]
pub struct Frame<'a> {
    /// Which piece it is.
    pub id: FrameId,
    /// Its part of the channel's bytes.
    pub data: &'a [u8],
}

/// The frames of `payload`, of which there is at least one, or `None` if it is not a batcher's.
pub fn frames(payload: &[u8]) -> Option<impl Iterator<Item = Frame<'_>>> {
    longest_frame(payload)?;
    let mut rest = &payload[1..];
    Some(std::iter::from_fn(move || take_frame(&mut rest)))
}

/// The length of the data in the longest frame of `payload`, or `None` if it is not a batcher's.
pub fn longest_frame(payload: &[u8]) -> Option<usize> {
    let (mut rest, mut longest) = (payload.strip_prefix(&[0])?, 0);
    while !rest.is_empty() {
        longest = longest.max(take_frame(&mut rest)?.data.len());
    }
    // A run of zeros would pass for empty frames.
    (longest > 0).then_some(longest)
}

fn take_frame<'a>(rest: &mut &'a [u8]) -> Option<Frame<'a>> {
    let id = FrameId { channel: rest.try_get_u128().ok()?, number: rest.try_get_u16().ok()? };
    let length = rest.try_get_u32().ok()? as usize;
    let (data, [0 | 1, next @ ..]) = rest.split_at_checked(length)? else { return None };
    *rest = next;
    Some(Frame { id, data })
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
