//! Each value has one encoding, on the wire and on disk. The bytes on the wire are pinned by
//! `spec/vectors`, whose datagrams are damaged here at random.

use bytes::Bytes;
use larkspur_grid::{Column, Position, Row};
use larkspur_wire::{
    Channel, Datagram, Ground, Header, HeaderId, Heard, Message, Reason, VERSION, Validator,
    Verdict,
};
use proptest::collection::vec;
use proptest::prelude::*;

const CHANNEL: Channel = Channel {
    secret: [0xaa; 32],
    chain: [0xbb; 32],
    sender: Validator(2),
    recipient: Validator(3),
};

/// The message in a peer's datagram.
fn peer_message(bytes: impl Into<Bytes>) -> Option<Message> {
    let Ok(Datagram::FromPeer(datagram)) = Datagram::decode(bytes.into()) else { return None };
    Some(datagram.message)
}

/// What is between the envelope and the tag of a peer's datagram.
fn body(message: &Message) -> Vec<u8> {
    let datagram = CHANNEL.encode(0x105, 7, message);
    datagram[9..datagram.len() - 12].to_vec()
}

/// The encoding of one message of each kind.
fn bodies() -> Vec<Vec<u8>> {
    let vectors = include_str!("../../../spec/vectors/datagram.json");
    let datagrams = vectors.split('"').filter_map(|it| hex::decode(it.strip_prefix("0x")?).ok());
    datagrams.filter_map(peer_message).map(|message| body(&message)).collect()
}

#[test]
fn every_kind_of_message_is_in_the_specification_and_has_a_vector() {
    let (table, bodies) = (include_str!("../../../spec/datagrams.md"), bodies());
    let template = CHANNEL.encode(0, 0, &Message::Greet { slot: 0 });
    for kind in 0..=u8::MAX {
        // Zeros are a valid value of every field, so a kind exists if some run of them parses.
        let datagram = |zeros| [&template[..9], &[kind], &vec![0; zeros]].concat();
        let exists = (0..400).any(|zeros| peer_message(datagram(zeros)).is_some());
        let is_specified = table.contains(&format!("| {kind} | `"));
        assert!(is_specified || !exists, "spec/datagrams.md lacks kind {kind}");
        let has_vector = bodies.iter().any(|body| body[0] == kind);
        assert_eq!(has_vector, exists, "kind {kind} in crates/vectors/src/cases/wire.rs");
    }
}

fn verdict() -> Verdict {
    Verdict {
        slot: 9,
        header: Some(HeaderId([0xdd; 32])),
        reason: Reason::SamplesMissing,
        missing: vec![Position { row: Row(3), column: Column(0x1ff) }],
        signed_header: None,
        heard: Heard { polled: 1, answered: 2, noes: 3, noes_allowed: 4 },
    }
}

#[test]
fn a_verdict_has_its_pinned_bytes() {
    let header = "dd".repeat(32);
    let text =
        format!("0900000000000000 01 {header} 05 01000000 02000000 03000000 04000000 01 0300 ff01");
    let pinned = hex::decode(text.replace(' ', "")).unwrap();
    assert_eq!(verdict().to_bytes(), pinned);
    assert_eq!(Verdict::from_bytes(&pinned), Ok(verdict()));

    let signed_header = Some(Header::from_bytes(&[6; Header::BYTES]).into());
    let pinned = [&pinned[..], &[6; Header::BYTES]].concat();
    assert_eq!(Verdict::from_bytes(&pinned), Ok(Verdict { signed_header, ..verdict() }));
}

#[test]
fn every_reason_keeps_its_code_in_the_log() {
    use Reason::*;
    let of_code = |code| {
        let mut bytes = verdict().to_bytes();
        bytes[41] = code;
        Verdict::from_bytes(&bytes).ok().map(|verdict| verdict.reason)
    };
    let [silence, held, counted] = [Ground::Silence, Ground::Held, Ground::Counted].map(Available);
    let first =
        [silence, held, NoHeader, Equivocation, BadEncoding, SamplesMissing, RollCallFailed];
    let pinned = first.into_iter().chain([Late, counted, ThinView, Denied, Unproven]);
    assert!((0..=u8::MAX).filter_map(of_code).eq(pinned));
}

#[test]
fn a_verdict_has_sampled_only_if_all_its_samples_came() {
    let has_sampled = |reason, verdict| Verdict { reason, ..verdict }.has_sampled();
    let whole = || Verdict { missing: Vec::new(), ..verdict() };
    for reason in [Reason::Unproven, Reason::RollCallFailed, Reason::Denied, Reason::ThinView] {
        assert!(has_sampled(reason, whole()), "{reason:?}");
    }
    assert!(!has_sampled(Reason::SamplesMissing, verdict()));
    assert!(!has_sampled(Reason::ThinView, verdict()));
    assert!(!has_sampled(Reason::ThinView, Verdict { header: None, ..whole() }));
    assert!(!has_sampled(Reason::Equivocation, whole()));
}

#[test]
fn available_without_a_header_is_not_a_verdict() {
    let nameless =
        Verdict { header: None, reason: Reason::Available(Ground::Counted), ..verdict() };
    assert!(Verdict::from_bytes(&nameless.to_bytes()).is_err());
}

/// `bytes` with a few of them changed, and with its end cut off or added to.
fn damaged(bytes: Vec<u8>) -> impl Strategy<Value = Vec<u8>> {
    let changes = vec((0..bytes.len(), prop_oneof![0..3u8, any::<u8>()]), 0..6);
    let length = prop_oneof![3 => Just(bytes.len()), 1 => 0..bytes.len() + 8];
    (changes, length).prop_map(move |(changes, length)| {
        let mut bytes = bytes.clone();
        changes.into_iter().for_each(|(place, byte)| bytes[place] = byte);
        bytes.resize(length, 1);
        bytes
    })
}

fn damaged_body() -> impl Strategy<Value = Vec<u8>> {
    proptest::sample::select(bodies()).prop_flat_map(damaged)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4096))]

    #[test]
    fn a_message_has_only_one_encoding(bytes in damaged_body()) {
        if let Some(message) = peer_message([vec![VERSION], vec![0; 8], bytes.clone(), vec![0; 12]].concat()) {
            prop_assert_eq!(body(&message), bytes);
        }
    }

    #[test]
    fn any_datagram_is_refused_or_encodes_to_itself(
        envelope in 0..9u8,
        rest in prop_oneof![vec(0..5u8, 0..24), vec(any::<u8>(), 0..1600), damaged_body()],
    ) {
        let bytes = Bytes::from([vec![VERSION, envelope], rest].concat());
        if let Ok(datagram) = Datagram::decode(bytes.clone()) {
            prop_assert_eq!(datagram.encode(), bytes);
        }
    }

    #[test]
    fn a_verdict_has_only_one_encoding(bytes in damaged(verdict().to_bytes())) {
        if let Ok(verdict) = Verdict::from_bytes(&bytes) {
            prop_assert_eq!(verdict.to_bytes(), bytes);
        }
    }

    #[test]
    fn any_verdict_reads_back(
        slot: u64,
        header: Option<[u8; 32]>,
        missing in vec(any::<(u16, u16)>(), 0..=Verdict::MISSING_MAX),
    ) {
        let position = |(row, column)| Position { row: Row(row), column: Column(column) };
        let (header, missing) = (header.map(HeaderId), missing.into_iter().map(position).collect());
        let verdict = Verdict { slot, header, missing, ..verdict() };
        prop_assert!(verdict.to_bytes().len() <= Verdict::BYTES_MAX);
        prop_assert_eq!(Verdict::from_bytes(&verdict.to_bytes()), Ok(verdict));
    }
}
