//! The faults that strike a seeded history.

use super::*;
use crate::retrieval::ledger::{Ledger, adopt};

impl History {
    /// Does one thing, or nothing, to one gateway or its archive.
    pub(super) async fn strike(&mut self) {
        let (who, rng) = (self.rng.random_range(0..3), &mut self.rng);
        let (roll, disk) = (rng.random_range(0..100), DISK_OF[who]);
        let Some(process) = &mut self.processes[who] else {
            return if roll < 30 {
                self.start(who, true)
            };
        };
        match roll {
            0..12 => self.put(who),
            12..24 => self.pick_confirmed().into_iter().for_each(|put| self.get(who, put, false)),
            24..28 => self.kill(who),
            28..34 => *process.faults() = draw_faults(rng),
            34..38 => {
                use Condition::*;
                let conditions = [Sound, Sound, Sound, Sound, Full, Down, Hung, Flaky];
                self.disks[disk].lock().condition = *conditions.choose(rng).unwrap();
            }
            38..40 => self.chain.truth().are_custodians_down = rng.random_bool(0.4),
            40..43 => self.damage(disk),
            43..46 => self.lie(who).await,
            46 if rng.random_bool(0.3) && self.witnesses[disk].is_empty() => self.wipe(disk),
            _ => {}
        }
    }

    /// Does one more thing, or nothing, to one gateway, its archive or the way to the builder.
    pub(super) fn strike_further(&mut self) {
        let Some(rng) = &mut self.further else { return };
        let (who, roll) = (rng.random_range(0..3), rng.random_range(0..200));
        let disk = DISK_OF[who];
        let mut names: Vec<_> = self.disks[disk].lock().objects.keys().cloned().collect();
        names.retain(|name| !self.witnesses[disk].contains(name));
        match roll {
            0..2 => self.backups[disk] = self.disks[disk].lock().objects.clone(),
            2..5 if self.witnesses[disk].is_empty() => {
                // As a rule, an archive is restored while its gateways are down.
                if rng.random_bool(0.7) {
                    (0..3).filter(|it| DISK_OF[*it] == disk).for_each(|it| self.kill(it));
                }
                self.wipe(disk);
                self.disks[disk].lock().objects = self.backups[disk].clone();
                self.log().outcome.count("archives that went back");
            }
            5..8 => self.disks[disk].lock().condition = Condition::Unsynced,
            8..11 => {
                let mut contents = self.disks[disk].lock();
                names.retain(|name| contents.volatile.remove(name));
                contents.objects.retain(|name, _| !names.contains(name));
                drop(contents);
                self.excuse(disk, &names);
            }
            11..13 => {
                names.retain(|_| rng.random_bool(0.3));
                self.disks[disk].lock().unreadable.extend(names.iter().cloned());
                self.excuse(disk, &names);
            }
            13..15 => self.processes[who].iter().for_each(|it| it.faults().lag_s = [0, 180]),
            15..19 => {
                let delay_ms = [20, 3000, 7000].choose(rng).unwrap();
                self.chain.truth().offer_delay = Duration::from_millis(*delay_ms);
            }
            _ => {}
        }
    }

    /// Tells the first gateway that the slot which has just been decided had no blob. If that gets
    /// into its archive, it may deny what was in the blob. The other on that archive may not, once it
    /// has heard the truth.
    pub(super) fn mislead(&mut self, digests: Vec<Digest>) {
        let truth = self.chain.truth().decisions.last().unwrap().0.clone();
        if truth.accepted.is_some() && self.log().misled.is_none() {
            self.log().misled = Some(truth.info.slot);
            self.log().denied = digests;
            let lie = Arc::new(Decision { accepted: None, ..Decision::clone(&truth) });
            self.call(0, async move |gateway, log| {
                if tell(&gateway, &lie).await {
                    log.lock().unwrap().outcome.count("lies believed");
                }
            });
        }
    }

    pub(super) fn restore_order(&mut self) {
        for files in &self.notebooks {
            files.set_unreadable(None);
            files.set_unwritable(None);
        }
        self.chain.truth().offer_delay = Duration::from_millis(20);
        self.disks.iter().for_each(|disk| disk.lock().volatile.clear());
        self.chain.truth().are_custodians_down = false;
        self.disks.iter().for_each(|disk| disk.lock().condition = Condition::Sound);
        for who in 0..3 {
            match &self.processes[who] {
                Some(process) => *process.faults() = Faults::default(),
                None => self.start(who, false),
            }
        }
    }

    /// Takes the operator's step at each gateway which has reason to say that its archive is another one.
    pub(super) fn adopt_archives(&mut self) {
        for (who, disk) in DISK_OF.into_iter().enumerate() {
            if self.may_be_foreign[disk] {
                self.call(who, async |gateway, _| {
                    let Ledger { archive, notebook, .. } = &*gateway.ledger;
                    if archive.is_foreign() {
                        _ = adopt(archive, notebook).await;
                    }
                });
            }
        }
    }

    /// All gateways are away for over an hour, and may miss a slot for good.
    pub(super) async fn outage(&mut self) {
        (0..3).for_each(|who| self.kill(who));
        if self.rng.random() {
            self.run_slot(false).await;
        }
        self.chain.truth().custody.clear();
        let timing = self.chain.network.timing;
        sleep(timing.custody() + 2 * timing.slot()).await;
        self.restore_order();
        self.run_slot(false).await;
    }

    fn damage(&mut self, disk: usize) {
        let (share, rng) = (*[0.05, 0.3, 1.0].choose(&mut self.rng).unwrap(), &mut self.rng);
        let mut names: Vec<_> = self.disks[disk].lock().objects.keys().cloned().collect();
        names.retain(|name| rng.random_bool(share) && !self.witnesses[disk].contains(name));
        names.iter().for_each(|name| self.disks[disk].lock().damage(name));
        self.excuse(disk, &names);
    }

    /// Excuses the puts that need one of `names`, which are lost, if no copy can be had.
    fn excuse(&mut self, disk: usize, names: &[String]) {
        let left = BTreeSet::from_iter(self.disks[disk].lock().objects.keys().cloned());
        let looks_new =
            !left.iter().any(|name| name.ends_with("/identity") || name.contains("/slots/"));
        let lacks_mark =
            names.iter().any(|name| name.contains("/identities/") && !left.contains(name));
        self.may_be_foreign[disk] |= looks_new || lacks_mark;
        let custody = &self.chain.truth().custody;
        for put in self.log().confirmed.iter_mut().filter(|put| DISK_OF[put.gateway] == disk) {
            let (slot, digest) = (put.place.slot, hex::encode(put.payload.digest.0));
            let needs = [format!("/blobs/{slot}/0"), format!("/slots/{slot}"), digest];
            let is_hit = names.iter().any(|name| needs.iter().any(|it| name.ends_with(it)));
            put.is_excused |= is_hit && !custody.contains_key(&slot);
        }
    }

    pub(super) fn wipe(&mut self, disk: usize) {
        self.disks[disk].lock().objects.clear();
        self.may_be_foreign[disk] = true;
        let custody = &self.chain.truth().custody;
        for put in self.log().confirmed.iter_mut().filter(|put| DISK_OF[put.gateway] == disk) {
            put.is_wiped = true;
            put.is_excused |= put.is_forgotten || !custody.contains_key(&put.place.slot);
        }
    }

    /// Tells a gateway something that contradicts a sound record in its archive.
    async fn lie(&mut self, who: usize) {
        let (disk, decisions) = (DISK_OF[who], self.chain.truth().decisions.clone());
        let Some((witness, _)) = decisions.choose(&mut self.rng) else { return };
        let name = path(&format!("slots/{}", witness.info.slot));
        if self.as_it_lies(disk).record(witness.info.slot).await.is_err()
            || self.disks[disk].lock().unreadable.contains(&name)
            || self.log().misled == Some(witness.info.slot)
        {
            return;
        }
        let (latest, other) = (&decisions[decisions.len() - 1].0, HeaderId([1; 32]));
        let lie = match self.rng.random_range(0..4) {
            0 => Decision { previous: None, ..Decision::clone(latest) },
            1 => Decision { previous: witness.previous, ..Decision::clone(latest) },
            2 => Decision { accepted: None, ..Decision::clone(witness) },
            _ => {
                let accepted = Some(Certificate { header: other, votes: Vec::new() });
                Decision { accepted, ..Decision::clone(witness) }
            }
        };
        if decisions.iter().all(|(truth, _)| **truth != lie) {
            self.witnesses[disk].insert(name);
            self.call(who, async move |gateway, log| {
                let is_taken = tell(&gateway, &Arc::new(lie)).await;
                log.lock().unwrap().outcome.count(if is_taken {
                    "lies taken back"
                } else {
                    "lies refused"
                });
            });
        }
    }
}
