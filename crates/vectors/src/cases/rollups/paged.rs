//! Cases for tables with pages, and for proofs on a tall grid.

use larkspur_grid::{Context, Inclusion};
use larkspur_rollup::bundle::Digest;
use serde_json::{Value, json};

use super::{base64, proof_at, table_of, voters};
use crate::cases::{CONTEXT, Slot, validator_set};
use crate::file::Plan;
use crate::input::hex;

/// A bundle with a paged table, written from the specification. An item that starts with `LkNS` begins a run.
pub fn bundle(items: &[impl AsRef<str>]) -> Vec<u8> {
    let (mut entries, mut runs, mut bytes) = (Vec::new(), Vec::new(), Vec::new());
    for item in items.iter().map(AsRef::as_ref) {
        if item.starts_with("LkNS") {
            runs.push((format!("{item:\0<32}"), bytes.len()));
        } else {
            entries.push((Digest::of(item.as_bytes()).0, bytes.len(), item.len()));
            bytes.extend(item.bytes());
        }
    }
    entries.sort_unstable();
    let end = 12 + 36 * entries.len().div_ceil(256) + 40 * entries.len() + 36 * runs.len();
    let number = |number: usize| (number as u32).to_le_bytes();
    let mut blob =
        [&b"LARKSPR\x02"[..], &number(entries.len() - 1)[..2], &number(runs.len())[..2]].concat();
    for page in entries.chunks(256) {
        blob.extend(page[0].0.into_iter().chain(number(page.iter().map(|entry| entry.2).sum())));
    }
    for (digest, offset, length) in entries {
        blob.extend(digest.into_iter().chain(number(length)).chain(number(end + offset)));
    }
    for (marker, offset) in runs {
        blob.extend(marker.bytes().chain(number(end + offset)));
    }
    [blob, bytes].concat()
}

fn with(blob: &[u8], at: usize, bytes: &[u8]) -> Vec<u8> {
    [&blob[..at], bytes, &blob[at + bytes.len()..]].concat()
}

fn set(blob: &[u8]) -> Value {
    json!({"/version": 2, "/blob": hex(blob)})
}

/// The changes that make `proof` the case's, in a slot of version 2 that has accepted its header.
fn accepted(proof: Value) -> Value {
    let mut set = super::accepted(proof);
    set["/validators"] = validator_set();
    set["/validators"]["version"] = json!("2");
    set
}

pub fn add_tables(plan: &mut Plan) {
    let blob = bundle(&["one", "LkNSa", "three", "2", "one"]);
    let number = |at, number: u32| set(&with(&blob, at, &number.to_le_bytes()));
    plan.valid("paged: a digest twice, and a run", set(&blob));
    plan.valid("paged: in version 1", json!({"/blob": hex(&blob)}));
    plan.valid("paged: the table does not fit", set(&blob[..200]));
    plan.valid("paged: the budget is more than the blob has", number(44, 13));
    plan.valid("paged: the last entry is over the budget", number(44, 11));
    plan.valid("paged: the second entry points into the table", number(124, 243));
    plan.valid("paged: the second entry ends after the blob", number(124, 256));
    let blob = bundle(&[&["0"; 255][..], &["2", "3"]].concat());
    plan.valid("paged: two pages", set(&blob));
    plan.valid("paged: a digest that is not in its own page", set(&with(&blob, 48, &[0xff; 32])));
}

pub fn add_namespaces(plan: &mut Plan) {
    let items = ["plain", "LkNSb", "one", "LkNSa", "two", "one", "three", "LkNSc", "four"];
    plan.valid("paged: in the order of their bytes", set(&bundle(&items)));
    plan.valid("paged: in version 1", json!({"/blob": hex(bundle(&items))}));
    plan.valid(
        "paged: the later of two runs at one offset",
        set(&bundle(&["LkNSb", "LkNSa", "1", "LkNSa", "LkNSb", "2"])),
    );
}

pub fn add_listings(plan: &mut Plan) {
    let items = (0..14).map(|number| number.to_string()).chain(["LkNSa".into(), "one".into()]);
    let slot = Slot::of(bundle(&Vec::from_iter(items)), Default::default());
    let [first, whole] = [512, slot.blob.len()].map(|end| proof_at(&slot, 0..end, &voters()));
    plan.valid("paged: a table of two columns", accepted(whole.clone()));
    plan.invalid("no_table", "paged: its first column", accepted(first.clone()));
    plan.valid("paged: in version 1", super::accepted(whole));
    plan.valid("paged: its first column, in version 1", super::accepted(first));
}

pub fn add_proofs(plan: &mut Plan) {
    let texts = Vec::from_iter((0..300).map(|number| format!("{number:03}")));
    let blob = bundle(&texts);
    let proof = |blob: &[u8], page: usize| {
        let slot = Slot::of(blob.to_vec(), Default::default());
        let is_in_page =
            |text: &&String| usize::from(Digest::of(text.as_bytes()).0[..] >= blob[48..80]) == 1;
        let index = texts.iter().position(|text| is_in_page(&text)).expect("the page has entries");
        let (manifest, offset) = (slot.grid.manifest(), 12_084 + 3 * index);
        let columns = manifest.layout().whole_columns(&[84..100, 10_324..12_084][page]);
        let inclusion = Inclusion::prove(manifest, columns.clone(), &blob[columns.clone()]);
        let mut proof = proof_at(&slot, offset..offset + 3, &voters());
        proof["page"] = json!({
            "offset": columns.start.to_string(),
            "columns": base64(&blob[columns]),
            "siblings": inclusion.expect("it is honest").siblings.iter().map(hex).collect::<Value>(),
        });
        (proof, slot)
    };
    let (mut whole, slot) = proof(&blob, 1);
    plan.valid("paged: the directory and one page", accepted(whole.clone()));
    plan.invalid("not_listed", "paged: in version 1", super::accepted(whole.clone()));
    let mut moved = whole.clone();
    moved["page"]["offset"] = json!("8192");
    plan.invalid("wrong_root", "paged: the page at another offset", accepted(moved));
    plan.invalid("not_listed", "paged: other columns than the page's", accepted(proof(&blob, 0).0));
    let cheated = proof(&with(&blob, 80, &[0; 4]), 1).0;
    plan.invalid("not_listed", "paged: the page has no budget", accepted(cheated));
    whole.as_object_mut().expect("a proof is an object").remove("page");
    plan.invalid("not_listed", "paged: no page", accepted(whole.clone()));
    whole["table"] = table_of(&slot, 6);
    plan.valid("paged: the page is among the first columns", accepted(whole));

    let blob = bundle(&["x".repeat(66_000), "tall".into()]);
    let slot =
        Slot::in_context(Context { capacity: 96 << 10, ..CONTEXT }, blob, Default::default());
    plan.valid(
        "a tall grid, whose height is no power of two",
        accepted(proof_at(&slot, 66_128..66_132, &voters())),
    );
}
