//! What version 2 changes in the quotas and the pings.

use larkspur_grid::{Context, Side};
use larkspur_wire::streaming::may_ping;
use larkspur_wire::{Identity, Network, PublicKey, Quotas, Share, Validator, ValidatorSet, digest};

fn equals(count: u32, version: u8) -> ValidatorSet {
    let member = |number: u32| Identity {
        validator: Validator(number),
        key: PublicKey(digest("key", &[&number.to_le_bytes()])),
    };
    ValidatorSet::new(0, (0..count).map(member)).unwrap().with_version(version)
}

fn quotas(thousandths: u16, set: &ValidatorSet) -> Quotas {
    let colluders_max = Share::from_thousandths(thousandths).unwrap();
    Quotas::of(&Network { colluders_max, ..Network::full_size([0; 32]) }, set)
}

#[test]
fn quotas_shrink_only_for_many_equals_in_version_2() {
    let numbers = |thousandths, set| {
        let quotas = quotas(thousandths, &set);
        [quotas.sample_servers, quotas.member_sample_servers, quotas.assigned_servers]
    };
    assert_eq!(numbers(340, equals(10_000, 2)), [19, 38, 4]);
    assert_eq!(numbers(0, equals(10_000, 2)), [19, 38, 4]);
    for (thousandths, count, version) in [(600, 10_000, 2), (340, 10_000, 1), (340, 500, 2)] {
        assert_eq!(numbers(thousandths, equals(count, version)), [32, u64::MAX, 6]);
    }
}

#[test]
fn an_asker_is_as_likely_to_have_working_servers_whatever_the_colluders() {
    for thousandths in (0..=600).step_by(20) {
        let quotas = quotas(thousandths, &equals(10_000, 2));
        let honest = 0.95 - f64::from(thousandths) / 1000.0;
        assert!((1.0 - honest).powi(quotas.sample_servers as i32) < 1.1e-6, "{thousandths}");
        assert!(honest * quotas.assigned_servers as f64 > 2.09, "{thousandths}");
    }
}

#[test]
fn a_member_may_ping_a_few_hundred_whatever_the_crowd() {
    let landmarks = |version, crowd: u32| {
        let context = Context { version, ..Context::square([1; 32], 0, [2; 32], Side::FULL) };
        let all = (0..76 * crowd).map(|number| (Validator(number), (number / crowd) as u8));
        all.filter(|&custodian| may_ping(&context, Validator(9), custodian, crowd as usize)).count()
    };
    for crowd in [6, 78, 256] {
        assert!((310..450).contains(&landmarks(2, crowd)), "{crowd}");
        assert_eq!(landmarks(1, crowd), 76 * crowd as usize);
    }
    assert_eq!(landmarks(2, 5), 76 * 5);
}
