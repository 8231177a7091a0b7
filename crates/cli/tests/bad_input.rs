//! Bad input gets one clear line that names the problem, and exit status 2.

use std::process::Command;

fn assert_refused(arguments: &[&str], naming: &str) {
    let output = Command::new(env!("CARGO_BIN_EXE_larkspur")).args(arguments).output().unwrap();
    let complaint = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(2), "{complaint}");
    assert_eq!(complaint.lines().count(), 1, "{complaint}");
    assert!(complaint.contains(naming), "{complaint}");
}

#[test]
fn a_wrong_option_is_named() {
    assert_refused(&["chekc"], "chekc");
    assert_refused(&["check"], "DIR");
    assert_refused(&["check", ".", "--colour"], "--colour");
    assert_refused(&["check", ".", "--removed-hosts", "two"], "two");
}

#[test]
fn a_folder_without_a_run_is_named() {
    assert_refused(&["check", "no/such/folder"], "no/such/folder");
    assert_refused(&["report", "src"], "src holds no run");
}

#[test]
fn a_devnet_refuses_what_only_the_simulator_can_play() {
    assert_refused(&["devnet", "../../scenarios/safety/detour.toml", "--grid", "16"], "detour");
}
