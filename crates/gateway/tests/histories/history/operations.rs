//! What befalls `data_dir` and the settings: notes that fail, stall or go back, and changes of sources.

use super::*;

pub(super) struct Operator {
    rng: StdRng,
    /// An earlier state of each `data_dir`.
    backups: [BTreeMap<String, Vec<u8>>; 3],
}

impl History {
    /// The same history, with those faults too.
    pub fn with_operations(self, seed: u64) -> Self {
        let rng = StdRng::seed_from_u64(seed.rotate_left(16));
        Self { operator: Some(Operator { rng, backups: Default::default() }), ..self }
    }

    /// Does one thing, or nothing, to one gateway's `data_dir`.
    pub(super) fn operate(&mut self) {
        let Some(Operator { rng, backups }) = &mut self.operator else { return };
        let who = rng.random_range(0..3);
        let files = self.notebooks[who].clone();
        let prefix =
            *[None, None, Some(""), Some("receipts/"), Some("archive")].choose(rng).unwrap();
        match rng.random_range(0..100) {
            0..4 => files.set_unwritable(prefix),
            4..7 => files.set_unreadable(prefix),
            7..10 => {
                let time = Duration::from_secs(rng.random_range(1..8));
                self.call(who, async move |gateway, _| gateway.ledger.notebook.stall(time).await);
            }
            10..13 => backups[who] = files.copy(),
            13 => {
                let backup = backups[who].clone();
                self.kill(who);
                self.notebooks[who].roll_back(backup);
                self.may_be_foreign[DISK_OF[who]] = true;
                self.forget_puts_of(who);
                self.log().outcome.count("notes that went back");
            }
            _ => {}
        }
    }

    /// A gateway on the other archive, or none, as the source for the next life of `who`.
    pub(super) fn draw_source(&mut self, who: usize) -> Option<Weak<Gateway>> {
        let other = self.operator.as_mut()?.rng.random_range(0..3);
        let process = self.processes[other].as_ref().filter(|_| DISK_OF[other] != DISK_OF[who])?;
        self.log().outcome.count("lives with a source");
        Some(Arc::downgrade(&process.gateway))
    }
}
