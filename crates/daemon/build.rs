//! Gives the program the commit that it is built from, as `LARKSPUR_COMMIT`.
//!
//! A build without the repository, as in a container, takes it from the variable of that name.

use std::path::Path;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-env-changed=LARKSPUR_COMMIT");
    let commit = std::env::var("LARKSPUR_COMMIT").ok().or_else(checked_out);
    println!("cargo::rustc-env=LARKSPUR_COMMIT={}", commit.as_deref().unwrap_or("unknown"));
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
