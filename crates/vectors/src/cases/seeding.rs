//! Cases for strands, seeds, pieces and streams.

use serde_json::json;

use super::{BUILDER, context_json, public_of, seed_of};
use crate::file::Plan;
use crate::input::hex;

pub fn strand() -> Plan {
    let mut plan = Plan::new(json!({
        "context": context_json(),
        "length": 10_000,
        "builder_seed": hex(seed_of(BUILDER)),
        "distributors": (100..132).collect::<Vec<_>>(),
        "strand": 1,
        "lane": 0,
        "siblings": 15,
    }));
    plan.valid("a data strand in a data lane", json!({}));
    let parity = json!({"/context/side": 128, "/length": 70_000, "/strand": 70, "/lane": 29});
    plan.valid("a parity strand in a parity lane, with a parity seed", parity);
    let largest = json!({"/context/side": 1024, "/strand": 5, "/lane": 127});
    plan.valid("the largest grid, whose lanes have eight columns", largest);
    let second = json!({"/context/side": 512, "/context/version": 2});
    plan.valid("the shorter seeds of version 2", second);
    let tall = json!({"/context/capacity": 100_000, "/length": 100_000, "/strand": 300});
    plan.valid("a tall grid", tall);
    plan.valid("streamed with one sibling", json!({"/siblings": 1}));
    plan.valid("streamed with none", json!({"/siblings": 0}));
    plan.valid("more siblings than the path has", json!({"/siblings": 14}));
    plan
}

pub fn stream() -> Plan {
    let mut plan = Plan::new(json!({
        "context": context_json(),
        "member": 5,
        "key": public_of(5),
        "custodians": [70, 61, 80, 66],
        "used_rows": 8,
    }));
    plan.valid("four lanes", json!({}));
    let sizes = |bands: u32| Vec::from_iter((0..bands).map(|band| 60 + band * band % 37));
    let full =
        |bands| json!({"/context/side": 512, "/custodians": sizes(bands), "/used_rows": 256});
    plan.valid("the full grid", full(128));
    plan.valid("bands of sixteen lanes", full(8));
    let mut second = full(128);
    second["/context/version"] = json!(2);
    plan.valid("the lottery for pings of version 2", second);
    plan.valid(
        "the largest grid",
        json!({"/context/side": 1024, "/custodians": sizes(128), "/used_rows": 512}),
    );
    plan.valid("another member", json!({"/context/side": 64, "/member": 8, "/key": public_of(8)}));
    plan.valid("bands with few custodians or none", json!({"/custodians": [0, 1, 4, 5]}));
    plan
}
