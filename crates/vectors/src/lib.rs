//! The test vectors of the specification, whose form `spec/vectors/README.md` describes.
//!
//! | Module | What it is |
//! |---|---|
//! | `file` | the form of a file: a base input, cases that change it, and sweeps of wrong bytes |
//! | `input`, `run` | from an input in JSON to this implementation's result |
//! | `cases` | the inputs, and the refusal that the specification demands for each invalid one |
//!
//! Invariant: the reason for a case's refusal is written by hand, and generation fails if the
//! implementation gives another. Outputs and sweeps are recorded, so they show a change, and only
//! a second implementation shows that they are right.

mod cases;
mod file;
mod input;
mod run;

use std::path::{Path, PathBuf};

use self::cases::{chain, evidence, grid, rollups, seeding, settlement, wire};
use self::file::{Check, File, Plan};

/// One file of vectors.
pub struct Suite {
    name: &'static str,
    plan: fn() -> Plan,
    check: Check,
}

/// Every file of vectors.
pub const SUITES: &[Suite] = &[
    Suite { name: "signature", plan: chain::signature, check: run::signature },
    Suite { name: "encode", plan: grid::encode, check: run::encode },
    Suite { name: "decode", plan: grid::decode, check: run::decode },
    Suite { name: "commit", plan: grid::commit, check: run::commit },
    Suite { name: "header", plan: grid::header, check: run::header },
    Suite { name: "page", plan: wire::page, check: run::page },
    Suite { name: "manifest", plan: grid::manifest, check: run::manifest },
    Suite { name: "cells", plan: wire::cells, check: run::cells },
    Suite { name: "line", plan: grid::line, check: run::line },
    Suite { name: "payload", plan: rollups::payload, check: run::payload },
    Suite { name: "committee", plan: chain::committee, check: run::committee },
    Suite { name: "assignment", plan: chain::assignment, check: run::assignment },
    Suite { name: "poll", plan: chain::poll, check: run::poll },
    Suite { name: "stake", plan: chain::stake, check: run::stake },
    Suite { name: "vote", plan: chain::vote, check: run::vote },
    Suite { name: "datagram", plan: wire::datagram, check: run::datagram },
    Suite { name: "mac", plan: wire::mac, check: run::mac },
    Suite { name: "table", plan: rollups::table, check: run::table },
    Suite { name: "commitment", plan: rollups::commitment, check: run::commitment },
    Suite { name: "proof", plan: rollups::proof, check: run::proof },
    Suite { name: "namespace", plan: rollups::namespace, check: run::namespace },
    Suite { name: "listing", plan: rollups::listing, check: run::listing },
    Suite { name: "strand", plan: seeding::strand, check: run::strand },
    Suite { name: "stream", plan: seeding::stream, check: run::stream },
    Suite { name: "evidence", plan: evidence::evidence, check: run::evidence },
    Suite {
        name: "settlement/signers",
        plan: settlement::signers,
        check: run::settlement::signers,
    },
    Suite {
        name: "settlement/listings",
        plan: settlement::listings,
        check: run::settlement::listings,
    },
    Suite { name: "settlement/submit", plan: settlement::submit, check: run::settlement::submit },
    Suite {
        name: "settlement/verify_payload",
        plan: settlement::verify_payload,
        check: run::settlement::verify_payload,
    },
    Suite {
        name: "settlement/read_payload",
        plan: settlement::read_payload,
        check: run::settlement::read_payload,
    },
    Suite {
        name: "settlement/validate_certificate",
        plan: settlement::validate_certificate,
        check: run::settlement::validate_certificate,
    },
    Suite {
        name: "settlement/validate_read_preimage",
        plan: settlement::validate_read_preimage,
        check: run::settlement::validate_read_preimage,
    },
];

impl Suite {
    /// Where the file is kept.
    pub fn path(&self) -> PathBuf {
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../spec/vectors/{}.json", self.name))
    }

    /// The text that the file should have.
    ///
    /// # Panics
    /// If a case does not have the outcome that it was written for.
    pub fn generate(&self) -> String {
        (self.plan)().record(self.check).to_text()
    }

    /// The cases and sweeps in `text` for which this implementation has another result.
    pub fn failures(&self, text: &str) -> serde_json::Result<Vec<String>> {
        Ok(serde_json::from_str::<File>(text)?.failures(self.check))
    }
}
