//! Gives the program the commit that it is built from, as `LARKSPUR_COMMIT`.
//!
//! It comes from the variable of that name, or else from a source archive or the repository. Only
//! this crate and `cli` are compiled again after a commit, so no other may depend on this one.

use std::path::Path;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-env-changed=LARKSPUR_COMMIT");
    let given = std::env::var("LARKSPUR_COMMIT").ok().filter(|commit| !commit.is_empty());
    let commit = given.or_else(archived).or_else(checked_out);
    println!("cargo::rustc-env=LARKSPUR_COMMIT={}", commit.as_deref().unwrap_or("unknown"));
}

/// `git archive` writes the commit over the placeholder in this file, as `.gitattributes` asks.
fn archived() -> Option<String> {
    println!("cargo::rerun-if-changed=archived-commit");
    let text = std::fs::read_to_string("archived-commit").ok()?;
    text.get(..8).filter(|commit| !commit.starts_with('$')).map(String::from)
}

fn checked_out() -> Option<String> {
    // The log of HEAD grows with each commit and checkout.
    let log = git(&["rev-parse", "--git-path", "logs/HEAD"])?;
    if Path::new(&log).exists() {
        println!("cargo::rerun-if-changed={log}");
    }
    git(&["rev-parse", "--short=8", "HEAD"])
}

/// Asks the workspace's own repository, and not one that the sources happen to lie in.
fn git(arguments: &[&str]) -> Option<String> {
    let ended = Command::new("git").arg("--git-dir=../../.git").args(arguments).output().ok()?;
    ended.status.success().then(|| String::from_utf8_lossy(&ended.stdout).trim().into())
}
