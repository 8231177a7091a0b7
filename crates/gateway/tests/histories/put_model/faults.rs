//! The faults of a history of puts: kills, late writes, restores and a long stop.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::rngs::StdRng;
use tokio::time::sleep;

use super::{Faults, Run, STEPS_PER_SLOT};

/// For how many steps after one folder has gone back it may not yet have a new copy of the other.
const COPYING_STEPS: u32 = 2 * STEPS_PER_SLOT;

/// A copy of a folder.
pub type Backup<T> = BTreeMap<String, T>;

/// What a folder with these `live` files has after a restore from `backup`, of any kind.
fn restored<T: Clone>(rng: &mut StdRng, live: Backup<T>, backup: &Backup<T>) -> Backup<T> {
    match rng.random_range(0..5) {
        // As with `cp -au`, only the files that are gone come back.
        0 => backup.clone().into_iter().chain(live).collect(),
        1 => live.into_iter().chain(backup.clone()).collect(),
        // The backup was a slow copy of a live folder.
        2 => {
            let is_late = |(name, _): &(String, T)| name.contains("spool/") || name.contains("log");
            let late = live.into_iter().filter(is_late).filter(|_| rng.random());
            backup.clone().into_iter().chain(late).collect()
        }
        _ => backup.clone(),
    }
}

impl Run {
    pub(super) async fn draw_fault(&mut self, who: usize) {
        let (faults, steps) = (self.faults, if self.faults >= Faults::OfWrites { 80 } else { 12 });
        match self.rng.random_range(0..100) {
            0..2 => self.restart(who).await,
            2..6 => self.hosts[who]
                .data_dir
                .crash_after(self.rng.random_range(0..steps), self.rng.random()),
            6..16 => self.hosts[who].backup = self.hosts[who].data_dir.files.copy(),
            16 => self.restore(Some(who), false).await,
            17..20 if faults >= Faults::Wipes => self.restore(Some(who), false).await,
            20..23 if faults == Faults::Wipes => self.wipe(who).await,
            _ if faults < Faults::All => {}
            20 => self.wipe(who).await,
            21..27 if self.step > STEPS_PER_SLOT => self.backup = self.store.lock().objects.clone(),
            27 if !self.backup.is_empty() => {
                let who = self.rng.random_bool(0.3).then_some(who);
                self.restore(who, true).await;
            }
            28..34 => self.land_a_late_write(),
            _ => {}
        }
    }

    async fn wipe(&mut self, who: usize) {
        self.stop(who).await;
        self.hosts[who].backup.clear();
        self.hosts[who].data_dir.files.roll_back(Backup::new());
        self.restore(Some(who), false).await;
    }

    /// Restores the `data_dir` of `who`, and the archive if it `has_archive`.
    async fn restore(&mut self, who: Option<usize>, has_archive: bool) {
        let stopped = if has_archive { vec![0, 1] } else { Vec::from_iter(who) };
        for who in &stopped {
            self.stop(*who).await;
        }
        println!("step {}: data_dir {who:?} goes back, and the archive: {has_archive}", self.step);
        if let Some(host) = who.map(|who| &mut self.hosts[who]) {
            let files = &host.data_dir.files;
            files.roll_back(match self.faults {
                Faults::All => restored(&mut self.rng, files.copy(), &host.backup),
                _ => host.backup.clone(),
            });
            host.went_back = Some(self.step);
        }
        if has_archive {
            let objects = &mut self.store.lock().objects;
            *objects = restored(&mut self.rng, std::mem::take(objects), &self.backup);
            self.went_back = Some(self.step);
            self.model.lock().count("restores of the archive");
        }
        let is_recent =
            |step: Option<u32>| step.is_some_and(|step| self.step <= step + COPYING_STEPS);
        for who in stopped
            .iter()
            .filter(|who| is_recent(self.went_back) && is_recent(self.hosts[**who].went_back))
        {
            let own = self.hosts[*who].data_dir.files.copy().into_iter();
            let shared = self
                .store
                .lock()
                .objects
                .clone()
                .into_iter()
                .map(|(name, object)| (name, object.to_vec()));
            self.model.lock().lose_both(*who, &own.chain(shared).collect());
        }
        for who in stopped {
            self.restart(who).await;
        }
    }

    fn land_a_late_write(&mut self) {
        let mut writes = self.late_writes.lock();
        let count = writes.len();
        let Some(number) = (count > 0).then(|| self.rng.random_range(0..count)) else { return };
        let ((name, content, may_replace), mut store) =
            (writes.swap_remove(number), self.store.lock());
        if may_replace || !store.objects.contains_key(&name) {
            println!("step {}: a write of {name} lands", self.step);
            store.objects.insert(name, content);
        }
        self.model.lock().count("late writes");
    }

    /// Stops the first gateway for up to hours, and as a rule the second too.
    pub(super) async fn stop_for_long(&mut self) {
        let stopped = if self.rng.random_bool(0.7) { 0..2 } else { 0..1 };
        println!("step {}: gateways {stopped:?} stop for {} slots", self.step, self.world.stop);
        self.restart(1).await;
        for who in stopped {
            self.stop(who).await;
        }
        sleep(self.world.network.timing.slot() * self.world.stop).await;
        self.first_repeated = self.model.lock().known.len();
        self.model.lock().count("long stops");
        self.restart(0).await;
        self.restart(1).await;
    }
}
