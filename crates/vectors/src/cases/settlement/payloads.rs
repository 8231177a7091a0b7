//! Listings, and true and forged proofs of payloads and of their bytes.

use larkspur_rollup::bundle::{Digest, PAYLOADS_MAX, PLAIN_ENTRIES_MAX, Payload, pack};
use larkspur_settlement::{Listings, NitroCertificate, PayloadProof, keccak, open_payload};
use serde_json::{Value, json};

use super::{ANCHOR, HEADER, Office, overwritten};
use crate::cases::rollups::paged;
use crate::cases::{bundle, flipped};
use crate::file::Plan;
use crate::input::{hex, noise};

const SLOT: u64 = 150;

/// A payload whose slot's root has been taken.
struct Published {
    payload: Vec<u8>,
    proof: PayloadProof,
    /// The certificate of that root.
    certificate: Value,
}

impl Published {
    /// A payload of `length` bytes, in a blob that has `count` payloads in all.
    fn new(length: usize, count: usize) -> Self {
        let payload = noise("batch", length);
        let others = (1..count).map(|index| index.to_string().into_bytes());
        let (all, mut blob) = (others.chain([payload.clone()]), Vec::new());
        pack(&Vec::from_iter(all.map(|bytes| Payload::new(bytes.into()))), &mut blob);
        let listings = Listings::of_blob(SLOT, 2, HEADER, &blob);
        let proof = listings.prove(Digest::of(&payload)).expect("it is listed");
        Self { payload, proof, certificate: hex(Office::small(1).certify(listings.subject(), &[])) }
    }

    /// Five chunks, of which the last is short.
    fn usual() -> Self {
        Self::new(600, 3)
    }

    /// A file whose base has these `fields`, and a contract that has taken the root.
    fn plan(&self, mut fields: Value) -> Plan {
        fields["first_term"] = hex(Office::small(1).term.to_bytes());
        fields["earlier"] = json!([self.certificate]);
        fields["anchor"] = hex(ANCHOR);
        Plan::new(fields)
    }

    /// The changes that ask about this payload in place of the base's, beside those in `set`.
    fn instead(&self, mut set: Value) -> Value {
        set["/earlier"] = json!([self.certificate]);
        set["/digest"] = hex(self.proof.digest().0);
        set["/proof"] = hex(self.proof.to_bytes());
        set
    }

    fn at(&self, offset: u64) -> Value {
        json!({"/offset": offset, "/opening": hex(open_payload(&self.payload, offset))})
    }

    fn for_nitro(&self) -> Vec<u8> {
        NitroCertificate { anchor: ANCHOR, proof: self.proof.clone() }.to_bytes()
    }
}

pub fn listings() -> Plan {
    let payloads = [noise("one", 300), noise("two", 128), noise("three", 1)];
    let (blob, digest) = (bundle(&payloads), Digest::of(&payloads[2]).0);
    let mut plan = Plan::new(
        json!({"slot": SLOT, "version": 1, "header_id": hex(HEADER.0), "blob": hex(&blob), "digest": hex(digest)}),
    );
    let last = blob.len() - 1;
    plan.valid("three true listings", json!({}));
    plan.valid("a true listing beside a false one", json!({"/blob": flipped(&blob, last - 1)}));
    plan.valid("a payload that is listed twice", json!({"/blob": hex(bundle(&[&payloads[2]; 2]))}));
    plan.valid("a blob that is no bundle", json!({"/blob": "0x0102", "/digest": null}));
    let paged = hex(paged::bundle(&["one", "two"]));
    for version in [1, 2] {
        let set = json!({"/version": version, "/blob": paged, "/digest": null});
        plan.valid(&format!("a paged table in version {version}"), set);
    }
    let mut unlisted = |name, set| plan.invalid("not_listed", name, set);
    unlisted("a false listing", json!({"/blob": flipped(&blob, last)}));
    unlisted("a listing that overruns the blob", json!({"/blob": hex(&blob[..last])}));
    unlisted(
        "a true listing after a false one of its digest",
        json!({"/blob": hex(overwritten(&blob, 12, &digest))}),
    );
    unlisted(
        "an empty payload",
        json!({"/blob": hex(bundle(&[b""])), "/digest": hex(Digest::of(b"").0)}),
    );
    plan
}

pub fn verify_payload() -> Plan {
    let usual = Published::usual();
    let proof = usual.proof.to_bytes();
    let mut plan = usual.plan(json!({"digest": hex(usual.proof.digest().0), "proof": hex(&proof)}));
    plan.valid("one of three payloads", json!({}));
    plan.valid("the only payload", Published::new(1, 1).instead(json!({})));
    plan.valid("one of 2,048 payloads", Published::new(600, PLAIN_ENTRIES_MAX).instead(json!({})));
    plan.valid("one of 65,536 payloads", Published::new(600, PAYLOADS_MAX).instead(json!({})));

    let mut unproven = |name, set| plan.invalid("false", name, set);
    let mut withheld = Published::new(601, 3).instead(json!({}));
    withheld["/earlier"] = json!([usual.certificate]);
    unproven("a payload of a blob that the signers never had", withheld);
    unproven("a root that has not been taken", json!({"/earlier": []}));
    unproven("no proof", json!({"/proof": "0x"}));
    unproven(
        "zeros, in a slot with no root",
        json!({"/digest": hex([0; 32]), "/proof": hex([0; 114])}),
    );
    unproven("a byte too many", json!({"/proof": hex([&proof[..], &[0]].concat())}));
    unproven("a sibling too many", json!({"/proof": hex([&proof[..], &[0; 32]].concat())}));
    unproven("a sibling too few", json!({"/proof": hex(&proof[..proof.len() - 32])}));
    unproven("a path of 20 siblings", json!({"/proof": hex([&proof[..], &[0; 18 * 32]].concat())}));
    plan.sweeping(&["/digest", "/proof"])
}

pub fn read_payload() -> Plan {
    let usual = Published::usual();
    let opening = open_payload(&usual.payload, 250);
    let mut plan = usual.plan(json!({
        "digest": hex(usual.proof.digest().0),
        "proof": hex(usual.proof.to_bytes()),
        "offset": 250,
        "opening": hex(&opening),
    }));
    for offset in [0, 96, 97, 250, 511, 568, 599, 600, 1 << 40] {
        plan.valid(&format!("at {offset} of 600 bytes"), usual.at(offset));
    }
    for (name, length, count, offset) in [
        ("a payload of one byte", 1, 1, 0),
        ("the end of a whole chunk", 256, 2, 240),
        ("a payload of 128 KiB, among 256", 128 << 10, 256, 70_016),
    ] {
        let other = Published::new(length, count);
        plan.valid(name, other.instead(other.at(offset)));
    }
    plan.invalid("wrong_root", "another place's chunks", json!({"/offset": 122}));
    plan.invalid("wrong_root", "a root that has not been taken", json!({"/earlier": []}));
    plan.invalid("wrong_root", "another payload's digest", json!({"/digest": hex([1; 32])}));
    let longer = |extra| json!({"/opening": hex([opening.clone(), vec![0; extra]].concat())});
    plan.invalid("wrong_root", "a sibling too many", longer(32));
    plan.invalid("wrong_root", "no siblings", json!({"/opening": hex(&opening[..256])}));
    plan.invalid("malformed", "a byte too many", longer(1));
    plan.invalid("malformed", "no opening, before the end", json!({"/opening": "0x"}));
    plan.invalid("malformed", "an opening past the end", json!({"/offset": 600}));
    plan.sweeping(&["/opening"])
}

/// What Nitro's prover gives the contract.
fn framed(certificate: &[u8], after: &[u8]) -> Value {
    hex([&(certificate.len() as u64).to_be_bytes(), certificate, after].concat())
}

pub fn validate_certificate() -> Plan {
    let usual = Published::usual();
    let certificate = usual.for_nitro();
    let mut plan = usual.plan(json!({"proof": framed(&certificate, &[1])}));
    plan.valid("a valid certificate", json!({}));
    plan.valid(
        "the prover denies it, and adds bytes",
        json!({"/proof": framed(&certificate, &[0; 40])}),
    );

    let mut invalid = |name, set| plan.invalid("false", name, set);
    invalid("a root that has not been taken", json!({"/earlier": []}));
    invalid("one that was written before the relay", json!({"/anchor": hex([1; 32])}));
    let words = Published::new(608, 3);
    invalid(
        "a batch whose length is a multiple of 32",
        json!({"/earlier": [words.certificate], "/proof": framed(&words.for_nitro(), &[1])}),
    );
    invalid("no size", json!({"/proof": "0x00"}));
    invalid("the greatest size", json!({"/proof": hex([0xff; 50])}));
    for (name, bytes) in [
        ("an empty certificate", &[][..]),
        ("only Nitro's byte", &[1]),
        ("only the prefix and the anchor", &certificate[..35]),
        ("a byte too many", &[&certificate[..], &[0]].concat()),
        ("a generic commitment", &usual.proof.commitment().to_bytes()),
    ] {
        invalid(name, json!({"/proof": framed(bytes, &[1])}));
    }
    let (start, end) = certificate.split_at(certificate.len() - 32);
    invalid("the prover supplies its last sibling", json!({"/proof": framed(start, end)}));
    plan.sweeping(&["/proof"])
}

pub fn validate_read_preimage() -> Plan {
    let usual = Published::usual();
    let certificate = usual.for_nitro();
    let proof = |offset| framed(&certificate, &open_payload(&usual.payload, offset));
    let hash = hex(keccak(&[&certificate]));
    let mut plan = usual.plan(json!({"hash": hash, "offset": 160, "proof": proof(160)}));
    for offset in [0, 160, 576, 608] {
        plan.valid(
            &format!("at {offset} of 600 bytes"),
            json!({"/offset": offset, "/proof": proof(offset)}),
        );
    }
    plan.invalid("wrong_root", "another certificate's hash", json!({"/hash": hex([1; 32])}));
    plan.invalid("wrong_root", "an invalid certificate", json!({"/anchor": hex([1; 32])}));
    plan.invalid("wrong_root", "another place's chunk", json!({"/offset": 0}));
    plan.invalid("malformed", "no opening", json!({"/proof": framed(&certificate, &[])}));
    plan.invalid("malformed", "no size", json!({"/proof": "0x"}));
    plan.sweeping(&["/proof"])
}
