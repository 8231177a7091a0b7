//! A reader, the only holder of a blob, and colluders who serve the manifest and nothing else.

use std::net::SocketAddr;

use larkspur_grid::{Column, Grid, LineId, Position, Row, Side, extend};
use larkspur_protocol::{Input, Machine, Output, Read, ReadError, Reader, ReaderSetup, View};
use larkspur_wire::{Cookie, Datagram, Fetch, Ground, Hop, Message, Reason};

use crate::support::{Fixtures, LINK, Population, TestNet, blob, ms};

/// Reads the whole blob for ten minutes. If the builder `spoils`, it has committed wrongly to the
/// rows and to the first column. Over half of the columns pass all the same.
fn read(spoils: bool) -> Result<Vec<u8>, ReadError> {
    let mut population = Population::new(320);
    population.network.side = Side::new(32).unwrap();
    population.chain.network = population.network;
    let mut net = TestNet::new(population);
    let population = net.population.clone();
    let colludes = |who| who % 5 >= 2;
    let holder = population
        .committee(0)
        .into_iter()
        .find(|&who| !colludes(who) && population.column_band(who, 0).index > 0)
        .unwrap();
    let (side, own) = (population.network.side, population.column_band(holder, 0));
    let is_spoilt = |it: u16| spoils && it == 0;
    let mut cells = extend(side, &blob(0)).unwrap();
    for column in (0..32).filter(|&it| is_spoilt(it)).map(Column) {
        cells.cell_mut(Position { row: Row(31), column })[0] ^= 1;
    }
    // With a sound row, the holder gives itself away after 106 s, when its repair has cut that row.
    let rows = extend(side, &blob(u8::from(spoils))).unwrap();
    let grid = Grid::commit_axes(population.context(0), blob(0).len(), rows, cells).unwrap();
    let fixtures = Fixtures::committed_to(&population, &blob(0), grid);
    net.start_node(holder, |_| true);
    net.begin(0);
    fixtures
        .manifest()
        .chain(fixtures.columns(own))
        .for_each(|page| net.say(population.builder, holder, page));
    // Colluders serve this member all that it asks for, and nobody else anything.
    while net.now < population.chain.start_of(0) + ms(5000) {
        net.run_for(ms(10));
        for sent in std::mem::take(&mut net.sent) {
            let Some(who) = population.at(sent.to).filter(|&it| colludes(it)) else { continue };
            match sent.message() {
                Some(Message::Ask { position, .. }) => {
                    net.say(who, holder, fixtures.sample(position));
                }
                Some(Message::Fetch(fetch @ Fetch { line: LineId::Column(column), .. }))
                    if !is_spoilt(column.0) =>
                {
                    let pair = |it| fixtures.cells(fetch.line, 2 * it as u16, 2);
                    fetch.pairs().for_each(|it| net.say(who, holder, pair(it)));
                }
                _ => {}
            }
        }
    }
    assert_eq!(net.verdict(holder, 0).unwrap().reason, Reason::Available(Ground::Held));

    let (network, keys) = (population.network, population.keys[0].clone());
    let view = View::new(population.book.clone(), |_| true);
    let (slot, header) = (population.chain.slot(0), Some(fixtures.id));
    let mut reader = Reader::new(
        ReaderSetup { network, keys, view, link: LINK, secret: [3; 32] },
        Read { slot, header, bytes: 0..blob(0).len(), patience: ms(600_000) },
    );
    let address = SocketAddr::from(([192, 0, 2, 1], 1));
    loop {
        let mut answers = Vec::new();
        while let Some(Output::Send { to, bytes, .. }) = reader.poll(net.now) {
            let who = population.at(to).unwrap();
            match Datagram::decode(bytes.clone()).unwrap() {
                _ if who == holder => net.deliver(address, holder, bytes),
                Datagram::Request(_, Message::FetchPages { first, count, .. }) if colludes(who) => {
                    let page = |it| Datagram::Open(fixtures.page(usize::from(it), Hop::ToAsker));
                    answers.push((to, Datagram::Cookie(Cookie::default()).encode()));
                    answers.extend((first..first + count).map(|it| (to, page(it).encode())));
                }
                _ => {}
            }
        }
        if let Some(outcome) = reader.take_outcome() {
            return outcome.map(|it| it.bytes);
        }
        net.run_for(ms(10));
        let from_holder = net.take_sent(address).into_iter();
        answers.extend(from_holder.map(|it| (population.address(holder), it.bytes)));
        answers
            .into_iter()
            .for_each(|(from, it)| reader.handle(net.now, Input::datagram(from, it)));
        net.sent.clear();
    }
}

#[test]
fn a_reader_finds_the_only_holder() {
    assert_eq!(read(false).map(|it| it == blob(0)), Ok(true));
}

#[test]
fn a_reader_finds_the_only_holder_of_a_blob_whose_first_column_is_spoilt() {
    assert_eq!(read(true).map(|it| it == blob(0)), Ok(true));
}
