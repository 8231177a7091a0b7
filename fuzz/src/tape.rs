//! A fuzzer's input, read as a run of choices. Past its end every choice is zero.

pub struct Tape<'a>(pub &'a [u8]);

impl<'a> Tape<'a> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    pub fn array<const N: usize>(&mut self) -> [u8; N] {
        std::array::from_fn(|_| self.byte())
    }

    pub fn word(&mut self) -> u16 {
        u16::from_le_bytes(self.array())
    }

    /// Up to `count` bytes.
    pub fn take(&mut self, count: usize) -> &'a [u8] {
        self.0.split_off(..count.min(self.0.len())).unwrap_or_default()
    }

    /// `genuine`, with a few changes or none. No fuzzer would find such bytes by itself.
    pub fn damage(&mut self, genuine: &[u8]) -> Vec<u8> {
        let mut bytes = genuine.to_vec();
        for _ in 0..self.byte() % 4 {
            let (place, value) = (usize::from(self.word()) % (bytes.len() + 1), self.byte());
            match value {
                0 => bytes.truncate(place),
                1 => bytes.extend_from_within(place..),
                _ => bytes.get_mut(place).into_iter().for_each(|byte| *byte ^= value),
            }
        }
        bytes
    }
}
