use super::*;

#[test]
fn every_public_scenario_loads_scales_and_survives_a_round_trip() {
    let folders = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").read_dir().unwrap();
    let files = folders.flat_map(|folder| folder.unwrap().path().read_dir()).flatten();
    for path in files.map(|file| file.unwrap().path()) {
        let scenario = Scenario::load(&path).unwrap();
        let small = scenario.with(Overrides { grid: Some(32), ..Overrides::default() }).unwrap();
        assert_eq!(Scenario::parse(&small.to_toml()).unwrap(), small, "{}", path.display());
    }
}

#[test]
fn the_defaults_are_those_that_the_documents_show() {
    let (_, text) = include_str!("../../../../scenarios/README.md").split_once("```toml").unwrap();
    let (shown, _) = text.split_once("```").unwrap();
    assert_eq!(Scenario::parse(shown).unwrap(), Scenario::default());
}

#[test]
fn grid_64_keeps_the_ratios() {
    let full = Scenario::parse("[[builder]]\nvictims = 1\ncells = 6400").unwrap();
    let small = full.with(Overrides { grid: Some(64), ..Overrides::default() }).unwrap();
    assert_eq!(
        small.network,
        Network { nodes: 1250, grid: 64, committee: 50, ..Network::default() }
    );
    assert_eq!(format!("{:.1}", small.links.builder_up_mbit), "9.8");
    assert_eq!(format!("{:.1}", small.links.classes[0].up_mbit), "10.4");
    assert_eq!((small.builder[0].victims, small.builder[0].cells), (1, 100));
}

#[test]
fn a_bad_scenario_gets_one_line_that_names_the_problem() {
    for (text, named) in [
        ("seed = 1\nslot = 3", "line 2 (`slot = 3`): unknown field `slot`"),
        ("[network]\ngrid = 100", "`network.grid` must be a power of two"),
        ("[network]\nnodes = 10", "`network.committee` must be from 1 to 10, not 400"),
        ("[links]\nloss = nan", "`links.loss`"),
        ("[links]\nclasses = [{ share = 0.5 }]", "sum to 1, not 0.5"),
        ("[links]\nregions = { mars = 1.0 }", "\"mars\" is not a region"),
        ("[[malicious]]\n[[malicious]]", "at most 1"),
        ("[[malicious]]\nbehaviour = \"rude\"", "unknown variant `rude`"),
        ("[[fault]]\nat = \"3h\"", "\"3h\" is not a time"),
        ("[expect]\naudit = \"3-1\"", "\"3-1\" is not a slot set"),
        ("[", "line 1"),
    ] {
        let line = Scenario::parse(text).unwrap_err().to_string();
        assert!(line.contains(named) && !line.contains('\n'), "{line}");
    }
}

#[test]
fn slot_sets_and_times_mean_what_they_say() {
    let set: SlotSet = "0-2, 7".parse().unwrap();
    assert_eq!((0..9).filter(|&slot| set.contains(slot)).collect::<Vec<_>>(), [0, 1, 2, 7]);
    for (text, millis) in [("200ms", 200), ("1.5s", 1500), ("59m", 3_540_000)] {
        assert_eq!(text.parse::<Span>().unwrap().0, Duration::from_millis(millis));
    }
}

#[test]
fn down_mbit_replaces_only_the_downlinks_that_a_file_leaves_open() {
    let down = |text| Scenario::parse_on(text, 50.0).unwrap().links.classes[0].down_mbit;
    assert_eq!(down(""), 50.0);
    assert_eq!(down("links.classes = [{ up_mbit = 100 }]"), 50.0);
    assert_eq!(down("links.classes = [{ down_mbit = 250 }]"), 250.0);
    assert!(Scenario::parse_on("", f64::NAN).unwrap_err().to_string().contains("--down-mbit"));
}
