//! What the lab's test programs share.

use std::path::Path;

use larkspur_lab::scenario::Scenario;

/// The text of the scenario of this name, from whichever folder of `scenarios/` has it.
pub fn text(name: &str) -> String {
    let folders = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").read_dir().unwrap();
    let mut paths = folders.map(|folder| folder.unwrap().path().join(format!("{name}.toml")));
    std::fs::read_to_string(paths.find(|path| path.exists()).expect("some folder has it")).unwrap()
}

/// The scenario of `text`.
pub fn parse(text: &str) -> Scenario {
    Scenario::parse(text).unwrap()
}
