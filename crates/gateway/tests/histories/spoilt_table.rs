//! A gateway's real readers on real sockets, in real time, against scripted custodians.
//!
//! The builder has committed wrongly to the first column, which holds the table. Honest custodians
//! serve all the others, so the blob is available. One colluder has true cells of the first.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use larkspur_chain_view::state::NodeState;
use larkspur_chain_view::testing;
use larkspur_grid::{Column, Grid, LineId, Pages, Position, Row, Side, extend};
use larkspur_protocol::{AddressBook, Read};
use larkspur_rollup::bundle::{Payload, pack};
use larkspur_wire::{
    Cells, Certificate, Contact, Cookie, Datagram, Decision, Fetch, Header, Hop, Identity, Keys,
    Message, Network, Page, SecretKey, SlotBuilder, SlotInfo, Time, Validator, ValidatorSet,
};
use object_store::memory::InMemory;
use tokio::net::UdpSocket;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, interval, sleep, timeout};

use super::chain::NETWORK;
use crate::read_from_custodians;
use crate::retrieval::archive::Archive;
use crate::retrieval::custodians::{Custodians, Joined, Peers, ReadClass};
use crate::retrieval::index::VOLUME_SLOTS;
use crate::retrieval::ledger::Ledger;

const GET: ReadClass = ReadClass::Get(larkspur_http::Party::Client(0));
const VALIDATORS: u32 = 8;
const BITS_PER_S: u64 = 100_000_000;
const FIRST: LineId = LineId::Column(Column(0));
/// Some bytes that are not in the first column.
const SOUND: Range<usize> = 100_000..200_000;

struct Blob {
    grid: Grid,
    header: Header,
    pages: Pages,
}

impl Blob {
    fn pair(&self, line: LineId, first: u16, is_bare: bool) -> Message {
        let cells = self.grid.line(line);
        let proven = match is_bare {
            true => [cells.cell(first), cells.cell(first + 1)].concat(),
            false => cells.prove(first, 2),
        };
        Message::Cells(Cells { slot: 0, line, first, count: 2, proven: proven.into() })
    }

    fn answer(&self, request: Datagram) -> Vec<Datagram> {
        let page = |it| Page::new(Hop::ToAsker, 0, it, &self.header, &self.pages.page(it));
        match request {
            Datagram::Request(_, Message::FetchPages { first, count, .. }) => {
                let pages = (first..first + count).map(|it| Message::Page(page(it)));
                pages.map(Datagram::Open).chain([Datagram::Cookie(Cookie::default())]).collect()
            }
            Datagram::Request(_, Message::Fetch(fetch @ Fetch { line, bare, .. }))
                if matches!(line, LineId::Column(_)) && line != FIRST =>
            {
                fetch
                    .pairs()
                    .map(|it| Datagram::Open(self.pair(line, 2 * it as u16, bare)))
                    .collect()
            }
            _ => Vec::new(),
        }
    }
}

async fn serve(socket: UdpSocket, blob: Arc<Blob>) {
    let mut buffer = [0; 2048];
    while let Ok((length, from)) = socket.recv_from(&mut buffer).await {
        let request = Datagram::decode(Bytes::copy_from_slice(&buffer[..length])).unwrap();
        for answer in blob.answer(request) {
            _ = socket.send_to(&answer.encode(), from).await;
        }
    }
}

/// Sends each reader that has asked it anything one true pair of the first column every 700 ms.
async fn drip(socket: UdpSocket, blob: Arc<Blob>) {
    let (mut readers, mut ticks) =
        (HashMap::<SocketAddr, u16>::new(), interval(Duration::from_millis(700)));
    let mut buffer = [0; 2048];
    loop {
        tokio::select! {
            Ok((_, from)) = socket.recv_from(&mut buffer) => {
                readers.entry(from).or_default();
            }
            _ = ticks.tick() => for (reader, sent) in readers.iter_mut().filter(|it| *it.1 < 32) {
                let pair = Datagram::Open(blob.pair(FIRST, 2 * *sent, false));
                (_, *sent) = (socket.send_to(&pair.encode(), reader).await, *sent + 1);
            },
        }
    }
}

/// A network, the chain's decision on a full blob, that blob and its bytes.
fn publish() -> (Network, Arc<Decision>, Arc<Blob>, Vec<u8>) {
    let network = Network { side: Side::new(128).unwrap(), ..NETWORK };
    let key = |number: u32| SecretKey::from_seed(&[number as u8; 32]);
    let identity = |number| Identity { validator: Validator(number), key: key(number).public() };
    let validators = Arc::new(ValidatorSet::new(0, (0..VALIDATORS).map(identity)).unwrap());
    let builder = SlotBuilder { key: key(0).public(), ..testing::BUILDER };
    let info = Arc::new(SlotInfo { validators, builder, ..testing::slot(0, Time(0)) });

    let (context, mut bytes) = (info.context(&network), vec![1; network.side.capacity_bytes()]);
    pack(&[Payload::new("a batch".into())], &mut bytes);
    let mut cells = extend(network.side, &bytes).unwrap();
    cells.cell_mut(Position { row: Row(127), column: Column(0) })[0] ^= 1;
    let grid = Grid::commit_cells(context, bytes.len(), cells).unwrap();
    let header = Header::sign(&key(0), &context, *grid.manifest().commitment());
    let blob = Arc::new(Blob { pages: Pages::new(grid.manifest()), grid, header });
    let accepted = Some(Certificate { header: header.id(&context), votes: Vec::new() });
    let decision = Arc::new(Decision { info, previous: None, accepted });
    (network, decision, blob, bytes)
}

/// A socket for each validator, and the list of them.
async fn bind_all() -> (Vec<UdpSocket>, Arc<AddressBook>) {
    let (mut sockets, mut contacts) = (Vec::new(), Vec::new());
    for validator in (0..VALIDATORS).map(Validator) {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        contacts.push(Contact { validator, address: socket.local_addr().unwrap() });
        sockets.push(socket);
    }
    (sockets, Arc::new(AddressBook::new(contacts)))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_that_starts_with_wrong_addresses_goes_on_at_the_right_ones() {
    let (network, decision, blob, bytes) = publish();
    let ((_silent, wrong), (sockets, right)) = (bind_all().await, bind_all().await);
    let _custodians = JoinSet::from_iter(sockets.into_iter().map(|it| serve(it, blob.clone())));
    // A node in `gateway.nodes` lies, or all the peers of a validator have moved.
    for lists in [vec![wrong.clone(), right.clone()], Vec::new()] {
        let state = NodeState::default();
        state.update(|it| (it.peers, it.peer_lists) = (wrong.clone(), lists));
        let readers = Peers::new(network, state.clone(), BITS_PER_S);
        let find = async {
            sleep(Duration::from_millis(500)).await;
            state.set_peers(right.clone());
        };
        let read = tokio::join!(readers.read(GET, &decision, SOUND), find).0;
        assert!(read.expect("the first read succeeds").bytes == bytes[SOUND]);
    }
}

/// With a 32nd of the link, the long read would take a minute. It has 30 s, and needs about 5.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_gets_the_share_of_the_link_that_others_leave() {
    let ((network, decision, blob, bytes), (sockets, peers)) = (publish(), bind_all().await);
    let state = NodeState::default();
    state.set_peers(peers);
    let readers = Peers::new(network, state, 8_000_000);
    let read = async |bytes, after_ms| {
        sleep(Duration::from_millis(after_ms)).await;
        readers.read(GET, &decision, bytes).await
    };
    let short = join_all((0..31).map(|_| read(SOUND.start..SOUND.start + 1, 0)));
    let open = async {
        sleep(Duration::from_secs(1)).await;
        JoinSet::from_iter(sockets.into_iter().map(|it| serve(it, blob.clone())))
    };
    let (_, long, _custodians) = tokio::join!(short, read(SOUND.start..bytes.len(), 500), open);
    assert!(long.expect("the long read succeeds").bytes == bytes[SOUND.start..]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_colluder_who_drips_does_not_keep_an_available_slot_out_of_the_ledger() {
    let (network, decision, blob, bytes) = publish();
    let info = &decision.info;
    for is_control in [true, false] {
        let (mut custodians, mut contacts) = (JoinSet::new(), Vec::new());
        for validator in (0..VALIDATORS).map(Validator) {
            let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
            contacts.push(Contact { validator, address: socket.local_addr().unwrap() });
            match validator.0 == 0 && !is_control {
                true => custodians.spawn(drip(socket, blob.clone())),
                false => custodians.spawn(serve(socket, blob.clone())),
            };
        }
        let (peers, state) = (Arc::new(AddressBook::new(contacts)), NodeState::default());
        state.set_peers(peers.clone());
        state.decide(&decision).unwrap();

        let (patience, began) = (Duration::from_secs(60), Instant::now());
        let read = Read { slot: info.clone(), header: decision.header(), bytes: 0..4096, patience };
        let read =
            spawn_blocking(move || read_from_custodians(network, peers, BITS_PER_S, read, drop));
        let read = read.await.unwrap().unwrap().expect("set-up: a patient reader gets the table");
        assert!(read.bytes == bytes[..4096]);
        let took = began.elapsed();

        let archive = Archive::new(Arc::new(InMemory::new()), network);
        let readers = Arc::new(Peers::new(network, state.clone(), BITS_PER_S));
        let ledger = Ledger::new(archive, state, readers, VOLUME_SLOTS);
        let is_entered =
            timeout(Duration::from_secs(120), ledger.enter(&decision)).await == Ok(true);
        let what = if is_control { "the control failed" } else { "BROKEN" };
        assert!(
            is_entered,
            "{what}: a patient reader took {took:.1?}, and the gateway has no record after 120 s"
        );
    }
}

/// Together they need over 13 s of the link, and a read for a put has 12 s at first.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_that_share_a_slow_link_do_not_all_run_out_of_time() {
    let ((network, decision, blob, _), (sockets, peers)) = (publish(), bind_all().await);
    let _custodians = JoinSet::from_iter(sockets.into_iter().map(|it| serve(it, blob.clone())));
    let state = NodeState::default();
    state.set_peers(peers);
    let readers = Peers::new(network, state, 5_000_000);
    let reads = (0..8).map(|_| readers.read(ReadClass::Put, &decision, 1 << 20..2 << 20));
    assert!(join_all(reads).await.iter().all(Result::is_ok));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_list_of_ipv4_addresses_does_not_keep_a_read_from_custodians_on_ipv6() {
    let Ok(socket) = UdpSocket::bind("[::1]:0").await else { return };
    let ((network, decision, blob, _), (_silent, wrong)) = (publish(), bind_all().await);
    let address = socket.local_addr().unwrap();
    let right = (0..VALIDATORS).map(|it| Contact { validator: Validator(it), address }).collect();
    let (_custodian, state) = (JoinSet::from_iter([serve(socket, blob)]), NodeState::default());
    let lists = vec![wrong.clone(), Arc::new(AddressBook::new(right))];
    state.update(|it| (it.peers, it.peer_lists) = (wrong, lists));
    let readers = Peers::new(network, state, BITS_PER_S);
    assert!(readers.read(GET, &decision, SOUND).await.is_ok());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_in_turn_and_joined_reads_get_their_own_bytes_and_no_spoilt_column_is_provable() {
    let ((network, decision, blob, bytes), (sockets, peers)) = (publish(), bind_all().await);
    let _custodians = JoinSet::from_iter(sockets.into_iter().map(|it| serve(it, blob.clone())));
    let state = NodeState::default();
    state.set_peers(peers);
    let readers = Joined::new(Peers::new(network, state, BITS_PER_S));
    let read = async |place: Range<usize>| {
        let excerpt = readers.excerpt(ReadClass::Put, &decision, place.clone()).await.unwrap();
        assert!(excerpt.bytes == bytes[place.start..place.end.min(bytes.len())]);
        excerpt.is_provable
    };
    for place in [SOUND, SOUND, 500_000..900_000, 2_000_000..3_000_000] {
        assert!(read(place).await);
    }
    let together = [300_000..400_000, SOUND, 150_000..300_000, 600_000..600_001].map(read);
    assert_eq!(join_all(together).await, [true; 4]);
    assert!(!read(0..200_000).await && read(SOUND).await);
}
