//! What the lab's test programs share.

use std::path::Path;

use larkspur_lab::scenario::Scenario;

/// The scenario of this name, from whichever folder of `scenarios/` has it.
pub fn scenario(name: &str) -> Scenario {
    let folders = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").read_dir().unwrap();
    let mut paths = folders.map(|folder| folder.unwrap().path().join(format!("{name}.toml")));
    Scenario::load(&paths.find(|path| path.exists()).expect("some folder has it")).unwrap()
}
