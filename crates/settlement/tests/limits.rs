//! What settlement is known not to withstand.

use larkspur_settlement::{SEATS, Signers};
use larkspur_wire::{Identity, PublicKey, Validator, ValidatorSet};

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
