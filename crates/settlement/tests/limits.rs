//! What settlement is known not to withstand.

use larkspur_rollup::bundle::{Payload, pack};
use larkspur_settlement::{Listings, SEATS, Signers, open_payload};
use larkspur_wire::{HeaderId, Identity, PublicKey, Validator, ValidatorSet};

#[test]
#[ignore = "known bug open-11: BROKEN: 61% of the stake can forge a certificate"]
fn a_little_corruption_after_the_draw_makes_no_quorum() {
    let identity = |number: u32| Identity {
        validator: Validator(number),
        key: PublicKey(larkspur_settlement::keccak(&[&number.to_be_bytes()])),
    };
    let set = ValidatorSet::new(0, (0..10_000).map(identity)).unwrap();
    let (colluders, honest): (Vec<_>, Vec<_>) = Signers::weights(&set, &[1; 32], 0)
        .into_iter()
        .partition(|(validator, _)| validator.0 < 6000);
    let weight: u64 = colluders.iter().chain(&honest[..120]).map(|(_, weight)| weight).sum();
    assert!(6 * weight <= 5 * u64::from(SEATS), "BROKEN: 61% of the stake can forge a certificate");
}

/// A poster need not store its batch: it can post the certificate of any payload.
#[test]
#[ignore = "known bug settlement-25: BROKEN: Nitro's prover refuses the last read"]
fn each_read_of_nitros_replay_gives_a_byte() {
    let (payload, mut blob) = (Payload::new(vec![1; 64].into()), Vec::new());
    pack(std::slice::from_ref(&payload), &mut blob);
    let proof = Listings::of_blob(1, HeaderId([1; 32]), &blob).prove(payload.digest).unwrap();
    for offset in [0, 32, 64] {
        let opening = open_payload(&payload.bytes, offset);
        assert!(
            !proof.read(offset, &opening).unwrap().is_empty(),
            "BROKEN: Nitro's prover refuses the last read"
        );
    }
}
