//! `nodes.csv`: a row for each slot and node.
//!
//! The table is derived from the history. People read the table and the checks read the history,
//! so a table that is already there must agree with it.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Lines, Write};
use std::path::{Path, PathBuf};

use super::findings::{Check, Findings, require};
use super::slot::{Node, Slot};
use crate::records::{RecordsError, Run};

const FILE: &str = "nodes.csv";
const HEADER: &str = "slot,node,role,committee,steady,victim,verdict,durable_ms,ground,sampled_ms,confirmed_ms,up_bytes,down_bytes,stake";

fn row(node: &Node) -> String {
    let Node { slot, number, standing, stake, .. } = node;
    let role = if standing.honest { "honest" } else { "malicious" };
    let [committee, steady, victim] =
        [standing.committee, standing.steady, standing.victim].map(u8::from);
    let verdict = node.durable().map_or("none,".into(), |(it, ms)| format!("{},{ms}", it.answer));
    let ground = node.durable().and(node.ground()).map_or_else(String::new, |it| it.to_string());
    let [sampled, confirmed] = [node.sampled_ms(), node.confirmed_ms()]
        .map(|time| time.map_or_else(String::new, |ms| ms.to_string()));
    let (up, down) = (node.up_bytes().values().sum::<u64>(), node.down_bytes());
    format!(
        "{slot},{number},{role},{committee},{steady},{victim},{verdict},{ground},{sampled},{confirmed},{up},{down},{stake:.9}"
    )
}

pub(super) struct TableWriter {
    path: PathBuf,
    file: BufWriter<File>,
}

impl TableWriter {
    pub(super) fn create(folder: &Path) -> Result<Self, RecordsError> {
        let path = folder.join(FILE);
        let file = std::fs::create_dir_all(folder).and_then(|()| File::create(&path));
        let mut file = BufWriter::new(file.map_err(RecordsError::at(&path))?);
        writeln!(file, "{HEADER}").map_err(RecordsError::at(&path))?;
        Ok(Self { path, file })
    }

    pub(super) fn append(&mut self, slot: &Slot) -> Result<(), RecordsError> {
        let written = slot.nodes.iter().try_for_each(|node| writeln!(self.file, "{}", row(node)));
        written.map_err(RecordsError::at(&self.path))
    }

    pub(super) fn finish(mut self) -> Result<(), RecordsError> {
        self.file.flush().map_err(RecordsError::at(&self.path))
    }
}

/// The table that one host wrote about its own nodes.
pub(super) struct TableReader {
    path: PathBuf,
    nodes: Vec<u32>,
    lines: Lines<BufReader<File>>,
    /// The next row, once it has been read.
    next: Option<String>,
}

impl TableReader {
    /// Opens the table of each host that has one, but not one that is about to be replaced.
    pub(super) fn open_all(run: &Run, replaced: Option<&Path>) -> Result<Vec<Self>, RecordsError> {
        let replaced = replaced.and_then(|folder| folder.canonicalize().ok());
        let mut tables = Vec::new();
        for (host, folder) in run.hosts.values() {
            let path = folder.join(FILE);
            if path.exists() && folder.canonicalize().ok() != replaced {
                let lines = BufReader::new(File::open(&path).map_err(RecordsError::at(&path))?);
                let mut table =
                    Self { path, nodes: host.nodes.clone(), lines: lines.lines(), next: None };
                table.advance()?; // To the header,
                table.advance()?; // and past it.
                tables.push(table);
            }
        }
        Ok(tables)
    }

    fn advance(&mut self) -> Result<Option<String>, RecordsError> {
        let next = self.lines.next().transpose().map_err(RecordsError::at(&self.path))?;
        Ok(std::mem::replace(&mut self.next, next))
    }

    pub(super) fn compare(
        &mut self,
        slot: &Slot,
        findings: &mut Findings,
    ) -> Result<(), RecordsError> {
        let prefix = format!("{},", slot.number);
        let mut rows = Vec::new();
        while self.next.as_ref().is_some_and(|row| row.starts_with(&prefix)) {
            rows.extend(self.advance()?);
        }
        rows.sort_unstable();
        let nodes = self.nodes.iter().filter_map(|&number| slot.node(number));
        let mut expected = nodes.filter(|node| !node.removed).map(row);
        let absent = expected.find(|row| rows.binary_search(row).is_err());
        let case = require(absent.is_none(), || {
            format!("disagrees with the history, which gives {}", absent.unwrap_or_default())
        });
        findings.case(Check::Complete, self.path.display(), case);
        Ok(())
    }
}
