//! What the lab's test programs share.

use std::path::Path;

use larkspur_lab::scenario::{DOWN_MBIT, NARROW_DOWN_MBIT, Scenario};
use larkspur_wire::Silence;

/// The text of the scenario of this name, from whichever folder of `scenarios/` has it.
pub fn text(name: &str) -> String {
    let folders = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").read_dir().unwrap();
    let mut paths = folders.map(|folder| folder.unwrap().path().join(format!("{name}.toml")));
    std::fs::read_to_string(paths.find(|path| path.exists()).expect("some folder has it")).unwrap()
}

/// The scenario of `text` on default settings, or as under `--silence trust --down-mbit 50`.
pub fn parse(text: &str, silence: Silence) -> Scenario {
    let down_mbit = if silence == Silence::Trust { NARROW_DOWN_MBIT } else { DOWN_MBIT };
    let mut scenario = Scenario::parse_on(text, down_mbit).unwrap();
    scenario.network.silence = silence;
    scenario
}

/// The scenario of `text`, in a network that trusts silence.
pub fn trusting(text: &str) -> Scenario {
    parse(text, Silence::Trust)
}
