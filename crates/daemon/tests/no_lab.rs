//! The program that operators run has no lab and no development chain.

use std::process::Command;

/// Every crate in `larkspurd` when it is built by itself, each with its features.
fn dependencies() -> String {
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args(["tree", "--offline", "--edges", "normal", "--package", "larkspur-daemon"]);
    String::from_utf8(cargo.args(["--format", "{p} {f}"]).output().unwrap().stdout).unwrap()
}

#[test]
fn the_daemon_depends_on_no_crate_of_the_lab() {
    let tree = dependencies();
    assert!(tree.contains("larkspur-node"), "{tree}");
    assert!(!tree.contains("larkspur-lab") && !tree.contains("larkspur-devchain"), "{tree}");
}

#[test]
fn the_daemon_has_no_fake_disk_and_no_switch_that_turns_off_a_defence() {
    let tree = dependencies();
    assert!(!tree.contains("fake-disk") && !tree.contains("unsafe-switches"), "{tree}");
}

#[test]
fn the_daemons_coverage_marks_do_nothing() {
    let tree = dependencies();
    let mut marks = tree.lines().filter(|line| line.contains("cov-mark")).peekable();
    assert!(marks.peek().is_some() && marks.all(|line| !line.contains("enable")), "{tree}");
}

#[test]
fn the_daemon_refuses_to_follow_a_development_chain() {
    let folder = tempfile::tempdir().unwrap();
    let run = |arguments: &[&str]| {
        Command::new(env!("CARGO_BIN_EXE_larkspurd"))
            .args(arguments)
            .current_dir(&folder)
            .output()
            .unwrap()
    };
    let config = format!(
        r#"key_file = "node.key"
        network = {{ chain = "0x{}", grid = 512, committee = 400, samples = 75 }}
        chain.dev = "127.0.0.1:1"
        http.listen = "127.0.0.1:0"
        gateway.open = true
        gateway.nodes = ["127.0.0.1:1"]"#,
        "00".repeat(32)
    );
    std::fs::write(folder.path().join("node.toml"), config).unwrap();
    assert!(run(&["keygen"]).status.success());
    let refusal = run(&["gateway"]);
    assert_eq!(refusal.status.code(), Some(2));
    assert!(String::from_utf8(refusal.stderr).unwrap().contains("`chain.dev`"));
}
