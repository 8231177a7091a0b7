//! A reader at full size, and colluders who send it one true pair of cells a second.

use larkspur_grid::{Column, Grid, LineId, Position, Row, Side, extend};
use larkspur_protocol::{Input, Machine, Output, Read, ReadError, Reader, ReaderSetup, View};
use larkspur_wire::{Cells, Cookie, Datagram, Fetch, Hop, Message};

use crate::support::{Fixtures, LINK, Population, ms};

const FULL: usize = 32 << 20;

/// How many seconds it takes to read the first `length` bytes. The builder has committed wrongly to
/// the first `spoilt` columns. Honest custodians have every other column, and serve it at once.
fn read(spoilt: u16, length: usize, patience_s: u64, drips: bool) -> Result<u64, ReadError> {
    let mut population = Population::new(10_000);
    (population.network.side, population.network.committee) = (Side::new(512).unwrap(), 400);
    population.chain.network = population.network;
    let mut bytes = vec![0; FULL];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    let mut cells = extend(population.network.side, &bytes).unwrap();
    for column in (0..spoilt).map(Column) {
        cells.cell_mut(Position { row: Row(511), column })[0] ^= 1;
    }
    let grid = Grid::commit_cells(population.context(0), FULL, cells).unwrap();
    let fixtures = Fixtures::committed_to(&population, &bytes, grid);
    let context = population.context(0);
    let band = |who: usize| {
        larkspur_wire::Band::assigned(
            &context,
            &population.keys[who].public(),
            larkspur_grid::Axis::Column,
        )
    };

    let (network, keys) = (population.network, population.keys[0].clone());
    let view = View::new(population.book.clone(), |_| true);
    let (slot, header) = (population.chain.slot(0), Some(fixtures.id));
    let start = slot.start + ms(5000);
    let mut reader = Reader::new(
        ReaderSetup { network, keys, view, link: LINK, secret: [3; 32] },
        Read { slot, header, bytes: 0..length, patience: ms(1000 * patience_s) },
    );
    let mut drops = (0..spoilt).flat_map(|column| {
        let fixtures = &fixtures;
        (0..128).map(move |pair| fixtures.cells(LineId::Column(Column(column)), 2 * pair, 2))
    });
    let mut now = start;
    loop {
        let mut answers = Vec::new();
        while let Some(Output::Send { to, bytes, .. }) = reader.poll(now) {
            let who = usize::from(to.port() - 1000);
            let mut say = |message| answers.push((to, Datagram::Open(message)));
            match Datagram::decode(bytes).unwrap() {
                _ if who % 5 >= 2 => {}
                Datagram::Request(_, Message::FetchPages { first, count, .. }) => {
                    (first..first + count)
                        .for_each(|it| say(fixtures.page(it.into(), Hop::ToAsker)));
                    answers.push((to, Datagram::Cookie(Cookie::default())));
                }
                Datagram::Request(_, Message::Fetch(fetch @ Fetch { line, bare, .. }))
                    if band(who).contains(line) && line.index() >= spoilt =>
                {
                    for first in fetch.pairs().map(|pair| 2 * pair as u16) {
                        let column = fixtures.grid.line(line);
                        let proven = match bare {
                            true => [column.cell(first), column.cell(first + 1)].concat(),
                            false => column.prove(first, 2),
                        };
                        say(Message::Cells(Cells {
                            slot: 0,
                            line,
                            first,
                            count: 2,
                            proven: proven.into(),
                        }));
                    }
                }
                _ => {}
            }
        }
        if let Some(outcome) = reader.take_outcome() {
            return outcome.map(|read| {
                assert!(read.bytes == bytes[..length]);
                now.since(start).as_secs()
            });
        }
        now = now + ms(10);
        if drips && now.since(start).as_millis().is_multiple_of(1000) {
            answers.extend(drops.next().map(|it| (population.address(2), Datagram::Open(it))));
        }
        for (from, datagram) in answers {
            reader.handle(now, Input::datagram(from, datagram.encode()));
        }
    }
}

#[test]
fn a_reader_rebuilds_spoilt_columns_from_the_others() {
    let outcomes = [read(1, 1000, 120, false), read(7, 7 << 17, 600, false)];
    println!("{outcomes:?}");
    assert!(outcomes.iter().all(Result::is_ok));
}

#[test]
fn a_drip_does_not_keep_a_reader_from_the_start_of_a_blob() {
    println!("{:?}", read(1, 1000, 120, true).unwrap());
}

#[test]
fn a_drip_does_not_keep_a_reader_from_a_payload_for_ten_minutes() {
    println!("{:?}", read(7, 7 << 17, 600, true).unwrap());
}
