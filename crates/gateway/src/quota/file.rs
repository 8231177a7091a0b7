//! A quota's file in the notebook.
//!
//! The first line has a time, and the bytes that the quota then lacked. Each later line has those
//! too, and then a put, its length, and `open`, `paid` or `closed`. So a charge and the end of its
//! hold are one write, and a line that a crash has cut short counts for nothing.

use std::collections::BTreeMap;

use larkspur_rollup::namespace::PutId;
use larkspur_wire::Time;
use tokio::time::Instant;

use super::{Account, Bucket, Hold, Stage};
use crate::notebook::{Note, NotesError};

/// How many outdated lines a file may have, besides two for each hold, before it is written anew.
const SPARE_LINES: usize = 256;

impl Account {
    pub(super) fn file(&self) -> String {
        format!("quotas/{}", hex::encode(self.key))
    }

    /// Takes in what earlier runs have noted, unless that has been done. Nothing may be spent before.
    pub async fn recall(&self) -> Result<(), NotesError> {
        let recall = || async {
            if self.notebook.has_files() {
                let file = self.file();
                self.take_in(&self.notebook.work_aside(move |files| files.read(&file)).await?);
            }
            Ok(())
        };
        self.quota.recalled.get_or_try_init(recall).await.copied()
    }

    fn take_in(&self, text: &str) {
        let (mut last, mut stages) = ((0, 0), BTreeMap::new());
        for (number, line) in text.lines().enumerate() {
            match parse(line) {
                Some((debt, None)) if number == 0 => last = debt,
                Some((debt, Some((id, length, stage)))) => {
                    last = debt;
                    stages.insert(id, (length, stage));
                }
                _ => {}
            }
        }
        let (quota, (noted, debt)) = (&self.quota, last);
        // The operator may have lowered the quota since.
        let debt = quota.time_to_earn(debt.min(quota.bytes) as usize);
        let (passed, mut bucket) = ((self.clock)().since(Time(noted)), quota.bucket.lock());
        bucket.full_at = Instant::now() + debt.saturating_sub(passed);
        bucket.lines = text.lines().count();
        // What the quota has earned beyond its debt goes towards the puts that were then open.
        let mut earned = passed.saturating_sub(debt);
        for (id, (length, stage)) in stages.into_iter().filter(|(_, hold)| hold.1 != Stage::Closed)
        {
            let price = quota.time_to_earn(quota.charge(length)).min(quota.period);
            let mut hold = Hold { length, price, stage, puts: 0 };
            let covered = earned.min(hold.held());
            (earned, hold.price) = (earned - covered, hold.price - covered);
            bucket.held += hold.held();
            bucket.holds.insert(id, hold);
        }
    }

    /// Moves the hold of `id` on to `stage`, and notes that together with the debt.
    pub(super) fn advance(&self, bucket: &mut Bucket, id: PutId, stage: Stage) -> Note {
        // In bytes, so that a debt ends sooner if the operator raises the quota.
        let share = (bucket.full_at - Instant::now()).div_duration_f64(self.quota.period);
        let debt = format!("{} {}", (self.clock)().0, (share * self.quota.bytes as f64) as u64);
        let line = |id: PutId, length: usize, stage| match stage {
            Stage::Open => format!("\n{debt} {id} {length} open"),
            Stage::Paid(_) => format!("\n{debt} {id} {length} paid"),
            Stage::Reserved | Stage::Closed => format!("\n{debt} {id} {length} closed"),
        };
        let own = line(id, bucket.holds[&id].length, stage);
        bucket.advance(id, stage);
        bucket.lines += 1;
        if bucket.lines <= 2 * bucket.holds.len() + SPARE_LINES {
            return self.notebook.append(self.file(), own);
        }
        bucket.lines = bucket.holds.len();
        let holds = bucket.holds.iter().map(|(id, hold)| line(*id, hold.length, hold.stage));
        self.notebook.replace(self.file(), debt.clone() + &String::from_iter(holds))
    }
}

type Line = ((u64, u64), Option<(PutId, usize, Stage)>);

fn parse(line: &str) -> Option<Line> {
    let mut words = line.split(' ');
    let debt = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
    let Some(id) = words.next() else { return Some((debt, None)) };
    let (id, length) = (PutId::parse(id)?, words.next()?.parse::<u32>().ok()?);
    let stage = match words.next()? {
        "open" => Stage::Open,
        "paid" => Stage::Paid(Instant::now()),
        "closed" => Stage::Closed,
        _ => return None,
    };
    Some((debt, Some((id, length as usize, stage))))
}
