//! Small devnets of real processes. None of these tests depends on a deadline being met, because
//! the machine that runs them may be busy.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::Value;
use tempfile::TempDir;

const SMALL: &str = "slots = 2
network = { nodes = 48, grid = 16, committee = 16, samples = 20 }
";

/// The checks that must hold however slow the machine is.
const TIMELESS: [&str; 6] =
    ["sampled", "grounded", "durable_first", "unchanged", "no_wrong_bytes", "complete"];

fn larkspur(folder: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_larkspur"));
    command.current_dir(folder).args(arguments.split(' ')).stdout(Stdio::null());
    command
}

fn folder_with(scenario: &str) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("s.toml"), scenario).unwrap();
    folder
}

fn json(path: &Path) -> Option<Value> {
    serde_json::from_slice(&fs::read(path).ok()?).ok()
}

fn wait_for<T>(mut found: impl FnMut() -> Option<T>) -> T {
    let tries = (0..1200).map(|_| found().ok_or_else(|| thread::sleep(Duration::from_millis(100))));
    tries.flatten().next().expect("it should have happened by now")
}

fn pids(out: &Path) -> Vec<u64> {
    let info = wait_for(|| json(&out.join("devnet.json")));
    info["pids"].as_object().unwrap().values().map(|pid| pid.as_u64().unwrap()).collect()
}

/// Whether `pid` is a live process of the devnet that was started in `folder`. A busy machine gives
/// a dead one's number to another within seconds, and an orphan that has ended has no working folder.
fn runs(pid: &u64, folder: &TempDir) -> bool {
    let folder = folder.path().canonicalize().unwrap();
    fs::read_link(format!("/proc/{pid}/cwd")).is_ok_and(|cwd| cwd.starts_with(folder))
}

fn assert_safe(out: &Path) {
    let summary = json(&out.join("summary.json")).unwrap();
    for check in TIMELESS {
        assert_eq!(summary["checks"][check], true, "{check} in {summary:#}");
    }
}

fn verdicts(out: &Path) -> usize {
    let table = fs::read_to_string(out.join("nodes.csv")).unwrap();
    table.lines().filter(|row| row.contains("available")).count()
}

#[test]
fn nodes_that_lose_power_as_they_vote_never_change_their_verdicts() {
    let fault = |kind| {
        format!(
            "[[fault]]\nkind = '{kind}'\nshare = 0.05\non = 'vote'\nplacement = 'committee'\nfor = '200ms'\n"
        )
    };
    let kinds = ["restart", "wipe-disk", "old-disk", "pause", "partition", "disk-full"];
    let folder = folder_with(&(SMALL.to_owned() + &kinds.map(fault).concat()));
    larkspur(folder.path(), "devnet s.toml --out out").status().unwrap();
    let out = folder.path().join("out");
    assert_safe(&out);
    assert!(verdicts(&out) > 48);
    assert!(!pids(&out).iter().any(|pid| runs(pid, &folder)));
}

#[test]
fn nodes_behind_a_stalled_or_crowded_link_get_no_blob_and_the_records_say_what_the_rest_sent() {
    let faults = "links.framing_bytes = 18
        chain.lag_ms = 1000
        fault = [
            { kind = 'stall', share = 0.1, for = '6s' },
            { kind = 'crowd', share = 0.1, for = '6s', load = 5000 },
        ]";
    let folder = folder_with(&(SMALL.to_owned() + faults));
    let run = "devnet s.toml --out out --slots 1";
    larkspur(folder.path(), run).status().unwrap();
    let out = folder.path().join("out");
    assert_safe(&out);
    let table = fs::read_to_string(out.join("nodes.csv")).unwrap();
    let rows = table.lines().map(|row| row.split(',').collect::<Vec<_>>());
    let struck: Vec<_> = rows.filter(|row| row[4] == "0").collect();
    assert!(struck.len() >= 5 && struck.iter().all(|row| row[6] != "available"), "{struck:?}");
    let summary = json(&out.join("summary.json")).unwrap();
    let greetings = &summary["sent_by_kind"]["others"]["before_deadline"]["greet"];
    assert!(greetings["datagrams"].as_f64() > Some(0.0), "{summary:#}");
}

#[test]
fn no_process_outlives_its_supervisor() {
    for signal in ["-INT", "-KILL"] {
        let folder = folder_with(SMALL);
        let mut devnet =
            larkspur(folder.path(), "devnet s.toml --out out --slots 0").spawn().unwrap();
        let pids = pids(&folder.path().join("out"));
        assert!(pids.len() >= 49 && pids.iter().all(|pid| runs(pid, &folder)));
        let kill = format!("kill {signal} {}", devnet.id());
        Command::new("sh").args(["-c", &kill]).status().unwrap();
        devnet.wait().unwrap();
        wait_for(|| (!pids.iter().any(|pid| runs(pid, &folder))).then_some(()));
    }
}

#[test]
fn a_host_that_is_started_again_carries_on_from_its_disks() {
    let folder = folder_with(SMALL);
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let hosts = format!("127.{high}.{low}.200 3\n127.{high}.{low}.201\n");
    fs::write(folder.path().join("hosts"), hosts).unwrap();
    let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 2;
    let host = |index| -> Child {
        let part = format!("--hosts hosts --host-index {index} --start-at {start}");
        larkspur(folder.path(), &format!("devnet s.toml --out {index} {part}")).spawn().unwrap()
    };
    let (mut first, mut second) = (host(0), host(1));
    let lab_journal = folder.path().join("1/journals/supervisor.jsonl");
    wait_for(|| fs::read_to_string(&lab_journal).ok().filter(|text| text.contains("roster")));
    second.kill().and_then(|()| second.wait()).unwrap();
    let before = pids(&folder.path().join("1"));
    wait_for(|| (!before.iter().any(|pid| runs(pid, &folder))).then_some(()));
    host(1).wait().and_then(|_| first.wait()).unwrap();

    larkspur(folder.path(), "check 0 1 --removed-hosts 1@5s-30s --out .").status().unwrap();
    assert_safe(folder.path());
    assert!(verdicts(&folder.path().join("1")) >= 12);
    let host = fs::read(folder.path().join("1/host.json")).unwrap();
    let host: serde_json::Value = serde_json::from_slice(&host).unwrap();
    assert!(host["restarted"] == true && host["late_ms"] == 0, "{host}");
}

#[test]
fn a_local_flood_reaches_the_builder() {
    let flood =
        "[[malicious]]\nshare = 0.1\ndrown = 'builder'\njunk = 'costly'\nflood_mbit = 0.1\n";
    let folder = folder_with(&(SMALL.to_owned() + flood));
    let mut devnet = larkspur(folder.path(), "devnet s.toml --out out --slots 1 --local-flood");
    let output = devnet.stdout(Stdio::piped()).output().unwrap();
    let output = String::from_utf8_lossy(&output.stdout);
    assert!(output.contains("% of the flood") && output.contains("unauthenticated"), "{output}");
    assert_safe(&folder.path().join("out"));
}

#[test]
fn a_wrong_list_of_hosts_is_bad_input() {
    let folder = folder_with(SMALL);
    fs::write(folder.path().join("hosts"), "127.0.0.1\n").unwrap();
    let arguments = "devnet s.toml --hosts hosts --host-index 1 --start-at 0";
    let output = larkspur(folder.path(), arguments).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("there is no host 1"));
}
