//! Settlement's checker: it takes nothing but the genuine certificates, proofs and openings.

use std::sync::LazyLock;

use larkspur_rollup::bundle::{Digest, Payload, pack};
use larkspur_settlement::{
    Checker, Listings, NitroCertificate, SecretKey, Signer, Signers, Statement, Subject, Term, abi,
    open_payload,
};
use larkspur_wire::{HeaderId, Validator};

use crate::tape::Tape;

const ANCHOR: [u8; 32] = [7; 32];

struct Genuine {
    term: Term,
    payload: Vec<u8>,
    listings: Listings,
    /// That of the listings' root, and that of a handover.
    certificates: [Vec<u8>; 2],
}

static GENUINE: LazyLock<Genuine> = LazyLock::new(|| {
    let key = |number: u32| SecretKey::from_seed(&[number as u8; 32]);
    let signer =
        |number| Signer { validator: Validator(number), key: key(number).public(), weight: 1 };
    let signers = Signers::new((0..13).map(signer).collect(), 13).unwrap();
    let [term, successor] = [1, 2].map(|number| signers.term([1; 32], number, 10 * number, 99));

    let (payload, mut blob) =
        (Vec::from_iter((0..700).map(|place| (place % 251) as u8)), Vec::new());
    pack(&[payload.clone(), vec![1], vec![2]].map(|bytes| Payload::new(bytes.into())), &mut blob);
    let listings = Listings::of_blob(15, 2, HeaderId([2; 32]), &blob);
    let certificates = [listings.subject(), Subject::Handover(successor)].map(|subject| {
        let statement = Statement { term: term.id(), subject };
        let signatures = (1..12).map(|number| (Validator(number), statement.sign(&key(number))));
        signers.certify(term, subject, &signatures.collect()).unwrap().to_bytes()
    });
    Genuine { term, payload, listings, certificates }
});

pub fn forge(input: &[u8]) {
    _ = (Signers::from_bytes(input), Statement::from_bytes(input), abi::parse_bytes(input));
    _ = Listings::from_bytes(input).map(|listings| listings.root());

    let Genuine { term, payload, listings, certificates } = &*GENUINE;
    let (mut tape, mut checker) = (Tape(input), Checker::new(*term));
    for genuine in certificates {
        let damaged = tape.damage(genuine);
        assert_eq!(checker.submit(&damaged, 0, ANCHOR).is_ok(), damaged == *genuine);
        assert_eq!(checker.submit(genuine, 0, ANCHOR).is_ok(), damaged != *genuine);
    }

    let digest = Digest::of(payload);
    let certificate = NitroCertificate { anchor: ANCHOR, proof: listings.prove(digest).unwrap() };
    let (proof, certificate) = (certificate.proof.to_bytes(), certificate.to_bytes());
    let damaged = tape.damage(&proof);
    assert_eq!(checker.verify_payload(digest, &damaged), damaged == proof);
    let damaged = tape.damage(&certificate);
    let framed = [&(damaged.len() as u64).to_be_bytes(), &damaged[..], input].concat();
    assert_eq!(checker.validate_certificate(&framed), damaged == certificate);
    _ = checker.validate_read_preimage(ANCHOR, 0, input);

    let offset = u64::from(tape.word() % 800);
    let opening = open_payload(payload, offset);
    let damaged = tape.damage(&opening);
    let expected = Vec::from_iter(payload.iter().copied().skip(offset as usize).take(32));
    let read = checker.read_payload(digest, offset, &proof, &damaged);
    assert_eq!(read.ok(), (damaged == opening).then_some(&expected[..]));
}

/// No damage, and one change to each of the five things in turn.
pub fn forgeries() -> Vec<Vec<u8>> {
    let change = |skipped| [vec![0; skipped], vec![1, 44, 1, 2]].concat();
    [0, 1, 2, 3, 6].map(change).into_iter().chain([Vec::new()]).collect()
}
