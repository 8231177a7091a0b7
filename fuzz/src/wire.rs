//! The protocol's decoders: whatever they accept has exactly one encoding.

use bytes::Bytes;
use larkspur_grid::{Axis, LineId};
use larkspur_wire::{
    Band, Channel, Cookie, Datagram, Ground, Heard, Hop, Listed, Message, Reason, Streamed,
    Verdict, Want,
};

use crate::fixture::{honest, population};

const TAG_BYTES: usize = 12;

pub fn datagram(input: &[u8]) {
    let Ok(datagram) = Datagram::decode(Bytes::copy_from_slice(input)) else { return };
    assert_eq!(datagram.encode(), input);
    match datagram {
        Datagram::Open(Message::Page(page)) => {
            _ = (page.header(honest().grid.manifest().context()), page.proven())
        }
        Datagram::FromPeer(authentic) => {
            let (sender, recipient) = (authentic.sender, authentic.sender);
            let channel = Channel { secret: [1; 32], chain: [0; 32], sender, recipient };
            assert_eq!(channel.verify(&authentic, 0), None, "a tag was guessed");
            let (slot, nonce) = (input[6].into(), u16::from_le_bytes([input[7], input[8]]));
            let covered = ..input.len() - TAG_BYTES;
            // A sender names the slot of its key, which in the roll call is the message's own.
            let mut sent = input[covered].to_vec();
            sent[6] = Channel::key_slot(slot, &authentic.message) as u8;
            assert_eq!(channel.encode(slot, nonce, &authentic.message)[covered], sent);
        }
        _ => {}
    }
}

pub fn datagrams() -> Vec<Vec<u8>> {
    let (population, fixtures) = (population(), honest());
    let request = Message::FetchPages { slot: 0, first: 0, count: 1 };
    let band = Band::new(fixtures.grid.manifest().context(), Axis::Column, 0);
    let Message::Piece(piece) = fixtures.piece(band, 0, Hop::ToMate) else { unreachable!() };
    let strands =
        vec![Listed { strand: 0, siblings: 1 }, Listed { strand: 9, siblings: Listed::WHOLE }];
    let messages = [
        Message::Want(Want {
            slot: 0,
            turn: 1,
            lane: 0,
            count: 2,
            ttl_ms: 200,
            wants_bitmap: true,
            strands,
        }),
        Message::Streamed(Streamed::new(&piece, 1, 1, false)),
        Message::Streamed(Streamed::new(&piece, Listed::WHOLE, 1, true)),
        Message::Spent { slot: 0, turn: 1, lane: 0, is_busy: true },
        Message::Has { slot: 0, lane: 0, strands: vec![0xff, 3].into() },
        fixtures.page(0, Hop::ToDistributor),
        fixtures.page(0, Hop::ToMate),
        Message::Piece(piece),
        fixtures.cells(LineId::new(Axis::Row, 0), 0, 2),
        Message::Seed(fixtures.strands[0].seeds().remove(0)),
        Message::RepairWindow {
            slot: 0,
            lane: 0,
            wanted: 2,
            settled_ms: 0,
            first: 1,
            have: vec![5].into(),
        },
        Message::Greet { slot: 0 },
        request.clone(),
    ];
    let authentic = messages.iter().map(|message| population.datagram(0, 1, 0, message));
    authentic
        .chain([Datagram::Request(Cookie::default(), request).encode()])
        .map(Vec::from)
        .collect()
}

pub fn verdict(input: &[u8]) {
    if let Ok(verdict) = Verdict::from_bytes(input) {
        assert_eq!(verdict.to_bytes(), input);
        assert_eq!(verdict.to_string().starts_with("available"), verdict.is_available());
    }
}

pub fn verdicts() -> Vec<Vec<u8>> {
    [0, 1].map(|slot| some_verdict(slot).to_bytes()).into()
}

/// "Available" in even slots, and "unavailable" in odd ones.
pub fn some_verdict(slot: u64) -> Verdict {
    let (reason, missing) = match slot % 2 {
        0 => (Reason::Available(Ground::Counted), vec![]),
        _ => (Reason::SamplesMissing, vec![LineId::new(Axis::Row, 1).position(2)]),
    };
    Verdict {
        slot,
        header: Some(honest().id),
        signed_header: Some(honest().header.into()),
        reason,
        missing,
        heard: Heard::default(),
    }
}
