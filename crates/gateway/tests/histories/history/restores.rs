//! An archive and its gateway's `data_dir` that are restored together, and false decisions that are common.

use super::*;

/// The gateway that has an archive to itself.
const WHO: usize = 2;

pub(super) struct Restorer {
    rng: StdRng,
    backup: Option<Backup>,
}

#[derive(Clone)]
struct Backup {
    objects: BTreeMap<String, Bytes>,
    notes: BTreeMap<String, Vec<u8>>,
}

impl History {
    /// The same history, with those faults too.
    pub fn with_restores(self, seed: u64) -> Self {
        let restorer = Restorer { rng: StdRng::seed_from_u64(seed.rotate_left(48)), backup: None };
        Self { restorer: Some(restorer), misleading: 0.5, ..self }
    }

    /// Backs both folders up, or restores both, or does nothing. A restore excuses no put in custody.
    pub(super) fn go_back(&mut self) {
        let Some(Restorer { rng, backup }) = &mut self.restorer else { return };
        let (disk, notes) = (DISK_OF[WHO], self.notebooks[WHO].clone());
        match (rng.random_range(0..100), backup.clone()) {
            (0..4, _) if notes.copy().contains_key("archive") => {
                let objects = self.disks[disk].lock().objects.clone();
                *backup = Some(Backup { objects, notes: notes.copy() });
            }
            (4..8, Some(backup)) if self.witnesses[disk].is_empty() => {
                self.processes[WHO] = None;
                self.wipe(disk);
                self.disks[disk].lock().objects = backup.objects;
                notes.roll_back(backup.notes);
                self.log().outcome.count("restores of both folders");
            }
            _ => {}
        }
    }
}
