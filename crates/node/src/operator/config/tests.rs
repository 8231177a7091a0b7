use super::*;

const EXAMPLE: &str = include_str!("../../../../../deploy/node.toml");

#[test]
fn the_documented_file_is_valid_names_every_key_and_survives_being_written() {
    let written = Config::parse(EXAMPLE).unwrap().to_toml().unwrap();
    for (key, _) in written.lines().filter_map(|line| line.split_once(" = ")) {
        assert!(EXAMPLE.contains(&format!("\n{key} = ")), "{key} is not documented");
    }
    Config::parse(&written).unwrap();
}

#[test]
fn every_mistake_is_refused_with_its_key() {
    let mistakes = [
        ("up_mbit = 25", "up_mbits = 25", "link.up_mbits"),
        ("up_mbit = 25", "up_mbit = -1", "link.up_mbit"),
        ("grid = 512", "grid = 500", "network.grid"),
        ("\nsilence = ", "\non_denial = \"download\"\nsilence = ", "`on_denial`: has been removed"),
        ("silence = \"trust\"", "silence = \"golden\"", "silence"),
        ("custody_s = 3600", "custody_s = 7200", "custody_s"),
        ("validator = 7", "validator = -7", "validator"),
        ("\nkey_file = ", "\n# ", "key_file"),
        ("# dev = ", "dev = ", "chain"),
        ("[link]", "[link", "line "),
    ];
    for (right, wrong, key) in mistakes {
        let error = Config::parse(&EXAMPLE.replace(right, wrong)).unwrap_err().to_string();
        assert!(error.contains(key), "{wrong} gave {error}");
    }
}
