//! Rival designs, for comparison in the simulator only.
//!
//! `LARKSPUR_RIVAL` is a list like `seeding=tiles,bands=152,supply=0.37`. Each key is a field of
//! [`Rival`]. Without it, the protocol is the usual one.

use std::sync::LazyLock;
use std::time::Duration;

use crate::tuning::{COLUMN_BAND_WIDTH, RIPE_AT_LATEST};

/// The design that this process runs.
pub static RIVAL: LazyLock<Rival> = LazyLock::new(|| {
    let text = std::env::var("LARKSPUR_RIVAL").unwrap_or_default();
    let mut rival = Rival::default();
    for entry in text.split(',').filter(|entry| !entry.is_empty()) {
        let known = entry.split_once('=').and_then(|(key, value)| rival.set(key, value));
        assert!(known.is_some(), "LARKSPUR_RIVAL has a bad entry: {entry}");
    }
    rival
});

/// How columns get their data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seeding {
    /// The usual way.
    Strands,
    /// Cells go to row custodians, who decode their rows together and push them to the columns.
    Tiles,
    /// Cells go to column custodians, who fetch from each other.
    Pandas,
}

/// A design and its tuning.
#[derive(Clone, Copy, Debug)]
pub struct Rival {
    /// How columns get their data.
    pub seeding: Seeding,
    /// Columns in a band. Tiles need 2.
    pub width: u16,
    /// The share of the bands that is seeded, in 256ths. The fullest are taken.
    pub bands: usize,
    /// How many custodians each cell is given to, if there is time.
    pub copies: usize,
    /// The share of the network that works. Strands measure it; their rivals are told.
    pub supply: Option<f64>,
    /// When a node acts as if the data were out, at the latest.
    pub ripe: Duration,
    /// The share of its column at which a node starts to mend.
    pub mend_at: f64,
    /// The time between rounds of mending or fetching.
    pub gap: Duration,
    /// Mates asked in a round of mending.
    pub mend_mates: usize,
    /// The most pairs asked of each.
    pub mend_pairs: usize,
    /// Custodians to whom a dealer repeats each pair that a mate should have forwarded.
    pub backup: usize,
    /// The copies of each cell that a fetcher asks for at first. Each round doubles it.
    pub fetch_copies: usize,
    /// If set, custodians hold no sample requests, and the committee repeats them at this period.
    pub retry: Option<Duration>,
    /// The requests in each such round.
    pub retry_requests: usize,
    /// Pairs that a turncoat forwards to each row mate.
    pub turncoat_pairs: usize,
    /// Cores over which a builder spreads its sending.
    pub send_cores: u32,
    /// How long row completion is put off. It follows the verdict, and is slow to simulate.
    pub defer: Duration,
}

impl Default for Rival {
    fn default() -> Self {
        Self {
            seeding: Seeding::Strands,
            width: COLUMN_BAND_WIDTH,
            bands: 256,
            copies: 8,
            supply: None,
            ripe: RIPE_AT_LATEST,
            mend_at: 0.3,
            gap: Duration::from_millis(150),
            mend_mates: 8,
            mend_pairs: 16,
            backup: 1,
            fetch_copies: 1,
            retry: None,
            retry_requests: 400,
            turncoat_pairs: 1,
            send_cores: 1,
            defer: Duration::ZERO,
        }
    }
}

impl Rival {
    fn set(&mut self, key: &str, value: &str) -> Option<()> {
        let millis = || value.parse().ok().map(Duration::from_millis);
        match (key, value) {
            ("seeding", "strands") => self.seeding = Seeding::Strands,
            ("seeding", "tiles") => (self.seeding, self.width) = (Seeding::Tiles, 2),
            ("seeding", "pandas") => (self.seeding, self.width) = (Seeding::Pandas, 2),
            ("width", _) if self.seeding == Seeding::Pandas => self.width = value.parse().ok()?,
            ("bands", _) => self.bands = value.parse().ok()?,
            ("copies", _) => self.copies = value.parse().ok()?,
            ("supply", _) => self.supply = Some(value.parse().ok()?),
            ("ripe", _) => self.ripe = millis()?,
            ("mend_at", _) => self.mend_at = value.parse().ok()?,
            ("gap", _) => self.gap = millis()?,
            ("mend_mates", _) => self.mend_mates = value.parse().ok()?,
            ("mend_pairs", _) => self.mend_pairs = value.parse().ok()?,
            ("backup", _) => self.backup = value.parse().ok()?,
            ("fetch_copies", _) => self.fetch_copies = value.parse().ok()?,
            ("retry", _) => self.retry = Some(millis()?),
            ("retry_requests", _) => self.retry_requests = value.parse().ok()?,
            ("turncoat_pairs", _) => self.turncoat_pairs = value.parse().ok()?,
            ("send_cores", _) => self.send_cores = value.parse().ok()?,
            ("defer", _) => self.defer = millis()?,
            _ => return None,
        }
        Some(())
    }
}
