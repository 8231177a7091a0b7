//! Whole runs in which members stream the blob.

use larkspur_lab::check::{Check, Judgement, Scope, Slot, Summary, judge};
use larkspur_lab::scenario::{Overrides, Scenario};
use larkspur_lab::sim::Options;
use larkspur_protocol::NodeSettings;

use crate::{Outcome, common, simulate, simulate_with};

/// The bytes of a full blob at the grid of these tests.
const BLOB_BYTES: u64 = 16 * 16 * 512;

fn written(text: &str) -> Scenario {
    let overrides = Overrides { grid: Some(32), slots: Some(1), ..Overrides::default() };
    common::parse(text).with(overrides).unwrap()
}

fn public(name: &str) -> Scenario {
    written(&common::text(name))
}

fn passes(scenario: Scenario) -> Summary {
    simulate(scenario).passed().judgement.summary
}

fn without_roll_call(scenario: Scenario) -> Judgement {
    let settings = NodeSettings { skip_roll_call: true, ..NodeSettings::default() };
    simulate_with(scenario, &Options { threads: 2, settings, ..Options::default() }, |_| false)
        .judgement
}

fn watch(outcome: &Outcome, each_slot: impl FnMut(&Slot)) {
    judge(&outcome.run, &Scope::default(), None, each_slot).unwrap();
}

#[test]
fn the_deadline_holds_when_the_malicious_deny_a_full_blob() {
    // The other nodes have no ground here, which is storm-2.
    let mut scenario = public("deny-most");
    scenario.expect.min_sampled_share = std::mem::take(&mut scenario.expect.min_honest_share);
    let summary = passes(scenario);
    let members = summary.grounds.committee;
    assert_eq!(members.counted, 0);
    assert!(members.held > 0 && summary.honest_stream_bytes[0] > members.held * BLOB_BYTES / 2);
}

#[test]
fn members_hold_the_blob_whatever_colluders_answer_their_streams() {
    let answers = [
        "lacking", "stall", "drip", "one", "tease", "half", "late", "burst", "wrong", "echo",
        "unlisted",
    ];
    for answer in answers {
        let summary = passes(written(&format!(
            "expect.available = 'all'
            [[malicious]]
            behaviour = 'deny'
            streams = {{ answers = '{answer}', bait = 1, strays = true, bitmaps = 'inverted', pings = 'early' }}"
        )));
        assert!(summary.malicious_stream_bytes[0] > BLOB_BYTES, "{answer} was not played");
    }
}

#[test]
fn colluding_members_download_and_hoarders_take_more() {
    let taken = |hoards_ms| {
        let group = format!("[[malicious]]\nbehaviour = 'deny'\nstreams.hoards_ms = {hoards_ms}");
        let mut least = None;
        watch(&simulate(written(&group)).passed(), |slot| {
            let members = slot.nodes.iter().filter(|node| node.standing.committee);
            least =
                members.filter(|node| !node.standing.honest).map(|node| node.down_bytes()).min();
        });
        least.unwrap()
    };
    let (downloading, hoarding) = (taken(0), taken(300));
    assert!(
        downloading > BLOB_BYTES && hoarding > downloading + BLOB_BYTES,
        "{downloading} {hoarding}"
    );
}

/// The last scenario is the control: the same accomplices can give a victim the whole blob.
#[test]
fn victims_hold_a_streamed_blob_only_if_it_is_whole_and_is_the_headers() {
    for (name, is_held) in [("short", false), ("other-blob", false), ("members-only", true)] {
        let summary = passes(public(&format!("attack-stream-{name}")));
        assert!(summary.malicious_stream_bytes[0] > BLOB_BYTES, "{name} was not played");
        assert_eq!(summary.grounds.committee.held > 0, is_held, "{name}");
    }
}

/// One victim, since so small a grid has the cells to spare for no more.
fn eclipse() -> Scenario {
    let mut scenario = public("eclipse");
    (scenario.builder[0].victims, scenario.builder[0].other_victims) = (1, 0);
    scenario
}

#[test]
fn only_the_roll_call_saves_an_eclipsed_victim() {
    assert_eq!(passes(eclipse()).false_available, 0);
    assert_eq!(without_roll_call(eclipse()).summary.false_available, 1);
}

#[test]
fn other_nodes_grounds_and_samples_are_judged_apart() {
    let others = |silent: f64, builder: &str| {
        let text = format!(
            "malicious = [{{ share = {silent} }}]
            builder = [{{ behaviour = '{builder}' }}]
            expect = {{ available = 'all', min_share = 0.0, min_honest_share = 0.99 }}"
        );
        let Judgement { summary, findings, .. } = simulate(written(&text)).judgement;
        (findings.failed(), summary.honest_on_time > Some(0.9), summary.honest_sampled > Some(0.9))
    };
    assert_eq!(others(0.1, "honest"), (vec![], true, true));
    assert_eq!(others(0.6, "honest"), (vec![Check::HonestShare], false, true));
    assert_eq!(
        others(0.6, "absent"),
        (vec![Check::HonestShare, Check::SampledShare], false, false)
    );
}

#[test]
fn narrow_links_excuse_no_miss() {
    let text = "links.classes = [{ down_mbit = 100 }]
        builder = [{ behaviour = 'absent' }]
        expect.available = 'all'";
    let judgement = simulate(written(text)).judgement;
    assert!(!judgement.passed() && judgement.summary.to_string().ends_with("checks=fail"));
    assert_eq!(judgement.findings.failed(), [Check::Available]);
}

#[test]
fn a_sync_waits_for_the_bytes_before_it() {
    let first_held_ms = |disk_mb_per_s| {
        let mut scenario = public("deny-most");
        (scenario.machines.disk_mb_per_s, scenario.expect) = (disk_mb_per_s, Default::default());
        let mut first = None;
        watch(&simulate(scenario), |slot| {
            first = slot.committee().filter_map(|node| node.confirmed_ms()).min();
        });
        first.unwrap()
    };
    // The blob and the node's own columns take over 1.6 s at the slower rate.
    let (fast, slow) = (first_held_ms(200.0), first_held_ms(0.1));
    assert!(slow > fast + 500, "{fast} ms, and {slow} ms on the slow disk");
}
