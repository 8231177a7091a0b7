//! How long half of a full grid's columns take over a home link, whatever colluders do with the
//! requests that reach them. The custodians are scripted, and only the asker's downlink is a limit.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use larkspur_grid::{Axis, Grid, LineId, Side};
use larkspur_wire::{Band, Cells, Fetch, Keys, SecretKey};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::tuning::blobs::DOWNLINK_SHARE;
use crate::tuning::fetch::STAKE_FOR_BLOB;
use crate::tuning::ms;

const CONTEXT: Context = Context { bands: 128, ..Context::square([0; 32], 0, [0; 32], Side::FULL) };
const DOWN_BITS_PER_S: f64 = 50e6;
/// The time on that link of a proven pair, with all its headers.
const PAIR_TIME: Duration = Duration::from_micros(214);
const QUEUE: Duration = ms(100);
const CUSTODIANS: u32 = 78;

/// What a colluder sends of the `asked` pairs, when it has sent so many `before`, and how late.
type Conduct = fn(asked: usize, before: usize) -> (usize, Duration);

const CONDUCTS: [(&str, Conduct); 8] = [
    ("silent", |_, _| (0, ms(0))),
    ("passes its trial only", |asked, before| (if before == 0 { asked } else { 0 }, ms(0))),
    ("stops once it is trusted", |asked, before| (if before < 64 { asked } else { 0 }, ms(0))),
    ("sends half", |asked, _| (asked.div_ceil(2), ms(0))),
    ("sends all but one", |asked, _| (asked.max(2) - 1, ms(0))),
    ("sends all, but too late", |asked, before| (asked, ms(if before == 0 { 0 } else { 900 }))),
    ("is late once it is trusted", |asked, before| (asked, ms(if before < 32 { 0 } else { 900 }))),
    ("is always late", |asked, _| (asked, ms(600))),
];

struct Blob {
    header: Header,
    manifest: Arc<Manifest>,
    columns: Vec<Line>,
}

fn blob(length: usize) -> Blob {
    let grid = Grid::commit(CONTEXT, &vec![7; length]).unwrap();
    let header = Header::sign(&*KEYS, &CONTEXT, *grid.manifest().commitment());
    let columns = Band::all(&CONTEXT, Axis::Column).flat_map(Band::lines).map(|it| grid.line(it));
    Blob { header, manifest: grid.manifest().clone(), columns: columns.collect() }
}

static KEYS: LazyLock<SecretKey> = LazyLock::new(|| SecretKey::from_seed(&[1; 32]));

/// The time until half of the columns have passed, where 60% collude and 5% are down.
fn download(blob: &Blob, conduct: Conduct, seed: u64) -> Duration {
    let (mut rng, work) = (ChaCha8Rng::seed_from_u64(seed), &mut Work::default());
    let subject = Subject { context: CONTEXT, builder: KEYS.public(), header: None };
    let mut fetcher = Fetcher::new(subject, (DOWN_BITS_PER_S * DOWNLINK_SHARE) as u64, 0);
    fetcher.set_stake(STAKE_FOR_BLOB);
    fetcher.set_manifest(blob.header, blob.manifest.clone());
    let start = Time(0) + ms(1000);
    let mut bands: Vec<_> = Band::all(&CONTEXT, Axis::Column).collect();
    bands.shuffle(&mut rng);
    bands
        .into_iter()
        .flat_map(Band::lines)
        .for_each(|it| fetcher.want(start, it, Goal::Line, work));

    // Each custodian's lot, which gives its role, its round trip, and the pairs that it has sent.
    let custodian = |_| (rng.random::<f64>(), ms(rng.random_range(20..320)), 0);
    let mut custodians: Vec<_> = (0..128 * CUSTODIANS).map(custodian).collect();
    let (mut on_the_way, mut queued) = (BTreeMap::new(), VecDeque::new());
    let (mut now, mut link_clear_at, mut passed, mut serial) = (start, start, 0, 0);
    while passed < CONTEXT.side.half() {
        now = now + ms(1);
        assert!(now < start + ms(30_000), "only {passed} columns came");
        while let Some(next) = on_the_way.first_entry().filter(|it| *it.key() < (now, 0)) {
            let ((at, _), pair): ((Time, _), _) = next.remove_entry();
            if link_clear_at.since(at) < QUEUE && !rng.random_bool(0.01) {
                link_clear_at = link_clear_at.max(at) + PAIR_TIME;
                queued.push_back((link_clear_at, pair));
            }
        }
        while let Some((_, (line, first))) = queued.pop_front_if(|it| it.0 <= now) {
            let column: &Line = &blob.columns[usize::from(LineId::index(line))];
            let cells =
                Cells { slot: 0, line, first, count: 2, proven: column.prove(first, 2).into() };
            fetcher.receive(now, None, &Message::Cells(cells), &*KEYS, work).unwrap();
        }
        passed += fetcher.take_found(Axis::Column).len();
        fetcher.tick(now);
        while let Some(holders @ Holders::Of(band)) = fetcher.next_shortage() {
            let peers =
                (0..CUSTODIANS).map(|it| Validator(u32::from(band.index) * CUSTODIANS + it));
            peers
                .filter(|&it| fetcher.add_source(holders, it, None))
                .take(STAKE_FOR_BLOB.trials)
                .for_each(drop);
        }
        while let Some((peer, Message::Fetch(Fetch { line, first, count, .. }))) =
            fetcher.next_request()
        {
            let ((lot, round_trip, sent), asked) =
                (&mut custodians[peer.0 as usize], usize::from(count / 2));
            let (pairs, delay) = match *lot {
                _ if rng.random_bool(0.01) => continue,
                ..0.6 => conduct(asked, *sent),
                ..0.65 => continue,
                _ => (asked, ms(0)),
            };
            for pair in 0..pairs as u16 {
                let at = now + *round_trip + delay + 2 * PAIR_TIME * pair.into();
                serial += 1;
                on_the_way.insert((at, serial), (line, first + 2 * pair));
            }
            *sent += pairs;
        }
    }
    now.since(start)
}

/// The second of the `limits` is for colluders who send pairs that are no longer wanted.
fn assert_within(length: usize, limits: [Duration; 2]) {
    let blob = blob(length);
    let times = CONDUCTS.map(|(name, conduct)| {
        (name, (0..3).map(|seed| download(&blob, conduct, seed)).max().unwrap())
    });
    assert!(
        times.iter().all(|&(name, took)| took <= limits[usize::from(name.contains("late"))]),
        "{times:?}"
    );
}

/// A member begins by about 1 s, and gives up at 3.55 s.
#[test]
fn a_blob_that_can_be_held_comes_before_the_deadline() {
    assert_within(4 << 20, [ms(1900); 2]);
}

/// A member that confirms after its verdict has about 9 s. Only colluders who fill part of its link with
/// late pairs, as they could with any junk, make it take longer.
#[test]
fn a_full_blob_comes_before_the_slot_ends() {
    assert_within(32 << 20, [ms(8500), ms(10_000)]);
}
