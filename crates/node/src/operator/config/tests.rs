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
fn the_documented_gateway_file_is_valid_and_shows_the_defaults() {
    let shown = Config::parse(include_str!("../../../../../deploy/gateway.toml")).unwrap();
    let required = format!(
        "key_file = 'gateway.key'\nchain.jwt_secret_file = 'jwt.hex'\n\
         network = {{ chain = '0x{:064x}', grid = 512, committee = 400, samples = 75 }}",
        0
    );
    let mut expected = Config::parse(&required).unwrap();
    expected.gateway.nodes.clone_from(&shown.gateway.nodes);
    assert_eq!(shown.to_toml().unwrap(), expected.to_toml().unwrap());
}

#[test]
fn every_mistake_is_refused_with_its_key() {
    let mistakes = [
        ("up_mbit = 25", "up_mbits = 25", "link.up_mbits"),
        ("up_mbit = 25", "up_mbit = -1", "link.up_mbit"),
        ("grid = 512", "grid = 500", "network.grid"),
        ("\nconfirm = ", "\non_denial = \"download\"\nconfirm = ", "`on_denial`: has been removed"),
        ("\nconfirm = ", "\nsilence = \"golden\"\nconfirm = ", "silence"),
        ("\n[network]\n", "\n[network]\nsilence = \"golden\"\n", "network.silence"),
        ("member_down_mbit = 50", "member_down_mbit = 0", "network.member_down_mbit"),
        ("\nconfirm = ", "\ncustody_s = 7200\nconfirm = ", "`custody_s`: must be at most"),
        ("custody_s = 3600", "custody_s = 60", "custody_s is 60, and must be from 3600 to 86400"),
        ("slot_ms = 12000", "slot_ms = 0", "slot_ms is 0, and must be from 2000 to 60000"),
        ("slot_ms = 12000", "slot_ms = 4500", "notice_ms is 8000, and must be from 1000 to 4500"),
        (
            "deadline_ms = 4000",
            "deadline_ms = 24001",
            "deadline_ms is 24001, and must be from 1000 to 24000",
        ),
        ("notice_ms = 8000", "notice_ms = 12001", "notice_ms is 12001"),
        ("validator = 7", "validator = -7", "validator"),
        ("\nkey_file = ", "\n# ", "key_file"),
        ("# dev = ", "dev = ", "chain"),
        ("[link]", "[link", "line "),
        ("location = \"", "location = \"~/", "archive.location"),
        ("location = \"", "location = \"$HOME/", "archive.location"),
        ("location = \"", "location = \"s3:/bucket/", "archive.location"),
    ];
    for (right, wrong, key) in mistakes {
        let error = Config::parse(&EXAMPLE.replace(right, wrong)).unwrap_err().to_string();
        assert!(error.contains(key), "{wrong} gave {error}");
    }
}

#[test]
fn removed_nitro_keys_name_the_upgrade() {
    let table = format!("{EXAMPLE}\n[gateway.nitro]\nethereum = 'http://localhost:8545'");
    for (key, value) in [("contract", "'0x11'"), ("earlier", "[]"), ("depth", "'finalized'")] {
        let error = Config::parse(&format!("{table}\n{key} = {value}")).unwrap_err().to_string();
        assert!(error.contains(&format!("`gateway.nitro.{key}`: has been removed")), "{error}");
        assert!(error.contains("deploy-validator") && error.contains("`bridge`"), "{error}");
    }
}

#[test]
fn only_a_gateway_needs_a_patience_that_fits_long_slots() {
    let slow = EXAMPLE.replace("slot_ms = 12000", "slot_ms = 40000");
    assert!(Config::parse(&slow).unwrap().put_patience().is_err());
    for (right, gateway) in [("\nenabled = false", "\nenabled = true"), ("validator = 7", "")] {
        let error = Config::parse(&slow.replace(right, gateway)).unwrap_err().to_string();
        assert!(error.contains("`gateway.patience_s`: must be from 84"), "{error}");
    }
}

#[test]
fn silence_may_be_off_and_is_refused_when_on() {
    let parse = |own: &str, of_network: &str| {
        let text = EXAMPLE.replace("\n[network]\n", &format!("\n[network]\n{of_network}\n"));
        Config::parse(&format!("{own}\n{text}"))
    };
    let off = parse("silence = 'ignore'\nrandomness_lead_s = 4", "silence = 'ignore'").unwrap();
    assert_eq!(off.to_toml(), parse("", "").unwrap().to_toml());
    let on = "silence = 'trust'";
    for (refused, key) in [(parse(on, ""), "`silence`"), (parse("", on), "`network.silence`")] {
        let error = refused.unwrap_err().to_string();
        assert!(error.contains(key) && error.ends_with("and only then upgrade any"), "{error}");
    }
}

#[test]
fn a_duplicate_key_is_named() {
    for (text, key) in [("link = { up_mbit = 5 }\n[link]", "link"), ("a = 1\na = 2", "a")] {
        let error = Config::parse(text).map(drop).unwrap_err();
        assert_eq!(error.to_string(), format!("line 2: duplicate key `{key}`"));
    }
}
