//! Gets that come early: for a put that has not ended, and at a gateway whose ledger has just begun.

use super::*;

impl History {
    /// Makes such gets, or starts such a gateway, or has a store throttle its writes.
    pub(super) async fn ask_early(&mut self) {
        let Some(rng) = &mut self.early else { return };
        match rng.random_range(0..100) {
            0..10 => self.ask_for_waiting_puts(),
            10..13 => self.start_newcomer().await,
            13..25 => self.ask_newcomer(),
            25..27 => self.disks[rng.random_range(0..2)].lock().condition = Condition::Throttled,
            _ => {}
        }
    }

    /// A gateway must not deny a payload that it goes on to confirm.
    fn ask_for_waiting_puts(&mut self) {
        self.begun.retain(|(.., in_progress)| in_progress.strong_count() > 0);
        let ignores_puts = self.chain.bug == Some(Bug::WaitingPutsAreDenied);
        for (who, digest, in_progress) in self.begun.clone() {
            self.call(who, async move |gateway, log| {
                let name = Commitment::Keccak(digest);
                let answer = gateway.finder.get(&name).await;
                let is_denied = answer == Err(GetRefusal::Unknown)
                    && (ignores_puts || !gateway.may_yet_publish(digest));
                while in_progress.strong_count() > 0 {
                    sleep(SLOT / 24).await;
                }
                let mut log = log.lock().unwrap();
                log.outcome.count("gets of a put in progress");
                if is_denied && log.confirmed.iter().any(|put| put.payload.digest == digest) {
                    log.outcome.note(Broken::Wrong404, format!("{name}, while it was being put"));
                }
            });
        }
    }

    /// Starts a gateway on an empty archive, whose ledger begins at the chain's latest slot.
    async fn start_newcomer(&mut self) {
        let rng = self.early.as_mut().expect("this history has early gets");
        let disk = Disk::new(StdRng::from_rng(rng), self.chain.bug);
        let origin = self.chain.truth().slots.last().expect("a slot is being played").slot;
        Archive::new(disk.clone(), NETWORK).begin(origin).await.unwrap();
        let host = Host {
            notebook: Notebook::new(Arc::new(Memory::default())),
            source: None,
            reporters_seed: Some(rng.random()),
        };
        let process = Process::start_on(host, &self.chain, disk, false, StdRng::from_rng(rng));
        *process.faults() = draw_faults(rng);
        self.newcomer = Some(process);
        self.ask_newcomer();
    }

    /// It must not deny a payload of the last hour, though that is before its origin.
    fn ask_newcomer(&mut self) {
        let Some(Process { gateway, tasks, .. }) = &mut self.newcomer else { return };
        let rng = self.early.as_mut().expect("this history has early gets");
        let Some(put) = self.log.lock().unwrap().confirmed.choose(rng).cloned() else { return };
        let slots = self.chain.truth().slots.clone();
        let start = slots.iter().find(|info| info.slot == put.place.slot).unwrap().start;
        let (gateway, log, chain) = (gateway.clone(), self.log.clone(), self.chain.clone());
        tasks.spawn(async move {
            let name = Commitment::Keccak(put.payload.digest);
            let answer = gateway.finder.get(&name).await;
            let is_in_custody = chain.now().since(start) + 2 * SLOT < RETENTION;
            let outcome = &mut log.lock().unwrap().outcome;
            match answer {
                Ok(bytes) if bytes == put.payload.bytes => {
                    outcome.count("gets served by a newcomer")
                }
                Ok(_) => outcome.note(Broken::WrongBytes, name),
                Err(GetRefusal::Unknown) if is_in_custody => {
                    outcome.note(Broken::Wrong404, format!("{name}, at a newcomer"));
                }
                Err(_) => outcome.count("gets put off by a newcomer"),
            }
        });
    }
}
