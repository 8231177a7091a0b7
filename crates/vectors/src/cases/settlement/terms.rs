//! The draw of signers, and true and forged certificates.

use larkspur_settlement::{SecretKey, Subject, Term};
use serde_json::{Value, json};

use super::{ANCHOR, EXPIRY, HEADER, Office, overwritten};
use crate::cases::{CONTEXT, seed_of, spelt};
use crate::file::Plan;
use crate::input::hex;
use crate::run::settlement::owner;

/// Where the parts of a root's certificate begin.
const SUBJECT: usize = 202;
const SIGNATURE: usize = SUBJECT + 73;
const COUNT: usize = SIGNATURE + 192;
const ABSENTEES: usize = COUNT + 2;
const ABSENTEE_BYTES: usize = 106;

pub fn signers() -> Plan {
    let registered = |secret, chain, number| {
        let registration = SecretKey::from_seed(&seed_of(secret)).register(chain, &owner(number));
        json!({"key": hex(registration.key), "possession": hex(registration.possession.0)})
    };
    let mut plan = Plan::new(json!({
        "chain": hex(CONTEXT.chain),
        "randomness": hex(CONTEXT.randomness),
        "number": 3,
        "first_slot": 300,
        "expiry": EXPIRY,
        "stakes": [[1, 10], [1, 9], [1, 41]],
        "registrations": Vec::from_iter((0..3).map(|number| registered(number, &CONTEXT.chain, number))),
    }));
    plan.valid("a small set signs whole, by stake", json!({}));
    plan.valid("under a sixth has no key", json!({"/registrations/1": null}));
    for (name, stakes) in [
        ("400 validators are not drawn", json!([[399, 1], [1, 50]])),
        ("401 are drawn", json!([[401, 1]])),
        ("a rich validator's seats are one weight", json!([[1000, 1], [2, 5000]])),
    ] {
        plan.valid(name, json!({"/stakes": stakes, "/registrations": null}));
    }

    // Validator 0 has a sixth of the stake, so there is no quorum if its key does not count.
    let mut keyless = |name, set| plan.invalid("no_quorum", name, set);
    let other = registered(2, &CONTEXT.chain, 2);
    let mut negative = SecretKey::from_seed(&seed_of(2)).public().to_bytes();
    negative[0] ^= 0x20;
    let rogue = json!({"key": hex(negative), "possession": other["possession"]});
    let infinity = json!({"key": spelt("c0 00*47"), "possession": spelt("c0 00*95")});
    keyless("a sixth has no key", json!({"/registrations/0": null}));
    keyless("a rogue key, which cancels another's", json!({"/registrations/0": rogue}));
    keyless("another validator's registration", json!({"/registrations/0": other}));
    keyless(
        "a registration on another chain",
        json!({"/registrations/0": registered(0, &[9; 32], 0)}),
    );
    keyless("the key infinity", json!({"/registrations/0": infinity}));
    keyless("a key outside the subgroup", json!({"/registrations/0/key": spelt("80 00*46 04")}));
    plan
}

fn root(slot: u64) -> Subject {
    Subject::Root { slot, header: HEADER, root: [0x52; 32] }
}

fn only(certificate: impl AsRef<[u8]>) -> Value {
    json!({"/certificate": hex(certificate)})
}

/// The changes for a contract that begins with `term`.
fn under(term: &Term, certificate: Vec<u8>) -> Value {
    json!({"/first_term": hex(term.to_bytes()), "/certificate": hex(certificate)})
}

pub fn submit() -> Plan {
    let office = Office::small(1);
    let mut plan = Plan::new(json!({
        "first_term": hex(office.term.to_bytes()),
        "earlier": [],
        "anchor": hex(ANCHOR),
        "now": EXPIRY,
        "certificate": hex(office.certify(root(150), &[0, 3])),
    }));
    quorums(&mut plan, &office);
    forgeries(&mut plan, &office);
    successions(&mut plan, &office);
    plan.sweeping(&["/certificate"])
}

fn quorums(plan: &mut Plan, office: &Office) {
    let without = |absent: &[u32]| only(office.certify(root(150), absent));
    plan.valid("a root", json!({}));
    plan.valid("nobody is absent", without(&[]));
    plan.valid("the last signer is absent", without(&[6]));
    plan.valid("the least quorum", without(&[0, 1, 3]));
    plan.invalid("no_quorum", "exactly five sixths, with a seat that has no key", without(&[4]));
    plan.invalid("no_quorum", "six of seven signers, with a minority of the weight", without(&[2]));

    let lone = Office::new(1, &[u64::MAX], u64::MAX);
    plan.valid(
        "one signer with the greatest stake",
        under(&lone.term, lone.certify(root(150), &[])),
    );
    // Absentees that are spread evenly share the fewest siblings, and so cost the most gas.
    let full = Office::new(1, &[1; 400], 400);
    let spread = |count: u32| {
        let absent = Vec::from_iter((0..count).map(|index| index * 400 / count));
        under(&full.term, full.certify(root(150), &absent))
    };
    for count in [0, 20, 66] {
        plan.valid(&format!("{count} of 400 are absent"), spread(count));
    }
    plan.invalid("no_quorum", "67 of 400 are absent", spread(67));
}

fn forgeries(plan: &mut Plan, office: &Office) {
    let genuine = office.certify(root(150), &[0, 3]);
    let with = |place, part: &[u8]| only(overwritten(&genuine, place, part));
    let minority = office.certify(root(150), &[2]);
    let (first, second) = genuine[ABSENTEES..][..2 * ABSENTEE_BYTES].split_at(ABSENTEE_BYTES);
    let unanimous = [&minority[..COUNT], &[0, 0]].concat();

    let mut wrong = |name, set| plan.invalid("wrong_signature", name, set);
    wrong("a minority's signatures, with nobody named as absent", only(&unanimous));
    wrong("a false root under a true signature", with(SUBJECT + 41, &[0x66; 32]));
    wrong("the signature infinity, as the EVM writes it", with(SIGNATURE, &[0; 192]));
    wrong("the signature infinity", with(SIGNATURE, &overwritten(&[0; 192], 0, &[0x40])));
    // The next contracts trust the same keys, in a term that differs in one field.
    let replayed = |term: Term| under(&term, overwritten(&genuine, 0, &term.to_bytes()));
    let elsewhere = Term { chain: [9; 32], ..office.term };
    wrong("a signature from another chain", replayed(elsewhere));
    wrong("a signature from another term", replayed(Term { number: 2, ..office.term }));
    let cancelled = Term { key_sum: first[10..].try_into().expect("a key"), ..office.term };
    let nothing = overwritten(&office.certify(root(150), &[0]), SIGNATURE, &[0; 192]);
    let nothing = overwritten(&nothing, 0, &cancelled.to_bytes());
    wrong("keys that add up to infinity, with the signature infinity", under(&cancelled, nothing));

    plan.invalid("unknown_term", "a replay on another chain", under(&elsewhere, genuine.clone()));
    let forger = Office::new(1, &[60], 60);
    plan.invalid("unknown_term", "a forger's own term", only(forger.certify(root(150), &[])));

    let mut unproven = |name, set| plan.invalid("wrong_root", name, set);
    unproven("a rogue key as an absentee's", with(ABSENTEES + 10, &office.term.key_sum));
    unproven(
        "an absentee's weight is understated",
        only(overwritten(&minority, ABSENTEES + 9, &[1])),
    );
    unproven("a sibling too few", only(&genuine[..genuine.len() - 32]));
    unproven("a sibling too many", only([&genuine[..], &[0; 32]].concat()));
    unproven("a sibling with no absentee", only([&unanimous[..], &[0; 32]].concat()));

    let mut malformed = |name, set| plan.invalid("malformed", name, set);
    malformed("an absentee twice", with(ABSENTEES, &[first, first].concat()));
    malformed("absentees out of order", with(ABSENTEES, &[second, first].concat()));
    malformed("an absentee past the last signer", with(ABSENTEES + ABSENTEE_BYTES, &[0, 7]));
    malformed("an unknown subject", with(SUBJECT, &[2]));
    malformed("a byte too many", only([&genuine[..], &[0]].concat()));
    for length in [0, SUBJECT, SUBJECT + 1, SIGNATURE, COUNT + 1, ABSENTEES] {
        plan.invalid("malformed", &format!("only {length} bytes"), only(&genuine[..length]));
    }
}

fn successions(plan: &mut Plan, first: &Office) {
    let (second, third) = (Office::small(2), Office::small(3));
    let handover = |from: &Office, to: Term| from.certify(Subject::Handover(to), &[1]);
    let (to_second, to_third) = (handover(first, second.term), handover(&second, third.term));
    let after = |handovers: usize, certificate: Vec<u8>| {
        let earlier = &[hex(&to_second), hex(&to_third)][..handovers];
        json!({"/earlier": earlier, "/certificate": hex(certificate)})
    };
    let signed = |office: &Office, slot| office.certify(root(slot), &[]);
    let when_expired = |mut set: Value| {
        set["/now"] = json!(first.term.expiry);
        set
    };

    plan.valid("a handover", only(&to_second));
    plan.valid("a second handover", after(1, to_third.clone()));
    plan.valid("the new term's first slot", after(1, signed(&second, 200)));
    plan.valid("the old term's last slot, after its handover", after(1, signed(first, 199)));
    plan.valid("the first term's last slot, after two handovers", after(2, signed(first, 199)));
    plan.valid("the second term's slot, after two handovers", after(2, signed(&second, 299)));
    plan.valid("a term with no successor goes on signing", after(0, signed(first, 900)));
    plan.valid("the last second of a term", json!({"/now": first.term.expiry - 1}));
    plan.valid("the new term outlives the old", when_expired(after(1, signed(&second, 200))));

    plan.invalid("expired", "a root at the expiry", when_expired(json!({})));
    plan.invalid("expired", "a handover at the expiry", when_expired(only(&to_second)));
    plan.invalid(
        "expired",
        "the old term at its expiry",
        when_expired(after(1, signed(first, 199))),
    );
    let late = when_expired(after(2, signed(first, 199)));
    plan.invalid("expired", "the first term at its expiry, after two handovers", late);
    plan.invalid("unknown_term", "a new term before its handover", after(0, signed(&second, 200)));
    plan.invalid("out_of_term", "a slot before the first term", after(0, signed(first, 99)));
    plan.invalid("out_of_term", "the old term signs a new slot", after(1, signed(first, 200)));
    plan.invalid("out_of_term", "the new term signs an old slot", after(1, signed(&second, 199)));
    let trespass = after(2, signed(first, 200));
    plan.invalid("out_of_term", "the first term signs the second's slot, in the third", trespass);
    plan.invalid("taken", "a second successor", after(1, handover(first, third.term)));
    let fork = after(2, handover(first, Office::small(4).term));
    plan.invalid("taken", "a second successor, after two handovers", fork);
    let empty = first.certify(Subject::Root { slot: 150, header: HEADER, root: [0; 32] }, &[]);
    plan.invalid("taken", "a second root, after an empty one", json!({"/earlier": [hex(empty)]}));
    for (name, term) in [
        ("a successor on another chain", Term { chain: [9; 32], ..second.term }),
        ("a successor with the same number", Term { number: 1, ..second.term }),
        ("a successor with the same first slot", Term { first_slot: 100, ..second.term }),
    ] {
        plan.invalid("not_successor", name, only(handover(first, term)));
    }
    let swapped = overwritten(&to_second, SUBJECT + 1, &third.term.to_bytes());
    plan.invalid("wrong_signature", "another successor under a true signature", only(swapped));
    let minority = first.certify(Subject::Handover(second.term), &[2]);
    plan.invalid("no_quorum", "a minority's handover", only(minority));
}
