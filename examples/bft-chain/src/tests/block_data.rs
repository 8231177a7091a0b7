//! The folder of the chain's own data, across restarts and newer files.

use std::fs;

use tempfile::TempDir;

use super::*;
use crate::block_data::{BlockData, Stage};

/// A folder with these files, each of which holds its own name.
fn folder_with(names: &[&str]) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    names.iter().for_each(|name| fs::write(folder.path().join(name), name).unwrap());
    folder
}

/// The folder as a newly started process sees it.
fn reopened(folder: &TempDir) -> BlockData {
    BlockData::new(folder.path().into())
}

/// Makes the open slot final, with the blob `HEADER` if `votes` are a quorum, and lists the folder.
fn decide(chain: &mut Chain, votes: usize, folder: &TempDir) -> Vec<String> {
    let now = chain.open_slot().start;
    chain.append(author_with_votes(chain, votes, now).make_block(chain, now));
    reopened(folder).settle(chain).unwrap();
    let entries = fs::read_dir(folder).unwrap();
    let mut names =
        Vec::from_iter(entries.map(|file| file.unwrap().file_name().into_string().unwrap()));
    names.sort();
    names
}

fn give(folder: &TempDir, slot: u64, stage: Stage) {
    reopened(folder).claim(Height(slot)).unwrap().unwrap().reach(stage).unwrap();
}

#[test]
fn a_file_is_given_once_across_restarts() {
    let folder = folder_with(&["a.payload", "b.payload"]);
    give(&folder, 1, Stage::Signed(HEADER));
    assert!(reopened(&folder).claim(Height(1)).unwrap().is_none());
    assert_eq!(decide(&mut chain(), 5, &folder), ["a.in-block-1", "b.payload"]);
}

#[test]
fn a_newer_file_of_the_same_name_waits_its_own_turn() {
    let (folder, mut chain) = (folder_with(&["a.payload"]), chain());
    give(&folder, 1, Stage::Signed(Hex([1; 32])));
    fs::write(folder.path().join("a.payload"), "newer").unwrap();
    assert_eq!(decide(&mut chain, 5, &folder), ["a.payload", "a.payload.turn-1.missed"]);
    give(&folder, 2, Stage::Signed(HEADER));
    assert_eq!(decide(&mut chain, 5, &folder), ["a.in-block-2", "a.payload"]);
    assert_eq!(fs::read(folder.path().join("a.in-block-2")).unwrap(), b"a.payload");
}

#[test]
fn an_unanswered_file_is_sent_again_only_if_its_block_has_no_blob() {
    for (votes, name) in [(0, "a.blob.turn-1.missed"), (5, "a.blob.turn-1.unsure")] {
        let folder = folder_with(&["a.blob"]);
        assert!(reopened(&folder).has_blob_next());
        reopened(&folder).claim(Height(1)).unwrap();
        assert!(reopened(&folder).unanswered(Height(1)).unwrap().is_some());
        assert_eq!(decide(&mut chain(), votes, &folder), [name]);
        assert_eq!(reopened(&folder).claim(Height(2)).unwrap().is_some(), votes == 0);
    }
}

#[test]
fn a_name_that_is_too_long_holds_up_no_other() {
    let long = format!("{}.payload", "a".repeat(245));
    let folder = folder_with(&[&long, "b.payload"]);
    give(&folder, 1, Stage::Signed(HEADER));
    assert_eq!(decide(&mut chain(), 5, &folder), [&long, "b.in-block-1"]);
}
