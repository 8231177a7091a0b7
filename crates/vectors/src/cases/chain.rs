//! Cases for signatures, committees, the assignment and votes.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use larkspur_grid::Hash;
use serde_json::{Value, json};
use sha2::{Digest, Sha512};

use super::{CONTEXT, NUMBERS, context_json, flipped, public_of, validator_set, vote_signature};
use crate::file::Plan;
use crate::input::hex;

/// A key and a signature made as usual from a secret scalar and a nonce, except that each of the
/// two points has a point of small order added, which is named by its index among the eight.
fn forge(message: &Hash, secret: (u8, usize), nonce: (u8, usize)) -> ([u8; 32], Vec<u8>, Scalar) {
    let point = |(scalar, torsion): (u8, usize)| {
        (EdwardsPoint::mul_base(&scalar.into()) + EIGHT_TORSION[torsion]).compress().0
    };
    let (key, r) = (point(secret), point(nonce));
    let hash = Sha512::digest([r, key, *message].concat());
    let k = Scalar::from_bytes_mod_order_wide(&hash.into());
    let s = Scalar::from(nonce.0) + k * Scalar::from(secret.0);
    (key, [r, s.to_bytes()].concat(), k)
}

pub fn signature() -> Plan {
    let message = [0x4d; 32];
    let (key, signature, _) = forge(&message, (7, 0), (9, 0));
    let mut plan =
        Plan::new(json!({"key": hex(key), "message": hex(message), "signature": hex(&signature)}));
    let set = |(key, signature, _)| json!({"/key": hex(key), "/signature": hex(signature)});
    plan.valid("an ordinary signature", json!({}));
    plan.valid("another message", json!({"/message": flipped(&message, 0)}));
    plan.valid("a key of small order", set(forge(&message, (0, 0), (9, 0))));
    plan.valid("an R of small order", set(forge(&message, (7, 0), (0, 0))));
    plan.valid("only the equation with the cofactor holds", set(forge(&message, (7, 0), (9, 1))));
    for (name, is_met) in [("meets", true), ("misses", false)] {
        let mut tries = (1..).map(|nonce| forge(&message, (7, 1), (nonce, 0)));
        let found = tries.find(|(_, _, k)| k.as_bytes()[0].is_multiple_of(8) == is_met);
        let name = format!("a key of mixed order that {name} the cofactorless equation");
        plan.valid(&name, set(found.expect("one nonce in eight meets it")));
    }
    // L is (L - 1) + 1, so the carry starts at one.
    let (mut unreduced, mut carry) = (signature, 1);
    for (byte, addend) in unreduced[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        carry += u16::from(*byte) + u16::from(addend);
        (*byte, carry) = (carry as u8, carry >> 8);
    }
    plan.valid("S with the group's order added", json!({"/signature": hex(unreduced)}));
    plan.valid("a key that is not on the curve", json!({"/key": super::spelt("02 00*31")}));
    plan
}

pub fn committee() -> Plan {
    let base =
        json!({"randomness": hex(CONTEXT.randomness), "validators": NUMBERS, "committee": 5});
    let mut plan = Plan::new(base);
    plan.valid("numbers with gaps", json!({}));
    plan.valid("other randomness", json!({"/randomness": hex([0; 32])}));
    plan.valid("more seats than validators", json!({"/committee": 400}));
    let many: Vec<_> = (0..300).collect();
    plan.valid("forty of three hundred", json!({"/validators": many, "/committee": 40}));
    plan
}

pub fn assignment() -> Plan {
    let mut plan =
        Plan::new(json!({"context": context_json(), "validators": 1, "key": public_of(0)}));
    let sizes = [(16, 1), (16, 127), (16, 128), (16, 10_000), (128, 300), (512, 8191), (512, 8192)];
    for ((side, validators), number) in sizes.into_iter().zip(NUMBERS) {
        let set =
            json!({"/context/side": side, "/validators": validators, "/key": public_of(number)});
        plan.valid(&format!("{validators} validators at side {side}"), set);
    }
    plan
}

pub fn poll() -> Plan {
    let members = [
        json!({"validator": "7", "key": public_of(1)}),
        json!({"validator": "2", "key": public_of(0)}),
    ];
    let mut plan = Plan::new(json!({
            "header_id": hex([0xdd; 32]), "side": 512, "colluders_max": 340,
            "validators": {"first_slot": "0", "version": "2", "validators": members},
    }));
    let stakes = |first: &str| json!({"/validators/validators/0/stake": first, "/validators/validators/1/stake": "1"});
    plan.valid("version 1 names only the header", json!({"/validators/version": "1"}));
    plan.valid("version 2", json!({}));
    plan.valid("the first slot has no part in it", json!({"/validators/first_slot": "9"}));
    plan.valid("another header", json!({"/header_id": hex([0xde; 32])}));
    plan.valid("another side", json!({"/side": 64}));
    plan.valid("fewer may collude", json!({"/colluders_max": 100}));
    plan.valid("a cap on the lanes", json!({"/validators/lanes_max": "44"}));
    plan.valid("another number", json!({"/validators/validators/0/validator": "8"}));
    plan.valid("another key", json!({"/validators/validators/0/key": public_of(2)}));
    plan.valid("equal stakes", stakes("1"));
    plan.valid("unequal stakes", stakes("3"));
    plan
}

pub fn stake() -> Plan {
    let mut plan = Plan::new(json!({
            "context": context_json(), "stakes": [[3, "40000"], [40, "900"], [957, "70"]],
            "colluders_max": 340, "committee": 12, "validator": 0, "key": public_of(0),
            "version": 1, "has_stakes": true, "lanes_max": null,
    }));
    let full = |validator, stakes: Value, colluders_max| {
        json!({
        "/context/side": 512, "/validator": validator, "/stakes": stakes, "/colluders_max": colluders_max,
        })
    };
    let uneven = json!([[3, "40000"], [40, "900"], [957, "70"]]);
    plan.valid("the smallest grid", json!({}));
    plan.valid("too few for several bands", full(1, json!([[1, "9"], [126, "1"]]), 340));
    plan.valid("a rich validator keeps every band", full(2, uneven.clone(), 340));
    plan.valid("or 32 if the others fill the bands", full(0, json!([[1, "100"], [999, "1"]]), 340));
    plan.valid("or 64 if they nearly do", full(0, json!([[20, "50"], [999, "1"]]), 340));
    plan.valid("a middling one keeps its share", full(3, uneven.clone(), 340));
    plan.valid("and more if more may collude", full(3, uneven.clone(), 600));
    plan.valid("a poor one keeps four", full(999, uneven.clone(), 340));
    plan.valid("or two if more may collude", full(999, uneven, 600));
    plan.valid("4,000 equals keep three", full(7, json!([[4000, "32"]]), 340));
    plan.valid("8,192 equals keep one", full(7, json!([[8192, "32"]]), 340));
    plan.valid("stakes that fill 64 bits", full(7, json!([[255, "72340172838076673"]]), 340));
    add_shares(&mut plan);
    plan
}

/// The duties of version 2.
fn add_shares(plan: &mut Plan) {
    let mut add = |name, stakes: &Value, mut set: Value| {
        let usual = json!({"/version": 2, "/context/side": 512, "/stakes": stakes});
        for (path, value) in usual.as_object().expect("it is an object") {
            set.as_object_mut().expect("it is an object").entry(path).or_insert(value.clone());
        }
        plan.valid(name, set);
    };
    let equals = |count: u32| json!([[count, "1"]]);
    let runs = (0..16).map(|step| {
        json!([1 << (step / 2), (1_000_000 * 2_u64.pow(step) / 3_u64.pow(step)).to_string()])
    });
    let uneven = Value::from_iter(runs);
    let unstaked = || json!({"/has_stakes": false});
    add("version 2: four keep the whole blob", &equals(4), unstaked());
    add("version 2: so do eleven with stakes", &equals(11), json!({}));
    add("version 2: unless a cap forbids it", &equals(11), json!({"/lanes_max": 63}));
    add("version 2: twelve share it out", &equals(12), unstaked());
    add("version 2: sixteen keep 45 lanes", &equals(16), unstaked());
    add("version 2: a hundred keep twelve lanes", &equals(100), unstaked());
    add("version 2: more on a small grid", &equals(100), json!({"/context/side": 64}));
    add("version 2: fewer if few collude", &equals(100), json!({"/colluders_max": 100}));
    add("version 2: no shares against 35.1%", &equals(100), json!({"/colluders_max": 351}));
    add("version 2: 8,000 pass by the lead", &equals(8000), unstaked());
    add("version 2: 10,000 keep one lane", &equals(10_000), unstaked());
    add("version 2: or two if the chain allows it", &equals(10_000), json!({"/lanes_max": 2}));
    add("version 2: a rich validator keeps much", &uneven, json!({}));
    add("version 2: a very rich one keeps more", &json!([[1, "700"], [100, "3"]]), json!({}));
    add("version 2: a poor one keeps little", &uneven, json!({"/validator": 500}));
    add("version 2: or a quarter if that costs little", &json!([[1, "20"], [999, "1"]]), json!({}));
    add(
        "version 2: a cap that leaves the slack",
        &json!([[1, "50"], [999, "1"]]),
        json!({"/lanes_max": 44}),
    );
    add(
        "version 2: a cap that takes the slack",
        &json!([[1, "150"], [850, "1"]]),
        json!({"/lanes_max": 44}),
    );
    add(
        "version 2: a cap that allows for no crashes",
        &json!([[1, "220"], [780, "1"]]),
        json!({"/lanes_max": 44}),
    );
    add("version 2: a cap that is too low", &uneven, json!({"/lanes_max": 8}));
    add("version 2: a cap above half", &uneven, json!({"/lanes_max": 255}));
    add("version 2: stakes that fill 64 bits", &json!([[255, "72340172838076673"]]), json!({}));
    add(
        "version 2: cheap keys",
        &json!([[40, "400000000000000000"], [900, "1"]]),
        json!({"/validator": 40}),
    );
}

pub fn vote() -> Plan {
    let (slot, id) = (CONTEXT.slot, Some([0xdd; 32]));
    let cast = |validator, slot, id: Option<Hash>| {
        let signature = vote_signature(validator, slot, id);
        json!({"slot": slot, "validator": validator, "header_id": id.map(hex), "signature": signature})
    };
    let yes = cast(5, slot, id);
    let mut plan = Plan::new(json!({
        "chain": hex(CONTEXT.chain),
        "slot": slot,
        "validators": validator_set(),
        "committee": [1, 5, 21],
        "votes": [yes],
    }));
    let votes = |votes: &[&Value]| json!({"/votes": votes});
    plan.valid("available", json!({}));
    plan.valid("a repeat counts once", votes(&[&yes, &cast(1, slot, id), &yes]));
    plan.valid("a vote counts for each seat", json!({"/committee": [1, 5, 5, 5, 21]}));
    plan.invalid("not_in_committee", "a validator with no seat", votes(&[&cast(2, slot, id)]));
    plan.invalid("not_in_committee", "another slot", votes(&[&cast(5, slot + 1, id)]));
    plan.invalid("vote_signature", "another member's name", json!({"/votes/0/validator": 1}));
    let no = vote_signature(5, slot, None);
    let zeros = json!({"/votes/0/header_id": hex([0; 32]), "/votes/0/signature": no});
    plan.invalid("vote_signature", "signed with a 0 in place of the 1", zeros);
    plan.invalid("vote_conflict", "two headers", votes(&[&yes, &cast(5, slot, Some([0xee; 32]))]));
    plan.sweeping(&["/chain", "/votes/0/header_id", "/votes/0/signature"])
}
