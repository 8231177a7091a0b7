//! The body of a long answer, which has no time limit while it keeps coming.

use std::io::{self, Read};
use std::time::{Duration, Instant};

use crate::race::Progress;

/// How long an answer may take for each [`STRETCH_BYTES`].
const STRETCH_TIMEOUT: Duration = Duration::from_secs(60);
const STRETCH_BYTES: usize = 256 << 10;

/// Input that fails once it only drips, or is no longer wanted.
pub(crate) struct Download<'a, R> {
    input: R,
    progress: &'a Progress,
    /// When the present stretch began, and how many of its bytes have come.
    stretch: (Instant, usize),
}

impl<'a, R> Download<'a, R> {
    pub fn new(input: R, progress: &'a Progress) -> Self {
        Self { input, progress, stretch: (Instant::now(), 0) }
    }

    fn count(&mut self, bytes: usize, now: Instant) -> io::Result<usize> {
        self.stretch.1 += bytes;
        if self.stretch.1 >= STRETCH_BYTES {
            self.stretch = (now, 0);
        }
        let goes_on = self.progress.add(bytes) && now < self.stretch.0 + STRETCH_TIMEOUT;
        goes_on.then_some(bytes).ok_or(io::ErrorKind::TimedOut.into())
    }
}

impl<R: Read> Read for Download<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.input.read(buffer)?;
        self.count(bytes, Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_download_fails_when_it_drips_and_not_after_a_fixed_time() {
        let watched = Progress::default();
        let (progress, began) = (watched.clone(), Instant::now());
        let lasts = |bytes| {
            let mut download = Download::new((), &progress);
            (1..100)
                .all(|part| download.count(bytes, began + part * Duration::from_secs(10)).is_ok())
        };
        assert!(lasts(100_000) && !lasts(1));
    }
}
