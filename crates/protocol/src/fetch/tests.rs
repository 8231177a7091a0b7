//! What a fetch costs when nobody has what it wants, and that it takes no damaged answer.

use larkspur_grid::{Axis, CELL_BYTES, Grid, LineId, Side};
use larkspur_wire::{Band, Cells, Datagram, Keys, SecretKey};

use super::*;

const SECOND: Duration = Duration::from_secs(1);

/// A fetch of two columns from the rows of a full grid, each of which has twenty mute custodians.
struct Search {
    fetcher: Fetcher,
    goal: Goal,
    now: Time,
}

impl Search {
    fn new() -> Self {
        let context = Context { bands: 128, ..Context::square([0; 32], 0, [0; 32], Side::FULL) };
        let subject = Subject { context, builder: PublicKey([0; 32]), header: None };
        let mut fetcher = Fetcher::new(subject, 10_000_000, 0);
        let bands = Band::all(&context, Axis::Row).flat_map(|band| [band; 20]);
        for (band, peer) in bands.zip(0..) {
            fetcher.add_source(Holders::Of(band), Validator(peer), None);
        }
        let (column, now) = (LineId::new(Axis::Column, 0), Time(0) + SECOND);
        fetcher.want(now, column, Goal::across, &mut Work::default());
        Self { fetcher, goal: Goal::across(column), now }
    }

    /// How often it wakes in the next `span`, and how many requests it makes.
    fn run_for(&mut self, span: Duration) -> (usize, usize) {
        let (end, mut wakes, mut requests) = (self.now + span, 0, 0);
        while let Some(at) = self.fetcher.wake_at().filter(|&at| at <= end) {
            self.now = self.now.max(at);
            self.fetcher.tick(self.now);
            wakes += 1;
            requests += std::iter::from_fn(|| self.fetcher.next_request()).count();
        }
        self.now = end;
        (wakes, requests)
    }
}

#[test]
fn a_goal_that_nobody_serves_is_only_probed_until_a_unit_comes() {
    let mut search = Search::new();
    search.run_for(2 * SECOND);
    let (wakes, requests) = search.run_for(10 * SECOND);
    assert!(wakes <= 200, "it woke {wakes} times");
    assert!((40..=170).contains(&requests), "it made {requests} requests");

    search.fetcher.add(search.now, search.goal, 0, &[0; 2 * CELL_BYTES], &mut Work::default());
    let (_, requests) = search.run_for(SECOND / 2);
    assert!(requests >= 256, "it made {requests} requests");
}

#[test]
fn a_pair_with_a_wrong_byte_anywhere_is_not_taken() {
    let context = Context::square([0; 32], 7, [0; 32], Side::MIN);
    let blob: Vec<_> = (0..context.side.capacity_bytes()).map(|at| (at % 251) as u8).collect();
    let (grid, keys) = (Grid::commit(context, &blob).unwrap(), SecretKey::from_seed(&[1; 32]));
    let header = Header::sign(&keys, &context, *grid.manifest().commitment());
    let (line, now, work) = (LineId::new(Axis::Column, 3), Time(0), &mut Work::default());
    let subject = Subject { context, builder: keys.public(), header: None };
    let mut fetcher = Fetcher::new(subject, 10_000_000, 0);
    fetcher.set_manifest(header, grid.manifest().clone());
    fetcher.want(now, line, Goal::Line, work);
    let mut is_taken = |datagram: Vec<u8>| {
        if let Ok(Datagram::Open(message)) = Datagram::decode(datagram.into()) {
            _ = fetcher.receive(now, None, &message, &keys, work);
        }
        fetcher.goals().any(|(_, share)| share > 0.0)
    };

    let proven = grid.line(line).prove(4, 2).into();
    let pair = Datagram::Open(Message::Cells(Cells { slot: 7, line, first: 4, count: 2, proven }));
    let pair = pair.encode().to_vec();
    for place in 0..pair.len() {
        let mut damaged = pair.clone();
        damaged[place] ^= 1;
        assert!(!is_taken(damaged), "byte {place}");
    }
    assert!(is_taken(pair));
}
